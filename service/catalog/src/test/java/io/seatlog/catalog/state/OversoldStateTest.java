package io.seatlog.catalog.state;

import static io.seatlog.catalog.CatalogStatus.OK;
import static io.seatlog.catalog.CatalogStatus.SEAT_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.Item;
import io.seatlog.command.RecordChunks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checkpoint of a replica that has given the same seats to two carts. */
class OversoldStateTest extends CatalogDriver {
    private static final List<Long> EVENTS = List.of(1L);

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void isRestoredAndFreesTheSeatsOnlyWithTheirLastCart(boolean isGeneral, boolean isSecondSold) {
        Item item = isGeneral ? generalSeats(1, 10) : namedSeats(1, 0, 10);
        createEvents(0, 0, 1);
        buyCart(9, 42, item);
        var other = new CatalogDriver();
        other.createEvents(0, 0, 1);
        other.expect(OK, createHold(10, 42, item));
        if (isSecondSold) {
            other.expect(OK, new Purchase(10, 42, EVENTS, 0));
        }
        List<byte[]> parts = new ArrayList<>(catalog.captureSnapshot());
        var changes = new RecordChunks(other.catalog.getRecordTables());
        assertThat(changes.writeChanges()).isTrue();
        parts.addAll(changes.takeChunks());

        catalog.restoreSnapshot(parts);

        assertThat(catalog.listCarts(42, 0, 10, nowMs))
                .flatMap(CartSummary::items)
                .containsExactly(item, item);
        if (!isSecondSold) {
            expect(OK, new Purchase(10, 42, EVENTS, 0));
        }
        expect(SEAT_UNAVAILABLE, new Exchange(9, 42, EVENTS, 2, "", List.of(bestSeats(1, 11))));
        expect(OK, new Refund(9, 42, EVENTS, 0));
        expect(SEAT_UNAVAILABLE, createHold(11, 43, item));
        expect(OK, new Refund(10, 42, EVENTS, 0));
        expect(OK, createHold(11, 43, item));
    }
}
