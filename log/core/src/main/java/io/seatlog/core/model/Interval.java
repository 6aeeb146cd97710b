package io.seatlog.core.model;

import com.google.common.collect.Range;

/** The timestamps above {@code after} and at most {@code through}. Empty unless {@code through > after}. */
public record Interval(long after, long through) {
    public static Interval createSingleton(long timestamp) {
        return new Interval(timestamp - 1, timestamp);
    }

    public static Interval fromRange(Range<Long> range) {
        return new Interval(range.lowerEndpoint(), range.upperEndpoint());
    }

    public Range<Long> toRange() {
        return Range.openClosed(after, Math.max(after, through));
    }

    public boolean isEmpty() {
        return through <= after;
    }

    public Interval intersect(long otherAfter, long otherThrough) {
        return new Interval(Math.max(after, otherAfter), Math.min(through, otherThrough));
    }
}
