package io.seatlog.server.submission;

import java.util.concurrent.TimeUnit;

/** The shortest time in which a replica has lately executed a batch. Unlike a mean, it ignores a stall. Thread-safe. */
public final class CommitLatencyEstimator {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long NO_SAMPLE = Long.MAX_VALUE;

    private long windowIndex;
    private long currentMinNanos = NO_SAMPLE;
    private long previousMinNanos = NO_SAMPLE;

    synchronized void recordSample(long latencyNanos, long nowNanos) {
        advanceWindow(nowNanos);
        currentMinNanos = Math.min(currentMinNanos, latencyNanos);
    }

    /** Returns 0 without a sample in this window or the previous one. */
    synchronized long getLatencyNanos(long nowNanos) {
        advanceWindow(nowNanos);
        long minNanos = Math.min(currentMinNanos, previousMinNanos);
        return minNanos == NO_SAMPLE ? 0 : minNanos;
    }

    private void advanceWindow(long nowNanos) {
        long index = Math.floorDiv(nowNanos, WINDOW_NANOS);
        // Another thread may have read the clock later and taken the lock earlier.
        if (index != windowIndex && index != windowIndex - 1) {
            previousMinNanos = index == windowIndex + 1 ? currentMinNanos : NO_SAMPLE;
            currentMinNanos = NO_SAMPLE;
            windowIndex = index;
        }
    }
}
