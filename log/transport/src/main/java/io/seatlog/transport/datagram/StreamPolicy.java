package io.seatlog.transport.datagram;

/**
 * How a stream trades order and completeness for latency. See journal/peer-link-outages.md.
 *
 * @param maxCoveredCount the most source symbols per repair symbol; more repair longer bursts, and cost both ends CPU
 * @param gapTimeoutNanos how long messages wait behind a missing symbol before they overtake it
 * @param stallTimeoutNanos how long the sender keeps symbols for retransmission while no acknowledgment arrives, or
 *     while they fill the window
 */
public record StreamPolicy(RatePolicy rate, int maxCoveredCount, long gapTimeoutNanos, long stallTimeoutNanos) {
    public static final StreamPolicy URGENT =
            new StreamPolicy(RatePolicy.URGENT, Datagram.MAX_COVERED_COUNT, 10_000_000, 1_000_000_000);
    public static final StreamPolicy BACKGROUND =
            new StreamPolicy(RatePolicy.BACKGROUND, 32, Long.MAX_VALUE, 3_000_000_000L);

    boolean isOrdered() {
        return gapTimeoutNanos == Long.MAX_VALUE;
    }
}
