package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The heads of a hash table's chains, with parity bits, in pages that are allocated at their first write. */
final class Buckets {
    static final int PAGE_SIZE = 1 << 12;

    private final int hashShift;
    private final int[] @Nullable [] pages;

    /** @param bucketCount a power of two, at least {@link #PAGE_SIZE} */
    Buckets(int bucketCount) {
        hashShift = CatalogKeys.ID_HASH_BITS - Integer.numberOfTrailingZeros(bucketCount);
        pages = new int[bucketCount / PAGE_SIZE][];
    }

    int getBucketCount() {
        return pages.length * PAGE_SIZE;
    }

    /** @param hash see {@link CatalogKeys#hashId} */
    int getBucket(int hash) {
        return hash >>> hashShift;
    }

    boolean hasPage(int bucket) {
        return pages[bucket / PAGE_SIZE] != null;
    }

    int getHead(int bucket) {
        int[] page = pages[bucket / PAGE_SIZE];
        return page == null ? 0 : Parity.decodeInt(page[bucket & (PAGE_SIZE - 1)]);
    }

    void setHead(int bucket, int slot) {
        int[] page = pages[bucket / PAGE_SIZE];
        if (page == null) {
            page = new int[PAGE_SIZE];
            pages[bucket / PAGE_SIZE] = page;
        }
        page[bucket & (PAGE_SIZE - 1)] = Parity.encodeInt(slot);
    }

    void clearHeads() {
        Arrays.fill(pages, null);
    }
}
