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
    private final HoldRuns runs;
    private final long[] expiryBuffer = new long[ExpiredRuns.BUFFER_WORDS];
    private long newHoldCount;

    // What this lane has added to two sums: of the entries of all hold tables, and of the held carts of the events with
    // a ticket limit.
    long holdCount;
    long limitedHoldCount;

    Occupancy(CatalogTables tables, LaneWriter writer) {
        this.tables = tables;
        this.writer = writer;
        runs = new HoldRuns(tables.events);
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

    /** Counts a cart in all its events, whose seats it has taken. */
    void addCart(Cart cart) {
        for (runs.startCart(cart); runs.findNextRun(cart); ) {
            addRun(tables.accessEvent(runs.getRun()), cart);
        }
    }

    private void addRun(Event event, Cart cart) {
        int cartCount = runs.countCarts();
        if (cart.state != CartState.HELD) {
            event.addCartCounts(cartCount, 0);
            return;
        }
        event.addCartCounts(cartCount, cartCount);
        newHoldCount += cartCount;
        countHolds(event, cartCount, 1);
        tables.events.setHolds(
                event,
                HoldTable.addHold(
                        event.holds, event.getSlot(), runs.createKey(cart), runs.createValue(cart.deadlineMs)));
    }

    /** Undoes {@link #addCart}. The caller frees the seats. */
    void removeCart(Cart cart) {
        for (runs.startCart(cart); runs.findNextRun(cart); ) {
            Event event = tables.accessEvent(runs.getRun());
            event.addCartCounts(-runs.countCarts(), 0);
            if (cart.state == CartState.HELD) {
                endRun(event, cart);
            }
        }
    }

    /** Removes a held cart that has not expired, and frees its seats. */
    void reclaimCart(Cart cart) {
        for (runs.startCart(cart); runs.findNextRun(cart); ) {
            Event event = tables.accessEvent(runs.getRun());
            if (!event.isArchived()) {
                event.getSeats().freeItem(runs.getRun(), false);
                event.addCartCounts(-runs.countCarts(), 0);
                endRun(event, cart);
            }
        }
    }

    /** Turns the seats of a held cart into sold ones. */
    void sellCart(Cart cart) {
        for (runs.startCart(cart); runs.findNextRun(cart); ) {
            Event event = tables.accessEvent(runs.getRun());
            event.getSeats().sellItem(runs.getRun());
            endRun(event, cart);
        }
    }

    private void endRun(Event event, Cart cart) {
        event.addCartCounts(0, -runs.countCarts());
        countHolds(event, -runs.countCarts(), -1);
        HoldTable.removeHold(event.holds, runs.createKey(cart), runs.createValue(cart.deadlineMs));
        tables.events.setHolds(event, HoldTable.shrinkTable(event.holds, event.getSlot()));
    }

    /** Precedes the change of the cart's own deadline. */
    void extendHold(Cart cart, long deadlineMs) {
        for (runs.startCart(cart); runs.findNextRun(cart); ) {
            HoldTable.replaceValue(
                    tables.accessEvent(runs.getRun()).holds,
                    runs.createKey(cart),
                    runs.createValue(cart.deadlineMs),
                    runs.createValue(deadlineMs));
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
        limitedHoldCount += (long) Math.min(1, event.getGroupSlot()) * cartDifference;
    }

    /** Takes the seats of a restored held cart, in each event in which it has not expired. */
    void restoreHold(Cart cart) {
        for (runs.startCart(cart); runs.findNextRun(cart); ) {
            Event event = tables.events.getItemEvent(runs.getRun());
            if (!event.isArchived() && cart.deadlineMs > event.getTimeMs()) {
                event.restoreItem(runs.getRun(), false);
                addRun(event, cart);
            }
        }
        // No command has paid for its removal.
        newHoldCount = 0;
    }
}
