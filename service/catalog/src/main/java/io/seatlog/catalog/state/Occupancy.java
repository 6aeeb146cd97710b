package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import java.util.List;

/**
 * Keeps what events derive from their carts: the taken seats, the cart counts and the deadlines. A held cart takes seats in an event until
 * that event's time reaches its deadline, or the {@link HoldReclaimer} finds it below the watermark. An expiry neither reads nor changes a cart.
 */
final class Occupancy {
    private final CatalogTables tables;
    private final LaneWriter writer;
    private final HoldRuns runs = new HoldRuns();
    private final long[] expiryBuffer = new long[ExpiredRuns.BUFFER_WORDS];
    private long newHoldCount;

    // What this lane has added to two sums: of the entries of all hold tables, and of the held carts of the events with
    // a ticket limit.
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
            reclaimExpiredHolds(event, nowMs, Integer.MAX_VALUE);
        }
    }

    /** Precedes {@link #advanceTime} for the events of one command, so that their mass expiries take the time of one. */
    void reclaimInParallel(List<Event> events, long nowMs) {
        events.forEach(tables.events.changes::markEvent);
        List<ExpiredRuns> expiries = events.stream()
                .map(event -> new ExpiredRuns(event, new RemovalQueue(), nowMs, new long[ExpiredRuns.BUFFER_WORDS]))
                .toList();
        tables.laneRunner.runTasks(expiries.size(), index -> expiries.get(index).freeRuns(Integer.MAX_VALUE));
        for (ExpiredRuns expiry : expiries) {
            writer.removalQueue.takeEntries(expiry.removalQueue);
            countExpiry(expiry);
        }
    }

    /** Frees the seats whose deadline is not after {@code nowMs}; see {@link HoldTable#removeExpiredEntries}. */
    int reclaimExpiredHolds(Event event, long nowMs, int maxBlockCount) {
        var expiry = new ExpiredRuns(event, writer.removalQueue, nowMs, expiryBuffer);
        int blockCount = expiry.freeRuns(maxBlockCount);
        countExpiry(expiry);
        return blockCount;
    }

    private void countExpiry(ExpiredRuns expiry) {
        expiry.event.addCartCounts(-expiry.cartCount, -expiry.cartCount);
        countHolds(expiry.event, -expiry.cartCount, -expiry.runCount);
        tables.events.setHolds(expiry.event, expiry.remainingHolds);
    }

    /** Frees all seats of a held cart that has not expired. */
    void reclaimCart(Cart cart) {
        for (int index = 0; index < cart.itemCount; index++) {
            Event event = tables.accessEvent(cart.items[index]);
            if (!event.isArchived()) {
                event.getSeats().freeItem(cart.items[index], false);
                if (cart.isFirstOfEvent(index)) {
                    removeCart(event, cart);
                }
            }
        }
    }

    /** Counts a cart that has entered the event. */
    void addCart(Event event, Cart cart) {
        event.addCartCounts(1, 0);
        if (cart.state == CartState.HELD) {
            event.addCartCounts(0, 1);
            newHoldCount++;
            int runCount = 0;
            for (runs.startCart(); runs.findNextRun(event, cart); runCount++) {
                tables.events.setHolds(
                        event,
                        HoldTable.addHold(
                                event.holds, event.getSlot(), runs.createKey(cart), runs.createValue(cart.deadlineMs)));
            }
            countHolds(event, 1, runCount);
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
        int runCount = 0;
        for (runs.startCart(); runs.findNextRun(event, cart); runCount++) {
            HoldTable.removeHold(event.holds, runs.createKey(cart), runs.createValue(cart.deadlineMs));
        }
        countHolds(event, -1, -runCount);
        tables.events.setHolds(event, HoldTable.shrinkTable(event.holds, event.getSlot()));
    }

    /** Precedes the change of the cart's own deadline. */
    void extendHold(Event event, Cart cart, long deadlineMs) {
        for (runs.startCart(); runs.findNextRun(event, cart); ) {
            HoldTable.replaceValue(
                    event.holds, runs.createKey(cart), runs.createValue(cart.deadlineMs), runs.createValue(deadlineMs));
        }
    }

    /** For an event that is being archived. */
    void dropHolds(Event event) {
        countHolds(event, -event.getHeldCartCount(), -HoldTable.getSize(event.holds));
        tables.events.setHolds(event, HoldTable.EMPTY);
    }

    /** Returns how often a held cart has entered an event since the last call. */
    long takeNewHoldCount() {
        long count = newHoldCount;
        newHoldCount = 0;
        return count;
    }

    /** Precedes the calls of {@link #restoreHold}. */
    void resetHoldCounts() {
        holdCount = 0;
        limitedHoldCount = 0;
    }

    private void countHolds(Event event, int cartDifference, int runDifference) {
        holdCount += runDifference;
        limitedHoldCount += event.getGroupSlot() == 0 ? 0 : cartDifference;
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
        // No command has paid for its removal.
        newHoldCount = 0;
    }
}
