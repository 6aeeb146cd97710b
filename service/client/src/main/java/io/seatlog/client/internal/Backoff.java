package io.seatlog.client.internal;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The delay before a retry. */
public final class Backoff {
    private static final long INITIAL_DELAY_MILLIS = 50;
    private static final int MAX_DOUBLINGS = 5;
    private static final long MAX_REQUESTED_DELAY_MILLIS = TimeUnit.DAYS.toMillis(1);

    private Backoff() {}

    /** Returns at least {@code requestedDelayMillis}, growing with {@code attemptCount}, plus up to 25% jitter. */
    public static long computeDelayNanos(int attemptCount, long requestedDelayMillis, RandomGenerator random) {
        long exponentialMillis = INITIAL_DELAY_MILLIS << Math.min(attemptCount - 1, MAX_DOUBLINGS);
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(
                Math.max(exponentialMillis, Math.min(requestedDelayMillis, MAX_REQUESTED_DELAY_MILLIS)));
        return delayNanos + random.nextLong(delayNanos / 4);
    }
}
