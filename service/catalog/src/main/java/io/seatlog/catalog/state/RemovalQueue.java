package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogKeys;
import java.util.Arrays;
import java.util.TreeMap;

/** The {@link CartIndex#createEntry entries} of released and expired carts, by the time from which they are invisible. A slot may have been reused since. */
final class RemovalQueue {
    private static final int INTERVAL_SHIFT = 8;
    private static final int CACHE_SIZE = 16;

    private final TreeMap<Long, LongStack> slotsByInterval = new TreeMap<>();

    // Consecutive carts alternate between a few intervals. No interval is 0.
    private final long[] cachedIntervals = new long[CACHE_SIZE];
    private final LongStack[] cachedSlots = new LongStack[CACHE_SIZE];

    private long addedCount;
    private long entryCount;

    void addCart(Cart cart) {
        long interval = (cart.getUnsoldVisibleUntilMs() >>> INTERVAL_SHIFT) + 1;
        int index = (int) interval & (CACHE_SIZE - 1);
        if (cachedIntervals[index] != interval) {
            cachedIntervals[index] = interval;
            cachedSlots[index] = slotsByInterval.computeIfAbsent(interval, _ -> new LongStack());
        }
        cachedSlots[index].pushValue(CartIndex.createEntry(CatalogKeys.hashId(cart.cartId), cart.slot));
        addedCount++;
        entryCount++;
    }

    long countBytes() {
        return Long.BYTES * entryCount;
    }

    /** Returns how many carts were added since the last call. */
    long takeAddedCount() {
        long count = addedCount;
        addedCount = 0;
        return count;
    }

    /** Moves up to {@code maxCount} entries whose time is not after {@code timeMs} to {@code target}. */
    void moveDueEntries(long timeMs, long maxCount, LongStack target) {
        while (maxCount > 0 && !slotsByInterval.isEmpty() && slotsByInterval.firstKey() <= timeMs >>> INTERVAL_SHIFT) {
            LongStack entries = slotsByInterval.firstEntry().getValue();
            int count = (int) Math.min(maxCount, entries.getSize());
            entries.moveValues(target, count);
            maxCount -= count;
            entryCount -= count;
            if (entries.isEmpty()) {
                slotsByInterval.pollFirstEntry();
                Arrays.fill(cachedIntervals, 0);
            }
        }
    }

    void clearSlots() {
        slotsByInterval.clear();
        entryCount = 0;
        Arrays.fill(cachedIntervals, 0);
    }
}
