package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.state.CartCells.FreeSlots;
import org.jspecify.annotations.Nullable;

/** All carts, with their indexes by ID and by owner. Slots differ between replicas, so none may reach a result. */
final class CartStore {
    /** The collector's share of the heap covers this fraction of free cells. It also amortizes a compaction's sweep. */
    private static final int FREE_CELL_DIVISOR = 32;

    private static final long MIN_FREE_PAGE_COUNT = 2;

    final CartCells cells;
    final CartIndex cartsById;

    // Held carts have their own index, so that a limit check need not pass an owner's sold carts.
    OwnerIndex heldByOwner;

    /** Also has the refunded carts. */
    OwnerIndex soldByOwner;

    FreeSlots freeSlots = new FreeSlots();
    private TableSizes sizes;

    CartStore(TableSizes sizes) {
        this.sizes = sizes;
        cells = new CartCells(sizes.cellPageShift());
        cartsById = new CartIndex(sizes.segmentCount());
        heldByOwner = new OwnerIndex(cells, sizes.heldBucketCount());
        soldByOwner = new OwnerIndex(cells, sizes.soldBucketCount());
    }

    /** The indexes by owner only get deeper, so they keep their size until the next restore. */
    void growIndexes(TableSizes newSizes) {
        sizes = newSizes;
        cartsById.splitSegments(sizes.segmentCount());
    }

    int getOwnerShardCount() {
        return Math.min(heldByOwner.getShardCount(), soldByOwner.getShardCount());
    }

    int getLastSlot() {
        return cells.getLastSlot();
    }

    int getCartCount() {
        return cells.cells.getAllocatedCount() - cells.cells.countFreeCells(freeSlots.cells());
    }

    /** Omits the free cells that are too few for the {@link CartCompactor}. */
    long getAllocatedBytes() {
        int cartCount = getCartCount();
        long excessCellCount = countExcessCells(cells.cells, freeSlots.cells())
                + countExcessCells(cells.extensions, freeSlots.extensions());
        // A free cell also has a word in its stack.
        return CellPool.CELL_BYTES * countUsedCells()
                + (CellPool.CELL_BYTES + Long.BYTES) * excessCellCount
                + cartsById.getAllocatedBytes()
                + heldByOwner.countBytes(cartCount)
                + soldByOwner.countBytes(cartCount);
    }

    private long countUsedCells() {
        return (long) getCartCount()
                + cells.extensions.getAllocatedCount()
                - cells.extensions.countFreeCells(freeSlots.extensions());
    }

    /** Returns the free cells of {@code pool} beyond those that it may keep for new carts. */
    long countExcessCells(CellPool pool, LongStack poolSlots) {
        long keptCount = countUsedCells() / FREE_CELL_DIVISOR + MIN_FREE_PAGE_COUNT * pool.getPageSize();
        return Math.max(0, pool.countFreeCells(poolSlots) - keptCount);
    }

    /** Returns false if the slot is free. */
    boolean loadCart(int slot, Cart cart) {
        return cells.loadCart(slot, cart);
    }

    /** Inserts a cart whose slot is 0, or replaces the one that was loaded. */
    void storeCart(Cart cart, FreeSlots slots) {
        if (cart.slot == 0) {
            cells.insertCart(cart, slots);
            cartsById.addEntry(IdHashes.hashId(cart.cartId), cart.slot);
            addToOwner(cart);
        } else {
            moveBetweenOwners(cart);
            cells.replaceCart(cart, slots);
        }
    }

    /** See {@link CartCells#storeStatus}. */
    void storeStatus(Cart cart) {
        moveBetweenOwners(cart);
        cells.storeStatus(cart);
    }

    /** Precedes the writing of the cart's cell, whose key a treap needs only for later searches. */
    private void moveBetweenOwners(Cart cart) {
        OwnerIndex oldIndex = getOwnerIndex(cells.verifyState(cart.slot));
        long oldOwner = cells.peekOwner(cart.slot);
        if (oldIndex == getOwnerIndex(cart.state) && oldOwner == cart.owner) {
            return;
        }
        if (oldIndex != null) {
            oldIndex.removeCart(oldOwner, cart.cartId, cart.slot);
        }
        addToOwner(cart);
    }

    private void addToOwner(Cart cart) {
        OwnerIndex index = getOwnerIndex(cart.state);
        if (index != null) {
            index.addCart(cart.owner, cart.cartId, cart.slot);
        }
    }

    /** Removes a cart that was just loaded. */
    void removeCart(Cart cart, FreeSlots slots) {
        cartsById.removeEntry(IdHashes.hashId(cart.cartId), cart.slot);
        OwnerIndex index = getOwnerIndex(cart.state);
        if (index != null) {
            index.removeCart(cart.owner, cart.cartId, cart.slot);
        }
        cells.freeCart(cart.slot, slots);
    }

    private @Nullable OwnerIndex getOwnerIndex(CartState state) {
        return state == CartState.RELEASED ? null : state == CartState.HELD ? heldByOwner : soldByOwner;
    }

    /** Loads what {@link #removeCart} needs for the first {@code count} of {@code slots}. */
    long loadRemovals(int[] hashes, int[] slots, int count) {
        long sum = cells.loadCells(slots, count) + cartsById.loadEntries(hashes, count);
        for (int index = 0; index < count; index++) {
            sum += cells.loadExtension(slots[index]);
        }
        return sum;
    }

    void clearCarts() {
        cells.clearCells();
        freeSlots = new FreeSlots();
        cartsById.clearEntries();
        heldByOwner = new OwnerIndex(cells, sizes.heldBucketCount());
        soldByOwner = new OwnerIndex(cells, sizes.soldBucketCount());
    }
}
