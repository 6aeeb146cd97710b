package io.seatlog.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * Limits the hedges on one stream to what its link has been measured to deliver. They are sent in rounds, each followed
 * by a ping. The pong's delay beyond the round trip is the round's transfer time. A paced round also starts with a
 * ping, since a delay that both pongs have is not caused by the round. It reads no clock.
 */
final class HedgeWindow {
    /** The first message of a round can have this many commands, about 8 KB, whatever was measured. */
    private static final int PROBE_COMMAND_COUNT = 256;

    private static final long TARGET_TRANSFER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_GROWTH_FACTOR = 32;
    /** A retransmission can deliver both pings at once on a slow link, so their spacing justifies only fourfold growth. */
    private static final long MIN_PONG_SPACING_NANOS = TARGET_TRANSFER_NANOS / 4;
    /** Paced rounds occupy the link for a sixteenth of the time. */
    private static final int PAUSE_PER_TRANSFER_TIME = 15;

    private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** The first slow round after a fast one may have measured only a retransmission or a slow-start step. */
    private static final long MAX_PAUSE_AFTER_FAST_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private static final long MEASUREMENT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    private int roundCommandCount;
    private boolean isRoundPaced;
    private boolean isAwaitingPong;
    private long pingNanos;
    private long startPingNanos;
    private boolean isAwaitingStartPong;
    private long startPongNanos;
    private int previousCommandCount;
    private long measuredCommandsPerSecond;
    private long measuredLimit;
    private long pauseEndNanos;
    private long pauseLimitNanos = MAX_PAUSE_NANOS;

    HedgeWindow(long nowNanos) {
        pauseEndNanos = nowNanos;
    }

    /** Returns how many commands the next hedge may have, if the original is still being transferred. */
    long getPacedCapacity(long answersPerSecond, long nowNanos) {
        if (nowNanos - pauseEndNanos < 0 && !wasLastRoundFast(answersPerSecond)) {
            return 0;
        }
        // The uplink carries at least the answered rate, and a smaller round would measure mostly jitter.
        long minLimit = answersPerSecond * TARGET_TRANSFER_NANOS / TimeUnit.SECONDS.toNanos(1);
        return getCapacity(Math.max(hasMeasurement(nowNanos) ? measuredLimit : 0, minLimit));
    }

    /**
     * The same if the original's replica is silent, or its own link is the bottleneck. Rounds then have no pause and at least double, so that a failover
     * ends on any link.
     */
    long getUnpacedCapacity(long minLimit, long nowNanos) {
        long limit = hasMeasurement(nowNanos) ? Math.max(measuredLimit, 2L * previousCommandCount) : 0;
        return getCapacity(Math.max(limit, minLimit));
    }

    boolean isRoundEmpty() {
        return roundCommandCount == 0;
    }

    void startPacedRound(long sentNanos, long answersPerSecond) {
        if (!hasMeasurement(sentNanos)) {
            pauseLimitNanos = MAX_PAUSE_NANOS;
        } else if (wasLastRoundFast(answersPerSecond)) {
            pauseLimitNanos = MAX_PAUSE_AFTER_FAST_ROUND_NANOS;
        } else {
            pauseLimitNanos = Math.min(2 * pauseLimitNanos, MAX_PAUSE_NANOS);
        }
        isRoundPaced = true;
        isAwaitingStartPong = true;
        startPingNanos = sentNanos;
    }

    void recordHedge(int commandCount) {
        roundCommandCount += commandCount;
    }

    boolean isPingDue() {
        return roundCommandCount > 0 && !isAwaitingPong;
    }

    void recordPing(long sentNanos) {
        isAwaitingPong = true;
        pingNanos = sentNanos;
    }

    /** Returns true if the ping of {@code sentNanos} started or ended the round. */
    boolean recordPong(long sentNanos, long roundTripNanos, long nowNanos) {
        if (isAwaitingStartPong && sentNanos == startPingNanos) {
            isAwaitingStartPong = false;
            startPongNanos = nowNanos;
            return true;
        }
        if (!isAwaitingPong || sentNanos != pingNanos) {
            return false;
        }
        long transferNanos = Math.max(1, nowNanos - sentNanos - roundTripNanos);
        if (isRoundPaced) {
            transferNanos = Math.min(transferNanos, Math.max(nowNanos - startPongNanos, MIN_PONG_SPACING_NANOS));
        }
        measuredCommandsPerSecond = TimeUnit.SECONDS.toNanos(roundCommandCount) / transferNanos;
        measuredLimit = Math.min(
                roundCommandCount * TARGET_TRANSFER_NANOS / transferNanos,
                (long) roundCommandCount * MAX_GROWTH_FACTOR);
        pauseEndNanos =
                nowNanos + (isRoundPaced ? Math.min(transferNanos * PAUSE_PER_TRANSFER_TIME, pauseLimitNanos) : 0);
        previousCommandCount = roundCommandCount;
        roundCommandCount = 0;
        isRoundPaced = false;
        isAwaitingPong = false;
        return true;
    }

    /** Such a round needs no pause, because it shows that the uplink is not saturated. */
    private boolean wasLastRoundFast(long answersPerSecond) {
        return measuredCommandsPerSecond > 2 * answersPerSecond;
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
