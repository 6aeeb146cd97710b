package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import java.util.HashSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Keeps what events derive from their carts: the taken seats, the cart counts and the deadlines. */
final class Occupancy {
    /** A queue is compacted at this size. Each entry then costs a cache miss, and a current one costs it repeatedly. */
    private static final int ENTRIES_PER_HOLD = 4;

    private static final int MIN_QUEUE_SLACK = 16;

    private final CatalogTables tables;
    private final CartStore store;
    private final Consumer<Cart> onExpired;
    private final Cart otherCart = new Cart();
    private final PrefetchList prefetchList = new PrefetchList();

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
        event.setTimeMs(nowMs);
        tables.events.markStatus(event);
        if (HoldQueue.getDeadline(event.holds, 0) <= nowMs) {
            reclaimExpiredHolds(event, nowMs);
        }
    }

    private void reclaimExpiredHolds(Event event, long nowMs) {
        for (long deadlineMs; (deadlineMs = HoldQueue.getDeadline(event.holds, 0)) <= nowMs; ) {
            boolean isCurrent = loadHold(event, deadlineMs, HoldQueue.getCartSlot(event.holds, 0), otherCart);
            HoldQueue.removeFirst(event.holds);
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
        if (store.cells.getDeadline(cartSlot) != deadlineMs) {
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
        event.addCartCounts(1, 0);
        if (cart.state == CartState.HELD) {
            event.addCartCounts(0, 1);
            addDeadline(event, cart);
        }
    }

    void addDeadline(Event event, Cart cart) {
        if (HoldQueue.getSize(event.holds) > ENTRIES_PER_HOLD * event.getHeldCartCount() + MIN_QUEUE_SLACK) {
            removeStaleDeadlines(event);
        }
        tables.events.setHolds(event, HoldQueue.ensureCapacity(event.holds));
        HoldQueue.addEntry(event.holds, cart.deadlineMs, cart.slot);
    }

    private void removeStaleDeadlines(Event event) {
        retainDeadlines(event, _ -> true);
        // A cart that was exchanged out of the event and back has several equal entries.
        if (HoldQueue.getSize(event.holds) > event.getHeldCartCount() + MIN_QUEUE_SLACK / 2) {
            retainDeadlines(event, new HashSet<Integer>()::add);
        }
    }

    /** Keeps the current entries whose slot {@code filter} accepts. The new heap never reaches an entry that is unread. */
    private void retainDeadlines(Event event, IntPredicate filter) {
        long[] holds = event.holds;
        int oldSize = HoldQueue.getSize(holds);
        int size = 0;
        for (int start = 0; start < oldSize; start += PrefetchList.WINDOW_SIZE) {
            int end = Math.min(oldSize, start + PrefetchList.WINDOW_SIZE);
            for (int index = start; index < end; index++) {
                store.cells.prefetchCell(prefetchList, HoldQueue.getCartSlot(holds, index));
            }
            prefetchList.loadWords();
            for (int index = start; index < end; index++) {
                long deadlineMs = HoldQueue.getDeadline(holds, index);
                int cartSlot = HoldQueue.getCartSlot(holds, index);
                if (loadHold(event, deadlineMs, cartSlot, otherCart) && filter.test(cartSlot)) {
                    HoldQueue.insertEntry(holds, size++, deadlineMs, cartSlot);
                }
            }
        }
        HoldQueue.truncateEntries(holds, size);
    }

    void removeCart(Event event, boolean isHeld) {
        event.addCartCounts(-1, 0);
        if (isHeld) {
            endHold(event);
        }
    }

    void endHold(Event event) {
        event.addCartCounts(0, -1);
        if (event.getHeldCartCount() > 0) {
            return;
        }
        if (event.holds.length == HoldQueue.MIN_LENGTH) {
            HoldQueue.truncateEntries(event.holds, 0);
        } else {
            tables.events.setHolds(event, HoldQueue.EMPTY);
        }
    }

    /**
     * Takes the seats of a restored cart's item, or marks that its hold has expired in its event. Threads may restore the sold items of
     * different events concurrently.
     */
    void restoreItem(Cart cart, int index) {
        long item = cart.items[index];
        Event event = tables.events.getItemEvent(item);
        if (event.isArchived()) {
            return;
        }
        if (cart.state == CartState.HELD && cart.deadlineMs <= event.getTimeMs()) {
            cart.items[index] |= PackedItem.RECLAIMED;
            return;
        }
        if (cart.state != CartState.REFUNDED || PackedItem.hasFlag(item, PackedItem.SCANNED)) {
            event.getSeats().takeItem(item, cart.wasSold());
        }
        if (cart.isFirstOfEvent(index)) {
            addCart(event, cart);
        }
    }
}
