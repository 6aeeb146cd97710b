package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogLimits;

/** The memory of all carts: one cell each, and one more per seven items after the first. */
final class CartCells {
    /** The two links of a cart in its {@link OwnerIndex}. */
    static final int LEFT = 1;

    static final int RIGHT = 2;

    /** The link that holds {@link Cart#isCredited}. It changes in one write, since other lanes may be reading the cart. */
    private static final int CREDIT = 0;

    private static final int CART_ID = 0;
    private static final int OWNER = 1;
    private static final int FIRST_ITEM = 2;
    /** The creation time, and below it the difference to {@link Cart#keepUntilMs}. */
    private static final int TIMES = 3;
    /** The deadline, the item count and the state. */
    private static final int STATUS = 4;
    /** The version, and below it the slot of the first extension cell. */
    private static final int VERSION = 5;

    private static final int KEEP_BITS = 20;
    private static final int DEADLINE_SHIFT = 16;
    private static final int EXTENSION_ITEMS = CellPool.CELL_WORDS - 1;

    /** Enough for an item in each of the most events. It also ends a chain that another lane is changing. */
    private static final int MAX_PREFETCHED_EXTENSIONS = countExtensions(CatalogLimits.MAX_CART_EVENTS);

    private static final CartState[] STATES = CartState.values();

    final CellPool cells;
    final CellPool extensions;

    /** For {@link LargeCarts}. It never becomes false again. */
    volatile boolean hasStoredLargeCart;

    /** The free slots of one thread. */
    record FreeSlots(LongStack cells, LongStack extensions) {
        FreeSlots() {
            this(new LongStack(), new LongStack());
        }

        void moveSlots(FreeSlots target) {
            cells.moveValues(target.cells, cells.getSize());
            extensions.moveValues(target.extensions, extensions.getSize());
        }

        void clearSlots() {
            cells.clearValues();
            extensions.clearValues();
        }
    }

    CartCells(int pageShift) {
        cells = new CellPool(VERSION + 1, pageShift);
        extensions = new CellPool(EXTENSION_ITEMS, pageShift);
    }

    int getLastSlot() {
        return cells.getLastSlot();
    }

    static int countExtensions(int itemCount) {
        return (itemCount + EXTENSION_ITEMS - 2) / EXTENSION_ITEMS;
    }

    void reserveSlots(FreeSlots source, FreeSlots target, int cellCount, int extensionCount) {
        cells.reserveCells(source.cells, target.cells, cellCount);
        extensions.reserveCells(source.extensions, target.extensions, extensionCount);
    }

    /** Verifies the cell, and returns whether it has the record with the ID and the creation time of {@code cart}. */
    boolean hasKey(int slot, Cart cart) {
        long[] page = cells.verifyCell(slot);
        int offset = cells.getOffset(slot);
        return page[offset + CART_ID] == cart.cartId && page[offset + TIMES] >>> KEEP_BITS == cart.createdAtMs;
    }

    /** Compares a key with the stored cart's owner, and then with its ID. */
    int compareKey(long owner, long cartId, int slot) {
        long[] page = cells.verifyCell(slot);
        int offset = cells.getOffset(slot);
        return owner != page[offset + OWNER]
                ? Long.compare(owner, page[offset + OWNER])
                : Long.compare(cartId, page[offset + CART_ID]);
    }

    /** Verifies the cell only if its ID differs. */
    boolean hasCartId(int slot, long cartId) {
        return peekCartId(slot) == cartId || cells.verifyCell(slot)[cells.getOffset(slot) + CART_ID] == cartId;
    }

    long readOwner(int slot) {
        return cells.verifyCell(slot)[cells.getOffset(slot) + OWNER];
    }

