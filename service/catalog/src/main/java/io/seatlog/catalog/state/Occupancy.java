package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;

/**
 * Keeps what events derive from their carts: the taken seats, the cart counts and the deadlines. A held cart takes seats in an event until
 * that event's time reaches its deadline, so an expiry changes no cart.
 */
final class Occupancy {
    private final CatalogTables tables;
    private final LaneWriter writer;
    private final Cart expiredCart = new Cart();
    private final Prefetching prefetching = new Prefetching();

    // What this lane has added to the sums of the events' held carts: of all events, and of those with a ticket limit.
    long holdCount;
    long limitedHoldCount;

    Occupancy(CatalogTables tables, LaneWriter writer) {
        this.tables = tables;
        this.writer = writer;
    }

    /** Raises the event's time, and frees the seats of the holds that have expired by then. */
    void advanceTime(Event event, long nowMs) {
        tables.reportEventAccess(event);
        tables.events.changes.markEvent(event);
        if (nowMs <= event.getTimeMs() || event.isArchived()) {
            return;
        }
        event.setTimeMs(nowMs);
        writer.markStatus(event);
        if (HoldTable.mayHaveExpired(event.holds, nowMs)) {
            reclaimExpiredHolds(event, nowMs);
        }
    }

    private void reclaimExpiredHolds(Event event, long nowMs) {
        var slots = new LongList(Prefetching.LINE_WORDS);
        HoldTable.visitExpiredSlots(event.holds, nowMs, slots::addValue);
        long sum = 0;
        for (int index = 0; index < slots.getSize(); index++) {
            sum += tables.carts.store.cells.loadCell((int) slots.getArray()[index]);
        }
        prefetching.consumeSum(sum);
        for (int slot; (slot = HoldTable.findExpiredSlot(event.holds, nowMs)) != 0; ) {
            tables.carts.store.loadCart(slot, expiredCart);
            reclaimItems(expiredCart, event);
            writer.removalQueue.addCart(expiredCart);
        }
    }

    private void reclaimItems(Cart cart, Event event) {
        for (int index = 0; index < cart.itemCount; index++) {
            if (PackedItem.getEventSlot(cart.items[index]) == event.getSlot()) {
                event.getSeats().freeItem(cart.items[index], false);
            }
        }
        removeCart(event, cart);
    }

    /** Frees all seats that a held cart still takes. */
    void reclaimCart(Cart cart) {
        for (int index = 0; index < cart.itemCount; index++) {
            Event event = tables.accessEvent(cart.items[index]);
            if (!event.isArchived() && cart.deadlineMs > event.getTimeMs() && cart.isFirstOfEvent(index)) {
                reclaimItems(cart, event);
            }
        }
    }

    /** Counts a cart that has entered the event. A held cart needs its slot. */
    void addCart(Event event, Cart cart) {
        event.addCartCounts(1, 0);
        if (cart.state == CartState.HELD) {
            event.addCartCounts(0, 1);
            countHolds(event, 1);
            tables.events.setHolds(event, HoldTable.addHold(event.holds, cart));
        }
    }

    void removeCart(Event event, Cart cart) {
        event.addCartCounts(-1, 0);
        if (cart.state == CartState.HELD) {
            endHold(event, cart);
        }
    }

    void endHold(Event event, Cart cart) {
        event.addCartCounts(0, -1);
        countHolds(event, -1);
        HoldTable.removeHold(event.holds, cart);
        tables.events.setHolds(event, HoldTable.shrinkTable(event.holds));
    }

    /** For an event that is being archived. */
    void dropHolds(Event event) {
        countHolds(event, -event.getHeldCartCount());
        tables.events.setHolds(event, HoldTable.EMPTY);
    }

    /** Precedes the calls of {@link #restoreHold}. */
    void resetHoldCounts() {
        holdCount = 0;
        limitedHoldCount = 0;
    }

    private void countHolds(Event event, int difference) {
        holdCount += difference;
        limitedHoldCount += event.getGroupSlot() == 0 ? 0 : difference;
    }

    /** Takes the seats of a restored held cart, in each event in which it has not expired. */
    void restoreHold(Cart cart) {
        for (int index = 0; index < cart.itemCount; index++) {
            Event event = tables.events.getItemEvent(cart.items[index]);
            if (!event.isArchived() && cart.deadlineMs > event.getTimeMs()) {
                event.restoreItem(cart.items[index], false);
                if (cart.isFirstOfEvent(index)) {
                    addCart(event, cart);
                }
            }
        }
    }
}
