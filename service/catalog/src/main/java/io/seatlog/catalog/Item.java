package io.seatlog.catalog;

import static io.seatlog.catalog.CatalogLimits.MAX_SECTIONS;
import static io.seatlog.catalog.CatalogLimits.MAX_SECTION_CAPACITY;

import java.util.Arrays;
import java.util.List;

/**
 * Consecutive seats of one section, or a quantity of general admission.
 *
 * @param firstSeat {@link #NO_SEAT} for general admission, and in a command also for the best available run
 */
public record Item(long event, int section, int firstSeat, int count) {
    public static final int NO_SEAT = -1;

    /** @throws IllegalArgumentException with a message that starts with the field's name */
    public Item {
        Checks.checkId("event", event);
        Checks.checkRange("section", section, 0, MAX_SECTIONS - 1);
        if (firstSeat != NO_SEAT) {
            Checks.checkRange("firstSeat", firstSeat, 0, MAX_SECTION_CAPACITY - 1);
        }
        Checks.checkRange("count", count, 1, MAX_SECTION_CAPACITY);
    }

    /** Creates an item for the best available run of a seated section, or a quantity of general admission. */
    public static Item ofCount(long event, int section, int count) {
        return new Item(event, section, NO_SEAT, count);
    }

    /** Creates an item of named seats. Unlike the constructor, it refuses {@link #NO_SEAT}. */
    public static Item ofSeats(long event, int section, int firstSeat, int count) {
        Checks.checkRange("firstSeat", firstSeat, 0, MAX_SECTION_CAPACITY - 1);
        return new Item(event, section, firstSeat, count);
    }

    /** Returns the distinct events of {@code items}, in the order of their first occurrence. */
    public static List<Long> listEvents(List<Item> items) {
        if (items.size() == 1) {
            return IdList.wrap(items.getFirst().event);
        }
        long[] events = new long[items.size()];
        int count = 0;
        var filter = new RepetitionFilter();
        for (int index = 0; index < events.length; index++) {
            long event = items.get(index).event;
            if (!filter.addValue(event) || IdList.findIndex(events, count, event) < 0) {
                events[count++] = event;
            }
        }
        return IdList.wrap(count == events.length ? events : Arrays.copyOf(events, count));
    }

    public boolean hasSeats() {
        return firstSeat != NO_SEAT;
    }

    /** Returns whether {@code other} names some of these seats, or at most this quantity without seats. */
    public boolean contains(Item other) {
        return event == other.event
                && section == other.section
                && hasSeats() == other.hasSeats()
                && firstSeat <= other.firstSeat
                && other.firstSeat + other.count <= firstSeat + count;
    }

    /** Returns whether both items name a common seat. */
    public boolean overlaps(Item other) {
        return event == other.event
                && section == other.section
                && hasSeats()
                && other.hasSeats()
                && firstSeat < other.firstSeat + other.count
                && other.firstSeat < firstSeat + count;
    }
}
