package io.seatlog.catalog.state;

/** Prefetches events and the part of their seats that commands will use, one level of references at a time. */
final class EventPrefetcher {
    static final int CAPACITY = 2 * Prefetching.WINDOW_SIZE;

    private final EventTable table;
    private final int[] eventSlots = new int[CAPACITY];
    private final int[] sections = new int[CAPACITY];

    /** The first seat of an item in a section, or else an offset. */
    private final int[] positions = new int[CAPACITY];

    private final boolean[] areSales = new boolean[CAPACITY];
    private final int[] cartHashes = new int[CAPACITY];
    private int count;

    @SuppressWarnings("UnusedVariable") // This store keeps the loads alive.
    private long sink;

    EventPrefetcher(EventTable table) {
        this.table = table;
    }

    /**
     * Ignores an unknown {@code eventSlot}. At most {@link #CAPACITY} calls may precede {@link #loadEvents}.
     *
     * @param section {@link CartRequest#NO_SECTION} if {@code position} is the offset of a stored item
     */
    void addItem(int eventSlot, int section, int position, boolean isSale, int cartHash) {
        if (table.hasSlot(eventSlot)) {
            eventSlots[count] = eventSlot;
            sections[count] = section;
            positions[count] = position;
            areSales[count] = isSale;
            cartHashes[count++] = cartHash;
        }
    }

    /** Returns a sum of the loaded words, which the caller must store. */
    long loadEvents() {
        long sum = loadHeaders(eventSlots, count);
        for (int index = 0; index < count; index++) {
            positions[index] = estimateOffset(eventSlots[index], sections[index], positions[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += HoldPartitions.loadEntry(table.peekEvent(eventSlots[index]), positions[index], cartHashes[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += loadSeats(eventSlots[index], positions[index], areSales[index]);
        }
        count = 0;
        return sum;
    }

    /**
     * Prefetches the events of one request, and the seats of its new items.
     *
     * @param slots by reference
     */
    void prefetchEvents(int[] slots, CartRequest request) {
        int referenceCount = request.getReferenceCount();
        for (int reference = 0; reference < referenceCount; reference++) {
            if (slots[reference] == 0) {
                return;
            }
        }
        long sum = loadHeaders(slots, referenceCount);
        int cartHash = IdHashes.hashId(request.getCartId());
        for (int item = request.getItemStart(); item < referenceCount; item++) {
            int offset = estimateOffset(slots[item], request.getSection(item), request.getFirstSeat(item));
            sum += HoldPartitions.loadEntry(table.peekEvent(slots[item]), offset, cartHash)
                    + loadSeats(slots[item], offset, false);
        }
        sink = sum;
    }

    /** Needs the headers of the cart's events. */
    void prefetchItems(Cart cart, boolean isSale) {
        int cartHash = IdHashes.hashId(cart.cartId);
        long sum = 0;
        for (int index = 0; index < cart.itemCount; index++) {
            long item = cart.items[index];
            sum += HoldPartitions.loadEntry(table.peekItemEvent(item), PackedItem.getOffset(item), cartHash)
                    + loadSeats(PackedItem.getEventSlot(item), PackedItem.getOffset(item), isSale);
        }
        sink = sum;
    }

    private long loadHeaders(int[] slots, int slotCount) {
        long sum = 0;
        for (int index = 0; index < slotCount; index++) {
            Event event = table.peekEvent(slots[index]);
            sum += event.getSlot() + event.getVersion() + event.namingNumber;
        }
        for (int index = 0; index < slotCount; index++) {
            Event event = table.peekEvent(slots[index]);
            EventSeats seats = event.seats;
            sum += event.getHolds(0).length + (seats == null ? 0 : seats.loadFields());
        }
        for (int index = 0; index < slotCount; index++) {
            EventSeats seats = table.peekEvent(slots[index]).seats;
            sum += seats == null ? 0 : seats.loadHeaders();
        }
        return sum;
    }

    private int estimateOffset(int eventSlot, int section, int position) {
        EventSeats seats = table.peekEvent(eventSlot).seats;
        return seats == null ? 0 : seats.estimateOffset(section, position);
    }

    private long loadSeats(int eventSlot, int offset, boolean isSale) {
        EventSeats seats = table.peekEvent(eventSlot).seats;
        return seats == null ? 0 : seats.loadSeats(offset, isSale);
    }
}
