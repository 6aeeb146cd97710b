package io.seatlog.catalog.state;

import java.util.Arrays;

/** A growable array for words that live only as long as a batch, and so have no parity bits. */
final class LongList {
    private long[] words;
    private int size;

    LongList(int initialCapacity) {
        words = new long[initialCapacity];
    }

    void addValue(long value) {
        ensureCapacity(1);
        words[size++] = value;
    }

    void addValues(long first, long second) {
        ensureCapacity(2);
        words[size] = first;
        words[size + 1] = second;
        size += 2;
    }

    /** Appends {@code count} words for the caller to set, and returns the index of the first. */
    int addWords(int count) {
        ensureCapacity(count);
        size += count;
        return size - count;
    }

    private void ensureCapacity(int count) {
        if (words.length - size < count) {
            words = Arrays.copyOf(words, 2 * (size + count));
        }
    }

    void clearValues() {
        size = 0;
    }

    int getSize() {
        return size;
    }

    /** Valid until the next value is added. */
    long[] getArray() {
        return words;
    }
}
