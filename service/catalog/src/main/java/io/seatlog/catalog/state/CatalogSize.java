package io.seatlog.catalog.state;

import java.util.List;

/**
 * The heap that a catalog takes. See docs/catalog.md#memory.
 *
 * @param cartBytes with their indexes
 * @param eventBytes with their channels, as if they were sold out
 * @param countBytes the owners' counts for ticket limits
 * @param pendingBytes what the held carts can still allocate, above all through their purchases
 */
public record CatalogSize(long cartBytes, long eventBytes, long countBytes, long pendingBytes) {
    /** A cell's slot has 31 bits. The margin is for free cells and commands in flight. */
    public static final long MAX_TOTAL_BYTES = (1L << 31) * CellPool.CELL_BYTES / 8 * 7;

    /** For the executing thread, between two windows. */
    static CatalogSize measureTables(CatalogTables tables, List<Lane> lanes) {
        long holdCount = 0;
        long limitedHoldCount = 0;
        long unindexedChargeCount = 0;
        long queueBytes = 0;
        for (Lane lane : lanes) {
            holdCount += lane.occupancy.holdCount;
            limitedHoldCount += lane.occupancy.limitedHoldCount;
            unindexedChargeCount += lane.writer.heldCharges.unindexedChargeCount;
            queueBytes += lane.writer.removalQueue.countBytes();
        }
        long holdBytes = tables.events.getHoldBytes();
        long chargeBytes = tables.chargeIndexBytes.sum();
        return new CatalogSize(
                tables.carts.getAllocatedBytes()
                        + holdBytes
                        + chargeBytes
                        + queueBytes
                        + tables.ownerTimes.countBytes(),
                tables.events.getAllocatedBytes(),
                tables.counts.getAllocatedBytes(),
                Math.max(0, HoldTable.MAX_BYTES_PER_HOLD * holdCount - holdBytes)
                        + Math.max(
                                HeldCharges.BYTES_PER_CHARGE * unindexedChargeCount,
                                HeldCharges.BYTES_PER_CHARGE * limitedHoldCount - chargeBytes)
                        + LimitCounts.MAX_BYTES_PER_COUNT * limitedHoldCount);
    }

    public long getAllocatedBytes() {
        return cartBytes + eventBytes + countBytes;
    }

    public long getTotalBytes() {
        return getAllocatedBytes() + pendingBytes;
    }
}
