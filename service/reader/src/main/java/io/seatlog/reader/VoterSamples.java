package io.seatlog.reader;

import com.google.common.collect.EvictingQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LongSummaryStatistics;
import java.util.Queue;

/** The recent round trips to one voter, and how far its feed was behind. See journal/reader-age.md. Not thread-safe. */
final class VoterSamples {
    /** A shorter stall ends before a stream from another region has reached its full rate. */
    private static final Duration WINDOW = Duration.ofSeconds(2);

    /** What a distant stream adds to the age: its start, and each lost packet. */
    private static final int ROUND_TRIP_WEIGHT = 3;

    private static final Duration MIN_GAIN = Duration.ofMillis(100);
    private static final int ROUND_TRIP_COUNT = 6;

    /** @param lagMicros has the same unknown offset for every voter, so no wall clock affects a comparison */
    private record Head(long arrivalNanos, long lagMicros) {}

    private final Queue<Long> roundTripsNanos = EvictingQueue.create(ROUND_TRIP_COUNT);
    private final Queue<Head> heads = new ArrayDeque<>();
    private long firstArrivalNanos;

    VoterSamples(long roundTripNanos) {
        addRoundTrip(roundTripNanos);
    }

    void addRoundTrip(long roundTripNanos) {
        roundTripsNanos.add(roundTripNanos);
    }

    /** Returns the shortest of the latest ones, since a busy process only prolongs them. */
    long getRoundTripNanos() {
        return Collections.min(roundTripsNanos);
    }

    void addHead(long headMicros, long nowNanos) {
        dropOldHeads(nowNanos);
        firstArrivalNanos = heads.isEmpty() ? nowNanos : firstArrivalNanos;
        heads.add(new Head(nowNanos, nowNanos / 1000 - headMicros));
    }

    /** Whether this voter at its worst was a better source than {@code other} at its best, for a whole window. */
    boolean isBetterThan(VoterSamples other, long nowNanos) {
        return hasFullWindow(nowNanos)
                && other.hasFullWindow(nowNanos)
                && summarizeCosts().getMax() + MIN_GAIN.toNanos() / 1000
                        < other.summarizeCosts().getMin();
    }

    /** In microseconds. */
    LongSummaryStatistics summarizeCosts() {
        long distanceMicros = ROUND_TRIP_WEIGHT * getRoundTripNanos() / 1000;
        return heads.stream().mapToLong(head -> head.lagMicros + distanceMicros).summaryStatistics();
    }

    private boolean hasFullWindow(long nowNanos) {
        dropOldHeads(nowNanos);
        return !heads.isEmpty() && nowNanos - firstArrivalNanos >= WINDOW.toNanos();
    }

    private void dropOldHeads(long nowNanos) {
        heads.removeIf(head -> nowNanos - head.arrivalNanos > WINDOW.toNanos());
    }
}
