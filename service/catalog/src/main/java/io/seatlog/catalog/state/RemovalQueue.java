package io.seatlog.catalog.state;

import java.util.Arrays;
import java.util.TreeMap;

/** The {@link CartIndex#createEntry entries} of released and expired carts, by the time from which they are invisible. A slot may have been reused since, and is 0 if only the hash is known. */
final class RemovalQueue {
    private static final int INTERVAL_SHIFT = 8;

    /** Covers {@link Cart#GRACE_MS}, over which the entries of one expiry can spread. */
    private static final int CACHE_SIZE = 256;

    private final TreeMap<Long, LongStack> slotsByInterval = new TreeMap<>();

    // Consecutive carts alternate between a few intervals. No interval is 0.
    private final long[] cachedIntervals = new long[CACHE_SIZE];
    private final LongStack[] cachedSlots = new LongStack[CACHE_SIZE];

    private long entryCount;

    void addCart(Cart cart) {
        addEntry(IdHashes.hashId(cart.cartId), cart.slot, cart.getUnsoldVisibleUntilMs());
    }

    void addEntry(int hash, int slot, long dueMs) {
        long interval = (dueMs >>> INTERVAL_SHIFT) + 1;
        int index = (int) interval & (CACHE_SIZE - 1);
        if (cachedIntervals[index] != interval) {
            cachedIntervals[index] = interval;
            cachedSlots[index] = slotsByInterval.computeIfAbsent(interval, _ -> new LongStack());
        }
        cachedSlots[index].pushValue(CartIndex.createEntry(hash, slot));
        entryCount++;
    }

    long countBytes() {
        return Long.BYTES * entryCount;
    }

    /** Moves up to {@code maxCount} entries whose time is not after {@code timeMs} to {@code target}, and returns how many. */
    long moveDueEntries(long timeMs, long maxCount, LongStack target) {
        long oldCount = entryCount;
        while (maxCount > 0 && !slotsByInterval.isEmpty() && slotsByInterval.firstKey() <= timeMs >>> INTERVAL_SHIFT) {
            LongStack entries = slotsByInterval.firstEntry().getValue();
            int count = (int) Math.min(maxCount, entries.getSize());
            entries.moveValues(target, count);
            maxCount -= count;
            entryCount -= count;
            if (entries.isEmpty()) {
                long interval = slotsByInterval.pollFirstEntry().getKey();
                cachedIntervals[(int) interval & (CACHE_SIZE - 1)] = 0;
            }
        }
        return oldCount - entryCount;
    }

    void clearSlots() {
        slotsByInterval.clear();
        entryCount = 0;
        Arrays.fill(cachedIntervals, 0);
    }
}
