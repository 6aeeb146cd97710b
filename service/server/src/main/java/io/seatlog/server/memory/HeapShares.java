package io.seatlog.server.memory;

import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.model.HeapBudget;

/**
 * The current limits of a {@link MemoryAccount}.
 *
 * @param maxStateBytes the numbered seats and the catalog
 * @param maxGrowthBytes what the commands in flight in the whole cluster may add to the state
 * @param maxResultBytes the results of those commands
 * @param spareBytes what the clients' open requests may use now
 * @param replicaCount how many accounts admit commands, each an equal part
 */
public record HeapShares(
        long maxStateBytes, long maxGrowthBytes, long maxResultBytes, long spareBytes, int replicaCount) {
    private static final int GROWTH_DIVISOR = 4;

    /** The log keeps this fraction of its limit in addition, for results in flight. */
    private static final int RESULT_DIVISOR = 16;

    /** A result is in the table, and on its way to the client. */
    private static final int RESULT_COPY_COUNT = 2;

    private static final long READER_FIXED_BYTES = 64 << 20;

    /** The collector needs 4/32 of a reader's heap, the forwarded commands 2/32, and the cached answers 1/32. */
    private static final double READER_STATE_SHARE = 25 / 32.0;

    /** Follows the smallest heap of all voters, since each executes what any of them admits. */
    public static HeapShares computeVoterShares(Inventory inventory, LogStatus status, int replicaCount) {
        long limitBytes = status.metrics().getOrDefault(Metric.DEDUPLICATION_LIMIT_BYTES, Long.MAX_VALUE / 2);
        long freeBytes = Math.max(0, limitBytes - status.metrics().getOrDefault(Metric.DEDUPLICATION_BYTES, 0L));
        return new HeapShares(
                inventory.getMaxStateBytes().orElseThrow() + HeapBudget.computeMaxExcessBytes(limitBytes),
                limitBytes / GROWTH_DIVISOR,
                freeBytes / RESULT_COPY_COUNT + limitBytes / RESULT_DIVISOR,
                status.metrics().getOrDefault(Metric.SPARE_HEAP_BYTES, Long.MAX_VALUE),
                replicaCount);
    }

    /**
     * A reader proposes nothing, so its state and its open requests have the whole share.
     *
     * @param feedBytes what the reader's copy of the feed may keep in memory
     */
    public static HeapShares computeReaderShares(Inventory inventory, long heapBytes, long feedBytes) {
        long maxStateBytes = Math.max(0, (long) (heapBytes * READER_STATE_SHARE) - READER_FIXED_BYTES - feedBytes);
        return new HeapShares(maxStateBytes, 0, 0, Math.max(0, maxStateBytes - inventory.getAllocatedBytes()), 1);
    }
}
