package io.seatlog.core.model;

import io.seatlog.command.BatchReader;
import java.util.IdentityHashMap;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the instances of one coordinator that touch a key.
 *
 * <p>The index is lazy: the keys of an instance are read only once a query includes its timestamp. Instances that
 * cover each other are never queried, and cost nothing per command.
 */
public final class ConflictIndex<T extends Timeline.Entry> {
    private final BatchReader reader = new BatchReader();
    private final Timeline<T> unindexedEntries = new Timeline<>();
    private final IdentityHashMap<T, long[]> keysByEntry = new IdentityHashMap<>();
    private final Long2ObjectHashMap<Timeline<T>> entriesByKey = new Long2ObjectHashMap<>();

    public void add(T entry) {
        unindexedEntries.add(entry);
    }

    public void remove(T entry) {
        long[] keys = keysByEntry.remove(entry);
        if (keys == null) {
            unindexedEntries.remove(entry);
            return;
        }
        for (long key : keys) {
            Timeline<T> entries = entriesByKey.get(key);
            if (entries != null) {
                entries.remove(entry);
                if (entries.isEmpty()) {
                    entriesByKey.remove(key);
                }
            }
        }
    }

    /** Makes the instances above {@code after} and at most {@code through} visible to queries. */
    public void indexEntries(long after, long through) {
        List<T> entries = unindexedEntries.listEntries(after, through);
        unindexedEntries.removeEntries(after, through);
        for (T entry : entries) {
            long[] keys = ConflictKeys.listKeys(reader.load(entry.proposal.batch()));
            keysByEntry.put(entry, keys);
            for (long key : keys) {
                Timeline<T> keyEntries = entriesByKey.computeIfAbsent(key, (long _) -> new Timeline<>());
                if (keyEntries.get(entry.timestamp) == null) {
                    keyEntries.add(entry);
                }
            }
        }
    }

    /** Returns the earliest indexed instance that touches {@code key} and has a timestamp above {@code after}. */
    public @Nullable T findNext(long key, long after) {
        Timeline<T> entries = entriesByKey.get(key);
        return entries == null ? null : entries.getHigher(after);
    }

    /** Returns the latest indexed instance that touches {@code key} and has a timestamp of at most {@code through}. */
    public @Nullable T findLatest(long key, long through) {
        Timeline<T> entries = entriesByKey.get(key);
        return entries == null ? null : entries.getFloor(through);
    }
}
