package io.seatlog.bench.workload;

import static io.seatlog.catalog.CartState.HELD;
import static io.seatlog.catalog.CartState.SOLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.Item;
import io.seatlog.mapping.ResponseMapper;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultHashesTest {
    private static CartResult createHold(Item... items) {
        return new CartResult(5, HELD, 1, 9, List.of(items), List.of(), List.of());
    }

    @Test
    void everyFieldChangesTheHashWhichAResponseShares() {
        var item = new Item(7, 1, 0, 2);
        var other = new Item(8, 1, 0, 2);
        List<CatalogResult> results = List.of(
                createHold(item),
                createHold(other),
                createHold(item, other),
                createHold(other, item),
                createHold(new Item(7, 2, 0, 2)),
                createHold(new Item(7, 1, 1, 2)),
                createHold(new Item(7, 1, 0, 3)),
                createHold(Item.ofCount(7, 1, 2)),
                new CartResult(6, HELD, 1, 9, List.of(item), List.of(), List.of()),
                new CartResult(5, SOLD, 1, 9, List.of(item), List.of(), List.of()),
                new CartResult(5, HELD, 2, 9, List.of(item), List.of(), List.of()),
                new CartResult(5, HELD, 1, 8, List.of(item), List.of(), List.of()),
                new CartResult(5, HELD, 1, 9, List.of(), List.of(item), List.of()),
                new CartResult(5, HELD, 1, 9, List.of(item), List.of(), List.of(7L)),
                new CatalogResult.Failure(CatalogStatus.NOT_HELD));

        assertThat(results).map(ResultHashes::hashResult).doesNotHaveDuplicates();
        assertThat(results)
                .allMatch(result -> ResultHashes.hashResult(result)
                        == ResultHashes.hashResponse(
                                ResponseMapper.toResponse(result).build()));
    }
}
