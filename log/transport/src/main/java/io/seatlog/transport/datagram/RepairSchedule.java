package io.seatlog.transport.datagram;

/** How much redundancy a sender adds. journal/peer-transport.md has the measurements behind the values. */
final class RepairSchedule {
    /** A repair symbol covers the source symbols that were sent this recently. */
    static final long COVERED_NANOS = 50_000_000;

    /** While the sender has no new data, repair symbols follow at this interval. */
    static final long TAIL_INTERVAL_NANOS = 4_000_000;

    /** Exceeds the time between two turns of a replica, so that its stream needs no timer on a path without loss. */
    static final long LOSSLESS_TAIL_INTERVAL_NANOS = 12_000_000;

    /** Covering costs CPU time per symbol, so a path without loss for this long gets {@link #LOSSLESS_COVERED_COUNT}. */
    static final long LOSSLESS_NANOS = 10_000_000_000L;

    /** Each source symbol is still in five repair symbols. See journal/turns-with-slack.md. */
    static final int LOSSLESS_COVERED_COUNT = 64;

    /** One lost datagram among 10,000 raises the smoothed loss ratio above this. */
    static final double MIN_LOSS_RATIO = 1e-5;

    private RepairSchedule() {}

    /** Repair symbols per source symbol. The constant part covers the first losses on a path that had none. */
    static double getRepairRatio(double lossRatio) {
        return Math.min(0.08 + 4 * lossRatio, 0.4);
    }

    /** How many repair symbols follow the last of {@code coveredCount} recent source symbols. */
    static int getTailCount(int coveredCount) {
        return Math.clamp(coveredCount / 2, 1, 6);
    }
}
