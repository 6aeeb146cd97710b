package io.seatlog.catalog.state;

/** Prefetches events and the part of their seats that commands will use, one level of references at a time. */
final class EventPrefetcher {
    static final int CAPACITY = 2 * PrefetchList.WINDOW_SIZE;

    static final int NO_HOLD = -1;

    private static final int NO_SECTION = -1;

    private final EventTable table;
    private final PrefetchList list;
    private final int[] eventSlots = new int[CAPACITY];
    private final int[] sections = new int[CAPACITY];

    /** The first seat of an item in a section, or else an offset. */
    private final int[] positions = new int[CAPACITY];

    private final boolean[] areSales = new boolean[CAPACITY];

    /** The hash of the cart's ID, or {@link #NO_HOLD}. */
    private final int[] holdHashes = new int[CAPACITY];

    private int count;

    EventPrefetcher(EventTable table, PrefetchList list) {
        this.table = table;
        this.list = list;
    }

    /** Adds the seats of a stored item. */
    void addOffset(int eventSlot, int offset, boolean isSale, int holdHash) {
        addItem(eventSlot, NO_SECTION, offset, isSale, holdHash);
    }

    /** Ignores an unknown {@code eventSlot}. At most {@link #CAPACITY} calls may precede {@link #prefetchEvents}. */
    void addItem(int eventSlot, int section, int firstSeat, boolean isSale, int holdHash) {
        eventSlots[count] = eventSlot;
        sections[count] = section;
        positions[count] = firstSeat;
        areSales[count] = isSale;
        holdHashes[count] = holdHash;
        count += table.hasSlot(eventSlot) ? 1 : 0;
    }

    /** Loads the events, and adds their seats to the list, which the caller must load. */
    void prefetchEvents() {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Event event = table.peekEvent(eventSlots[index]);
            sum += event.getSlot() + event.getVersion() + event.holds.length;
        }
        for (int index = 0; index < count; index++) {
            EventSeats seats = table.peekEvent(eventSlots[index]).seats;
            sum += seats == null ? 0 : seats.loadHeaders();
        }
        list.consumeSum(sum);
        for (int index = 0; index < count; index++) {
            Event event = table.peekEvent(eventSlots[index]);
            if (holdHashes[index] != NO_HOLD) {
                HoldTable.prefetchEntry(list, event.holds, holdHashes[index]);
            }
            EventSeats seats = event.seats;
            if (seats != null && sections[index] == NO_SECTION) {
                seats.prefetchOffset(list, positions[index], areSales[index]);
            } else if (seats != null) {
                seats.prefetchItem(list, sections[index], positions[index], areSales[index]);
            }
        }
        count = 0;
    }
}
