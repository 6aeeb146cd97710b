package io.seatlog.transport.datagram;

/** How much redundancy a sender adds. journal/peer-transport.md has the measurements behind the values. */
final class RepairSchedule {
    /** A repair symbol covers the source symbols that were sent this recently. */
    static final long COVERED_NANOS = 50_000_000;

    /** While the sender has no new data, repair symbols follow at this interval. */
    static final long TAIL_INTERVAL_NANOS = 4_000_000;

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
