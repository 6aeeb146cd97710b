package io.seatlog.core.protocol.clock;

/**
 * Bounds on a clock minus the local monotonic clock, in microseconds. They are a round trip apart, and hold however
 * unequal its two directions are.
 */
record OffsetBounds(long lower, long upper) {
    /** Clocks within this distance agree. */
    static final long TOLERANCE = 20_000;

    long getMidpoint() {
        return lower + (upper - lower) / 2;
    }

    /** Returns the distance between the two ranges; negative if they overlap. */
    long getGap(OffsetBounds other) {
        return Math.max(lower - other.upper, other.lower - upper);
    }

    boolean agreesWith(long offset) {
        return lower - TOLERANCE <= offset && offset <= upper + TOLERANCE;
    }

    /** Prefers the local wall clock, since two correct clocks agree more precisely than a round trip can measure. */
    long estimateOffset(long wallOffset) {
        return agreesWith(wallOffset) ? wallOffset : getMidpoint();
    }
}
