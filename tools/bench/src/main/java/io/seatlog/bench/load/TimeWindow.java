package io.seatlog.bench.load;

/** Selects the requests with a scheduled offset from {@code startMicros} to before {@code endMicros}. */
public record TimeWindow(long startMicros, long endMicros) {
    public static TimeWindow startAt(long startMicros) {
        return new TimeWindow(startMicros, Long.MAX_VALUE);
    }

    boolean containsOffset(long offsetMicros) {
        return offsetMicros >= startMicros && offsetMicros < endMicros;
    }
}
