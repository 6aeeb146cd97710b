package io.seatlog.catalog.state;

/** Frees the entries of one pass over a {@link HoldTable}, and queues their carts. */
final class ExpiredRuns implements HoldTable.EntryVisitor {
    /** Beyond this many runs, raising the {@link RowBounds} of their whole range costs less than raising each. */
    private static final int MAX_RAISED_RUNS = HoldPartitions.SEATS_PER_PARTITION / RowBounds.BLOCK_SEATS;

    int runCount;
    int cartCount;

    private final EventSeats seats;
    private final RemovalQueue removalQueue;
    private final long nowMs;

    // The range of the runs whose bounds are not yet raised.
    private int startOffset = Integer.MAX_VALUE;
    private int endOffset;

    ExpiredRuns(EventSeats seats, RemovalQueue removalQueue, long nowMs) {
        this.seats = seats;
        this.removalQueue = removalQueue;
        this.nowMs = nowMs;
    }

    /** Returns the number of blocks that it has scanned. */
    int freeRuns(long[] holds) {
        int blockCount = HoldTable.removeExpiredEntries(holds, nowMs, this);
        if (startOffset < endOffset) {
            seats.raiseBounds(startOffset, endOffset);
        }
        return blockCount;
    }

    @Override
    public void visitEntry(long key, long value) {
        long run = HoldTable.getRun(key, value);
        if (++runCount <= MAX_RAISED_RUNS) {
            seats.freeItem(run, false);
        } else {
            seats.freeHeldSeats(run);
            startOffset = Math.min(startOffset, PackedItem.getOffset(run));
            endOffset = Math.max(endOffset, PackedItem.getOffset(run) + PackedItem.getCount(run));
        }
        if (HoldTable.isFirstRun(value)) {
            cartCount++;
            long dueMs = Math.max(nowMs, HoldTable.getDeadlineMs(value) + Cart.GRACE_MS);
            removalQueue.addEntry(HoldTable.getHash(key), 0, dueMs);
        }
    }
}
