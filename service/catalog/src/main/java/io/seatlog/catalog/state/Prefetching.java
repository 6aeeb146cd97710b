package io.seatlog.catalog.state;

/**
 * Java has no prefetch instruction, so a prefetch is a short loop of loads whose cache misses overlap. The {@code load} methods of this
 * package verify nothing, and return a sum that the caller must store. See journal/catalog-executor.md.
 */
final class Prefetching {
    /** How many records to prefetch together. More would leave the first-level cache before they are used. */
    static final int WINDOW_SIZE = 48;

    static final int LINE_WORDS = 8;

    @SuppressWarnings("UnusedVariable") // This store keeps the loads alive.
    private long sink;

    /** Loads the last word instead of a later one, and nothing from an empty array. */
    static long loadWord(long[] array, int index) {
        return array.length == 0 ? 0 : array[Math.min(index & Integer.MAX_VALUE, array.length - 1)];
    }

    /** Keeps the compiler from removing the loads that {@code sum} came from. */
    void consumeSum(long sum) {
        sink = sum;
    }
}
