package io.seatlog.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seatlog.catalog.CatalogCommand.Release;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Compares the filtered searches for repetitions with plain ones. */
class RepetitionTest {
    private final Random random = new Random(1);

    private static String getError(ThrowingCallable check) {
        Throwable error = catchThrowable(check);
        return error == null ? "" : String.valueOf(error.getMessage());
    }

    @Test
    void theFirstRepeatedEventIsNamed() {
        for (int round = 0; round < 2_000; round++) {
            List<Long> events =
                    random.longs(1 + random.nextInt(64), 1, 1_000).boxed().toList();
            String expected = IntStream.range(0, events.size())
                    .filter(index -> events.indexOf(events.get(index)) < index)
                    .mapToObj(index -> "events[%d] is %d, which is listed twice".formatted(index, events.get(index)))
                    .findFirst()
                    .orElse("");

            assertThat(getError(() -> new Release(1, 1, events, 0))).isEqualTo(expected);
            assertThat(IdList.copyOf(events)).isEqualTo(events).hasSameHashCodeAs(events);
        }
    }

    @Test
    void theFirstOverlapIsNamedAndEventsAreListedOnce() {
        for (int round = 0; round < 2_000; round++) {
            List<Item> items = Stream.generate(() -> new Item(
                            1 + random.nextInt(60), random.nextInt(3), random.nextInt(9) - 1, 1 + random.nextInt(2)))
                    .limit(1 + random.nextInt(64))
                    .toList();
            String expected = IntStream.range(0, items.size())
                    .boxed()
                    .flatMap(index -> IntStream.range(0, index)
                            .filter(earlierIndex -> items.get(index).overlaps(items.get(earlierIndex)))
                            .mapToObj(earlierIndex -> "items[%d].firstSeat is %d, which overlaps items[%d]"
                                    .formatted(index, items.get(index).firstSeat(), earlierIndex)))
                    .findFirst()
                    .orElse("");

            assertThat(getError(() -> Checks.checkCartItems(items))).isEqualTo(expected);
            assertThat(Item.listEvents(items))
                    .isEqualTo(items.stream().map(Item::event).distinct().toList());
        }
    }
}
