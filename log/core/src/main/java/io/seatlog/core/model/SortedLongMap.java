package io.seatlog.core.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map with primitive keys, stored as a list of short sorted arrays. An update moves at most one array's entries,
 * so 100,000 instances can be decided in any order, and a lookup reads no value.
 */
public final class SortedLongMap<V> {
    private static final int MAX_CHUNK_SIZE = 64;

    /** The entries from {@code start} to {@code end}. A chunk in the list is not empty. */
    private static final class Chunk {
        long[] keys = new long[2];
        Object[] values = new Object[2];
        int start;
        int end;

        int findIndexAfter(long key) {
            if (keys[end - 1] <= key) {
                return end;
            }
            int index = Arrays.binarySearch(keys, start, end, key);
            return index >= 0 ? index + 1 : -index - 1;
        }

        void insertEntry(int index, long key, Object value) {
            if (end == keys.length) {
                int capacity = Math.min(MAX_CHUNK_SIZE, 2 * (end - start) + 2);
                keys = Arrays.copyOfRange(keys, start, start + capacity);
                values = Arrays.copyOfRange(values, start, start + capacity);
                index -= start;
                end -= start;
                start = 0;
            }
            moveEntries(index, index + 1, end - index);
            keys[index] = key;
            values[index] = value;
            end++;
        }

        void removeEntries(int from, int to) {
            int count = to - from;
            if (from - start <= end - to) {
                moveEntries(start, start + count, from - start);
                Arrays.fill(values, start, start + count, null);
                start += count;
            } else {
                moveEntries(to, from, end - to);
                Arrays.fill(values, end - count, end, null);
                end -= count;
            }
        }

        /** Moves the entries from {@code index} into a new chunk. */
        Chunk splitAt(int index) {
            var upper = new Chunk();
            upper.keys = Arrays.copyOfRange(keys, index, index + MAX_CHUNK_SIZE);
            upper.values = Arrays.copyOfRange(values, index, index + MAX_CHUNK_SIZE);
            upper.end = end - index;
            removeEntries(index, end);
            return upper;
        }

        private void moveEntries(int from, int to, int count) {
            if (count > 0) {
                System.arraycopy(keys, from, keys, to, count);
                System.arraycopy(values, from, values, to, count);
            }
        }
    }

    private final List<Chunk> chunks = new ArrayList<>(1);
    private int size;

    /** The result of the last search, which the next one usually repeats. */
    private int recentChunkIndex;

    public int getSize() {
        return size;
    }

    public @Nullable V getFirst() {
        return size == 0 ? null : getValue(chunks.getFirst(), chunks.getFirst().start);
    }

    public @Nullable V getLast() {
        return size == 0 ? null : getValue(chunks.getLast(), chunks.getLast().end - 1);
    }

    public @Nullable V get(long key) {
        if (size == 0) {
            return null;
        }
        Chunk chunk = chunks.get(findChunkIndex(key));
        int index = chunk.findIndexAfter(key) - 1;
        return index >= chunk.start && chunk.keys[index] == key ? getValue(chunk, index) : null;
    }

    /** Returns the value of the highest key that is at most {@code key}. */
    public @Nullable V getFloor(long key) {
        if (size == 0) {
            return null;
        }
        Chunk chunk = chunks.get(findChunkIndex(key));
        int index = chunk.findIndexAfter(key) - 1;
        return index >= chunk.start ? getValue(chunk, index) : null;
    }

    /** Returns the value of the lowest key above {@code key}. */
    public @Nullable V getHigher(long key) {
        for (int chunkIndex = findChunkIndex(key); chunkIndex < chunks.size(); chunkIndex++) {
            Chunk chunk = chunks.get(chunkIndex);
            int index = chunk.findIndexAfter(key);
            if (index < chunk.end) {
                return getValue(chunk, index);
            }
        }
        return null;
    }

