package io.seatlog.catalog.state;

import io.seatlog.catalog.Item;
import java.util.ArrayList;
import java.util.List;

/** The events that the current command names, and its effective time: the latest of their times, its owner's and its timestamp. */
final class NamedEvents {
    private final EventTable table;
    private final Occupancy occupancy;
    private final List<Event> events = new ArrayList<>();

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
        events.clear();
        namingNumber += Lane.COUNT;
        timeMs = timestampMs;
        firstUnknownId = 0;
    }

    void addEvent(long eventId) {
        Event event = table.findEvent(eventId);
        if (event == null) {
            firstUnknownId = firstUnknownId == 0 ? eventId : firstUnknownId;
        } else if (!containsEvent(event)) {
            event.namingNumber = namingNumber;
            events.add(event);
            timeMs = Math.max(timeMs, event.getTimeMs());
        }
    }

    void addItemEvents(List<Item> items) {
        for (int index = 0; index < items.size(); index++) {
            addEvent(items.get(index).event());
        }
    }

    /** Brings all events to the effective time, after raising that to {@code minTimeMs}. */
    void advanceTime(long minTimeMs) {
        timeMs = Math.max(timeMs, minTimeMs);
        for (int index = 0; index < events.size(); index++) {
            occupancy.advanceTime(events.get(index), timeMs);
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

    List<Event> listEvents() {
        return events;
    }

    Event getEvent(long eventId) {
        Event event = events.size() == 1 ? events.getFirst() : table.findEvent(eventId);
        if (event == null || event.getId() != eventId || !containsEvent(event)) {
            throw new IllegalStateException("the command does not name event " + eventId);
        }
        return event;
    }
}
