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

    /** The items outside {@link #busiestSlot}, whose seats are in the cache anyway. */
    private final int[] coldIndexes = new int[CAPACITY];

    private int coldCount;

    // A majority vote over the items since the last load.
    private int busiestSlot;
    private int candidateSlot;
    private int candidateLead;

    EventPrefetcher(EventTable table) {
        this.table = table;
    }

    /**
     * Ignores an unknown {@code eventSlot}. At most {@link #CAPACITY} calls may precede {@link #loadEvents}.
     *
     * @param section {@link CartRequest#NO_SECTION} if {@code position} is the offset of a stored item
     */
    void addItem(int eventSlot, int section, int position, boolean isSale, int cartHash) {
        if (!table.hasSlot(eventSlot)) {
            return;
        }
        eventSlots[count] = eventSlot;
        sections[count] = section;
        positions[count] = position;
        areSales[count] = isSale;
        cartHashes[count] = cartHash;
        coldIndexes[coldCount] = count++;
        coldCount += Math.min(1, eventSlot ^ busiestSlot);
        candidateSlot = candidateLead == 0 ? eventSlot : candidateSlot;
        candidateLead += 1 - 2 * Math.min(1, eventSlot ^ candidateSlot);
    }

    /** Returns a sum of the loaded words, which the caller must store. */
    long loadEvents() {
        long sum = 0;
        for (int index = 0; index < coldCount; index++) {
            Event event = table.peekEvent(eventSlots[coldIndexes[index]]);
            sum += event.getSlot() + event.getVersion() + event.holds.length;
        }
        for (int index = 0; index < coldCount; index++) {
            EventSeats seats = table.peekEvent(eventSlots[coldIndexes[index]]).seats;
            sum += seats == null ? 0 : seats.loadHeaders();
        }
        for (int index = 0; index < count; index++) {
            sum += HoldTable.loadEntry(table.peekEvent(eventSlots[index]).holds, cartHashes[index]);
        }
        for (int index = 0; index < coldCount; index++) {
            int item = coldIndexes[index];
            EventSeats seats = table.peekEvent(eventSlots[item]).seats;
            sum += seats == null ? 0 : seats.loadSeats(sections[item], positions[item], areSales[item]);
        }
        busiestSlot = candidateLead > count / 4 ? candidateSlot : 0;
        candidateLead = 0;
        coldCount = 0;
        count = 0;
        return sum;
    }
}