    /** Returns false if the slot is free. */
    boolean loadCart(int slot, Cart cart) {
        if (!cells.hasPage(slot)) {
            return false;
        }
        long[] page = cells.verifyCell(slot);
        int offset = cells.getOffset(slot);
        long status = page[offset + STATUS];
        cart.slot = slot;
        cart.cartId = page[offset + CART_ID];
        cart.owner = page[offset + OWNER];
        cart.items[0] = page[offset + FIRST_ITEM];
        cart.createdAtMs = page[offset + TIMES] >>> KEEP_BITS;
        cart.keepUntilMs = cart.createdAtMs + (page[offset + TIMES] & ((1 << KEEP_BITS) - 1));
        cart.deadlineMs = status >>> DEADLINE_SHIFT;
        cart.itemCount = getItemCount(status);
        cart.isCredited = cells.getLink(slot, CREDIT) != 0;
        cart.state = STATES[(int) status & 7];
        cart.version = page[offset + VERSION] >>> Integer.SIZE;
        if (cart.itemCount > 1) {
            loadExtensions((int) page[offset + VERSION], cart);
        }
        cart.storedWideChargeCount = cart.countWideCharges();
        return cart.cartId != 0;
    }

    private void loadExtensions(int slot, Cart cart) {
        for (int index = 1; index < cart.itemCount; index += EXTENSION_ITEMS) {
            int count = Math.min(EXTENSION_ITEMS, cart.itemCount - index);
            System.arraycopy(extensions.verifyCell(slot), extensions.getOffset(slot), cart.items, index, count);
            slot = extensions.getLink(slot, 0);
        }
    }

    /** Requires that the slot was just verified. */
    boolean hasEvacuatedExtension(int cartSlot) {
        int slot = (int) cells.peekWord(cartSlot, VERSION);
        while (slot != 0 && !extensions.isEvacuated(slot)) {
            slot = extensions.getLink(slot, 0);
        }
        return slot != 0;
    }

    private static int getItemCount(long status) {
        return (int) (status >>> 4) & 0xFFF;
    }

    /** Gives the cart a slot, and writes it. */
    void insertCart(Cart cart, FreeSlots freeSlots) {
        cart.slot = cells.allocateCell(freeSlots.cells);
        writeCell(cart, freeSlots);
    }

    /** Requires that the slot was just verified. Keeps its links. */
    void replaceCart(Cart cart, FreeSlots freeSlots) {
        freeExtensions(cart.slot, freeSlots);
        writeCell(cart, freeSlots);
    }

    /** Requires that the slot was just verified. */
    void freeCart(int slot, FreeSlots freeSlots) {
        freeExtensions(slot, freeSlots);
        cells.freeCell(slot, freeSlots.cells);
    }

    private void writeCell(Cart cart, FreeSlots freeSlots) {
        long[] page = cells.getPage(cart.slot);
        int offset = cells.getOffset(cart.slot);
        page[offset + CART_ID] = cart.cartId;
        page[offset + OWNER] = cart.owner;
        page[offset + FIRST_ITEM] = cart.items[0];
        page[offset + TIMES] = cart.createdAtMs << KEEP_BITS | (cart.keepUntilMs - cart.createdAtMs);
        page[offset + STATUS] = packStatus(cart);

        page[offset + VERSION] =
                cart.version << Integer.SIZE | (cart.itemCount > 1 ? writeExtensions(cart, freeSlots) : 0);
        cells.sealCell(cart.slot);
        storeCredit(cart);
    }

    private static long packStatus(Cart cart) {
        return cart.deadlineMs << DEADLINE_SHIFT | (long) cart.itemCount << 4 | cart.state.ordinal();
    }

    /** Like {@link #replaceCart} for a cart of which only the state, the deadline and the version have changed. */
    void storeStatus(Cart cart) {
        long[] page = cells.getPage(cart.slot);
        int offset = cells.getOffset(cart.slot);
        page[offset + STATUS] = packStatus(cart);
        page[offset + VERSION] = cart.version << Integer.SIZE | (page[offset + VERSION] & 0xFFFFFFFFL);
        cells.sealCell(cart.slot);
        cart.storedWideChargeCount = cart.countWideCharges();
    }

    void storeCredit(Cart cart) {
        cells.setLink(cart.slot, CREDIT, cart.isCredited ? 1 : 0);
        cart.storedWideChargeCount = cart.countWideCharges();
    }

