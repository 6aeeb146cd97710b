package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;

/**
 * The hashes of IDs in the tables of this process. Callers choose the IDs, and can make them share a {@link CatalogKeys#hashId}, but not a hash
 * with a secret seed. The seed affects no result and no format.
 */
public final class IdHashes {
    /** The bits that select a checkpoint's partition and a lane's shard, and so must be those of {@link CatalogKeys#hashId}. */
    private static final int PUBLIC_MASK = TableSizes.MAX_PARTITION_COUNT - 1;

    private static volatile long requestedSeed;

    /** Initialized by the first hash. */
    private static final class SeededFactor {
        static final long VALUE = (requestedSeed ^ 0xBF58476D1CE4E5B9L) | 1;
    }

    private IdHashes() {}

    /** Has no effect once any catalog of this process has hashed an ID. */
    public static void setSeed(long seed) {
        requestedSeed = seed;
    }

    /** For a cart or an owner. It has the width of {@link CatalogKeys#hashId}. */
    static int hashId(long id) {
        // The high bits of a product with a random factor are a universal hash.
        int seededBits = (int) ((id * SeededFactor.VALUE) >>> (Long.SIZE - CatalogKeys.ID_HASH_BITS));
        return (CatalogKeys.hashId(id) & PUBLIC_MASK) | (seededBits & ~PUBLIC_MASK);
    }

    /** All its bits depend on the seed. */
    static int hashWithSeed(long id) {
        return CatalogKeys.hashId(id * SeededFactor.VALUE);
    }
}
