package io.seatlog.catalog.state;

/**
 * Collects words that will be needed soon, and loads them in one short loop, so that their cache misses overlap. Java has no
 * prefetch instruction. See journal/catalog-executor.md.
 */
final class PrefetchList {
    /** How many records to prefetch together. More would leave the first-level cache before they are used. */
    static final int WINDOW_SIZE = 48;

    static final int LINE_WORDS = 8;

    private static final int CAPACITY = 256;

    private final long[][] arrays = new long[CAPACITY][];
    private final int[] indexes = new int[CAPACITY];
    private int count;

    @SuppressWarnings("UnusedVariable") // This store keeps the loads alive.
    private long sink;

    /** Ignores an {@code index} outside {@code array}. */
    void addWord(long[] array, int index) {
        arrays[count] = array;
        indexes[count] = index;
        if (++count == CAPACITY) {
            loadWords();
        }
    }

    void loadWords() {
        long sum = 0;
        for (int position = 0; position < count; position++) {
            long[] array = arrays[position];
            int index = indexes[position];
            if (Integer.compareUnsigned(index, array.length) < 0) {
                sum += array[index];
            }
        }
        count = 0;
        sink = sum;
    }

    /** Keeps the compiler from removing the loads that {@code sum} came from. */
    void consumeSum(long sum) {
        sink = sum;
    }
}
