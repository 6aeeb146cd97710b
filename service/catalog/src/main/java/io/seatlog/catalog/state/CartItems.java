package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.Item;
import java.util.ArrayList;
import java.util.List;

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
        if (cart.itemCount == 1 && startIndex == 0) {
            Event event = events.peekItemEvent(cart.items[0]);
            return isListed(cart, cart.items[0], event, includesScanned)
                    ? List.of(event.unpackItem(cart.items[0]))
                    : List.of();
        }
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

    private static boolean isListed(Cart cart, long item, Event event, boolean includesScanned) {
        return includesScanned ? !event.isArchived() : isActive(cart, item, event);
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
