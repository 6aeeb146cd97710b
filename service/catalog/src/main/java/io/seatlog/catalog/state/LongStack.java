package io.seatlog.catalog.state;

import java.util.Arrays;

/** A stack of non-negative numbers with parity bits, which shrinks as it empties. */
final class LongStack {
    private static final int MIN_CAPACITY = 16;

    private long[] words = new long[MIN_CAPACITY];
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    int getSize() {
        return size;
    }

    long getAllocatedBytes() {
        return (long) Long.BYTES * words.length;
    }

    void pushValue(long value) {
        if (size == words.length) {
            words = Arrays.copyOf(words, 2 * size);
        }
        Parity.setLong(words, size++, value);
    }

    long popValue() {
        if (words.length > 4096 * MIN_CAPACITY && size < words.length / 8) {
            words = Arrays.copyOf(words, words.length / 4);
        }
        return Parity.getLong(words, --size);
    }

    /** Moves the top {@code count} values to {@code target}, in the same order. */
    void moveValues(LongStack target, int count) {
        if (count == 0) {
            return;
        }
        if (target.words.length < target.size + count) {
            target.words = Arrays.copyOf(target.words, Math.max(target.size + count, 2 * target.words.length));
        }
        size -= count;
        System.arraycopy(words, size, target.words, target.size, count);
        target.size += count;
    }

    /** Returns the value below {@code depth} others. */
    long peekValue(int depth) {
        return Parity.getLong(words, size - 1 - depth);
    }

    void clearValues() {
        words = new long[MIN_CAPACITY];
        size = 0;
    }
}
