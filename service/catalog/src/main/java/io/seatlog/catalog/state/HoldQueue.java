package io.seatlog.catalog.state;

import java.util.Arrays;

/**
 * The deadlines of one event's holds, as a binary min-heap of (deadline, cart slot) in a bare array whose first word is its size.
 * An entry stays when its hold ends or is extended, so each must be compared with its cart.
 */
final class HoldQueue {
    static final long[] EMPTY = {};

    /** An event keeps a queue of this length while it has no hold. */
    static final int MIN_LENGTH = 1 + 2 * 4;

    private HoldQueue() {}

    static int getSize(long[] queue) {
        return queue.length == 0 ? 0 : (int) Parity.getLong(queue, 0);
    }

    /** The children of {@code index} are {@code 2 * index + 1} and the next one. Beyond the last entry, returns the maximum. */
    static long getDeadline(long[] queue, int index) {
        return index < getSize(queue) ? Parity.getLong(queue, 1 + 2 * index) : Long.MAX_VALUE;
    }

    static int getCartSlot(long[] queue, int index) {
        return (int) Parity.getLong(queue, 2 + 2 * index);
    }

    /** Returns a queue with the same entries and a capacity for one more. */
    static long[] ensureCapacity(long[] queue) {
        return 1 + 2 * getSize(queue) < queue.length
                ? queue
                : Arrays.copyOf(queue, Math.max(MIN_LENGTH, 2 * queue.length - 1));
    }

    static void addEntry(long[] queue, long deadlineMs, int cartSlot) {
        int index = getSize(queue);
        Parity.setLong(queue, 0, index + 1);
        siftUp(queue, index, deadlineMs, cartSlot);
    }

    static void clearEntries(long[] queue) {
        Parity.setLong(queue, 0, 0);
    }

    /** Gives an entry slot 0, which is no cart's. */
    static void markEntry(long[] queue, int index) {
        Parity.setLong(queue, 2 + 2 * index, 0);
    }

    /** Removes the marked entries of a range. One that moves out of the range meanwhile stays, and is stale. */
    static void removeMarkedEntries(long[] queue, int start, int end) {
        for (int index = end - 1; index >= start; index--) {
            while (index < getSize(queue) && getCartSlot(queue, index) == 0) {
                removeEntry(queue, index);
            }
        }
    }

    static void removeEntry(long[] queue, int removedIndex) {
        int size = getSize(queue) - 1;
        long deadlineMs = getDeadline(queue, size);
        int cartSlot = getCartSlot(queue, size);
        Parity.setLong(queue, 0, size);
        if (removedIndex == size) {
            return;
        }
        int index = removedIndex;
        while (2 * index + 1 < size) {
            int child = 2 * index + (getDeadline(queue, 2 * index + 2) < getDeadline(queue, 2 * index + 1) ? 2 : 1);
            if (getDeadline(queue, child) >= deadlineMs) {
                break;
            }
            moveEntry(queue, child, index);
            index = child;
        }
        siftUp(queue, index, deadlineMs, cartSlot);
    }

    private static void siftUp(long[] queue, int gapIndex, long deadlineMs, int cartSlot) {
        int index = gapIndex;
        for (; index > 0 && Parity.getLong(queue, 1 + 2 * ((index - 1) / 2)) > deadlineMs; index = (index - 1) / 2) {
            moveEntry(queue, (index - 1) / 2, index);
        }
        setEntry(queue, index, deadlineMs, cartSlot);
    }

    /** Prefetches the next entry and its parent. */
    static void prefetchTail(PrefetchList list, long[] queue) {
        int size = getSize(queue);
        list.addWord(queue, 2 + 2 * size);
        list.addWord(queue, size);
    }

    private static void moveEntry(long[] queue, int source, int target) {
        queue[1 + 2 * target] = queue[1 + 2 * source];
        queue[2 + 2 * target] = queue[2 + 2 * source];
    }

    private static void setEntry(long[] queue, int index, long deadlineMs, int cartSlot) {
        Parity.setLong(queue, 1 + 2 * index, deadlineMs);
        Parity.setLong(queue, 2 + 2 * index, cartSlot);
    }
}
