package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;

/**
 * Returns the memory of deleted carts to the heap, where events, channels and tables can use it. It moves the carts out of the last pages
 * of each {@link CellPool}, in short steps between the commands. Slots reach no result.
 */
final class CartCompactor {
    // A unit of work, such as reading the next cell, takes about 20 ns. A compaction thus takes about a tenth of the
    // time.
    private static final long WORK_PER_MILLI = 5_000;
    private static final long MAX_STEP_WORK = 250_000;
    private static final int WORK_PER_MOVED_ITEM = 50;

    private final CatalogTables tables;
    private final CartStore store;
    private final CellPool cells;
    private final CellPool extensions;
    private final LaneWriter writer;
    private final Cart cart = new Cart();

    /** The next slot to check, or 0 without a compaction. */
    private int nextSlot;

    private long lastWatermarkMs;

    CartCompactor(CatalogTables tables, LaneWriter writer) {
        this.tables = tables;
        this.writer = writer;
        store = tables.carts.store;
        cells = store.cells.cells;
        extensions = store.cells.extensions;
    }

    /** @param mayStart false if nothing else could use the memory */
    void runStep(long watermarkMs, boolean mayStart) {
        long elapsedMs = Math.clamp(watermarkMs - lastWatermarkMs, 0, MAX_STEP_WORK / WORK_PER_MILLI);
        lastWatermarkMs = watermarkMs;
        if (nextSlot == 0 && mayStart) {
            startCompaction();
        }
        continueCompaction(elapsedMs * WORK_PER_MILLI, this::moveCart);
    }

    /** Requires that only the index by ID refers to the carts yet. */
    void compactRestoredCarts() {
        startCompaction();
        continueCompaction(Long.MAX_VALUE, this::moveRestoredCart);
    }

    private void startCompaction() {
        if (store.countExcessCells(cells, store.freeSlots.cells()) > 0) {
            cells.startEvacuation(store.freeSlots.cells());
        }
        if (store.countExcessCells(extensions, store.freeSlots.extensions()) > 0) {
            extensions.startEvacuation(store.freeSlots.extensions());
        }
        // An extension has no link to its cart.
        nextSlot = extensions.isEvacuating() ? 1 : cells.isEvacuating() ? cells.getFirstEvacuatedSlot() : 0;
    }

    private void continueCompaction(long remainingWork, Runnable moveLoadedCart) {
        if (nextSlot == 0
                || !cells.sortFreeSlots(store.freeSlots.cells(), remainingWork)
                || !extensions.sortFreeSlots(store.freeSlots.extensions(), remainingWork)) {
            return;
        }
        for (; remainingWork > 0 && nextSlot <= store.getLastSlot(); nextSlot++, remainingWork--) {
            if (store.loadCart(nextSlot, cart)) {
                remainingWork -= cart.itemCount;
                if (cells.isEvacuated(nextSlot) || store.cells.hasEvacuatedExtension(nextSlot)) {
                    moveLoadedCart.run();
                    remainingWork -= (long) WORK_PER_MOVED_ITEM * cart.itemCount;
                }
            }
        }
        if (nextSlot > store.getLastSlot()) {
            cells.finishEvacuation();
            extensions.finishEvacuation();
            nextSlot = 0;
        }
    }

    private void moveRestoredCart() {
        int hash = IdHashes.hashId(cart.cartId);
        store.cartsById.removeEntry(hash, cart.slot);
        store.cells.freeCart(cart.slot, store.freeSlots);
        store.cells.insertCart(cart, store.freeSlots);
        store.cartsById.addEntry(hash, cart.slot);
    }

    private void moveCart() {
        if (!cells.isEvacuated(cart.slot)) {
            store.cells.replaceCart(cart, store.freeSlots);
            return;
        }
        writer.heldCharges.removeCart(cart);
        store.removeCart(cart, store.freeSlots);
        cart.slot = 0;
        store.storeCart(cart, store.freeSlots);
        if (cart.state == CartState.HELD) {
            writer.heldCharges.addCart(cart);
        }
        // The old slot may have had a mark, and an entry in a queue.
        tables.carts.marks.markSlot(cart.slot);
        if (cart.state == CartState.RELEASED || CartItems.hasExpiredItem(tables.events, cart)) {
            writer.removalQueue.addCart(cart);
        }
    }
}
