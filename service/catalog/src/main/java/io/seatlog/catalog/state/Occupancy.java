package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.state.Event.Field;
import java.util.function.Consumer;

/** Keeps what events derive from their carts: the taken seats, the cart counts and the deadlines. */
final class Occupancy {
    private static final int MIN_QUEUE_SLACK = 16;

    private final CatalogTables tables;
    private final CartStore store;
    private final Consumer<Cart> onExpired;
    private final Cart otherCart = new Cart();

    Occupancy(CatalogTables tables, Consumer<Cart> onExpired) {
        this.tables = tables;
        this.onExpired = onExpired;
        store = tables.carts.store;
    }

    /** Raises the event's time, and frees the seats of the holds that have expired by then. */
    void advanceTime(Event event, long nowMs) {
        tables.reportEventAccess(event);
        event.changeCount++;
        if (nowMs <= event.getTimeMs() || event.isArchived()) {
            return;
        }
        event.setField(Field.TIME_MS, nowMs);
        tables.events.markStatus(event);
        for (HoldQueue holds = event.holds; holds != null && holds.getDeadline(0) <= nowMs; holds = event.holds) {
            boolean isCurrent = loadHold(event, holds.getDeadline(0), holds.getCartSlot(0), otherCart);
            holds.removeFirst();
            if (isCurrent) {
                reclaimItems(otherCart, event);
                // The cart's record stays as it is, so this needs neither its key nor a change mark.
                store.storeCart(otherCart);
                onExpired.accept(otherCart);
            }
        }
    }

    /** Loads the cart of an entry of the event's {@link HoldQueue}, and returns whether it still takes seats there. */
    boolean loadHold(Event event, long deadlineMs, int cartSlot, Cart cart) {
        if (store.getDeadline(cartSlot) != deadlineMs) {
            return false;
        }
        store.loadCart(cartSlot, cart);
        int index = cart.findItem(event.getSlot());
        return index >= 0 && !PackedItem.hasFlag(cart.items[index], PackedItem.RECLAIMED);
    }

    /** Frees the seats of a held cart in one event. */
    void reclaimItems(Cart cart, Event event) {
        for (int index = 0; index < cart.itemCount; index++) {
            if (PackedItem.getEventSlot(cart.items[index]) == event.getSlot()) {
                event.getSeats().freeItem(cart.items[index], false);
                cart.items[index] |= PackedItem.RECLAIMED;
            }
        }
        removeCart(event, true);
    }

    /** Frees all seats that a held cart still takes. */
    void reclaimCart(Cart cart) {
        for (int index = 0; index < cart.itemCount; index++) {
            Event event = tables.accessEvent(cart.items[index]);
            if (!event.isArchived() && !PackedItem.hasFlag(cart.items[index], PackedItem.RECLAIMED)) {
                reclaimItems(cart, event);
            }
        }
    }

    /** Counts a cart that has entered the event. A held cart needs its slot. */
    void addCart(Event event, Cart cart) {
        event.addToField(Field.CART_COUNT, 1);
        if (cart.state == CartState.HELD) {
            event.addToField(Field.HELD_CART_COUNT, 1);
            addDeadline(event, cart);
        }
    }

    void addDeadline(Event event, Cart cart) {
        HoldQueue holds = event.holds != null ? event.holds : new HoldQueue();
        event.holds = holds;
        if (holds.getSize() > 2 * event.getField(Field.HELD_CART_COUNT) + MIN_QUEUE_SLACK) {
            holds.retainEntries((deadlineMs, cartSlot) -> loadHold(event, deadlineMs, cartSlot, otherCart));
        }
        holds.addEntry(cart.deadlineMs, cart.slot);
    }

    void removeCart(Event event, boolean isHeld) {
        event.addToField(Field.CART_COUNT, -1);
        if (isHeld) {
            endHold(event);
        }
    }

    void endHold(Event event) {
        event.addToField(Field.HELD_CART_COUNT, -1);
        if (event.getField(Field.HELD_CART_COUNT) == 0) {
            event.holds = null;
        }
    }

    /** Takes the seats of a restored cart, and marks the items of a hold that have expired in their event. */
    void restoreCart(Cart cart) {
        for (int index = 0; index < cart.itemCount; index++) {
            long item = cart.items[index];
            Event event = tables.events.getItemEvent(item);
            if (event.isArchived() || cart.state == CartState.RELEASED) {
                continue;
            }
            if (cart.state == CartState.HELD && cart.deadlineMs <= event.getTimeMs()) {
                cart.items[index] |= PackedItem.RECLAIMED;
                continue;
            }
            if (cart.state != CartState.REFUNDED || PackedItem.hasFlag(item, PackedItem.SCANNED)) {
                event.getSeats().takeItem(item, cart.wasSold());
            }
            if (cart.isFirstOfEvent(index)) {
                addCart(event, cart);
            }
        }
    }
}
