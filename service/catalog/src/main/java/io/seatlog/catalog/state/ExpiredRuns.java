package io.seatlog.catalog.state;

/** Frees the entries of one pass over a {@link HoldTable}, and queues their carts. It works in batches, so that the cache misses overlap. */
final class ExpiredRuns implements HoldTable.EntryVisitor {
    static final int BUFFER_WORDS = 256;

    private final EventSeats seats;
    private final RemovalQueue removalQueue;
    private final long nowMs;
    private final long[] buffer;
    private int wordCount;
    private int runCount;
    private int cartCount;

    ExpiredRuns(EventSeats seats, RemovalQueue removalQueue, long nowMs, long[] buffer) {
        this.seats = seats;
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

    /** Returns the number of carts. */
    int finishExpiry() {
        freeBufferedRuns();
        return cartCount;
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
