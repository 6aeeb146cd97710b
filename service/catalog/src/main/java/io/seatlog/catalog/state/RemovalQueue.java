package io.seatlog.catalog.state;

import java.util.Map;
import java.util.TreeMap;

/** The slots of released and expired carts, by the time from which they are invisible. A slot may have been reused since. */
final class RemovalQueue {
    private static final int INTERVAL_SHIFT = 8;

    private final TreeMap<Long, LongStack> slotsByInterval = new TreeMap<>();
    private long lastInterval = -1;
    private LongStack lastSlots = new LongStack();
    private long addedCount;

    void addCart(Cart cart) {
        long interval = (cart.getVisibleUntilMs() >>> INTERVAL_SHIFT) + 1;
        if (interval != lastInterval) {
            lastInterval = interval;
            lastSlots = slotsByInterval.computeIfAbsent(interval, _ -> new LongStack());
        }
        lastSlots.pushValue(cart.slot);
        addedCount++;
    }

    /** Returns how many carts were added since the last call. */
    long takeAddedCount() {
        long count = addedCount;
        addedCount = 0;
        return count;
    }

    /** Moves slots whose time is not after {@code timeMs} to {@code slots}, and returns their count. */
    int pollSlots(long timeMs, int[] slots) {
        Map.Entry<Long, LongStack> first = slotsByInterval.firstEntry();
        if (first == null || first.getKey() > timeMs >>> INTERVAL_SHIFT) {
            return 0;
        }
        int count = 0;
        while (count < slots.length && !first.getValue().isEmpty()) {
            slots[count++] = (int) first.getValue().popValue();
        }
        if (first.getValue().isEmpty()) {
            slotsByInterval.pollFirstEntry();
            lastInterval = -1;
        }
        return count;
    }

    void clearSlots() {
        slotsByInterval.clear();
        lastInterval = -1;
    }
}
