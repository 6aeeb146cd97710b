package io.seatlog.transport.datagram;

/** When a stream takes its path to be congested. On a shared bottleneck, BACKGROUND backs off first. */
public enum RatePolicy {
    URGENT(12e6, 100_000_000, 0.15),
    BACKGROUND(2e6, 15_000_000, 0.10);

    final double initialBytesPerSecond;
    final long maxQueueNanos;
    final double maxLossRatio;

    RatePolicy(double initialBytesPerSecond, long maxQueueNanos, double maxLossRatio) {
        this.initialBytesPerSecond = initialBytesPerSecond;
        this.maxQueueNanos = maxQueueNanos;
        this.maxLossRatio = maxLossRatio;
    }
}
