package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogKeys;
import org.jspecify.annotations.Nullable;

/**
 * The memory of all carts: 64 bytes each, and 64 more per seven items after the first. Hash chains find them by ID and by
 * owner. Slots and the order within a chain differ between replicas, so neither may reach a result.
 */
final class CartStore {
    private static final int CART_ID = 0;
    private static final int OWNER = 1;
    private static final int FIRST_ITEM = 2;
    /** The creation time, and below it the difference to {@link Cart#keepUntilMs}. */
    private static final int TIMES = 3;
    /** The deadline, the item count, the credit flag and the state. */
    private static final int STATUS = 4;
    /** The version, and below it the slot of the first extension cell. */
    private static final int VERSION = 5;

    private static final int NEXT_BY_ID = 0;
    private static final int NEXT_BY_OWNER = 1;
    private static final int PREVIOUS_BY_OWNER = 2;

    private static final int KEEP_BITS = 20;
    private static final int DEADLINE_SHIFT = 16;
    private static final int EXTENSION_ITEMS = CellPool.CELL_WORDS - 1;

    /** Few carts are held at once, and a small table stays in the cache. */
    private static final int CARTS_PER_HELD_CART = 16;

    private static final CartState[] STATES = CartState.values();

    private final CellPool cells = new CellPool(VERSION + 1);
    private final CellPool extensions = new CellPool(EXTENSION_ITEMS);
    private final Buckets cartsById;
    // Held carts have their own chains, so that a limit check need not pass an owner's sold carts.
    private final Buckets heldByOwner;
    private final Buckets soldByOwner;

    CartStore(int bucketCount) {
        cartsById = new Buckets(bucketCount);
        heldByOwner = new Buckets(Math.max(Buckets.PAGE_SIZE, bucketCount / CARTS_PER_HELD_CART));
        soldByOwner = new Buckets(bucketCount);
    }

    int getLastSlot() {
        return cells.getLastSlot();
    }

    int getCartCount() {
        return cells.getUsedCount();
    }

    /** Returns the size of the used cells. Free ones are reused before the pools grow. */
    long getUsedBytes() {
        return (long) Long.BYTES * CellPool.CELL_WORDS * (cells.getUsedCount() + (long) extensions.getUsedCount());
    }

    long getFreeBytes() {
        return (long) Long.BYTES * CellPool.CELL_WORDS * (cells.getLastSlot() + (long) extensions.getLastSlot())
                - getUsedBytes();
    }

    Buckets getIdBuckets() {
        return cartsById;
    }

    /** Returns the first slot with {@code cartId}, or 0. */
    int findFirst(long cartId) {
        return findInChain(cartsById.getHead(cartsById.getBucket(CatalogKeys.hashId(cartId))), cartId);
    }

    int findNext(int slot, long cartId) {
        return findInChain(getNextById(slot), cartId);
    }

    private int findInChain(int slot, long cartId) {
        while (slot != 0 && cells.verifyCell(slot)[CellPool.getOffset(slot) + CART_ID] != cartId) {
            slot = getNextById(slot);
        }
        return slot;
    }

    int getNextById(int slot) {
        return cells.getLink(slot, NEXT_BY_ID);
    }

    /** Returns the first slot of the chain with an owner's held carts, or sold and refunded ones. It has other owners' too. */
    int getFirstByOwner(long owner, boolean isHeld) {
        Buckets buckets = isHeld ? heldByOwner : soldByOwner;
        return buckets.getHead(buckets.getBucket(CatalogKeys.hashId(owner)));
    }

    int getNextByOwner(int slot) {
        return cells.getLink(slot, NEXT_BY_OWNER);
    }

    /** Returns the deadline of a held cart, and 0 for any other slot. */
    long getDeadline(int slot) {
        return cells.verifyCell(slot)[CellPool.getOffset(slot) + STATUS] >>> DEADLINE_SHIFT;
    }

    /** Returns false if the slot is free. */
    boolean loadCart(int slot, Cart cart) {
        long[] page = cells.verifyCell(slot);
        int offset = CellPool.getOffset(slot);
        long status = page[offset + STATUS];
        cart.slot = slot;
        cart.cartId = page[offset + CART_ID];
        cart.owner = page[offset + OWNER];
        cart.items[0] = page[offset + FIRST_ITEM];
        cart.createdAtMs = page[offset + TIMES] >>> KEEP_BITS;
        cart.keepUntilMs = cart.createdAtMs + (page[offset + TIMES] & ((1 << KEEP_BITS) - 1));
        cart.deadlineMs = status >>> DEADLINE_SHIFT;
        cart.itemCount = (int) (status >>> 4) & 0xFFF;
        cart.isCredited = (status & 8) != 0;
        cart.state = getState(status);
        cart.version = page[offset + VERSION] >>> Integer.SIZE;
        int extension = (int) page[offset + VERSION];
        for (int index = 1; index < cart.itemCount; index += EXTENSION_ITEMS) {
            int count = Math.min(EXTENSION_ITEMS, cart.itemCount - index);
            System.arraycopy(extensions.verifyCell(extension), CellPool.getOffset(extension), cart.items, index, count);
            extension = extensions.getLink(extension, 0);
        }
        return cart.cartId != 0;
    }

    private static CartState getState(long status) {
        return STATES[(int) status & 7];
    }

