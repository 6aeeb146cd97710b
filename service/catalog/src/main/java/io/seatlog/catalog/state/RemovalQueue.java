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

    /** Returns a slot whose time is not after {@code timeMs}, or 0. */
    int pollSlot(long timeMs) {
        Map.Entry<Long, LongStack> first = slotsByInterval.firstEntry();
        if (first == null || first.getKey() > timeMs >>> INTERVAL_SHIFT) {
            return 0;
        }
        int slot = (int) first.getValue().popValue();
        if (first.getValue().isEmpty()) {
            slotsByInterval.pollFirstEntry();
            lastInterval = -1;
        }
        return slot;
    }

    void clearSlots() {
        slotsByInterval.clear();
        lastInterval = -1;
    }
}
