package io.seatlog.client.internal;

import java.util.concurrent.TimeUnit;

/** Measures how long a ping has gone without any message from the replica, less the client's own pauses. */
final class SilenceDetector {
    /** The interval between calls of {@link #recordTick} while the client has incomplete commands. */
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A ping and its answer need this many turns of the event loop, however long a turn takes. */
    static final int MIN_TICK_COUNT = 4;

    private long lastMessageNanos;
    private boolean isPingPending;
    private long pingNanos;
    private long lastTickNanos;
    private long maxTickDelayNanos;
    private int tickCount;

    void recordMessage(long nowNanos) {
        lastMessageNanos = nowNanos;
        isPingPending = false;
    }

    void recordPing(long nowNanos) {
        isPingPending = true;
        pingNanos = nowNanos;
        lastTickNanos = nowNanos;
        maxTickDelayNanos = 0;
        tickCount = 0;
    }

    void recordTick(long nowNanos) {
        maxTickDelayNanos = Math.max(maxTickDelayNanos, nowNanos - lastTickNanos - TICK_NANOS);
        lastTickNanos = nowNanos;
        tickCount++;
    }

    long getPingNanos() {
        return pingNanos;
    }

    boolean isPingDue(long nowNanos, long intervalNanos) {
        return !isPingPending && nowNanos - lastMessageNanos >= intervalNanos;
    }

    /** Returns the verdict as of the last tick. */
    boolean isPingOverdue(long timeoutNanos) {
        return isPingPending
                && tickCount >= MIN_TICK_COUNT
                && lastTickNanos - pingNanos - maxTickDelayNanos >= timeoutNanos;
    }
}
