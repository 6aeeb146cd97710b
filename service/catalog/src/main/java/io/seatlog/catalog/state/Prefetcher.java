package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogOperation;

/**
 * Loads the memory that the next commands will use. Each loop is short and has no unpredictable branch, so that its cache misses overlap. It
 * changes no state. See journal/catalog-executor.md.
 */
final class Prefetcher {
    private static final int CAPACITY = EventPrefetcher.CAPACITY;

    // One bit per operation.
    private static final int CREATING = CartRequest.createMask(CatalogOperation.HOLD, CatalogOperation.IMPORT_CARTS);
    private static final int SELLING = CartRequest.createMask(
            CatalogOperation.PURCHASE,
            CatalogOperation.REFUND,
            CatalogOperation.TRANSFER,
            CatalogOperation.IMPORT_CARTS);

    private final CatalogTables tables;
    private final CartStore store;
    private final LaneWriter writer;
    private final EventPrefetcher eventPrefetcher;

    private final int[] cartHashes = new int[CAPACITY];
    private final int[] ownerHashes = new int[CAPACITY];
    private final int[] cartSlots = new int[CAPACITY];
    private final int[] sellingFlags = new int[CAPACITY];
    private int cartCount;

    // Indexes of carts.
    private final int[] storedCarts = new int[CAPACITY];
    private final int[] soldCarts = new int[CAPACITY];
    private int storedCount;
    private int soldCount;

    // One element per reference to an event.
    private final long[] eventIds = new long[CAPACITY];
    private final int[] eventSlots = new int[CAPACITY];
    private final int[] sections = new int[CAPACITY];
    private final int[] firstSeats = new int[CAPACITY];
    private final int[] cartIndexes = new int[CAPACITY];
    private int referenceCount;

    private final int[] groupSlots = new int[CAPACITY];
    private final int[] limitedOwnerHashes = new int[CAPACITY];

    @SuppressWarnings("UnusedVariable") // This store keeps the loads alive.
    private long sink;

    Prefetcher(CatalogTables tables, LaneWriter writer) {
        this.tables = tables;
        this.writer = writer;
        store = tables.carts.store;
        eventPrefetcher = new EventPrefetcher(tables.events);
    }

    /** Prefetches for the commands of {@code work} from {@code start} to {@code end}, exclusive. */
    void prefetchCommands(LaneWork work, int start, int end, CartRequest request) {
        sink = work.loadCommands(start, end);
        for (int index = start; index < end; index++) {
            int offset = work.getRequestOffset(index);
            for (int remaining = work.getRequestCount(index); remaining > 0; remaining--) {
                addRequest(request.moveTo(work.words, offset));
                offset = request.getEndOffset();
            }
        }
        prefetchRequests();
    }

    /** Leaves out the last references of a large cart. */
    private void addRequest(CartRequest request) {
        if (referenceCount > CAPACITY - 4) {
            prefetchRequests();
        }
        int cartIndex = cartCount++;
        int ordinal = request.getOperationOrdinal();
        cartHashes[cartIndex] = CatalogKeys.hashId(request.getCartId());
        ownerHashes[cartIndex] = CatalogKeys.hashId(request.getOwner());
        cartSlots[cartIndex] = 0;
        sellingFlags[cartIndex] = SELLING >>> ordinal & 1;
        storedCarts[storedCount] = cartIndex;
        storedCount += ~CREATING >>> ordinal & 1;
        soldCarts[soldCount] = cartIndex;
        soldCount += SELLING >>> ordinal & 1;
        int reference = 0;
        do {
            eventIds[referenceCount] = request.getEventId(reference);
            sections[referenceCount] = request.getSection(reference);
            firstSeats[referenceCount] = request.getFirstSeat(reference);
            cartIndexes[referenceCount++] = cartIndex;
        } while (++reference < request.getReferenceCount() && referenceCount < CAPACITY);
    }

    private void prefetchRequests() {
        sink = loadRoots() + loadCells() + loadEvents() + loadCounts();
        cartCount = 0;
        storedCount = 0;
        soldCount = 0;
        referenceCount = 0;
    }

    private long loadRoots() {
        long sum = store.cartsById.loadEntries(cartHashes, cartCount);
        for (int index = 0; index < cartCount; index++) {
            sum += store.heldByOwner.loadBucket(ownerHashes[index])
                    + tables.ownerTimes.loadGroup(ownerHashes[index])
                    + tables.chargeIndexes.loadGroup(ownerHashes[index]);
        }
        for (int index = 0; index < soldCount; index++) {
            sum += store.soldByOwner.loadBucket(ownerHashes[soldCarts[index]]);
        }
        for (int index = 0; index < referenceCount; index++) {
            sum += tables.events.loadSlot(eventIds[index]);
        }
        return sum + store.cells.loadFreeCells(writer.getFreeSlots(), cartCount - storedCount);
    }

    private long loadCells() {
        for (int index = 0; index < storedCount; index++) {
            int cartIndex = storedCarts[index];
            cartSlots[cartIndex] = CartIndex.getSlot(store.cartsById.findMatch(cartHashes[cartIndex], 0));
        }
        long sum = 0;
        for (int index = 0; index < storedCount; index++) {
            sum += store.cells.loadCell(cartSlots[storedCarts[index]]);
        }
        for (int index = 0; index < cartCount; index++) {
            sum += store.cells.loadCell(store.heldByOwner.getRoot(ownerHashes[index]));
        }
        for (int index = 0; index < storedCount; index++) {
            sum += store.cells.loadExtension(cartSlots[storedCarts[index]]);
        }
        for (int index = 0; index < soldCount; index++) {
            sum += store.cells.loadCell(store.soldByOwner.getRoot(ownerHashes[soldCarts[index]]));
        }
        return sum;
    }

    private long loadEvents() {
        for (int index = 0; index < referenceCount; index++) {
            int cartIndex = cartIndexes[index];
            eventSlots[index] = tables.events.findSlot(eventIds[index]);
            int storedOffset = PackedItem.getOffset(store.cells.loadFirstItem(cartSlots[cartIndex]));
            eventPrefetcher.addItem(
                    eventSlots[index],
                    sections[index],
                    sections[index] == CartRequest.NO_SECTION ? storedOffset : firstSeats[index],
                    sellingFlags[cartIndex] != 0,
                    cartHashes[cartIndex]);
        }
        return eventPrefetcher.loadEvents();
    }

    private long loadCounts() {
        int count = 0;
        for (int index = 0; index < referenceCount; index++) {
            int groupSlot = eventSlots[index] == 0
                    ? 0
                    : tables.events.peekEvent(eventSlots[index]).getGroupSlot();
            groupSlots[count] = groupSlot;
            limitedOwnerHashes[count] = ownerHashes[cartIndexes[index]];
            // Only new items and sales need a count.
            count += Math.min(1, groupSlot) & (sellingFlags[cartIndexes[index]] | ~sections[index] >>> 31);
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += tables.groups.loadGroup(groupSlots[index]);
        }
        return sum + tables.counts.loadEntries(limitedOwnerHashes, groupSlots, count);
    }
}
