package io.seatlog.core.model;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Instances of one coordinator, sorted by timestamp. Insertion and removal are O(1) near either end. */
public final class Timeline<T extends Timeline.Entry> {
    /** An instance whose proposal is known. */
    public abstract static class Entry {
        public final Proposal proposal;
        public final InstanceId id;
        public final long timestamp;

        protected Entry(Proposal proposal) {
            this.proposal = proposal;
            this.id = proposal.id();
            this.timestamp = id.timestamp();
        }
    }

    private Entry[] entries = new Entry[2];
    private int start;
    private int end;

    public boolean isEmpty() {
        return start == end;
    }

    public int getSize() {
        return end - start;
    }

    public @Nullable T getFirst() {
        return getAt(start);
    }

    public @Nullable T getLast() {
        return getAt(end - 1);
    }

    public @Nullable T get(long timestamp) {
        T entry = getFloor(timestamp);
        return entry != null && entry.timestamp == timestamp ? entry : null;
    }

    /** Returns the latest entry at or before {@code timestamp}. */
    public @Nullable T getFloor(long timestamp) {
        return getAt(findIndexAfter(timestamp) - 1);
    }

    /** Returns the earliest entry after {@code timestamp}. */
    public @Nullable T getHigher(long timestamp) {
        return getAt(findIndexAfter(timestamp));
    }

    /**
     * Returns the timestamp of the latest entry whose initial dependencies do not cover {@code id}, or 0. Initial
     * dependencies never decrease, so all later entries cover it and no earlier entry does.
     */
    public long findLastNotCovering(InstanceId id) {
        T entry = getAt(
                findFirstIndex(candidate -> candidate.proposal.initialDeps().covers(id)) - 1);
        return entry == null ? 0 : entry.timestamp;
    }

    /** Returns a copy of the entries with a timestamp above {@code after} and at most {@code through}. */
    @SuppressWarnings("unchecked")
    public List<T> listEntries(long after, long through) {
        if (through <= after) {
            return List.of();
        }
        return (List<T>) Arrays.asList(Arrays.copyOfRange(entries, findIndexAfter(after), findIndexAfter(through)));
    }

    public int countEntries(long after, long through) {
        return through <= after ? 0 : findIndexAfter(through) - findIndexAfter(after);
    }

    public void add(T entry) {
        if (end == entries.length) {
            entries = Arrays.copyOfRange(entries, start, start + 2 * getSize() + 2);
            end -= start;
            start = 0;
        }
        int index = findIndexAfter(entry.timestamp);
        System.arraycopy(entries, index, entries, index + 1, end - index);
        entries[index] = entry;
        end++;
    }

    public void remove(T entry) {
        removeEntries(entry.timestamp - 1, entry.timestamp);
    }

    /** Removes the entries with a timestamp above {@code after} and at most {@code through}. */
    public void removeEntries(long after, long through) {
        int from = findIndexAfter(after);
        int to = findIndexAfter(through);
        int count = to - from;
        if (count <= 0) {
            return;
        }
        if (from - start < end - to) {
            System.arraycopy(entries, start, entries, start + count, from - start);
            Arrays.fill(entries, start, start + count, null);
            start += count;
        } else {
            System.arraycopy(entries, to, entries, from, end - to);
            Arrays.fill(entries, end - count, end, null);
            end -= count;
        }
    }

    @SuppressWarnings("unchecked")
    private @Nullable T getAt(int index) {
        return index >= start && index < end ? (T) entries[index] : null;
    }

    private int findIndexAfter(long timestamp) {
        if (isEmpty() || entries[end - 1].timestamp <= timestamp) {
            return end;
        }
        return findFirstIndex(entry -> entry.timestamp > timestamp);
    }

    private int findFirstIndex(Predicate<Entry> isInSuffix) {
        int low = start;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isInSuffix.test(entries[middle])) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
