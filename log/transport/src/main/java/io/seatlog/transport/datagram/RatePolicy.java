package io.seatlog.transport.datagram;

/**
 * How a stream reacts to congestion. On a shared bottleneck, BACKGROUND backs off sooner and further than URGENT.
 *
 * @param maxBytesPerSecond the highest limit. Probing for more overflows the sender's uplink, which all its peers share.
 * @param probingSampleNanos the duration of a measurement until the first congestion, while each step doubles the limit
 * @param maxIncrease the largest later step, as a fraction of the rate limit
 * @param increaseGrowth after congestion, each step is this many times the one before
 * @param increaseRetention the fraction of the step that remains after an episode of congestion
 * @param decreaseFactor the limit after congestion, as a fraction of the delivered rate
 * @param graceNanos how long congestion must last before the stream backs off
 */
public record RatePolicy(
        double initialBytesPerSecond,
        double maxBytesPerSecond,
        long probingSampleNanos,
        double maxIncrease,
        double increaseGrowth,
        double increaseRetention,
        double decreaseFactor,
        long maxQueueNanos,
        double maxLossRatio,
        long graceNanos) {
    /** The initial limit is a quarter of 1 Gbit/s, and covers one replica that proposes 400,000 commands/s. */
    public static final RatePolicy URGENT = new RatePolicy(
            30e6, Double.POSITIVE_INFINITY, 100_000_000, 1, 1.4, 0.15, 0.85, 100_000_000, 0.15, 800_000_000);

    public static final RatePolicy BACKGROUND =
            new RatePolicy(3e6, 50e6, 40_000_000, 0.5, 1.05, 0.5, 0.6, 15_000_000, 0.08, 0);

    /** Whether the stream carries transfers that take any bandwidth, and yield at the first sign of congestion. */
    boolean isBackground() {
        return graceNanos == 0;
    }
}
