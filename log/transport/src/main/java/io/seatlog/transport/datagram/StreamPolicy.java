package io.seatlog.transport.datagram;

/**
 * How a stream trades order and completeness for latency. See journal/peer-link-outages.md.
 *
 * @param maxCoveredCount the most source symbols per repair symbol; more repair longer bursts, and cost both ends CPU
 * @param gapTimeoutNanos how long messages wait behind a missing symbol before they overtake it
 * @param silenceTimeoutNanos how long the sender keeps symbols for retransmission while no acknowledgment arrives
 * @param fullWindowTimeoutNanos the age at which the symbols of a full window are abandoned, to admit new ones
 */
public record StreamPolicy(
        RatePolicy rate,
        int maxCoveredCount,
        long gapTimeoutNanos,
        long silenceTimeoutNanos,
        long fullWindowTimeoutNanos) {
    private static final long SILENCE_NANOS = 3_000_000_000L;

    public static final StreamPolicy URGENT =
            new StreamPolicy(RatePolicy.URGENT, Datagram.MAX_COVERED_COUNT, 10_000_000, SILENCE_NANOS, 1_000_000_000);
    public static final StreamPolicy BACKGROUND =
            new StreamPolicy(RatePolicy.BACKGROUND, 32, Long.MAX_VALUE, SILENCE_NANOS, SILENCE_NANOS);

    boolean isOrdered() {
        return gapTimeoutNanos == Long.MAX_VALUE;
    }
}
