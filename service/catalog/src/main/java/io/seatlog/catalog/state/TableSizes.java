package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;

/**
 * The dimensions of a catalog's tables, all powers of two. They affect speed and memory, and no result.
 *
 * @param partitionCount of the carts in a checkpoint
 * @param countPartitionCount of the limit counts in a checkpoint
 * @param segmentCount of each segmented hash table
 */
record TableSizes(
        int partitionCount,
        int countPartitionCount,
        int segmentCount,
        int cellPageShift,
        int heldBucketCount,
        int soldBucketCount) {
    /** A partition of a half-sold catalog then takes about 1 ms to write. */
    private static final int SEATS_PER_PARTITION = 1 << 15;

    static final int MAX_PARTITION_COUNT = 1 << 17;
    private static final int CART_PARTITIONS_PER_EVENT_PARTITION = 16;

    private static final int CART_PARTITIONS_PER_COUNT_PARTITION = 16;

    /** The counts of a peak on-sale follow the command rate, however small the catalog is. */
    private static final int MIN_LARGE_COUNT_PARTITIONS = 128;

    /** So many that the commands of one window rarely share a segment by chance. */
    private static final int MAX_SEGMENT_COUNT = 1 << 14;

    private static final int SEATS_PER_SEGMENT = 64;

    /** A catalog that is half sold has about one cart per four seats. */
    private static final int SEATS_PER_SOLD_BUCKET = 4;

    private static final int SEATS_PER_HELD_BUCKET = 4;
    private static final int MIN_BUCKET_COUNT = 2 * Segments.SHARD_COUNT;
    private static final int MAX_HELD_BUCKET_COUNT = 1 << 23;

    // Pages of 4 KiB and of 512 KiB.
    private static final int SMALL_PAGE_SHIFT = 6;
    private static final int LARGE_PAGE_SHIFT = 13;
    private static final int MIN_LARGE_SEATS = 1 << 20;

    static TableSizes computeSizes(long capacitySeats) {
        int partitionCount = roundUpToPowerOfTwo(capacitySeats / SEATS_PER_PARTITION, 1, MAX_PARTITION_COUNT);
        return new TableSizes(
                partitionCount,
                Math.max(
                        partitionCount / CART_PARTITIONS_PER_COUNT_PARTITION,
                        Math.clamp(partitionCount, Segments.SHARD_COUNT, MIN_LARGE_COUNT_PARTITIONS)),
                roundUpToPowerOfTwo(capacitySeats / SEATS_PER_SEGMENT, Segments.SHARD_COUNT, MAX_SEGMENT_COUNT),
                capacitySeats < MIN_LARGE_SEATS ? SMALL_PAGE_SHIFT : LARGE_PAGE_SHIFT,
                roundUpToPowerOfTwo(capacitySeats / SEATS_PER_HELD_BUCKET, MIN_BUCKET_COUNT, MAX_HELD_BUCKET_COUNT),
                roundUpToPowerOfTwo(
                        capacitySeats / SEATS_PER_SOLD_BUCKET, MIN_BUCKET_COUNT, 1 << CatalogKeys.ID_HASH_BITS));
    }

    int getEventPartitionCount() {
        return Math.ceilDiv(partitionCount, CART_PARTITIONS_PER_EVENT_PARTITION);
    }

    private static int roundUpToPowerOfTwo(long value, int min, int max) {
        return Integer.highestOneBit(2 * Math.clamp(value, min, max) - 1);
    }
}
