package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.PrefetchList.WINDOW_SIZE;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogKeys;
import java.util.HashSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Keeps what events derive from their carts: the taken seats, the cart counts and the deadlines. */
final class Occupancy {
    /** From this size, stale entries are removed. Each entry that is examined costs a cache miss. */
    private static final int ENTRIES_PER_HOLD = 4;

    private static final int MIN_QUEUE_SLACK = 16;

    private final CatalogTables tables;
    private final CartStore store;
    private final Consumer<Cart> onExpired;
    private final Cart otherCart = new Cart();
    private final PrefetchList prefetchList = new PrefetchList();
    private long sweepCount;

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
            HoldQueue.removeEntry(event.holds, 0);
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
        if (cartSlot == 0 || store.cells.getDeadline(cartSlot) != deadlineMs) {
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
        int size = HoldQueue.getSize(event.holds);
        long maxSize = (long) ENTRIES_PER_HOLD * event.getHeldCartCount() + MIN_QUEUE_SLACK;
        if (size > 2 * maxSize) {
            // A cart that was exchanged out of the event and back has equal entries, which only a whole pass finds.
            removeStaleDeadlines(event, 0, size, new HashSet<Integer>()::add);
        } else if (size > maxSize) {
            // A whole pass over a hot event would stop execution for milliseconds.
            int windowCount = Math.ceilDiv(size, WINDOW_SIZE);
            int end = size - CatalogKeys.hashId(++sweepCount) % windowCount * WINDOW_SIZE;
            removeStaleDeadlines(event, Math.max(0, end - WINDOW_SIZE), end, _ -> true);
        }
        tables.events.setHolds(event, HoldQueue.ensureCapacity(event.holds));
        HoldQueue.addEntry(event.holds, cart.deadlineMs, cart.slot);
    }

    /** Removes the entries of a range that are stale, or whose slot {@code filter} rejects. */
    private void removeStaleDeadlines(Event event, int start, int end, IntPredicate filter) {
        long[] holds = event.holds;
        for (int windowStart = start; windowStart < end; windowStart += WINDOW_SIZE) {
            int windowEnd = Math.min(end, windowStart + WINDOW_SIZE);
            for (int index = windowStart; index < windowEnd; index++) {
                store.cells.prefetchCell(prefetchList, HoldQueue.getCartSlot(holds, index));
            }
            prefetchList.loadWords();
            for (int index = windowStart; index < windowEnd; index++) {
                int cartSlot = HoldQueue.getCartSlot(holds, index);
                if (!loadHold(event, HoldQueue.getDeadline(holds, index), cartSlot, otherCart)
                        || !filter.test(cartSlot)) {
                    HoldQueue.markEntry(holds, index);
                }
            }
        }
        HoldQueue.removeMarkedEntries(holds, start, end);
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
            HoldQueue.clearEntries(event.holds);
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
