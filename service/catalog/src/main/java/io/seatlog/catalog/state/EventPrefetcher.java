package io.seatlog.catalog.state;

/** Prefetches events and the part of their seats that commands will use, one level of references at a time. */
final class EventPrefetcher {
    static final int CAPACITY = 2 * Prefetching.WINDOW_SIZE;

    private static final int MAX_WORDS_PER_ITEM = 9;

    private final EventTable table;
    private final LoadList loads = new LoadList(MAX_WORDS_PER_ITEM * CAPACITY);
    private final int[] eventSlots = new int[CAPACITY];
    private final int[] sections = new int[CAPACITY];

    /** The first seat of an item in a section, or else an offset. */
    private final int[] positions = new int[CAPACITY];

    private final boolean[] areSales = new boolean[CAPACITY];
    private final int[] cartHashes = new int[CAPACITY];
    private int count;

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
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Event event = table.peekEvent(eventSlots[index]);
            sum += event.getSlot() + event.getVersion() + event.namingNumber;
        }
        for (int index = 0; index < count; index++) {
            Event event = table.peekEvent(eventSlots[index]);
            EventSeats seats = event.seats;
            sum += event.holds.length + (seats == null ? 0 : seats.loadFields());
        }
        for (int index = 0; index < count; index++) {
            EventSeats seats = table.peekEvent(eventSlots[index]).seats;
            sum += seats == null ? 0 : seats.loadHeaders();
        }
        for (int index = 0; index < count; index++) {
            Event event = table.peekEvent(eventSlots[index]);
            EventSeats seats = event.seats;
            HoldTable.listEntry(event.holds, cartHashes[index], loads);
            if (seats != null) {
                seats.listSeats(sections[index], positions[index], areSales[index], loads);
            }
        }
        count = 0;
        return sum + loads.loadWords();
    }
}
