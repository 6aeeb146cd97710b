package io.seatlog.client.internal;

import java.util.Arrays;

/** The minimum of the recent round trips to one replica, which excludes connection setup, queueing and pauses. */
final class RoundTripEstimator {
    /** The first sample includes connection setup, and the second often class loading. */
    private static final int MIN_SAMPLE_COUNT = 3;

    private final long[] samplesNanos = new long[8];
    private long sampleCount;
    private long roundTripNanos;

    boolean hasSample() {
        return sampleCount > 0;
    }

    boolean hasEnoughSamples() {
        return sampleCount >= MIN_SAMPLE_COUNT;
    }

    long getRoundTripNanos() {
        return roundTripNanos;
    }

    void recordSample(long sampleNanos) {
        if (sampleCount == 0) {
            Arrays.fill(samplesNanos, sampleNanos);
        }
        samplesNanos[(int) (sampleCount++ % samplesNanos.length)] = sampleNanos;
        roundTripNanos = Arrays.stream(samplesNanos).min().orElseThrow();
    }
}
