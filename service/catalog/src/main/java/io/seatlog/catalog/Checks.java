package io.seatlog.catalog;

import static io.seatlog.catalog.CatalogLimits.MAX_CART_EVENTS;
import static io.seatlog.catalog.CatalogLimits.MAX_CART_SEATS;
import static io.seatlog.catalog.CatalogLimits.MAX_CHANNEL_LENGTH;
import static io.seatlog.catalog.CatalogLimits.MAX_SECTIONS;

import java.util.List;

/** Checks of command fields. Each throws an IllegalArgumentException whose message starts with the field's name. */
final class Checks {
    private Checks() {}

    static void checkRange(String field, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(field + " is " + value + "; expected " + min + " to " + max);
        }
    }

    static void checkId(String field, long value) {
        checkRange(field, value, 1, Long.MAX_VALUE);
    }

    static void checkOptionalId(String field, long value) {
        checkRange(field, value, 0, Long.MAX_VALUE);
    }

    static void checkSize(String field, List<?> elements, int max) {
        if (elements.isEmpty() || elements.size() > max) {
            throw new IllegalArgumentException(field + " has " + elements.size() + " elements; expected 1 to " + max);
        }
    }

    static void checkChannel(String channel, boolean isRequired) {
        boolean isValid = channel.length() <= MAX_CHANNEL_LENGTH && !(isRequired && channel.isEmpty());
        for (int index = 0; isValid && index < channel.length(); index++) {
            isValid = channel.charAt(index) >= ' ' && channel.charAt(index) <= '~';
        }
        if (!isValid) {
            throw new IllegalArgumentException("channel is \"%.64s\"; expected 1 to %d printable ASCII characters"
                    .formatted(channel, MAX_CHANNEL_LENGTH));
        }
    }

    /** Checks the fields that all commands on an existing cart have, and returns an immutable {@code events}. */
    static List<Long> checkCartFields(long cartId, long owner, List<Long> events, long version) {
        checkId("cartId", cartId);
        checkId("owner", owner);
        checkOptionalId("version", version);
        IdList ids = IdList.copyOf(events);
        if (ids.size() != 1 || ids.getLong(0) <= 0) {
            checkEvents(ids);
        }
        return ids;
    }

    private static void checkEvents(IdList ids) {
        checkSize("events", ids, MAX_CART_EVENTS);
        var filter = new RepetitionFilter();
        for (int index = 0; index < ids.size(); index++) {
            long event = ids.getLong(index);
            if (event <= 0) {
                checkId("events[" + index + "]", event);
            }
            if (filter.addValue(event) && ids.findIndex(event) < index) {
                throw new IllegalArgumentException("events[" + index + "] is " + event + ", which is listed twice");
            }
        }
    }

    /** Checks the content of a cart, and returns an immutable {@code items}. */
    static List<Item> checkCartItems(List<Item> source) {
        List<Item> items = List.copyOf(source);
        if (items.size() != 1 || items.getFirst().count() > MAX_CART_SEATS) {
            checkItems(items);
        }
        return items;
    }

    private static void checkItems(List<Item> items) {
        checkSize("items", items, MAX_CART_SEATS);
        int seatCount = 0;
        for (int index = 0; index < items.size(); index++) {
            seatCount += items.get(index).count();
        }
        if (seatCount > MAX_CART_SEATS) {
            throw new IllegalArgumentException(
                    "items have a total count of " + seatCount + "; expected at most " + MAX_CART_SEATS);
        }
        if (items.size() > MAX_CART_EVENTS && Item.listEvents(items).size() > MAX_CART_EVENTS) {
            throw new IllegalArgumentException(
                    "items name " + Item.listEvents(items).size() + " events; expected at most " + MAX_CART_EVENTS);
        }
        checkDisjoint(items);
    }

    static void checkDisjoint(List<Item> items) {
        var sections = new RepetitionFilter();
        for (int index = 0; index < items.size(); index++) {
            Item item = items.get(index);
            if (item.hasSeats() && sections.addValue(item.event() * MAX_SECTIONS + item.section())) {
                checkDisjointFromEarlier(items, index);
            }
        }
    }

    private static void checkDisjointFromEarlier(List<Item> items, int index) {
        Item item = items.get(index);
        for (int earlierIndex = 0; earlierIndex < index; earlierIndex++) {
            if (item.overlaps(items.get(earlierIndex))) {
                throw new IllegalArgumentException("items[%d].firstSeat is %d, which overlaps items[%d]"
                        .formatted(index, item.firstSeat(), earlierIndex));
            }
        }
    }
}
