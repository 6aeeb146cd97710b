package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The latest deadline of each owner's credited carts, under the owner's key. An entry goes with its cart, below the watermark. */
final class OwnerTimes {
    private static final int GROUP_COUNT = 1 << 12;

    private final Map<Long, Long> times = new ConcurrentHashMap<>();

    /** The number of entries per group of owners, with parity bits. Few owners have one, so this saves most lookups. */
    private int[] entryCounts = new int[1];

    long getTimeMs(long owner) {
        int[] counts = entryCounts;
        return Parity.decodeInt(counts[CatalogKeys.hashId(owner) & (counts.length - 1)]) == 0
                ? 0
                : Parity.decodeLong(times.getOrDefault(owner, 0L));
    }

    synchronized void raiseTime(long owner, long timeMs) {
        if (!times.containsKey(owner)) {
            addEntryCount(owner, 1);
        }
        times.merge(owner, Parity.encodeLong(timeMs), Math::max);
    }

    /** Removes the owner's entry if it is {@code timeMs}. */
    synchronized void removeTime(long owner, long timeMs) {
        if (times.remove(owner, Parity.encodeLong(timeMs))) {
            addEntryCount(owner, -1);
        }
    }

    private void addEntryCount(long owner, int difference) {
        if (entryCounts.length < GROUP_COUNT) {
            entryCounts = new int[GROUP_COUNT];
        }
        int index = CatalogKeys.hashId(owner) & (GROUP_COUNT - 1);
        entryCounts[index] = Parity.encodeInt(Parity.decodeInt(entryCounts[index]) + difference);
    }

    synchronized void clearTimes() {
        times.clear();
        entryCounts = new int[1];
    }
}
