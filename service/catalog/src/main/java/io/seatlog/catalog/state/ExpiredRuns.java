package io.seatlog.catalog.state;

/**
 * Frees the entries of one pass over a {@link HoldTable}, and queues their carts. It works in batches, so that the cache misses overlap, and
 * uses nothing of another event.
 */
final class ExpiredRuns implements HoldTable.EntryVisitor {
    static final int BUFFER_WORDS = 256;

    final Event event;
    final RemovalQueue removalQueue;
    long[] remainingHolds;
    int runCount;
    int cartCount;

    private final EventSeats seats;
    private final long nowMs;
    private final long[] buffer;
    private int wordCount;

    ExpiredRuns(Event event, RemovalQueue removalQueue, long nowMs, long[] buffer) {
        this.event = event;
        seats = event.getSeats();
        remainingHolds = event.holds;
        this.removalQueue = removalQueue;
        this.nowMs = nowMs;
        this.buffer = buffer;
    }

    @Override
    public void visitEntry(long key, long value) {
        buffer[wordCount++] = key;
        buffer[wordCount++] = value;
        if (wordCount == buffer.length) {
            freeBufferedRuns();
        }
    }

    /** Returns the number of blocks that it has scanned. */
    int freeRuns(int maxBlockCount) {
        int blockCount = HoldTable.removeExpiredEntries(remainingHolds, nowMs, maxBlockCount, this);
        freeBufferedRuns();
        // A pass that has stopped early leaves the entries in one part of the table, which would overfill a smaller
        // one.
        if (!HoldTable.mayHaveExpired(remainingHolds, nowMs)) {
            remainingHolds = HoldTable.shrinkTable(remainingHolds, event.getSlot());
        }
        return blockCount;
    }

    private void freeBufferedRuns() {
        runCount += wordCount / 2;
        seats.prepareExpiry(runCount);
        // Verifying the words loads them.
        for (int index = 0; index < wordCount; index += 2) {
            var _ = seats.getTakenWord(PackedItem.getOffset(HoldTable.getRun(buffer[index], 0)) >>> 6);
        }
        for (int index = 0; index < wordCount; index += 2) {
            long key = buffer[index];
            long value = buffer[index + 1];
            seats.freeItem(HoldTable.getRun(key, value), false);
            if (HoldTable.isFirstRun(value)) {
                cartCount++;
                long dueMs = Math.max(nowMs, HoldTable.getDeadlineMs(value) + Cart.GRACE_MS);
                removalQueue.addEntry(HoldTable.getHash(key), 0, dueMs);
            }
        }
        wordCount = 0;
    }
}
