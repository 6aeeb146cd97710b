package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;

/** What the hash tables with linear probing share. Each consists of segments that grow separately, so that no rehash takes long and
 * each {@link Lane} can change its own. */
final class Segments {
    /** The shards of a checkpoint. A table has at least as many segments, so that each belongs to one restoring thread. */
    static final int SHARD_COUNT = 16;

    private static final int MIN_LOAD_PERCENT = 55;
    private static final int LOAD_PERCENT_RANGE = 16;
    private static final int MIN_CAPACITY = 4;

    /** From this capacity, a segment doubles in four steps. One step would leave a large table 40% full; see journal/catalog-memory.md. */
    private static final int MIN_LARGE_CAPACITY = 256;

    private Segments() {}

    /** @param hash see {@link CatalogKeys#hashId} */
    static int getShard(int hash) {
        return hash & (SHARD_COUNT - 1);
    }

    /** Segments fill evenly, so equal thresholds would make all of them grow at the same moment. */
    static boolean isFull(long entryCount, int capacity, int segmentIndex) {
        return 100 * (entryCount + 1) > (long) capacity * (MIN_LOAD_PERCENT + segmentIndex * 7 % LOAD_PERCENT_RANGE);
    }

    /**
     * Returns the first position to probe. The order differs for each capacity, since a restore inserts in the order of a
     * larger table, which would otherwise form one long cluster.
     */
    static int computeHome(long key, int capacity) {
        return (int) ((long) CatalogKeys.hashId(key + capacity) * capacity >>> CatalogKeys.ID_HASH_BITS);
    }

    /** Returns the least capacity at which {@code entryCount} entries leave room for another. */
    static int computeCapacity(long entryCount, int segmentIndex) {
        int capacity = MIN_CAPACITY;
        while (isFull(entryCount, capacity, segmentIndex)) {
            capacity += capacity < MIN_LARGE_CAPACITY ? capacity : Integer.highestOneBit(capacity) / 4;
        }
        return capacity;
    }

    /**
     * Predicts the size of a segment that a restore starts to fill, from its two neighbours in the same shard. No segment predicts more
     * than two others, so even skewed IDs waste little memory.
     *
     * @param segments each starts with its size
     */
    static long predictEntryCount(long[][] segments, int segmentIndex) {
        int mask = segments.length - 1;
        return Math.max(
                Parity.getLong(segments[(segmentIndex - SHARD_COUNT) & mask], 0),
                Parity.getLong(segments[(segmentIndex + SHARD_COUNT) & mask], 0));
    }

    /** Returns the number of steps from {@code start} to {@code end}, with wraparound at {@code capacity}. */
    static int computeDistance(int start, int end, int capacity) {
        return end - start + (capacity & (end - start) >> 31);
    }
}
