package io.seatlog.catalog.state;

import java.util.function.IntConsumer;

/** Decides when and where the lanes of a window or of a checkpoint's slice run, which affects no result and no state. */
public interface LaneRunner {
    /** A window can have one more, for the cleanup. */
    int MAX_COMMAND_LANES = 4;

    /** Calls {@code lane} once with each index below {@code laneCount}, in any order or concurrently, and returns after all calls have. */
    void runLanes(int laneCount, IntConsumer lane);

    /** Returns how many blocks of expired holds a lane scans per millisecond beyond what its commands need. 1,000 take about 0.2 ms. */
    default int getExpiryBlocksPerMilli() {
        return 1_000;
    }

    /** Lets a reading thread wait for the executor. Without threads, no read meets a running step. */
    default void pauseReader(long nanos) {}

    /** Returns how many commands justify a lane. Waking a thread takes as long as executing about 30. */
    default int getMinLaneSize() {
        return 48;
    }
}