    /** Writes the items after the first, backwards, and returns the first extension's slot. */
    private int writeExtensions(Cart cart, FreeSlots freeSlots) {
        if (cart.itemCount >= LargeCarts.MIN_ITEMS && !hasStoredLargeCart) {
            hasStoredLargeCart = true;
        }
        int next = 0;
        for (int cellIndex = countExtensions(cart.itemCount) - 1; cellIndex >= 0; cellIndex--) {
            int index = 1 + cellIndex * EXTENSION_ITEMS;
            int count = Math.min(EXTENSION_ITEMS, cart.itemCount - index);
            int slot = extensions.allocateCell(freeSlots.extensions);
            System.arraycopy(cart.items, index, extensions.getPage(slot), extensions.getOffset(slot), count);
            extensions.sealCell(slot);
            extensions.setLink(slot, 0, next);
            next = slot;
        }
        return next;
    }

    private void freeExtensions(int cartSlot, FreeSlots freeSlots) {
        int slot = (int) cells.peekWord(cartSlot, VERSION);
        while (slot != 0) {
            int next = extensions.getLink(slot, 0);
            extensions.freeCell(slot, freeSlots.extensions);
            slot = next;
        }
    }

    int getLink(int slot, int link) {
        return cells.getLink(slot, link);
    }

    void setLink(int slot, int link, int target) {
        cells.setLink(slot, link, target);
    }

    /** Returns a stored cart's state, and makes the other {@code peek} methods reliable for this slot. */
    CartState verifyState(int slot) {
        return STATES[(int) cells.verifyCell(slot)[cells.getOffset(slot) + STATUS] & 7];
    }

    // The peek methods verify nothing, so they may only guide a prefetch or select a slot to load.

    long peekCartId(int slot) {
        return cells.peekWord(slot, CART_ID);
    }

    long peekOwner(int slot) {
        return cells.peekWord(slot, OWNER);
    }

    int peekItemCount(int slot) {
        return getItemCount(cells.peekWord(slot, STATUS));
    }

    long loadCell(int slot) {
        return cells.loadWord(slot, CART_ID);
    }

    long loadCells(int[] slots, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += loadCell(slots[index]);
        }
        return sum;
    }

    long loadFirstItem(int slot) {
        return cells.loadWord(slot, FIRST_ITEM);
    }

    /** Needs the cart's cell. */
    long loadExtension(int slot) {
        return extensions.loadWord((int) cells.loadWord(slot, VERSION), 0);
    }

    /** Loads the extensions of several carts, one link of all chains at a time. Needs the carts' cells. */
    long loadExtensions(int[] cartSlots, int cartCount) {
        int[] slots = new int[cartCount];
        int count = 0;
        for (int index = 0; index < cartCount; index++) {
            slots[count] = (int) cells.loadWord(cartSlots[index], VERSION);
            count += slots[count] != 0 ? 1 : 0;
        }
        long sum = 0;
        for (int depth = 0; count > 0 && depth < MAX_PREFETCHED_EXTENSIONS; depth++) {
            int chainCount = count;
            for (int index = 0; index < chainCount; index++) {
                slots[index] = (int) (extensions.loadWord(slots[index], EXTENSION_ITEMS) >>> (Integer.SIZE + 1));
            }
            count = 0;
            for (int index = 0; index < chainCount; index++) {
                slots[count] = slots[index];
                count += Math.min(1, slots[index]);
            }
            sum += count;
        }
        return sum;
    }

    /** Loads the cells of the next {@code cartCount} new carts. */
    long loadFreeCells(FreeSlots freeSlots, int cartCount) {
        return cells.loadFreeCells(freeSlots.cells, cartCount);
    }

    long loadFreeExtensions(FreeSlots freeSlots, int count) {
        return extensions.loadFreeCells(freeSlots.extensions, count);
    }

    void releaseUnusedPages() {
        cells.releaseUnusedPages();
        extensions.releaseUnusedPages();
    }

    void clearCells() {
        cells.clearCells();
        extensions.clearCells();
    }
}
