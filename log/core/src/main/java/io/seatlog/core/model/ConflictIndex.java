package io.seatlog.core.model;

import io.seatlog.command.BatchReader;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the instances of one coordinator that touch a key.
 *
 * <p>The index is lazy: the keys of an instance are read only once a query includes its timestamp. Instances that
 * cover each other are never queried, and cost nothing per command.
 */
public final class ConflictIndex<T extends Timeline.Entry> {
    /** The key in its entry's array, and its slots in a hash table that is a third to two thirds full. */
    private static final int BYTES_PER_KEY = 48;

    private final BatchReader reader = new BatchReader();
    private final Timeline<T> unindexedEntries = new Timeline<>();
    private final SortedLongMap<long[]> keysByTimestamp = new SortedLongMap<>();

    /** The only entry that touches a key, or a timeline of several. Most keys thus cost no object. */
    private final Long2ObjectHashMap<Object> entriesByKey = new Long2ObjectHashMap<>();

    private long indexedKeyCount;

    public long estimateBytes() {
        return BYTES_PER_KEY * indexedKeyCount;
    }

    public void add(T entry) {
        unindexedEntries.add(entry);
    }

    public int getKeyCount() {
        return entriesByKey.size();
    }

    public void remove(T entry) {
        long[] keys = keysByTimestamp.get(entry.timestamp);
        if (keys == null) {
            unindexedEntries.remove(entry);
            return;
        }
        indexedKeyCount -= keys.length;
        keysByTimestamp.removeRange(entry.timestamp - 1, entry.timestamp);
        for (long key : keys) {
            Object value = entriesByKey.get(key);
            Timeline<T> entries = castToTimeline(value);
            if (entries != null) {
                entries.remove(entry);
            }
            if (entries != null ? entries.isEmpty() : entry.equals(value)) {
                entriesByKey.remove(key);
            }
        }
    }

    /** Makes the instances above {@code after} and at most {@code through} visible to queries. */
    public void indexEntries(long after, long through) {
        if (!unindexedEntries.hasEntries(after, through)) {
            return;
        }
        List<T> entries = unindexedEntries.listEntries(after, through);
        unindexedEntries.removeEntries(after, through);
        for (T entry : entries) {
            long[] keys = ConflictKeys.listKeys(reader.load(entry.proposal.batch()));
            indexedKeyCount += keys.length;
            keysByTimestamp.put(entry.timestamp, keys);
            for (long key : keys) {
                indexKey(key, entry);
            }
        }
    }

    /** Returns the earliest indexed instance that touches {@code key} and has a timestamp above {@code after}. */
    public @Nullable T findNext(long key, long after) {
        Object value = entriesByKey.get(key);
        Timeline<T> entries = castToTimeline(value);
        T entry = entries != null ? entries.getHigher(after) : castToEntry(value);
        return entry != null && entry.timestamp > after ? entry : null;
    }

    /** Returns the latest indexed instance that touches {@code key} and has a timestamp of at most {@code through}. */
    public @Nullable T findLatest(long key, long through) {
        Object value = entriesByKey.get(key);
        Timeline<T> entries = castToTimeline(value);
        T entry = entries != null ? entries.getFloor(through) : castToEntry(value);
        return entry != null && entry.timestamp <= through ? entry : null;
    }

    private void indexKey(long key, T entry) {
        Object previous = entriesByKey.put(key, entry);
        if (previous == null || entry.equals(previous)) {
            return;
        }
        Timeline<T> entries = castToTimeline(previous);
        if (entries == null) {
            entries = new Timeline<>();
            entries.add(Objects.requireNonNull(castToEntry(previous)));
        }
        entries.add(entry);
        entriesByKey.put(key, entries);
    }

    @SuppressWarnings("unchecked")
    private @Nullable Timeline<T> castToTimeline(@Nullable Object value) {
        return value instanceof Timeline<?> timeline ? (Timeline<T>) timeline : null;
    }

    @SuppressWarnings("unchecked")
    private @Nullable T castToEntry(@Nullable Object value) {
        return (T) value;
    }
}
