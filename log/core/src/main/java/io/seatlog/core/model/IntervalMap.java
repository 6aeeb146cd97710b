package io.seatlog.core.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** A map from timestamps to values, stored as maximal intervals with equal values. */
public final class IntervalMap<V> {
    public record Entry<V>(Interval interval, V value) {}

    /** By {@link Interval#through}. */
    private final SortedLongMap<Entry<V>> entries = new SortedLongMap<>();

    public @Nullable V get(long timestamp) {
        Entry<V> entry = entries.getHigher(timestamp - 1);
        return entry != null && entry.interval.after() < timestamp ? entry.value : null;
    }

    /** Returns the entries, clipped to {@code bounds}. */
    public List<Entry<V>> listEntries(Interval bounds) {
        List<Entry<V>> result = new ArrayList<>();
        for (long after = bounds.after(); after < bounds.through(); ) {
            Entry<V> entry = entries.getHigher(after);
            if (entry == null || entry.interval.after() >= bounds.through()) {
                break;
            }
            result.add(new Entry<>(entry.interval.intersect(after, bounds.through()), entry.value));
            after = entry.interval.through();
        }
        return result;
    }

    /** Maps each timestamp in {@code interval} to {@code value}, or to {@code combine} of its old value and that. */
    public void merge(Interval interval, V value, BinaryOperator<V> combine) {
        List<Entry<V>> overlaps = listEntries(interval);
        if (!overlaps.isEmpty()) {
            remove(interval);
        }
        long after = interval.after();
        for (Entry<V> overlap : overlaps) {
            insert(new Interval(after, overlap.interval.after()), value);
            insert(overlap.interval, combine.apply(overlap.value, value));
            after = overlap.interval.through();
        }
        insert(new Interval(after, interval.through()), value);
    }

    public void remove(Interval interval) {
        Entry<V> lower = entries.getHigher(interval.after());
        if (lower == null || interval.isEmpty()) {
            return;
        }
        Entry<V> upper = entries.getHigher(interval.through());
        entries.removeRange(interval.after(), interval.through());
        if (lower.interval.after() < interval.after()) {
            put(new Interval(lower.interval.after(), interval.after()), lower.value);
        }
        if (upper != null && upper.interval.after() < interval.through()) {
            put(upper.interval.intersect(interval.through(), Long.MAX_VALUE), upper.value);
        }
    }

    /** Fills an unmapped interval, and joins it with neighbors that have the same value. */
    private void insert(Interval interval, V value) {
        if (interval.isEmpty()) {
            return;
        }
        long after = interval.after();
        long through = interval.through();
        Entry<V> lower = entries.get(after);
        if (lower != null && lower.value.equals(value)) {
            entries.removeRange(after - 1, after);
            after = lower.interval.after();
        }
        Entry<V> upper = entries.getHigher(through);
        if (upper != null && upper.interval.after() == through && upper.value.equals(value)) {
            through = upper.interval.through();
        }
        put(new Interval(after, through), value);
    }

    private void put(Interval interval, V value) {
        entries.put(interval.through(), new Entry<>(interval, value));
    }
}
