package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.Prefetching.WINDOW_SIZE;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.command.CorruptedStateException;
import java.util.stream.IntStream;

/**
 * Derives the taken seats and the owners' indexes from the restored carts. For the sold carts, each thread takes only its own events
 * or buckets, which needs no lock. One scan assigns the cells to threads, so that no thread reads the cells of the others.
 */
final class IndexRebuilder {
    private static final int MAX_THREAD_COUNT = 16;
    private static final int MIN_SLOTS_PER_THREAD = 50_000;
    private static final byte NO_THREAD = -1;

    /** For a cart with several items. */
    private static final byte ALL_THREADS = MAX_THREAD_COUNT;

    private final CatalogTables tables;
    private final CartStore store;
    private final CartCells cells;
    private final int threadMask;
    private final int threadIndex;
    private final Prefetching prefetching = new Prefetching();
    private final int[] slots = new int[WINDOW_SIZE];
    private final Cart cart = new Cart();

    private IndexRebuilder(CatalogTables tables, int threadCount, int threadIndex) {
        this.tables = tables;
        store = tables.carts.store;
        cells = store.cells;
        threadMask = threadCount - 1;
        this.threadIndex = threadIndex;
    }

    static void rebuildIndexes(CatalogTables tables, Lane lane) {
        int threadCount = Integer.highestOneBit(
                Math.clamp(tables.carts.store.getLastSlot() / MIN_SLOTS_PER_THREAD, 1, MAX_THREAD_COUNT));
        byte[] seatThreads = new byte[tables.carts.store.getLastSlot() + 1];
        byte[] ownerThreads = new byte[seatThreads.length];
        IntStream.range(0, threadCount)
                .parallel()
                .forEach(
                        index -> new IndexRebuilder(tables, threadCount, index).assignSlots(seatThreads, ownerThreads));
        int seatedCount = IntStream.range(0, threadCount)
                .parallel()
                .map(index ->
                        new IndexRebuilder(tables, threadCount, index).restoreSoldSeats(lane.occupancy, seatThreads))
                .sum();
        int indexedCount = IntStream.range(0, threadCount)
                .parallel()
                .map(index -> new IndexRebuilder(tables, threadCount, index).indexSoldCarts(ownerThreads))
                .sum();
        if (seatedCount != indexedCount) {
            throw new CorruptedStateException("the assignment of restored carts to threads");
        }
        new IndexRebuilder(tables, 1, 0).restoreUnsoldCarts(lane, seatThreads);
    }

    /** Fills this thread's range of both arrays. */
    private void assignSlots(byte[] seatThreads, byte[] ownerThreads) {
        int rangeSize = Math.ceilDiv(cells.getLastSlot(), threadMask + 1);
        int endSlot = Math.min(seatThreads.length, 1 + (threadIndex + 1) * rangeSize);
        for (int slot = 1 + threadIndex * rangeSize; slot < endSlot; slot++) {
            if (cells.peekWasSold(slot)) {
                seatThreads[slot] = cells.peekItemCount(slot) > 1
                        ? ALL_THREADS
                        : (byte) selectEventThread(cells.peekFirstItem(slot));
                ownerThreads[slot] = (byte) selectOwnerThread(slot);
            } else {
                seatThreads[slot] = NO_THREAD;
                ownerThreads[slot] = NO_THREAD;
            }
        }
    }

    /** Neighbouring events share cache lines, so they belong to the same thread. */
    private int selectEventThread(long item) {
        return PackedItem.getEventSlot(item) >>> 2 & threadMask;
    }

    private int selectOwnerThread(int slot) {
        return store.soldByOwner.getPageIndex(hashOwner(slot)) & threadMask;
    }

    /** Returns the number of carts whose first item belongs to this thread. */
    private int restoreSoldSeats(Occupancy occupancy, byte[] threads) {
        int cartCount = 0;
        var prefetcher = new EventPrefetcher(tables.events);
        int lastSlot = cells.getLastSlot();
        for (int slot = 1; slot <= lastSlot; ) {
            int count = 0;
            for (; slot <= lastSlot && count < WINDOW_SIZE; slot++) {
                slots[count] = slot;
                count += threads[slot] == threadIndex || threads[slot] == ALL_THREADS ? 1 : 0;
            }
            prefetching.consumeSum(cells.loadCells(slots, count));
            for (int index = 0; index < count; index++) {
                long item = cells.peekFirstItem(slots[index]);
                prefetcher.addItem(
                        PackedItem.getEventSlot(item), CartRequest.NO_SECTION, PackedItem.getOffset(item), true, 0);
            }
            prefetching.consumeSum(prefetcher.loadEvents());
            for (int index = 0; index < count; index++) {
                cells.loadCart(slots[index], cart);
                for (int itemIndex = 0; itemIndex < cart.itemCount; itemIndex++) {
                    if (selectEventThread(cart.items[itemIndex]) == threadIndex) {
                        occupancy.restoreItem(cart, itemIndex);
                        cartCount += itemIndex == 0 ? 1 : 0;
                    }
                }
            }
        }
        return cartCount;
    }

    /** Returns the number of carts. */
    private int indexSoldCarts(byte[] threads) {
        int cartCount = 0;
        OwnerIndex owners = store.soldByOwner;
        int lastSlot = cells.getLastSlot();
        for (int slot = 1; slot <= lastSlot; ) {
            int count = 0;
            for (; slot <= lastSlot && count < WINDOW_SIZE; slot++) {
                slots[count] = slot;
                count += threads[slot] == threadIndex ? 1 : 0;
            }
            long sum = cells.loadCells(slots, count);
            for (int index = 0; index < count; index++) {
                sum += owners.loadBucket(hashOwner(slots[index]));
            }
            for (int index = 0; index < count; index++) {
                sum += cells.loadCell(owners.getRoot(hashOwner(slots[index])));
            }
            prefetching.consumeSum(sum);
            for (int index = 0; index < count; index++) {
                cells.verifyState(slots[index]);
                owners.addCart(cells.peekOwner(slots[index]), cells.peekCartId(slots[index]), slots[index]);
                cartCount += selectOwnerThread(slots[index]) == threadIndex ? 1 : 0;
            }
        }
        return cartCount;
    }

    private int hashOwner(int slot) {
        return CatalogKeys.hashId(cells.peekOwner(slot));
    }

    private void restoreUnsoldCarts(Lane lane, byte[] threads) {
        int lastSlot = cells.getLastSlot();
        for (int slot = 1; slot <= lastSlot; slot++) {
            if (threads[slot] != NO_THREAD || !cells.loadCart(slot, cart)) {
                continue;
            }
            if (cart.state == CartState.HELD) {
                for (int index = 0; index < cart.itemCount; index++) {
                    lane.occupancy.restoreItem(cart, index);
                }
                store.heldByOwner.addCart(cart.owner, cart.cartId, slot);
                lane.limits.restoreHold(cart);
            }
            if (cart.state == CartState.RELEASED || CartItems.hasExpiredItem(tables.events, cart)) {
                lane.writer.removalQueue.addCart(cart);
            }
        }
    }
}
