package io.seatlog.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.command.CorruptedStateException;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A read replica loads a new backup into the catalog in which a lane has failed. */
class RestoreAfterFailedLaneTest extends CatalogDriver {
    private static final long CAPACITY_SEATS = 1 << 20;
    private static final int EVENT_COUNT = 8;
    private static final int SOLD_CART_COUNT = 200;

    private static final class FailingLaneRunner implements LaneRunner {
        boolean isFailing = true;

        @Override
        public void runLanes(int laneCount, IntConsumer lane) {
            for (int index = 0; index < laneCount; index++) {
                if (isFailing && index == 1) {
                    throw new CorruptedStateException("a cart of the second lane");
                }
                lane.accept(index);
            }
        }

        @Override
        public int getMinLaneSize() {
            return 1;
        }
    }

    RestoreAfterFailedLaneTest() {
        super(CAPACITY_SEATS);
    }

    @Test
    void newCartsOverwriteNoRestoredCart() {
        var runner = new FailingLaneRunner();
        var reader = new Catalog(CAPACITY_SEATS);
        reader.setLaneRunner(runner);
        createEvents(0, 0, LongStream.rangeClosed(1, EVENT_COUNT).toArray());
        reader.restoreSnapshot(catalog.captureSnapshot());
        assertThatThrownBy(prepareHolds(reader, 1_000)::run).isInstanceOf(CorruptedStateException.class);

        for (long id = 1; id <= SOLD_CART_COUNT; id++) {
            buyCart(id, id, bestSeats(1 + id % EVENT_COUNT, 1));
        }
        runner.isFailing = false;
        reader.restoreSnapshot(catalog.captureSnapshot());
        prepareHolds(reader, 2_000).run();
        prepareHolds(reader, 3_000).run();

        for (long owner = 1; owner <= SOLD_CART_COUNT; owner++) {
            assertThat(reader.listCarts(owner, 0, 10, nowMs))
                    .as("the carts of owner %d", owner)
                    .isEqualTo(catalog.listCarts(owner, 0, 10, nowMs));
        }
    }

    /** Executes one hold per event, and returns their replay on {@code reader}. */
    private Runnable prepareHolds(Catalog reader, long firstId) {
        List<? extends CatalogCommand> holds = LongStream.range(0, EVENT_COUNT)
                .mapToObj(index -> createHold(firstId + index, firstId + index, generalSeats(1 + index, 1)))
                .toList();
        List<? extends CatalogResult.Success> results =
                holds.stream().map(this::executeOnCart).toList();
        return reader.prepareReplay(holds, results);
    }
}
