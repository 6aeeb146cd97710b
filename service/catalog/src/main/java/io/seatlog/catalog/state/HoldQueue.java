package io.seatlog.catalog.state;

import java.util.Arrays;

/**
 * The deadlines of one event's holds, as a binary min-heap of (deadline, cart slot). An entry stays when its hold ends or
 * is extended, so each must be compared with its cart.
 */
final class HoldQueue {
    interface EntryFilter {
        boolean isCurrent(long deadlineMs, int cartSlot);
    }

    private long[] words = new long[2 * 4];
    private int size;

    int getSize() {
        return size;
    }

    /** The children of {@code index} are {@code 2 * index + 1} and the next one. Beyond the last entry, returns the maximum. */
    long getDeadline(int index) {
        return index < size ? Parity.getLong(words, 2 * index) : Long.MAX_VALUE;
    }

    int getCartSlot(int index) {
        return (int) Parity.getLong(words, 2 * index + 1);
    }

    void addEntry(long deadlineMs, int cartSlot) {
        if (2 * size == words.length) {
            words = Arrays.copyOf(words, 4 * size);
        }
        int index = size++;
        for (; index > 0 && getDeadline((index - 1) / 2) > deadlineMs; index = (index - 1) / 2) {
            moveEntry((index - 1) / 2, index);
        }
        setEntry(index, deadlineMs, cartSlot);
    }

    void removeFirst() {
        long deadlineMs = getDeadline(size - 1);
        int cartSlot = getCartSlot(--size);
        int index = 0;
        while (true) {
            int child = 2 * index + (getDeadline(2 * index + 2) < getDeadline(2 * index + 1) ? 2 : 1);
            if (getDeadline(child) >= deadlineMs) {
                break;
            }
            moveEntry(child, index);
            index = child;
        }
        setEntry(index, deadlineMs, cartSlot);
    }

    void retainEntries(EntryFilter filter) {
        int oldSize = size;
        size = 0;
        // The new heap never grows beyond the entry that is being read.
        for (int index = 0; index < oldSize; index++) {
            long deadlineMs = Parity.getLong(words, 2 * index);
            int cartSlot = getCartSlot(index);
            if (filter.isCurrent(deadlineMs, cartSlot)) {
                addEntry(deadlineMs, cartSlot);
            }
        }
    }

    private void moveEntry(int source, int target) {
        words[2 * target] = words[2 * source];
        words[2 * target + 1] = words[2 * source + 1];
    }

    private void setEntry(int index, long deadlineMs, int cartSlot) {
        Parity.setLong(words, 2 * index, deadlineMs);
        Parity.setLong(words, 2 * index + 1, cartSlot);
    }
}
