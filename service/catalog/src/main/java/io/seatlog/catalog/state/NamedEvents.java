package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogLimits;
import java.util.stream.IntStream;

/** The events that the current command names, and its effective time: the latest of their times, its owner's and its timestamp. */
final class NamedEvents {
    /** Their expiry takes about 5 ms on one thread. */
    static final int MIN_PARALLEL_HOLDS = 1 << 16;

    private final EventTable table;
    private final Occupancy occupancy;

    /** An import has the most. Slots need no work of the collector's write barrier. */
    private final int[] slots = new int[CatalogLimits.MAX_IMPORT_ITEMS];

    private int count;

    /** No other lane has the same. */
    private long namingNumber;

    private long timeMs;
    private long firstUnknownId;

    NamedEvents(EventTable table, Occupancy occupancy, int laneIndex) {
        namingNumber = laneIndex;
        this.table = table;
        this.occupancy = occupancy;
    }

    void startCommand(long timestampMs) {
        count = 0;
        namingNumber += Lane.COUNT;
        timeMs = timestampMs;
        firstUnknownId = 0;
    }

    private void addEvent(long eventId) {
        Event event = table.findEvent(eventId);
        if (event == null) {
            firstUnknownId = firstUnknownId == 0 ? eventId : firstUnknownId;
        } else if (!containsEvent(event)) {
            event.namingNumber = namingNumber;
            slots[count++] = event.getSlot();
            timeMs = Math.max(timeMs, event.getTimeMs());
        }
    }

    void addEvents(CartRequest request) {
        int reference = 0;
        do {
            addEvent(request.getEventId(reference));
        } while (++reference < request.getReferenceCount());
    }

    /** Brings all events to the effective time, after raising that to {@code minTimeMs}. */
    void advanceTime(long minTimeMs) {
        timeMs = Math.max(timeMs, minTimeMs);
        if (count > 1 && estimateExpiredHolds() >= MIN_PARALLEL_HOLDS) {
            occupancy.reclaimInParallel(
                    IntStream.range(0, count)
                            .mapToObj(this::getEventAt)
                            .filter(event -> HoldTable.mayHaveExpired(event.holds, timeMs))
                            .toList(),
                    timeMs);
        }
        for (int index = 0; index < count; index++) {
            occupancy.advanceTime(getEventAt(index), timeMs);
        }
    }

    private long estimateExpiredHolds() {
        long holdCount = 0;
        for (int index = 0; index < count; index++) {
            holdCount += HoldTable.estimateExpiredEntries(getEventAt(index).holds, timeMs);
        }
        return holdCount;
    }

    long getTimeMs() {
        return timeMs;
    }

    /** Returns the first ID that is no event, or 0. */
    long getFirstUnknownId() {
        return firstUnknownId;
    }

    boolean containsEvent(Event event) {
        return event.namingNumber == namingNumber;
    }

    int getCount() {
        return count;
    }

    Event getEventAt(int index) {
        return table.peekEvent(slots[index]);
    }

    Event getEvent(long eventId) {
        Event event = count == 1 ? getEventAt(0) : table.findEvent(eventId);
        if (event == null || event.getId() != eventId || !containsEvent(event)) {
            throw new IllegalStateException("the command does not name event " + eventId);
        }
        return event;
    }
}
