package io.seatlog.catalog.state;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A value for each of a few owners. Lanes may use it concurrently for different owners. */
final class SparseOwnerMap<V> {
    private static final int GROUP_COUNT = 1 << 12;
    private static final int BYTES_PER_ENTRY = 112;

    private final Map<Long, V> values = new ConcurrentHashMap<>();

    /** The number of entries per group of owners, with parity bits. It saves most lookups. */
    private int[] entryCounts = new int[1];

    @Nullable
    V findValue(long owner) {
        int[] counts = entryCounts;
        return Parity.decodeInt(counts[IdHashes.hashId(owner) & (counts.length - 1)]) == 0 ? null : values.get(owner);
    }

    long countBytes() {
        return (long) BYTES_PER_ENTRY * values.size();
    }

    long loadGroups(int[] ownerHashes, int count) {
        int[] counts = entryCounts;
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += counts[ownerHashes[index] & (counts.length - 1)];
        }
        return sum;
    }

    synchronized void putValue(long owner, V value) {
        if (values.put(owner, value) == null) {
            addEntryCount(owner, 1);
        }
    }

    /** Removes the owner's entry if it equals {@code value}. */
    synchronized void removeValue(long owner, V value) {
        if (values.remove(owner, value)) {
            addEntryCount(owner, -1);
        }
    }

    private void addEntryCount(long owner, int difference) {
        if (entryCounts.length < GROUP_COUNT) {
            entryCounts = new int[GROUP_COUNT];
        }
        int index = IdHashes.hashId(owner) & (GROUP_COUNT - 1);
        entryCounts[index] = Parity.encodeInt(Parity.decodeInt(entryCounts[index]) + difference);
    }

    synchronized void clearValues() {
        values.clear();
        entryCounts = new int[1];
    }
}
