package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogOperation;

/**
 * Loads the memory that the next commands will use. Each loop that misses the cache has few instructions and no unpredictable branch, so that its
 * misses overlap. It changes no state. See journal/catalog-executor.md and journal/catalog-fast-path.md.
 */
final class Prefetcher {
    private static final int CAPACITY = EventPrefetcher.CAPACITY;

    /** With this many carts, 3% of all IDs have the hash of another. */
    private static final int MIN_COLLIDING_CARTS = 1 << (CatalogKeys.ID_HASH_BITS - 5);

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
    private int cartCount;

    /** Indexes of the carts that exist already. */
    private final int[] storedCarts = new int[CAPACITY];

    private int storedCount;

    /** Those of the new carts. */
    private int extensionCount;

    private final int[] soldOwnerHashes = new int[CAPACITY];
    private int soldCount;
    private final int[] cellSlots = new int[3 * CAPACITY + 1];

    /** An event of many recent references, whose seats are in the cache anyway. */
    private long busyEventId;

    private int busyGroupSlot;
    // One element per reference to it.
    private final int[] busyCartIndexes = new int[CAPACITY];
    private final int[] busySections = new int[CAPACITY];
    private final int[] busyPositions = new int[CAPACITY];
    private int busyCount;

    // One element per reference to another event.
    private final long[] eventIds = new long[CAPACITY];
    private final int[] eventSlots = new int[CAPACITY];
    private final int[] sections = new int[CAPACITY];
    private final int[] firstSeats = new int[CAPACITY];
    private final int[] cartIndexes = new int[CAPACITY];
    private final int[] sellingFlags = new int[CAPACITY];
    private int coldCount;

    // One element per limit count.
    private final int[] groupSlots = new int[CAPACITY];
    private final int[] limitedOwnerHashes = new int[CAPACITY];
    private int limitedCount;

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

    /** Leaves out the events of a wide cart. */
    private void addRequest(CartRequest request) {
        if (Math.max(cartCount, busyCount + coldCount) > CAPACITY - CartRequest.MAX_NARROW_REFERENCES) {
            prefetchRequests();
        }
        int cartIndex = cartCount++;
        int ordinal = request.getOperationOrdinal();
        int sellingFlag = SELLING >>> ordinal & 1;
        int cartHash = IdHashes.hashId(request.getCartId());
        int ownerHash = IdHashes.hashId(request.getOwner());
        cartHashes[cartIndex] = cartHash;
        ownerHashes[cartIndex] = ownerHash;
        cartSlots[cartIndex] = 0;
        storedCarts[storedCount] = cartIndex;
        storedCount += ~CREATING >>> ordinal & 1;
        soldOwnerHashes[soldCount] = ownerHash;
        soldCount += sellingFlag;
        if (request.isWide()) {
            extensionCount += (CREATING >>> ordinal & 1) * CartCells.countExtensions(request.getReferenceCount());
            return;
        }
        extensionCount += (CREATING >>> ordinal & 1) * Math.min(1, request.getReferenceCount() - 1);
        int reference = 0;
        do {
            if (request.getEventId(reference) == busyEventId) {
                busySections[busyCount] = request.getSection(reference);
                busyPositions[busyCount] = request.getFirstSeat(reference);
                busyCartIndexes[busyCount++] = cartIndex;
                addCount(ownerHash, busyGroupSlot, request.getSection(reference), sellingFlag);
            } else {
                eventIds[coldCount] = request.getEventId(reference);
                sections[coldCount] = request.getSection(reference);
                firstSeats[coldCount] = request.getFirstSeat(reference);
                sellingFlags[coldCount] = sellingFlag;
                cartIndexes[coldCount++] = cartIndex;
            }
        } while (++reference < request.getReferenceCount());
    }

    /** Only new items and sales need a count. */
    private void addCount(int ownerHash, int groupSlot, int section, int sellingFlag) {
        groupSlots[limitedCount] = groupSlot;
        limitedOwnerHashes[limitedCount] = ownerHash;
        limitedCount += Math.min(1, groupSlot) & (sellingFlag | ~section >>> 31);
    }

    private void prefetchRequests() {
        sink = loadRoots()
                + loadCells()
                + store.cells.loadExtensions(cartSlots, cartCount)
                + loadBusyHolds()
                + loadEvents()
                + loadCounts();
        if (coldCount > 3 * busyCount) {
            busyEventId = eventIds[coldCount / 2];
        }
        int busySlot = tables.events.findSlot(busyEventId);
        busyGroupSlot = busySlot == 0 ? 0 : tables.events.peekEvent(busySlot).getGroupSlot();
        cartCount = 0;
        storedCount = 0;
        extensionCount = 0;
        soldCount = 0;
        busyCount = 0;
        coldCount = 0;
        limitedCount = 0;
    }

