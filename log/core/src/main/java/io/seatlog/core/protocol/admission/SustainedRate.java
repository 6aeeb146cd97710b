package io.seatlog.core.protocol.admission;

import io.seatlog.core.protocol.runtime.Timeouts;

/**
 * Remembers the rate that the cluster carried before a delay. After a stall of a second, the average rate and the headroom are
 * near 0, and would take 5 s to return. See journal/admission-after-a-stall.md.
 */
final class SustainedRate {
    /** With the gain of short queues, this share admits a little more than the sustained rate. */
    private static final double RESTORED_SHARE = 0.75;

    private static final long SAMPLE_INTERVAL_MICROS = 1_000_000;

    private double rate;
    private long sampledAt;
    private double sampledRate;

    void continueFrom(SustainedRate previous) {
        rate = previous.rate;
        sampledAt = previous.sampledAt;
        sampledRate = previous.sampledRate;
    }

    /** Call it while no command waits. A rate counts only in the second sample, since a sudden overload shows no delay at first. */
    void recordRate(double averageRate, long now) {
        if (now - sampledAt >= SAMPLE_INTERVAL_MICROS) {
            rate = Math.min(averageRate, sampledRate);
            sampledRate = averageRate;
            sampledAt = now;
        }
    }

    /**
     * Returns the average rate from which admission continues. Each restoration halves the next, since the capacity may have fallen.
     *
     * @param rateLimit what {@code averageRate} and the headroom admit now
     */
    double restoreRate(double averageRate, double rateLimit, long delayMicros) {
        double restoredRate = rate * RESTORED_SHARE;
        if (rateLimit >= restoredRate || delayMicros > Timeouts.TARGET_QUEUE_DELAY / 2) {
            return averageRate;
        }
        rate /= 2;
        return restoredRate;
    }
}
