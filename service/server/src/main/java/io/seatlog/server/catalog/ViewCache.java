package io.seatlog.server.catalog;

import com.google.protobuf.Message;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The latest answers by event and section, in a table where an entry displaces any other with its hash. A hit writes nothing,
 * whereas a cache that tracks recency makes all event loops contend. Thread-safe.
 */
final class ViewCache<M extends Message> {
    /** Few entries are used twice before this many others are built, and the collector copies each that survives. */
    private static final int INDEX_BITS = 14;

    private static final int HEAP_BYTES_PER_ENTRY = 600;
    private static final int HEAP_BYTES_PER_ENCODED_BYTE = 9;

    /**
     * @param validUntilMillis of the content, unless {@code changeCount} changes
     * @param reuseEndNanos until then it is shared without a look at the state
     */
    record Entry<M extends Message>(
            long eventId,
            int section,
            ViewContent<M> content,
            long changeCount,
            long asOfMillis,
            long validUntilMillis,
            long reuseEndNanos) {}

    private final AtomicReferenceArray<@Nullable Entry<M>> entries = new AtomicReferenceArray<>(1 << INDEX_BITS);
    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicInteger evictionCount = new AtomicInteger();

    ViewCache(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    @Nullable
    Entry<M> findEntry(long eventId, int section) {
        Entry<M> entry = entries.get(computeIndex(eventId, section));
        return entry != null && entry.eventId == eventId && entry.section == section ? entry : null;
    }

    void putEntry(Entry<M> entry) {
        long byteCount = replaceEntry(computeIndex(entry.eventId, entry.section), entry);
        for (int count = 0; byteCount > maxBytes && count < entries.length(); count++) {
            int index = evictionCount.getAndIncrement() & (entries.length() - 1);
            byteCount = entries.get(index) == null ? byteCount : replaceEntry(index, null);
        }
    }

    /** Returns the bytes of all entries. */
    private long replaceEntry(int index, @Nullable Entry<M> entry) {
        return usedBytes.addAndGet(estimateBytes(entry) - estimateBytes(entries.getAndSet(index, entry)));
    }

    private long estimateBytes(@Nullable Entry<M> entry) {
        return entry == null
                ? 0
                : HEAP_BYTES_PER_ENTRY
                        + (long) HEAP_BYTES_PER_ENCODED_BYTE
                                * entry.content.getMessage().getSerializedSize();
    }

    private static int computeIndex(long eventId, int section) {
        return (int) ((eventId * 0xD6E8FEB86659FD93L + section * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - INDEX_BITS));
    }
}
