package io.seatlog.server.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.seatlog.applier.CommandApplier;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.server.page.BusyEvents.Event;
import io.seatlog.server.submission.RequestIds;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BusyEventsTest {
    private static final long TIME_MICROS = 1_800_000_000_000_000L;

    private final BusyEvents events = new BusyEvents();
    private final CommandApplier applier = new CommandApplier(new Inventory(1, 100_000), 60_000_000);
    private final SplittableRandom random = new SplittableRandom(1);

    private Batch createHolds(long... eventIds) {
        var builder = new BatchBuilder();
        for (long eventId : eventIds) {
            var hold = new CatalogCommand.Hold(9, 42, 1_000, List.of(Item.ofCount(eventId, 0, 1)));
            UUID id = RequestIds.createRequestId(TIME_MICROS / 1000, random);
            CatalogKeys keys = new CatalogKeys().load(hold);
            var payload = new ByteWriter(32);
            CommandCodec.writePayload(payload, hold);
            builder.addCommand(
                    id.getMostSignificantBits(),
                    id.getLeastSignificantBits(),
                    keys.getArray(),
                    keys.getCount(),
                    payload);
        }
        return builder.build();
    }

    private void executeBatch(Batch batch) {
        events.onExecuted(0, TIME_MICROS, batch, applier.applyBatch(batch, TIME_MICROS, null));
    }

    @Test
    void countsFewCommandsExactlyWithoutRetriesAndKeepsIdleEvents() {
        assertThat(events.endInterval()).isEmpty();
        Batch batch = createHolds(7, Long.MAX_VALUE, Long.MAX_VALUE);
        executeBatch(batch);
        executeBatch(batch);
        assertThat(events.endInterval()).containsExactly(new Event(Long.MAX_VALUE, 2), new Event(7, 1));
        assertThat(events.endInterval()).containsExactly(new Event(Long.MAX_VALUE, 0), new Event(7, 0));
    }

    @Test
    void findsTheBusiestEventOfAPeriodicLoadFromTheFirstInterval() {
        for (int interval = 0; interval < 3; interval++) {
            for (int batch = 0; batch < 20; batch++) {
                executeBatch(createHolds(LongStream.range(0, 1_000)
                        .map(index -> index % 2 == 1 ? 7 : 100 + index)
                        .toArray()));
            }
            List<Event> busiest = events.endInterval();
            assertThat(busiest).hasSize(BusyEvents.MAX_LISTED_COUNT);
            assertThat(busiest.getFirst().id()).isEqualTo(7);
            assertThat(busiest.getFirst().commandCount()).isCloseTo(10_000, withinPercentage(15));
        }
    }
}
