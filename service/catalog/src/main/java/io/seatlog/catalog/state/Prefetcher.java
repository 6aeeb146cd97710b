package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.SoldCart;
import java.util.List;

/**
 * Loads the memory that the next commands will use, in stages whose cache misses overlap. It changes no state. See
 * journal/catalog-executor.md.
 */
final class Prefetcher {
    private static final int CAPACITY = EventPrefetcher.CAPACITY;
    private static final int STORED_ITEM = -1;

    // What a command does with its cart.
    private static final int CREATES = 1;
    private static final int USES_HELD_INDEX = 2;
    private static final int USES_SOLD_INDEX = 4;

    private final CatalogTables tables;
    private final CartStore store;
    private final LaneWriter writer;
    private final PrefetchList list = new PrefetchList();
    private final EventPrefetcher eventPrefetcher;

    private final int[] cartHashes = new int[CAPACITY];
    private final int[] ownerHashes = new int[CAPACITY];
    private final int[] cartFlags = new int[CAPACITY];
    private final int[] cartSlots = new int[CAPACITY];
    private int cartCount;

    // One element per item, or per event of a stored cart.
    private final long[] eventIds = new long[CAPACITY];
    private final int[] eventSlots = new int[CAPACITY];
    private final int[] sections = new int[CAPACITY];
    private final int[] firstSeats = new int[CAPACITY];
    private final int[] cartIndexes = new int[CAPACITY];
    private int itemCount;

    Prefetcher(CatalogTables tables, LaneWriter writer) {
        this.writer = writer;
        this.tables = tables;
        store = tables.carts.store;
        eventPrefetcher = new EventPrefetcher(tables.events, list);
    }

    /** Returns how many carts the command has added to the window. */
    int addCommand(CatalogCommand command) {
        if (command instanceof Hold hold) {
            addCart(hold.cartId(), hold.owner(), CREATES | USES_HELD_INDEX);
            addItems(hold.items());
        } else if (command instanceof Release release) {
            addCart(release.cartId(), release.owner(), USES_HELD_INDEX);
            addEvents(release.events());
        } else if (command instanceof CartCommand cartCommand) {
            addCart(cartCommand.cartId(), cartCommand.owner(), selectFlags(command.getOperation()));
            addEvents(cartCommand.events());
            if (command instanceof Exchange exchange) {
                addItems(exchange.items());
            }
        } else if (command instanceof ImportCarts importCarts) {
            for (SoldCart cart : importCarts.carts()) {
                addCart(cart.cartId(), cart.owner(), CREATES | USES_SOLD_INDEX);
                addItems(cart.items());
            }
            return importCarts.carts().size();
        }
        return 1;
    }

    private static int selectFlags(CatalogOperation operation) {
        return switch (operation) {
            case PURCHASE -> USES_HELD_INDEX | USES_SOLD_INDEX;
            case REFUND, TRANSFER -> USES_SOLD_INDEX;
            default -> 0;
        };
    }

    private void addCart(long cartId, long owner, int flags) {
        if (cartCount == CAPACITY || itemCount > CAPACITY - 4) {
            prefetchCommands();
        }
        cartHashes[cartCount] = CatalogKeys.hashId(cartId);
        ownerHashes[cartCount] = CatalogKeys.hashId(owner);
        cartFlags[cartCount++] = flags;
    }

    private void addItems(List<Item> items) {
        for (int index = 0; index < items.size(); index++) {
            Item item = items.get(index);
            addItem(item.event(), item.section(), item.firstSeat());
        }
    }

    private void addEvents(List<Long> events) {
        for (int index = 0; index < events.size(); index++) {
            addItem(events.get(index), STORED_ITEM, 0);
        }
    }

    /** Leaves out the last items of a large cart. */
    private void addItem(long eventId, int section, int firstSeat) {
        if (itemCount < CAPACITY) {
            eventIds[itemCount] = eventId;
            sections[itemCount] = section;
            firstSeats[itemCount] = firstSeat;
            cartIndexes[itemCount++] = cartCount - 1;
        }
    }

    /** Prefetches for the commands since the last call. */
    void prefetchCommands() {
        prefetchRoots();
        prefetchCells();
        prefetchEvents();
        prefetchLimits();
        cartCount = 0;
        itemCount = 0;
    }

    private void prefetchRoots() {
        long sum = 0;
        for (int index = 0; index < cartCount; index++) {
            sum += store.cartsById.loadHeader(cartHashes[index]) + tables.counts.loadHeader(ownerHashes[index]);
        }
        list.consumeSum(sum);
        int newCartCount = 0;
        for (int index = 0; index < cartCount; index++) {
            store.cartsById.prefetchEntries(list, cartHashes[index]);
            newCartCount += cartFlags[index] & CREATES;
            if ((cartFlags[index] & USES_HELD_INDEX) != 0) {
                store.heldByOwner.prefetchBucket(list, ownerHashes[index]);
            }
            if ((cartFlags[index] & USES_SOLD_INDEX) != 0) {
                store.soldByOwner.prefetchBucket(list, ownerHashes[index]);
            }
        }
        for (int index = 0; index < itemCount; index++) {
            tables.events.prefetchSlot(list, eventIds[index]);
        }
        store.cells.prefetchFreeCells(list, writer.getFreeSlots(), newCartCount);
        list.loadWords();
    }

    private void prefetchCells() {
        for (int index = 0; index < cartCount; index++) {
            int flags = cartFlags[index];
            int slot = (flags & CREATES) != 0 ? 0 : CartIndex.getSlot(store.cartsById.findMatch(cartHashes[index], 0));
            cartSlots[index] = slot;
            store.cells.prefetchCell(list, slot);
            int heldRoot = (flags & USES_HELD_INDEX) == 0 ? 0 : store.heldByOwner.getRoot(ownerHashes[index]);
            if (heldRoot != slot) {
                store.cells.prefetchCell(list, heldRoot);
            }
            if ((flags & USES_SOLD_INDEX) != 0) {
                store.cells.prefetchCell(list, store.soldByOwner.getRoot(ownerHashes[index]));
            }
        }
        list.loadWords();
    }

    private void prefetchEvents() {
        for (int index = 0; index < itemCount; index++) {
            int eventSlot = tables.events.findSlot(eventIds[index]);
            eventSlots[index] = eventSlot;
            int cartSlot = cartSlots[cartIndexes[index]];
            boolean isSale = (cartFlags[cartIndexes[index]] & USES_SOLD_INDEX) != 0;
            int cartHash = cartHashes[cartIndexes[index]];
            if (sections[index] != STORED_ITEM) {
                eventPrefetcher.addItem(eventSlot, sections[index], firstSeats[index], isSale, cartHash);
            } else if (cartSlot == 0) {
                eventPrefetcher.addOffset(eventSlot, 0, false, cartHash);
            } else {
                store.cells.prefetchExtension(list, cartSlot);
                eventPrefetcher.addOffset(
                        eventSlot, PackedItem.getOffset(store.cells.peekFirstItem(cartSlot)), isSale, cartHash);
            }
        }
        eventPrefetcher.prefetchEvents();
    }

    private void prefetchLimits() {
        for (int index = 0; index < itemCount; index++) {
            int groupSlot = eventSlots[index] == 0
                    ? 0
                    : tables.events.peekEvent(eventSlots[index]).getGroupSlot();
            if (groupSlot != 0) {
                tables.groups.prefetchGroup(list, groupSlot);
                tables.counts.prefetchEntry(list, ownerHashes[cartIndexes[index]], groupSlot);
            }
        }
        list.loadWords();
    }
}
