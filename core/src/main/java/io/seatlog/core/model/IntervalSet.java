package io.seatlog.core.model;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.List;

/** A set of positive timestamps, stored as maximal intervals. */
public final class IntervalSet {
    private final RangeSet<Long> ranges = TreeRangeSet.create();

    public void add(Interval interval) {
        ranges.add(interval.toRange());
    }

    public void remove(Interval interval) {
        ranges.remove(interval.toRange());
    }

    public boolean contains(long timestamp) {
        return ranges.contains(timestamp);
    }

    public boolean encloses(Interval interval) {
        return interval.isEmpty() || ranges.encloses(interval.toRange());
    }

    /** Returns the highest timestamp through which the set has no gap. */
    public long getPrefixEnd() {
        Range<Long> prefix = ranges.rangeContaining(1L);
        return prefix == null ? 0 : prefix.upperEndpoint();
    }

    /** Returns the highest timestamp in the set, or 0. */
    public long getMaximum() {
        return ranges.isEmpty() ? 0 : ranges.span().upperEndpoint();
    }

    public List<Interval> listIntervals() {
        return convertRanges(ranges);
    }

    public List<Interval> listIntervals(Interval bounds) {
        return convertRanges(ranges.subRangeSet(bounds.toRange()));
    }

    /** Returns the parts of {@code bounds} that are not in the set. */
    public List<Interval> listGaps(Interval bounds) {
        return convertRanges(ranges.complement().subRangeSet(bounds.toRange()));
    }

    private static List<Interval> convertRanges(RangeSet<Long> ranges) {
        List<Interval> intervals = new ArrayList<>();
        for (Range<Long> range : ranges.asRanges()) {
            if (!range.isEmpty()) {
                intervals.add(Interval.fromRange(range));
            }
        }
        return intervals;
    }
}
