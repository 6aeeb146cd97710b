package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;

/**
 * One resource of every machine that handles only {@code capacity} commands per second. It charges per command and not per
 * byte, since the headers of tiny batches would dominate at the low rates that replay quickly.
 *
 * @param maxStallMicros each executor stalls for up to this long, on average every {@link #MEAN_STALL_GAP_MICROS}
 */
record Bottleneck(Resource resource, int capacity, long maxStallMicros) {
    enum Resource {
        EXECUTOR,
        /** Each sync also takes at least {@link #MIN_SYNC_MICROS}. */
        DISK,
        /** Each link carries one region's share of the capacity. */
        LINK
    }

    static final long MIN_SYNC_MICROS = 50 * MILLISECOND;

    static final long MEAN_STALL_GAP_MICROS = 3 * SECOND;

    Bottleneck(Resource resource, int capacity) {
        this(resource, capacity, 0);
    }

    long computeMicros(long commandCount) {
        return commandCount * SECOND / capacity;
    }
}
