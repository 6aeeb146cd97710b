package io.seatlog.catalog.state;

import java.util.function.IntConsumer;

/** Decides when and where the lanes of a window run, which affects no result and no state. */
public interface LaneRunner {
    /** A window with several lanes of commands has one more, the last, for the cleanup. */
    int MAX_COMMAND_LANES = 3;

    /** Calls {@code lane} once with each index below {@code laneCount}, in any order or concurrently, and returns after all calls have. */
    void runLanes(int laneCount, IntConsumer lane);

    /** Returns how many commands justify a lane. Waking a thread takes as long as executing about 30. */
    default int getMinLaneSize() {
        return 48;
    }
}
