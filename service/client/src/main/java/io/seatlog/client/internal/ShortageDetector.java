package io.seatlog.client.internal;

import io.seatlog.api.Status;

/**
 * Tells a brief shortage of credits or ready replicas, which waiting absorbs, from a sustained one, in which waiting only
 * adds latency and builds a backlog.
 */
final class ShortageDetector {
    private final long maxBriefOverloadNanos;
    private final long maxBriefOutageNanos;
    private final long sustainedWaitNanos;
    private long firstShortageNanos;
    private long lastShortageNanos;

    /** Until then, overload counts as part of the last outage, since replicas refuse commands until they have recovered. */
    private long outageLimitEndNanos;

    ShortageDetector(long requestTimeoutNanos, long nowNanos) {
        maxBriefOverloadNanos = requestTimeoutNanos / 10;
        maxBriefOutageNanos = requestTimeoutNanos / 4;
        sustainedWaitNanos = requestTimeoutNanos / 40;
        lastShortageNanos = nowNanos - sustainedWaitNanos;
        outageLimitEndNanos = nowNanos;
    }

    /** Records that no replica could take a command, or that one answered with OVERLOADED. */
    void recordShortage(Status refusal, long nowNanos) {
        if (!hasShortage(nowNanos)) {
            firstShortageNanos = nowNanos;
        }
        if (refusal == Status.NO_QUORUM) {
            outageLimitEndNanos = nowNanos + maxBriefOutageNanos;
        }
        lastShortageNanos = nowNanos;
    }

    boolean hasShortage(long nowNanos) {
        return nowNanos - lastShortageNanos < sustainedWaitNanos;
    }

    /** Returns the time from its flush after which a command that cannot have executed ends as {@code refusal}. */
    long getMaxWaitNanos(Status refusal, long nowNanos) {
        boolean isOutage = refusal != Status.OVERLOADED || nowNanos - outageLimitEndNanos < 0;
        long maxBriefNanos = isOutage ? maxBriefOutageNanos : maxBriefOverloadNanos;
        return getDurationNanos(nowNanos) < maxBriefNanos ? maxBriefNanos : sustainedWaitNanos;
    }

    /** A saturated machine often stalls briefly, and the other replicas then have no capacity for needless hedges. */
    long getSilenceExtensionNanos(long nowNanos) {
        return Math.min(getDurationNanos(nowNanos), maxBriefOverloadNanos) / 2;
    }

    private long getDurationNanos(long nowNanos) {
        return hasShortage(nowNanos) ? nowNanos - firstShortageNanos : 0;
    }
}
