package io.seatlog.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Instances of one coordinator, sorted by timestamp. */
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

    private final SortedLongMap<T> entries = new SortedLongMap<>();

    public boolean isEmpty() {
        return entries.getSize() == 0;
    }

    public int getSize() {
        return entries.getSize();
    }

    public @Nullable T getFirst() {
        return entries.getFirst();
    }

    public @Nullable T getLast() {
        return entries.getLast();
    }

    public @Nullable T get(long timestamp) {
        return entries.get(timestamp);
    }

    /** Returns the latest entry at or before {@code timestamp}. */
    public @Nullable T getFloor(long timestamp) {
        return entries.getFloor(timestamp);
    }

    /** Returns the earliest entry after {@code timestamp}. */
    public @Nullable T getHigher(long timestamp) {
        return entries.getHigher(timestamp);
    }

    /**
     * Returns the timestamp of the latest entry whose initial dependencies do not cover {@code id}, or 0. Initial
     * dependencies never decrease, so all later entries cover it and no earlier entry does.
     */
    public long findLastNotCovering(InstanceId id) {
        T entry =
                entries.findLast(candidate -> !candidate.proposal.initialDeps().covers(id));
        return entry == null ? 0 : entry.timestamp;
    }

    /** Returns a copy of the entries with a timestamp above {@code after} and at most {@code through}. */
    public List<T> listEntries(long after, long through) {
        return entries.listValues(after, through);
    }

    public int countEntries(long after, long through) {
        return entries.countKeys(after, through);
    }

    public boolean hasEntries(long after, long through) {
        T entry = getHigher(after);
        return entry != null && entry.timestamp <= through;
    }

    public void add(T entry) {
        entries.put(entry.timestamp, entry);
    }

    public void remove(T entry) {
        removeEntries(entry.timestamp - 1, entry.timestamp);
    }

    /** Removes the entries with a timestamp above {@code after} and at most {@code through}. */
    public void removeEntries(long after, long through) {
        entries.removeRange(after, through);
    }
}
