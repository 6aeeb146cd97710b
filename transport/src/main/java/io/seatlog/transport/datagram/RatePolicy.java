package io.seatlog.transport.datagram;

/**
 * How a stream reacts to congestion. On a shared bottleneck, BACKGROUND backs off sooner and further than URGENT.
 *
 * @param maxIncrease the largest step, as a fraction of the rate limit
 * @param increaseGrowth after congestion, each step is this many times the one before
 * @param decreaseFactor the limit after congestion, as a fraction of the delivered rate
 * @param graceNanos how long congestion must last before the stream backs off
 */
public record RatePolicy(
        double initialBytesPerSecond,
        double maxIncrease,
        double increaseGrowth,
        double decreaseFactor,
        long maxQueueNanos,
        double maxLossRatio,
        long graceNanos) {
    public static final RatePolicy URGENT = new RatePolicy(12e6, 1, 1.4, 0.85, 100_000_000, 0.15, 800_000_000);
    public static final RatePolicy BACKGROUND = new RatePolicy(2e6, 0.25, 1.05, 0.6, 15_000_000, 0.08, 0);
}
