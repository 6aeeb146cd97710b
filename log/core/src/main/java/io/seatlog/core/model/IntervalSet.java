package io.seatlog.core.model;

import java.util.ArrayList;
import java.util.List;

/** A set of positive timestamps, stored as maximal intervals. */
public final class IntervalSet {
    /** Disjoint intervals that do not touch, by {@link Interval#after}. */
    private final SortedLongMap<Interval> intervals = new SortedLongMap<>();

    public void add(Interval interval) {
        if (interval.isEmpty()) {
            return;
        }
        Interval lower = intervals.getFloor(interval.after());
        if (lower != null && lower.through() >= interval.through()) {
            return;
        }
        long after = lower != null && lower.through() >= interval.after() ? lower.after() : interval.after();
        long through = interval.through();
        Interval upper = intervals.getFloor(through);
        if (upper != null && upper.after() > after) {
            intervals.removeRange(after, through);
            through = Math.max(through, upper.through());
        }
        intervals.put(after, new Interval(after, through));
    }

    public void remove(Interval interval) {
        if (interval.isEmpty()) {
            return;
        }
        Interval lower = intervals.getFloor(interval.after() - 1);
        Interval upper = intervals.getFloor(interval.through() - 1);
        intervals.removeRange(interval.after() - 1, interval.through() - 1);
        if (lower != null && lower.through() > interval.after()) {
            intervals.put(lower.after(), new Interval(lower.after(), interval.after()));
        }
        if (upper != null && upper.through() > interval.through()) {
            intervals.put(interval.through(), new Interval(interval.through(), upper.through()));
        }
    }

    public int getIntervalCount() {
        return intervals.getSize();
    }

    public boolean contains(long timestamp) {
        return findEndFrom(timestamp - 1) >= timestamp;
    }

    public boolean encloses(Interval interval) {
        return findEndFrom(interval.after()) >= interval.through();
    }

    /** Returns the highest timestamp through which the set has no gap. */
    public long getPrefixEnd() {
        Interval first = intervals.getFirst();
        return first != null && first.after() == 0 ? first.through() : findEndFrom(0);
    }

    /** Returns the highest timestamp in the set, or 0. */
    public long getMaximum() {
        Interval last = intervals.getLast();
        return last == null ? 0 : last.through();
    }

    public List<Interval> listIntervals() {
        return intervals.listValues(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public List<Interval> listIntervals(Interval bounds) {
        List<Interval> result = new ArrayList<>();
        if (bounds.isEmpty()) {
            return result;
        }
        long end = findEndFrom(bounds.after());
        if (end > bounds.after()) {
            result.add(bounds.intersect(bounds.after(), end));
        }
        for (Interval interval : intervals.listValues(end, bounds.through() - 1)) {
            result.add(bounds.intersect(interval.after(), interval.through()));
        }
        return result;
    }

    /** Returns the parts of {@code bounds} that are not in the set. */
    public List<Interval> listGaps(Interval bounds) {
        List<Interval> gaps = new ArrayList<>();
        long after = findEndFrom(bounds.after());
        if (after >= bounds.through()) {
            return gaps;
        }
        for (Interval interval : intervals.listValues(after, bounds.through() - 1)) {
            gaps.add(new Interval(after, interval.after()));
            after = interval.through();
        }
        if (after < bounds.through()) {
            gaps.add(new Interval(after, bounds.through()));
        }
        return gaps;
    }

    /** Returns the highest timestamp through which the set has no gap above {@code after}. */
    private long findEndFrom(long after) {
        Interval interval = intervals.getFloor(after);
        return interval == null ? after : Math.max(after, interval.through());
    }
}
