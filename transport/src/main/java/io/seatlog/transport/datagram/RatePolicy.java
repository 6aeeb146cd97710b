package io.seatlog.transport.datagram;

/** When a stream takes its path to be congested. On a shared bottleneck, BACKGROUND backs off first. */
public enum RatePolicy {
    URGENT(12e6, 1, 1.4, 100, 0.15, 800),
    BACKGROUND(2e6, 0.25, 1.1, 15, 0.08, 0);

    final double initialBytesPerSecond;
    /** The largest step, as a fraction of the rate limit. */
    final double maxIncrease;

    /** After congestion, each step is this many times the one before. */
    final double increaseGrowth;

    final long maxQueueNanos;
    final double maxLossRatio;
    /** How long congestion must last before the stream backs off. */
    final long graceNanos;

    RatePolicy(
            double initialBytesPerSecond,
            double maxIncrease,
            double increaseGrowth,
            int maxQueueMillis,
            double maxLossRatio,
            int graceMillis) {
        this.initialBytesPerSecond = initialBytesPerSecond;
        this.maxIncrease = maxIncrease;
        this.increaseGrowth = increaseGrowth;
        this.maxQueueNanos = maxQueueMillis * 1_000_000L;
        this.maxLossRatio = maxLossRatio;
        this.graceNanos = graceMillis * 1_000_000L;
    }
}
