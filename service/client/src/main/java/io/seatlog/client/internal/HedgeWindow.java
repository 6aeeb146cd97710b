package io.seatlog.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * Limits the hedges on one stream to what its link has been measured to deliver. They are sent in rounds, each followed
 * by a ping. The pong's delay beyond the round trip is the round's transfer time. It reads no clock.
 */
final class HedgeWindow {
    /** The first message of a round can have this many commands, about 8 KB, whatever was measured. */
    private static final int PROBE_COMMAND_COUNT = 256;

    private static final long TARGET_TRANSFER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_GROWTH_FACTOR = 32;
    /** Paced rounds occupy the link for a sixteenth of the time. */
    private static final int PAUSE_PER_TRANSFER_TIME = 15;

    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long MEASUREMENT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    private int roundCommandCount;
    private boolean isRoundPaced;
    private boolean isAwaitingPong;
    private long pingNanos;
    private int previousCommandCount;
    private long measuredCommandsPerSecond;
    private long measuredLimit;
    private long pauseEndNanos;

    HedgeWindow(long nowNanos) {
        pauseEndNanos = nowNanos;
    }

    /**
     * Returns how many commands the next hedge may have, if the original is still being transferred. A round at over
     * twice {@code answersPerSecond} needs no pause, because it shows that the uplink is not saturated.
     */
    long getPacedCapacity(long answersPerSecond, long nowNanos) {
        if (nowNanos - pauseEndNanos < 0 && measuredCommandsPerSecond <= 2 * answersPerSecond) {
            return 0;
        }
        return getCapacity(hasMeasurement(nowNanos) ? measuredLimit : 0);
    }

    /**
     * The same if the original's replica is silent. Rounds then have no pause and at least double, so that a failover
     * ends on any link.
     */
    long getUnpacedCapacity(long minLimit, long nowNanos) {
        long limit = hasMeasurement(nowNanos) ? Math.max(measuredLimit, 2L * previousCommandCount) : 0;
        return getCapacity(Math.max(limit, minLimit));
    }

    void recordHedge(int commandCount, boolean isPaced) {
        isRoundPaced = isPaced;
        roundCommandCount += commandCount;
    }

    boolean isPingDue() {
        return roundCommandCount > 0 && !isAwaitingPong;
    }

    void recordPing(long sentNanos) {
        isAwaitingPong = true;
        pingNanos = sentNanos;
    }

    /** Returns true if the ping of {@code sentNanos} was the one that ends the round. */
    boolean recordPong(long sentNanos, long roundTripNanos, long nowNanos) {
        if (!isAwaitingPong || sentNanos != pingNanos) {
            return false;
        }
        long transferNanos = Math.max(1, nowNanos - sentNanos - roundTripNanos);
        measuredCommandsPerSecond = TimeUnit.SECONDS.toNanos(roundCommandCount) / transferNanos;
        measuredLimit = Math.min(
                roundCommandCount * TARGET_TRANSFER_NANOS / transferNanos,
                (long) roundCommandCount * MAX_GROWTH_FACTOR);
        pauseEndNanos =
                nowNanos + (isRoundPaced ? Math.min(transferNanos * PAUSE_PER_TRANSFER_TIME, MAX_PAUSE_NANOS) : 0);
        previousCommandCount = roundCommandCount;
        roundCommandCount = 0;
        isAwaitingPong = false;
        return true;
    }

    private boolean hasMeasurement(long nowNanos) {
        return nowNanos - pauseEndNanos < MEASUREMENT_LIFETIME_NANOS;
    }

    private long getCapacity(long limit) {
        if (isAwaitingPong) {
            return 0;
        }
        return Math.max(limit - roundCommandCount, roundCommandCount == 0 ? PROBE_COMMAND_COUNT : 0);
    }
}
