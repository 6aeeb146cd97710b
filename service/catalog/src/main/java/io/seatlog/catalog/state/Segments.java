package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;

/** What the hash tables with linear probing share. Each consists of segments that grow separately, so that no rehash takes long and
 * each {@link Lane} can change its own. */
final class Segments {
    /** The shards of a checkpoint. A table has at least as many segments, so that each belongs to one restoring thread. */
    static final int SHARD_COUNT = 16;

    private static final int MIN_LOAD_PERCENT = 55;
    private static final int LOAD_PERCENT_RANGE = 25;

    private static final int MIN_SHRINKING_CAPACITY = 16;

    private Segments() {}

    /** @param hash see {@link CatalogKeys#hashId} */
    static int getShard(int hash) {
        return hash & (SHARD_COUNT - 1);
    }

    /** Segments fill evenly, so equal thresholds would make all of them grow at the same moment. */
    static boolean isFull(long entryCount, int capacity, int segmentIndex) {
        return 100 * (entryCount + 1) > (long) capacity * (MIN_LOAD_PERCENT + segmentIndex * 7 % LOAD_PERCENT_RANGE);
    }

    /** Returns the least power of two that holds {@code entryCount} entries. */
    static int computeCapacity(long entryCount, int minCapacity, int segmentIndex) {
        int capacity = minCapacity;
        while (isFull(entryCount, capacity, segmentIndex)) {
            capacity *= 2;
        }
        return capacity;
    }

    /** Returns the segment whose image a restoring thread has usually inserted before that of {@code segmentIndex}. */
    static int getPreviousSegment(int segmentIndex, int segmentCount) {
        return (segmentIndex - SHARD_COUNT) & (segmentCount - 1);
    }

    /** Whether half of {@code capacity} would do. */
    static boolean isSparse(long entryCount, int capacity) {
        return capacity >= MIN_SHRINKING_CAPACITY && entryCount < capacity / 8;
    }

    /**
     * Returns the first position to probe. The order differs for each capacity, since a restore inserts in the order of a
     * larger table, which would otherwise form one long cluster.
     *
     * @param capacity a power of two
     */
    static int computeHome(long key, int capacity) {
        return CatalogKeys.hashId(key + capacity) & (capacity - 1);
    }
}
