package io.seatlog.client.internal;

import java.util.concurrent.TimeUnit;

/** The longest time that any replica has lately taken to refuse an attempt. A retry may go to that replica. */
final class RefusalDelay {
    private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long maxDelayNanos;
    private long sampledNanos;

    /** Records a refusal that took {@code delayNanos}, and returns the recent maximum. */
    long recordDelay(long delayNanos, long nowNanos) {
        if (delayNanos >= maxDelayNanos || nowNanos - sampledNanos > MAX_SAMPLE_AGE_NANOS) {
            maxDelayNanos = delayNanos;
            sampledNanos = nowNanos;
        }
        return maxDelayNanos;
    }
}
