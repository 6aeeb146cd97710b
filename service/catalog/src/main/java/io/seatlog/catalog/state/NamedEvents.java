package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogLimits;

/** The events that the current command names, and its effective time: the latest of their times, its owner's and its timestamp. */
final class NamedEvents {
    private final EventTable table;
    private final Occupancy occupancy;

    /** An import has the most. Slots need no work of the collector's write barrier. */
    private final int[] slots = new int[CatalogLimits.MAX_IMPORT_ITEMS];

    private int count;

    /** By the reference of the last request, or 0 for an unknown event. */
    private final int[] referenceSlots = new int[CatalogLimits.MAX_CART_EVENTS + CatalogLimits.MAX_CART_SEATS];

    private final EventPrefetcher prefetcher;

    /** No other lane has the same. */
    private long namingNumber;

    private long timeMs;
    private long firstUnknownId;

    NamedEvents(EventTable table, Occupancy occupancy, int laneIndex) {
        namingNumber = laneIndex;
        this.table = table;
        this.occupancy = occupancy;
        prefetcher = new EventPrefetcher(table);
    }

    void startCommand(long timestampMs) {
        count = 0;
        namingNumber += Lane.COUNT;
        timeMs = timestampMs;
        firstUnknownId = 0;
    }

    void addEvents(CartRequest request) {
        int referenceCount = request.getReferenceCount();
        for (int reference = 0; reference < referenceCount; reference++) {
            referenceSlots[reference] = table.findSlot(request.getEventId(reference));
        }
        if (request.isWide()) {
            prefetcher.prefetchEvents(referenceSlots, request);
        }
        for (int reference = 0; reference < referenceCount; reference++) {
            if (referenceSlots[reference] != 0) {
                addEvent(table.getEvent(referenceSlots[reference]));
            } else if (firstUnknownId == 0) {
                firstUnknownId = request.getEventId(reference);
            }
        }
    }

    private void addEvent(Event event) {
        if (!containsEvent(event)) {
            event.namingNumber = namingNumber;
            slots[count++] = event.getSlot();
            timeMs = Math.max(timeMs, event.getTimeMs());
        }
    }

    /** Prefetches the seats of a stored cart, whose events the command names. */
    void prefetchItems(Cart cart, boolean isSale) {
        if (cart.itemCount > CartRequest.MAX_NARROW_REFERENCES) {
            prefetcher.prefetchItems(cart, isSale);
        }
    }

    /** Brings all events to the effective time, after raising that to {@code minTimeMs}. */
    void advanceTime(long minTimeMs) {
        timeMs = Math.max(timeMs, minTimeMs);
        for (int index = 0; index < count; index++) {
            occupancy.advanceTime(getEventAt(index), timeMs);
        }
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

    /** Requires that the request of the last {@link #addEvents} has no unknown event. */
    Event getReferencedEvent(int reference) {
        return table.peekEvent(referenceSlots[reference]);
    }

    Event getEvent(long eventId) {
        Event event = count == 1 ? getEventAt(0) : table.findEvent(eventId);
        if (event == null || event.getId() != eventId || !containsEvent(event)) {
            throw new IllegalStateException("the command does not name event " + eventId);
        }
        return event;
    }
}
