package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import java.util.List;

/**
 * Drops the records that no command above the watermark can see, in short steps. The moment differs between replicas, and
 * changes no result.
 */
final class Cleaner {
    private static final int MIN_STEP_CARTS = 256;
    private static final int MAX_STEP_CARTS = 8_192;

    /** The sweep finds the carts of archived and idle events, and verifies all check values on its way. */
    private static final long MAX_SWEEP_MS = 3_600_000;

    private static final long COUNT_PARTITION_INTERVAL_MS = 100;

    private final CatalogTables tables;
    private final Occupancy occupancy;
    private final TicketLimits limits;
    private final List<RemovalQueue> queues;
    private final Cart cart = new Cart();
    private final Prefetching prefetching = new Prefetching();
    private final int[] slots = new int[Prefetching.WINDOW_SIZE];
    private long lastWatermarkMs;
    private int sweptSlot;
    private int countPartition;
    private int remainingCountPartitions;

    Cleaner(CatalogTables tables, List<Lane> lanes) {
        this.tables = tables;
        occupancy = lanes.getFirst().occupancy;
        limits = lanes.getFirst().limits;
        queues = lanes.stream().map(lane -> lane.writer.removalQueue).toList();
    }

    /** A limit group may have retired. */
    void scheduleCountRemoval() {
        remainingCountPartitions = tables.counts.getPartitionCount();
    }

    void restartCleanup() {
        queues.forEach(RemovalQueue::clearSlots);
        scheduleCountRemoval();
        sweptSlot = 0;
    }

    void removeRecords(long watermarkMs) {
        long elapsedMs = Math.clamp(watermarkMs - lastWatermarkMs, 0, MAX_SWEEP_MS);
        for (RemovalQueue queue : queues) {
            removeQueuedCarts(queue, watermarkMs, elapsedMs);
        }
        int slotCount = tables.carts.store.getLastSlot();
        long sweptCount = Math.min(Math.min(slotCount, MAX_STEP_CARTS), elapsedMs * (1 + slotCount / MAX_SWEEP_MS));
        for (; sweptCount > 0; sweptCount--) {
            sweptSlot = sweptSlot % slotCount + 1;
            removeIfInvisible(sweptSlot, watermarkMs);
        }
        if (remainingCountPartitions > 0
                && watermarkMs / COUNT_PARTITION_INTERVAL_MS != lastWatermarkMs / COUNT_PARTITION_INTERVAL_MS) {
            remainingCountPartitions--;
            countPartition = (countPartition + 1) % tables.counts.getPartitionCount();
            tables.counts.removeRetiredCounts(countPartition);
        }
        lastWatermarkMs = watermarkMs;
    }

    private void removeQueuedCarts(RemovalQueue queue, long watermarkMs, long elapsedMs) {
        // Removing twice as many carts as are queued keeps up with any command rate.
        long removalAllowance = 2 * queue.takeAddedCount()
                + (MIN_STEP_CARTS + Math.min(MAX_STEP_CARTS, 100 * elapsedMs)) / queues.size();
        for (int count; removalAllowance > 0 && (count = queue.pollSlots(watermarkMs, slots)) > 0; ) {
            removalAllowance -= count;
            prefetching.consumeSum(tables.carts.store.loadRemovals(slots, count));
            for (int index = 0; index < count; index++) {
                removeIfInvisible(slots[index], watermarkMs);
            }
        }
    }

    private void removeIfInvisible(int slot, long watermarkMs) {
        if (!tables.carts.store.loadCart(slot, cart) || cart.getVisibleUntilMs() > watermarkMs) {
            return;
        }
        for (int index = 0; index < cart.itemCount && cart.state != CartState.RELEASED; index++) {
            Event event = tables.events.getItemEvent(cart.items[index]);
            if (cart.wasSold() && (!event.isArchived() || event.getTimeMs() > watermarkMs)) {
                return;
            }
            if (cart.state == CartState.HELD && cart.deadlineMs > event.getTimeMs()) {
                tables.events.changes.markEvent(event);
            }
        }
        
        if (cart.state == CartState.HELD) {
            limits.dropHold(cart);
            occupancy.reclaimCart(cart);
}
 tables.carts.deleteCart(cart);
    }
}
