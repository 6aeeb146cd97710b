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

    /** While the catalog exceeds its reserve, others wait for that memory. The limit per millisecond takes under 1% of the time. */
    private static final long URGENT_SWEEP_MS = 10_000;

    private static final long MAX_SWEPT_SLOTS_PER_MILLI = 200;

    private static final long COUNT_PARTITION_INTERVAL_MS = 100;

    /** While windows have lanes this often, due carts wait for the next one, up to {@link #MAX_WAITING_CARTS}. */
    private static final long MAX_WINDOW_INTERVAL_MS = 50;

    /** More than a backlog releases between two watermarks. */
    private static final int MAX_WAITING_CARTS = 32_768;

    /** Enough for the next windows, if that many are due. */
    private static final int MIN_WAITING_CARTS = 1_024;

    final ReleasedCartRemover remover;

    private final CatalogTables tables;
    private final HoldReclaimer reclaimer;
    private final TicketLimits limits;
    private final List<Lane> lanes;
    private final List<RemovalQueue> queues;
    private final LongList matchedSlots = new LongList(Prefetching.WINDOW_SIZE);
    private final Cart cart = new Cart();
    private final Prefetching prefetching = new Prefetching();
    private final int[] slots = new int[Prefetching.WINDOW_SIZE];
    private final int[] hashes = new int[Prefetching.WINDOW_SIZE];
    private long lastWatermarkMs;
    private long nextWindowDeadlineMs;
    private boolean hasRunBesideWindow;
    private int sweptSlot;
    private int countPartition;
    private int remainingCountPartitions;

    Cleaner(CatalogTables tables, List<Lane> lanes) {
        this.tables = tables;
        remover = new ReleasedCartRemover(tables.carts);
        this.lanes = lanes;
        reclaimer = new HoldReclaimer(tables, lanes.getFirst().occupancy);
        limits = lanes.getFirst().limits;
        queues = lanes.stream().map(lane -> lane.writer.removalQueue).toList();
    }

    /** A limit group may have retired. */
    void scheduleCountRemoval() {
        remainingCountPartitions = tables.counts.getPartitionCount();
    }

    void restartCleanup() {
        queues.forEach(RemovalQueue::clearSlots);
        remover.discardEntries();
        scheduleCountRemoval();
        sweptSlot = 0;
    }

    /** Runs beside the lanes of {@code window}. */
    void removeCartsBeside(Window window) {
        hasRunBesideWindow = true;
        remover.removeCarts(window.countCommands(), lastWatermarkMs, window::usesCartShard);
    }

    void removeRecords(long watermarkMs, boolean exceedsReserve) {
        long elapsedMs = Math.clamp(watermarkMs - lastWatermarkMs, 0, MAX_SWEEP_MS);
        nextWindowDeadlineMs = hasRunBesideWindow ? watermarkMs + MAX_WINDOW_INTERVAL_MS : nextWindowDeadlineMs;
        hasRunBesideWindow = false;
        boolean mayWait = watermarkMs < nextWindowDeadlineMs;
        long extraCount = mayWait
                ? Math.max(0, MIN_WAITING_CARTS - remover.dueEntries.getSize())
                : MIN_STEP_CARTS + Math.min(MAX_STEP_CARTS, 100 * elapsedMs);
        reclaimer.runStep(watermarkMs, elapsedMs);
        // Each entry stems from a hold. So two per new hold keep up with any command rate, however many are due at
        // once.
        long allowance = extraCount;
        for (Lane lane : lanes) {
            allowance += 2 * lane.occupancy.takeNewHoldCount();
        }
        for (RemovalQueue queue : queues) {
            allowance -= queue.moveDueEntries(watermarkMs, allowance, remover.dueEntries);
        }
        removeEntries(remover.dueEntries, mayWait ? MAX_WAITING_CARTS : 0, watermarkMs);
        removeEntries(remover.deferredEntries, 0, watermarkMs);
        int slotCount = tables.carts.store.getLastSlot();
        long slotsPerMilli = Math.max(
                slotCount / MAX_SWEEP_MS,
                exceedsReserve ? Math.min(MAX_SWEPT_SLOTS_PER_MILLI, slotCount / URGENT_SWEEP_MS) : 0);
        long sweptCount = Math.min(Math.min(slotCount, MAX_STEP_CARTS), elapsedMs * (1 + slotsPerMilli));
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

    private void removeEntries(LongStack entries, int keptCount, long watermarkMs) {
        while (entries.getSize() > keptCount) {
            int count = Math.min(slots.length, entries.getSize() - keptCount);
            for (int index = 0; index < count; index++) {
                long entry = entries.popValue();
                hashes[index] = CartIndex.getHash(entry);
                slots[index] = CartIndex.getSlot(entry);
            }
            prefetching.consumeSum(tables.carts.store.loadRemovals(hashes, slots, count));
            for (int index = 0; index < count; index++) {
                collectSlots(hashes[index], slots[index]);
            }
            long sum = 0;
            for (int index = 0; index < matchedSlots.getSize(); index++) {
                sum += tables.carts.store.cells.loadCell((int) matchedSlots.getArray()[index]);
            }
            prefetching.consumeSum(sum);
            for (int index = 0; index < matchedSlots.getSize(); index++) {
                removeQueuedCart((int) matchedSlots.getArray()[index], watermarkMs);
            }
            matchedSlots.clearValues();
        }
    }

    private void collectSlots(int hash, int slot) {
        if (slot != 0) {
            matchedSlots.addValue(slot);
            return;
        }
        for (long match = 0; (match = tables.carts.store.cartsById.findMatch(hash, match)) != 0; ) {
            matchedSlots.addValue(CartIndex.getSlot(match));
        }
    }

    private void removeQueuedCart(int slot, long watermarkMs) {
        // An expiry knows only the deadline, and notAfterMs can keep the cart for longer.
        if (!removeIfInvisible(slot, watermarkMs) && cart.getState(watermarkMs) == CartState.EXPIRED) {
            queues.getFirst().addEntry(IdHashes.hashId(cart.cartId), 0, cart.getUnsoldVisibleUntilMs());
        }
    }

    /** Returns false if the slot keeps a cart, which is then in {@link #cart}. A hold's seats stay with the {@link HoldReclaimer}. */
    private boolean removeIfInvisible(int slot, long watermarkMs) {
        if (!tables.carts.store.loadCart(slot, cart)) {
            return true;
        }
        if (CartRetention.getRemovalMs(tables, cart) > watermarkMs) {
            return false;
        }
        if (cart.state == CartState.HELD) {
            limits.dropHold(cart);
        }
        tables.carts.deleteCart(cart, tables.carts.store.freeSlots);
        return true;
    }
}
