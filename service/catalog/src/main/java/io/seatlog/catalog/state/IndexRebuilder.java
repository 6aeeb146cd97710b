package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.PrefetchList.WINDOW_SIZE;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogKeys;
import java.util.stream.IntStream;

/**
 * Derives the taken seats and the owners' indexes from the restored carts. For the sold carts, each thread scans all cells and takes
 * only its own events or buckets, which needs no lock.
 */
final class IndexRebuilder {
    private static final int MAX_THREAD_COUNT = 8;
    private static final int MIN_SLOTS_PER_THREAD = 50_000;

    private final CatalogTables tables;
    private final CartStore store;
    private final CartCells cells;
    private final int threadMask;
    private final int threadIndex;
    private final PrefetchList prefetchList = new PrefetchList();
    private final int[] slots = new int[WINDOW_SIZE];
    private final Cart cart = new Cart();

    private IndexRebuilder(CatalogTables tables, int threadCount, int threadIndex) {
        this.tables = tables;
        store = tables.carts.store;
        cells = store.cells;
        threadMask = threadCount - 1;
        this.threadIndex = threadIndex;
    }

    static void rebuildIndexes(CatalogTables tables, Occupancy occupancy, TicketLimits limits, Cleaner cleaner) {
        int threadCount = Integer.highestOneBit(Math.clamp(
                tables.carts.store.getLastSlot() / MIN_SLOTS_PER_THREAD,
                1,
                Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors())));
        IntStream.range(0, threadCount)
                .parallel()
                .forEach(index -> new IndexRebuilder(tables, threadCount, index).restoreSoldSeats(occupancy));
        IntStream.range(0, threadCount)
                .parallel()
                .forEach(index -> new IndexRebuilder(tables, threadCount, index).indexSoldCarts());
        new IndexRebuilder(tables, 1, 0).restoreUnsoldCarts(occupancy, limits, cleaner);
    }

    /** Neighbouring events share cache lines, so they belong to the same thread. */
    private boolean isOwnEvent(long item) {
        return (PackedItem.getEventSlot(item) >>> 2 & threadMask) == threadIndex;
    }

    private void restoreSoldSeats(Occupancy occupancy) {
        var prefetcher = new EventPrefetcher(tables.events, prefetchList);
        int lastSlot = cells.getLastSlot();
        for (int slot = 1; slot <= lastSlot; ) {
            int count = 0;
            for (; slot <= lastSlot && count < WINDOW_SIZE; slot++) {
                slots[count] = slot;
                count += cells.peekWasSold(slot)
                                && (cells.peekItemCount(slot) > 1 || isOwnEvent(cells.peekFirstItem(slot)))
                        ? 1
                        : 0;
            }
            for (int index = 0; index < count; index++) {
                long item = cells.peekFirstItem(slots[index]);
                prefetcher.addOffset(PackedItem.getEventSlot(item), PackedItem.getOffset(item), true);
            }
            prefetcher.prefetchEvents();
            prefetchList.loadWords();
            for (int index = 0; index < count; index++) {
                cells.loadCart(slots[index], cart);
                for (int itemIndex = 0; itemIndex < cart.itemCount; itemIndex++) {
                    if (isOwnEvent(cart.items[itemIndex])) {
                        occupancy.restoreItem(cart, itemIndex);
                    }
                }
            }
        }
    }

    private void indexSoldCarts() {
        OwnerIndex owners = store.soldByOwner;
        int lastSlot = cells.getLastSlot();
        for (int slot = 1; slot <= lastSlot; ) {
            int count = 0;
            for (; slot <= lastSlot && count < WINDOW_SIZE; slot++) {
                slots[count] = slot;
                count += cells.peekWasSold(slot) && (owners.getPageIndex(hashOwner(slot)) & threadMask) == threadIndex
                        ? 1
                        : 0;
            }
            for (int index = 0; index < count; index++) {
                owners.prefetchBucket(prefetchList, hashOwner(slots[index]));
            }
            prefetchList.loadWords();
            for (int index = 0; index < count; index++) {
                cells.prefetchCell(prefetchList, owners.getRoot(hashOwner(slots[index])));
            }
            prefetchList.loadWords();
            for (int index = 0; index < count; index++) {
                cells.verifyState(slots[index]);
                owners.addCart(cells.peekOwner(slots[index]), cells.peekCartId(slots[index]), slots[index]);
            }
        }
    }

    private int hashOwner(int slot) {
        return CatalogKeys.hashId(cells.peekOwner(slot));
    }

    private void restoreUnsoldCarts(Occupancy occupancy, TicketLimits limits, Cleaner cleaner) {
        int lastSlot = cells.getLastSlot();
        for (int slot = 1; slot <= lastSlot; slot++) {
            if (cells.peekWasSold(slot) || !cells.loadCart(slot, cart)) {
                continue;
            }
            if (cart.state == CartState.HELD) {
                for (int index = 0; index < cart.itemCount; index++) {
                    occupancy.restoreItem(cart, index);
                }
                limits.restoreHold(cart);
                store.heldByOwner.addCart(cart.owner, cart.cartId, slot);
                store.storeCart(cart);
            }
            if (cart.state == CartState.RELEASED || cart.hasReclaimedItem()) {
                cleaner.scheduleRemoval(cart);
            }
        }
    }
}