    /** Returns the last value for which {@code isInPrefix} holds. It must hold for all values before that one. */
    public @Nullable V findLast(Predicate<V> isInPrefix) {
        V last = getLast();
        if (last == null || isInPrefix.test(last)) {
            return last;
        }
        int low = 0;
        for (int high = chunks.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            Chunk chunk = chunks.get(middle);
            if (isInPrefix.test(getValue(chunk, chunk.start))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        if (low == 0) {
            return null;
        }
        Chunk chunk = chunks.get(low - 1);
        int index = chunk.start;
        for (int step = MAX_CHUNK_SIZE / 2; step > 0; step /= 2) {
            index += index + step < chunk.end && isInPrefix.test(getValue(chunk, index + step)) ? step : 0;
        }
        return getValue(chunk, index);
    }

    /** Returns a copy of the values with a key above {@code after} and at most {@code through}. */
    public List<V> listValues(long after, long through) {

        List<V> values = new ArrayList<>();
        for (int chunkIndex = findChunkIndex(after); through > after && chunkIndex < chunks.size(); chunkIndex++) {
            Chunk chunk = chunks.get(chunkIndex);
            for (int index = chunk.findIndexAfter(after); index < chunk.end; index++) {
                if (chunk.keys[index] > through) {
                    return values;
                }
                values.add(getValue(chunk, index));
            }
        }
        return values;
    }

    /** Counts the keys above {@code after} and at most {@code through}, in time linear in their chunks. */
    public int countKeys(long after, long through) {
        if (size == 0 || through <= after) {
            return 0;
        }
        int firstIndex = findChunkIndex(after);
        int lastIndex = findChunkIndex(through);
        int count = chunks.get(lastIndex).findIndexAfter(through)
                - chunks.get(firstIndex).findIndexAfter(after);
        for (int index = firstIndex; index < lastIndex; index++) {
            count += chunks.get(index).end - chunks.get(index + 1).start;
        }
        return count;
    }

    /** Adds the entry, or replaces the value of {@code key}. */
    public void put(long key, V value) {
        int chunkIndex = findChunkIndex(key);
        Chunk chunk = size == 0 ? null : chunks.get(chunkIndex);
        int index = chunk == null ? 0 : chunk.findIndexAfter(key);
        if (chunk == null) {
            chunk = new Chunk();
            chunks.add(chunk);
        } else if (index > chunk.start && chunk.keys[index - 1] == key) {
            chunk.values[index - 1] = value;
            return;
        } else if (chunk.end - chunk.start == MAX_CHUNK_SIZE) {
            // Ascending insertions leave full chunks behind.
            boolean isAppended = index == chunk.end && chunkIndex == chunks.size() - 1;
            int splitIndex = isAppended ? index : chunk.start + MAX_CHUNK_SIZE / 2;
            Chunk upper = chunk.splitAt(splitIndex);
            chunks.add(chunkIndex + 1, upper);
            if (index >= splitIndex) {
                chunk = upper;
                index -= splitIndex;
            }
        }
        chunk.insertEntry(index, key, value);
        size++;
    }

    /** Removes the keys above {@code after} and at most {@code through}. */
    public void removeRange(long after, long through) {
        int firstIndex = findChunkIndex(after);
        int keptIndex = firstIndex;
        int chunkIndex = firstIndex;
        for (boolean isDone = through <= after; !isDone && chunkIndex < chunks.size(); chunkIndex++) {
            Chunk chunk = chunks.get(chunkIndex);
            int from = chunk.findIndexAfter(after);
            int to = chunk.findIndexAfter(through);
            isDone = to < chunk.end;
            size -= to - from;
            if (to > from) {
                chunk.removeEntries(from, to);
            }
            if (chunk.start < chunk.end) {
                chunks.set(keptIndex++, chunk);
            }
        }
        if (keptIndex < chunkIndex) {
            chunks.subList(keptIndex, chunkIndex).clear();
        }
    }

    /** Returns the index of the last chunk that starts at or below {@code key}, or 0. */
    private int findChunkIndex(long key) {
        int low = 0;
        int high = chunks.size() - 1;
        if (recentChunkIndex <= high && getFirstKey(recentChunkIndex) <= key) {
            low = recentChunkIndex;
            if (low == high || getFirstKey(low + 1) > key) {
                return low;
            }
        }
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (getFirstKey(middle) <= key) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        recentChunkIndex = low;
        return low;
    }

    private long getFirstKey(int chunkIndex) {
        Chunk chunk = chunks.get(chunkIndex);
        return chunk.keys[chunk.start];
    }

    @SuppressWarnings("unchecked")
    private V getValue(Chunk chunk, int index) {
        return (V) chunk.values[index];
    }
}
