package io.seatlog.transport.datagram;

/** How much redundancy a sender adds. journal/peer-transport.md has the measurements behind the values. */
final class RepairSchedule {
    /** A repair symbol covers the source symbols that were sent this recently. */
    static final long COVERED_NANOS = 50_000_000;

    /** While the sender has no new data, repair symbols follow at this interval, which exceeds a turn. */
    static final long TAIL_INTERVAL_NANOS = 5_000_000;

    /** Exceeds even a doubled turn, so that its stream needs no timer on a path without loss. */
    static final long LOSSLESS_TAIL_INTERVAL_NANOS = 12_000_000;

    /** Covering costs CPU time per symbol, so a path without loss for this long gets {@link #LOSSLESS_COVERED_COUNT}. */
    static final long LOSSLESS_NANOS = 10_000_000_000L;

    /** Each source symbol is still in five repair symbols. See journal/turns-with-slack.md. */
    static final int LOSSLESS_COVERED_COUNT = 64;

    /** One lost datagram among 10,000 raises the smoothed loss ratio above this. */
    static final double MIN_LOSS_RATIO = 1e-5;

    /** Above this smoothed loss ratio, each burst is closed by a repair symbol. See journal/closing-repairs.md. */
    static final double MIN_CLOSING_LOSS_RATIO = 5e-4;

    /** Is less than a turn, and bounds the traffic of closing repair symbols. */
    static final long MIN_CLOSING_INTERVAL_NANOS = 3_000_000;

    /** The repair symbols that may wait for the end of a burst, where they cover all of it. */
    static final int MAX_DEFERRED_COUNT = 4;

    /** A burst of one symbol up to this size, such as a vote, is closed by a repair symbol that covers only itself. */
    static final int MAX_DUPLICATED_BYTES = 300;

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
