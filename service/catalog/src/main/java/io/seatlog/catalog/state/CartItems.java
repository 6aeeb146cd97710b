package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Lists a cart's items for results. Items in archived events are left out. The caller has verified the events. */
final class CartItems {
    private CartItems() {}

    /** Returns whether commands still act on an item: it is neither scanned nor archived. */
    static boolean isActive(Cart cart, long item, Event event) {
        return !event.isArchived() && !(cart.wasSold() && PackedItem.hasFlag(item, PackedItem.SCANNED));
    }

    /** Verifies the cart's events, and returns whether it is held and has expired in one of them. */
    static boolean hasExpiredItem(EventTable events, Cart cart) {
        boolean hasExpired = false;
        for (int index = 0; index < cart.itemCount; index++) {
            hasExpired |= cart.getState(events.getItemEvent(cart.items[index]).getTimeMs()) == CartState.EXPIRED;
        }
        return hasExpired;
    }

    static List<Item> listItems(EventTable events, Cart cart, int startIndex, boolean includesScanned) {
        List<Item> items = new ArrayList<>(cart.itemCount - startIndex);
        for (int index = startIndex; index < cart.itemCount; index++) {
            long item = cart.items[index];
            Event event = events.peekItemEvent(item);
            if (isListed(cart, item, event, includesScanned)) {
                items.add(event.unpackItem(item));
            }
        }
        return items;
    }

    /** Appends the result that lists the cart's active items, as {@link ResultCodec#writeResult} would. */
    static void writeResult(ByteWriter output, EventTable events, Cart cart, long timeMs, boolean areItemsFreed) {
        int activeCount = 0;
        for (int index = 0; index < cart.itemCount; index++) {
            activeCount += isActive(cart, cart.items[index], events.peekItemEvent(cart.items[index])) ? 1 : 0;
        }
        ResultCodec.startCartResult(
                output, timeMs, cart.state, cart.version, cart.deadlineMs, areItemsFreed, activeCount);
        for (int index = 0; index < cart.itemCount; index++) {
            long item = cart.items[index];
            Event event = events.peekItemEvent(item);
            if (activeCount == cart.itemCount || isActive(cart, item, event)) {
                EventLayout layout = event.getSeats().layout;
                int section = layout.findSection(PackedItem.getOffset(item));
                int firstSeat = layout.getSeatNumber(section, PackedItem.getOffset(item));
                ResultCodec.writeItem(output, event.getId(), section, firstSeat, PackedItem.getCount(item));
            }
        }
    }

    private static boolean isListed(Cart cart, long item, Event event, boolean includesScanned) {
        return includesScanned ? !event.isArchived() : isActive(cart, item, event);
    }

    /** Includes the archived ones. */
    static List<Long> listEvents(EventTable events, Cart cart) {
        return IntStream.range(0, cart.itemCount)
                .mapToObj(index -> events.getEventId(PackedItem.getEventSlot(cart.items[index])))
                .distinct()
                .toList();
    }

    static List<Long> listScannedEvents(EventTable events, Cart cart) {
        List<Long> eventIds = new ArrayList<>(0);
        for (int index = 0; index < cart.itemCount; index++) {
            Event event = events.peekItemEvent(cart.items[index]);
            if (!event.isArchived() && !isActive(cart, cart.items[index], event) && cart.isFirstOfEvent(index)) {
                eventIds.add(event.getId());
            }
        }
        return eventIds;
    }
}
