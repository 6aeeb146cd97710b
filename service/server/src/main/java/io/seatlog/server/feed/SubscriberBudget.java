package io.seatlog.server.feed;

/**
 * What the subscribers may hold beside the {@link ExecutionLog}.
 *
 * @param slotCount the size of each subscriber's {@link SeatRanks}
 * @param maxPendingBytes the references to commands above the watermark, of all subscribers together
 * @param maxSingleReaderBytes what one subscriber may hold beside that: a reference to each entry of a full log. It is rarely
 *     needed, and comes from the heap that is kept free for the collector.
 */
record SubscriberBudget(int slotCount, long maxPendingBytes, long maxSingleReaderBytes) {
    private static final int MIN_SLOT_COUNT = 1 << 12;
    private static final int MAX_SLOT_COUNT = 1 << 17;
    private static final long MIN_PENDING_BYTES = 1 << 20;

    /** The batch that one subscriber is building. */
    private static final long BATCH_BYTES = 1 << 20;

    /** Gives the tables a quarter of {@code retentionBytes}, and the references an eighth. */
    static SubscriberBudget createForRetention(long retentionBytes) {
        long slotCount = retentionBytes / 4 / FeedReader.MAX_SUBSCRIBER_COUNT / SeatRanks.BYTES_PER_SLOT;
        return new SubscriberBudget(
                Math.clamp(Long.highestOneBit(slotCount), MIN_SLOT_COUNT, MAX_SLOT_COUNT),
                Math.max(MIN_PENDING_BYTES, retentionBytes / 8),
                retentionBytes / 2);
    }

    long getTotalBytes() {
        return FeedReader.MAX_SUBSCRIBER_COUNT * ((long) slotCount * SeatRanks.BYTES_PER_SLOT + BATCH_BYTES)
                + maxPendingBytes;
    }
}