    private long loadRoots() {
        long sum = store.heldByOwner.loadBuckets(ownerHashes, cartCount)
                + store.soldByOwner.loadBuckets(soldOwnerHashes, soldCount)
                + tables.ownerTimes.loadGroups(ownerHashes, cartCount)
                + tables.chargeIndexes.loadGroups(ownerHashes, cartCount)
                + store.cells.loadFreeCells(writer.getFreeSlots(), cartCount - storedCount)
                + store.cells.loadFreeExtensions(writer.getFreeSlots(), extensionCount);
        for (int index = 0; index < coldCount; index++) {
            sum += tables.events.loadSlot(eventIds[index]);
        }
        return sum + store.cartsById.loadEntries(cartHashes, cartCount);
    }

    /** Lists the probable slots of the stored carts in {@link #cellSlots}, and returns their count. */
    private int listFirstMatches() {
        for (int index = 0; index < storedCount; index++) {
            int cartIndex = storedCarts[index];
            int slot = CartIndex.getSlot(store.cartsById.findMatch(cartHashes[cartIndex], 0));
            cartSlots[cartIndex] = slot;
            cellSlots[index] = slot;
        }
        return storedCount;
    }

    /** Like {@link #listFirstMatches}, and also lists the other carts with the same hashes, whose IDs a lookup compares. */
    private int listAllMatches() {
        int count = 0;
        for (int index = 0; index < cartCount; index++) {
            for (long match = 0;
                    count < CAPACITY && (match = store.cartsById.findMatch(cartHashes[index], match)) != 0; ) {
                cartSlots[index] = CartIndex.getSlot(match);
                cellSlots[count++] = cartSlots[index];
            }
        }
        return count;
    }

    private long loadCells() {
        int count = store.getLastSlot() < MIN_COLLIDING_CARTS ? listFirstMatches() : listAllMatches();
        for (int index = 0; index < cartCount; index++) {
            int root = store.heldByOwner.getRoot(ownerHashes[index]);
            cellSlots[count] = root;
            count += Math.min(1, root ^ cartSlots[index]);
        }
        for (int index = 0; index < soldCount; index++) {
            cellSlots[count++] = store.soldByOwner.getRoot(soldOwnerHashes[index]);
        }
        return store.cells.loadCells(cellSlots, count);
    }

    private long loadBusyHolds() {
        int slot = busyCount == 0 ? 0 : tables.events.findSlot(busyEventId);
        if (slot == 0) {
            return 0;
        }
        Event event = tables.events.peekEvent(slot);
        for (int index = 0; event.getPartitionCount() > 1 && index < busyCount; index++) {
            int section = busySections[index];
            int storedOffset = PackedItem.getOffset(store.cells.loadFirstItem(cartSlots[busyCartIndexes[index]]));
            busyPositions[index] = event.getSeats()
                    .estimateOffset(section, section == CartRequest.NO_SECTION ? storedOffset : busyPositions[index]);
        }
        long sum = 0;
        for (int index = 0; index < busyCount; index++) {
            sum += HoldPartitions.loadEntry(event, busyPositions[index], cartHashes[busyCartIndexes[index]]);
        }
        return sum;
    }

    private long loadEvents() {
        for (int index = 0; index < coldCount; index++) {
            eventSlots[index] = tables.events.findSlot(eventIds[index]);
        }
        for (int index = 0; index < coldCount; index++) {
            int slot = cartSlots[cartIndexes[index]];
            int storedOffset = PackedItem.getOffset(store.cells.loadFirstItem(slot));
            eventPrefetcher.addItem(
                    eventSlots[index],
                    sections[index],
                    sections[index] == CartRequest.NO_SECTION ? storedOffset : firstSeats[index],
                    sellingFlags[index] != 0,
                    cartHashes[cartIndexes[index]]);
        }
        return eventPrefetcher.loadEvents();
    }

    private long loadCounts() {
        int busyLimitedCount = limitedCount;
        for (int index = 0; index < coldCount; index++) {
            int groupSlot = eventSlots[index] == 0
                    ? 0
                    : tables.events.peekEvent(eventSlots[index]).getGroupSlot();
            addCount(ownerHashes[cartIndexes[index]], groupSlot, sections[index], sellingFlags[index]);
        }
        long sum = 0;
        for (int index = busyLimitedCount; index < limitedCount; index++) {
            sum += tables.groups.loadGroup(groupSlots[index]);
        }
        return sum + tables.counts.loadEntries(limitedOwnerHashes, groupSlots, limitedCount);
    }
}
