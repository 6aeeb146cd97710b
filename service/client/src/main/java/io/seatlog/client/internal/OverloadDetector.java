package io.seatlog.client.internal;

/** Tells a burst, which waiting absorbs, from a sustained overload, in which waiting only adds latency. */
final class OverloadDetector {
    private final long maxBurstNanos;
    private final long sustainedWaitNanos;
    private long firstShortageNanos;
    private long lastShortageNanos;

    OverloadDetector(long requestTimeoutNanos, long nowNanos) {
        maxBurstNanos = requestTimeoutNanos / 10;
        sustainedWaitNanos = maxBurstNanos / 4;
        lastShortageNanos = nowNanos - sustainedWaitNanos;
    }

    /** Records that a command found no credits, or was answered with OVERLOADED. */
    void recordShortage(long nowNanos) {
        if (!isOverloaded(nowNanos)) {
            firstShortageNanos = nowNanos;
        }
        lastShortageNanos = nowNanos;
    }

    boolean isOverloaded(long nowNanos) {
        return nowNanos - lastShortageNanos < sustainedWaitNanos;
    }

    /** Returns the time from its flush after which a command without credits is refused. */
    long getMaxWaitNanos(long nowNanos) {
        return getDurationNanos(nowNanos) < maxBurstNanos ? maxBurstNanos : sustainedWaitNanos;
    }

    /** A saturated machine often stalls briefly, and the other replicas then have no capacity for needless hedges. */
    long getSilenceExtensionNanos(long nowNanos) {
        return Math.min(getDurationNanos(nowNanos), maxBurstNanos) / 2;
    }

    private long getDurationNanos(long nowNanos) {
        return isOverloaded(nowNanos) ? nowNanos - firstShortageNanos : 0;
    }
}
