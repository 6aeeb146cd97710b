package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;

/**
 * Keeps what events derive from their carts: the taken seats, the cart counts and the deadlines. An expired hold takes its seats until a
 * command or the {@link HoldReclaimer} frees them, so a command must first free those that can change its result. An expiry neither reads nor
 * changes a cart.
 */
final class Occupancy {
    private static final int MAX_CREDIT_MS = 2;

    private final CatalogTables tables;
    private final LaneWriter writer;
    private final HoldRuns runs;
    private long newHoldCount;

    // How many blocks of hold tables this lane may scan beyond what its commands need, as of a time.
    private long creditBlockCount;
    private long creditTimeMs;

    // What this lane has added to two sums: of the entries of all hold tables, and of the held carts of the events with
    // a ticket limit.
    long holdCount;
    long limitedHoldCount;

    Occupancy(CatalogTables tables, LaneWriter writer) {
        this.tables = tables;
        this.writer = writer;
        runs = new HoldRuns(tables.events);
    }

    /** Raises the event's time, and frees the holds that have expired by then, unless they are too many. */
    void advanceTime(Event event, long nowMs) {
        tables.reportEventAccess(event);
        tables.events.changes.markEvent(event);
        if (nowMs <= event.getTimeMs() || event.isArchived()) {
            return;
        }
        event.setTimeMs(nowMs);
        writer.markStatus(event);
        if (event.mayHaveExpiredHolds(nowMs)) {
            long blocksPerMilli = tables.laneRunner.getExpiryBlocksPerMilli();
            long elapsedMs = Math.clamp(nowMs - creditTimeMs, 0, Cart.GRACE_MS);
            creditTimeMs = Math.max(creditTimeMs, nowMs);
            creditBlockCount = Math.min(creditBlockCount + blocksPerMilli * elapsedMs, blocksPerMilli * MAX_CREDIT_MS);
            creditBlockCount -= reclaimExpiredHolds(event, nowMs, (int) creditBlockCount);
        }
    }

    /** Frees whole partitions until it has scanned {@code maxBlockCount} blocks, and returns their number. */
    int reclaimExpiredHolds(Event event, long nowMs, int maxBlockCount) {
        return reclaimPartitions(event, 0, event.getPartitionCount(), nowMs, maxBlockCount);
    }

    /** Like {@link #reclaimExpiredHolds}, for the holds that can overlap a range of one section. Returns false if it has found none. */
    boolean reclaimHolds(Event event, int section, int startOffset, int endOffset, int maxBlockCount) {
        if (!event.mayHaveExpiredHolds(event.getTimeMs())) {
            return false;
        }
        int firstPartition = HoldPartitions.getFirstPartition(event.getSeats().layout, section, startOffset);
        int endPartition = HoldPartitions.getEndPartition(endOffset);
        return reclaimPartitions(event, firstPartition, endPartition, event.getTimeMs(), maxBlockCount) > 0;
    }

    /** Returns whether the event has fewer unexpired carts than its {@code maxCarts}. */
    boolean hasRoomForCart(Event event) {
        while (event.getCartCount() >= event.getMaxCarts()) {
            if (!event.mayHaveExpiredHolds(event.getTimeMs())) {
                return false;
            }
            var _ = reclaimExpiredHolds(event, event.getTimeMs(), 1);
        }
        return true;
    }

    private int reclaimPartitions(Event event, int firstPartition, int endPartition, long nowMs, int maxBlockCount) {
        int blockCount = 0;
        int partition = firstPartition;
        for (; partition < endPartition && blockCount < maxBlockCount; partition++) {
            if (HoldTable.getEarliestDeadlineMs(event.getHolds(partition)) <= nowMs) {
                blockCount += Math.max(1, reclaimPartition(event, partition, nowMs));
            }
        }
        if (blockCount > 0 || partition - firstPartition == event.getPartitionCount()) {
            event.setEarliestDeadlineMs(HoldPartitions.findEarliestDeadlineMs(event));
        }
        return blockCount;
    }

    private int reclaimPartition(Event event, int partition, long nowMs) {
        long[] holds = event.getHolds(partition);
        var expiry = new ExpiredRuns(event.getSeats(), writer.removalQueue, nowMs);
        int blockCount = expiry.freeRuns(holds);
        event.addCartCounts(-expiry.cartCount, -expiry.cartCount);
        countHolds(event, -expiry.cartCount, -expiry.runCount);
        tables.events.setHolds(event, partition, HoldTable.shrinkTable(holds, event.getSlot()));
        return blockCount;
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
        event.setEarliestDeadlineMs(Math.min(event.getEarliestDeadlineMs(), cart.deadlineMs));
        long key = runs.createKey(cart);
        int partition = HoldPartitions.findPartition(event, key);
        tables.events.setHolds(
                event,
                partition,
                HoldTable.addHold(event.getHolds(partition), event.getSlot(), key, runs.createValue(cart.deadlineMs)));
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
        long key = runs.createKey(cart);
        int partition = HoldPartitions.findPartition(event, key);
        long[] holds = event.getHolds(partition);
        HoldTable.removeHold(holds, key, runs.createValue(cart.deadlineMs));
        tables.events.setHolds(event, partition, HoldTable.shrinkTable(holds, event.getSlot()));
    }

    /** Precedes the change of the cart's own deadline. */
    void extendHold(Cart cart, long deadlineMs) {
        for (runs.startCart(cart); runs.findNextRun(cart); ) {
            Event event = tables.accessEvent(runs.getRun());
            long key = runs.createKey(cart);
            HoldTable.replaceValue(
                    event.getHolds(HoldPartitions.findPartition(event, key)),
                    key,
                    runs.createValue(cart.deadlineMs),
                    runs.createValue(deadlineMs));
        }
    }

    /** For an event that is being archived. */
    void dropHolds(Event event) {
        countHolds(event, -event.getHeldCartCount(), -HoldPartitions.countEntries(event));
        for (int partition = 0; partition < event.getPartitionCount(); partition++) {
            tables.events.setHolds(event, partition, HoldTable.EMPTY);
        }
        event.setEarliestDeadlineMs(HoldTable.NO_DEADLINE);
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
        creditTimeMs = 0;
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