    /** Inserts a cart whose slot is 0, or replaces the one that was loaded. */
    void storeCart(Cart cart) {
        Buckets oldChains = null;
        long oldOwner = 0;
        if (cart.slot == 0) {
            cart.slot = cells.allocateCell();
            int bucket = cartsById.getBucket(CatalogKeys.hashId(cart.cartId));
            cells.setLink(cart.slot, NEXT_BY_ID, cartsById.getHead(bucket));
            cartsById.setHead(bucket, cart.slot);
        } else {
            long[] page = cells.verifyCell(cart.slot);
            int offset = CellPool.getOffset(cart.slot);
            oldChains = getOwnerChains(getState(page[offset + STATUS]));
            oldOwner = page[offset + OWNER];
            freeExtensions((int) page[offset + VERSION]);
        }
        Buckets chains = getOwnerChains(cart.state);
        if (chains != oldChains || cart.owner != oldOwner) {
            unlinkFromOwner(oldChains, oldOwner, cart.slot);
            linkToOwner(chains, cart.owner, cart.slot);
        }
        writeCell(cart);
    }

    private void writeCell(Cart cart) {
        long[] page = cells.getPage(cart.slot);
        int offset = CellPool.getOffset(cart.slot);
        page[offset + CART_ID] = cart.cartId;
        page[offset + OWNER] = cart.owner;
        page[offset + FIRST_ITEM] = cart.items[0];
        page[offset + TIMES] = cart.createdAtMs << KEEP_BITS | (cart.keepUntilMs - cart.createdAtMs);
        page[offset + STATUS] = cart.deadlineMs << DEADLINE_SHIFT
                | (long) cart.itemCount << 4
                | (cart.isCredited ? 8 : 0)
                | cart.state.ordinal();
        page[offset + VERSION] = cart.version << Integer.SIZE | writeExtensions(cart);
        cells.sealCell(cart.slot);
    }

    /** Writes the items after the first, backwards, and returns the first extension's slot or 0. */
    private int writeExtensions(Cart cart) {
        int next = 0;
        for (int cellIndex = Math.ceilDiv(cart.itemCount - 1, EXTENSION_ITEMS) - 1; cellIndex >= 0; cellIndex--) {
            int index = 1 + cellIndex * EXTENSION_ITEMS;
            int count = Math.min(EXTENSION_ITEMS, cart.itemCount - index);
            int slot = extensions.allocateCell();
            System.arraycopy(cart.items, index, extensions.getPage(slot), CellPool.getOffset(slot), count);
            extensions.sealCell(slot);
            extensions.setLink(slot, 0, next);
            next = slot;
        }
        return next;
    }

    private void freeExtensions(int slot) {
        while (slot != 0) {
            int next = extensions.getLink(slot, 0);
            extensions.freeCell(slot);
            slot = next;
        }
    }

    /** Removes a cart that was loaded and not changed since. */
    void removeCart(Cart cart) {
        int bucket = cartsById.getBucket(CatalogKeys.hashId(cart.cartId));
        int previous = cartsById.getHead(bucket);
        if (previous == cart.slot) {
            cartsById.setHead(bucket, getNextById(cart.slot));
        } else {
            while (getNextById(previous) != cart.slot) {
                previous = getNextById(previous);
            }
            cells.setLink(previous, NEXT_BY_ID, getNextById(cart.slot));
        }
        unlinkFromOwner(getOwnerChains(cart.state), cart.owner, cart.slot);
        freeExtensions((int) cells.verifyCell(cart.slot)[CellPool.getOffset(cart.slot) + VERSION]);
        cells.freeCell(cart.slot);
    }

    private @Nullable Buckets getOwnerChains(CartState state) {
        return state == CartState.RELEASED ? null : state == CartState.HELD ? heldByOwner : soldByOwner;
    }

    private void linkToOwner(@Nullable Buckets chains, long owner, int slot) {
        if (chains != null) {
            int bucket = chains.getBucket(CatalogKeys.hashId(owner));
            int next = chains.getHead(bucket);
            cells.setLink(slot, NEXT_BY_OWNER, next);
            cells.setLink(slot, PREVIOUS_BY_OWNER, 0);
            if (next != 0) {
                cells.setLink(next, PREVIOUS_BY_OWNER, slot);
            }
            chains.setHead(bucket, slot);
        }
    }

    private void unlinkFromOwner(@Nullable Buckets chains, long owner, int slot) {
        if (chains != null) {
            int next = cells.getLink(slot, NEXT_BY_OWNER);
            int previous = cells.getLink(slot, PREVIOUS_BY_OWNER);
            if (next != 0) {
                cells.setLink(next, PREVIOUS_BY_OWNER, previous);
            }
            if (previous != 0) {
                cells.setLink(previous, NEXT_BY_OWNER, next);
            } else {
                chains.setHead(chains.getBucket(CatalogKeys.hashId(owner)), next);
            }
        }
    }

    /** Loads the chain heads of the cart and owner keys, then the first cell of each, and returns a sum of what it read. */
    long prefetchKeys(long[] keys, int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index++) {
            sum += getHeadOfKey(keys[index]);
        }
        for (int index = start; index < end; index++) {
            int slot = getHeadOfKey(keys[index]);
            if (slot != 0) {
                long[] page = cells.getPage(slot);
                sum += page[CellPool.getOffset(slot)] + page[CellPool.getOffset(slot) + CellPool.CELL_WORDS - 1];
            }
        }
        return sum;
    }

    private int getHeadOfKey(long key) {
        int cartHash = CatalogKeys.getCartHash(key);
        if (cartHash >= 0) {
            return cartsById.getHead(cartsById.getBucket(cartHash));
        }
        int ownerHash = CatalogKeys.getOwnerHash(key);
        return ownerHash < 0 ? 0 : heldByOwner.getHead(heldByOwner.getBucket(ownerHash));
    }

    void clearCarts() {
        cells.clearCells();
        extensions.clearCells();
        cartsById.clearHeads();
        heldByOwner.clearHeads();
        soldByOwner.clearHeads();
    }
}
