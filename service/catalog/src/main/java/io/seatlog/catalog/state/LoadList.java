package io.seatlog.catalog.state;

/** Words to prefetch in one loop. The fewer instructions lie between two loads, the more of their cache misses overlap. */
final class LoadList {
    private final long[][] arrays;
    private final int[] indexes;
    private int count;

    LoadList(int capacity) {
        arrays = new long[capacity][];
        indexes = new int[capacity];
    }

    /** Like {@link Prefetching#loadWord}, at the next {@link #loadWords}. */
    void addWord(long[] array, int index) {
        if (array.length > 0) {
            arrays[count] = array;
            indexes[count++] = Math.min(index & Integer.MAX_VALUE, array.length - 1);
        }
    }

    /** Empties the list, and returns the sum of its words. */
    long loadWords() {
        long sum = 0;
        for (int position = 0; position < count; position++) {
            sum += arrays[position][indexes[position]];
        }
        count = 0;
        return sum;
    }
}
