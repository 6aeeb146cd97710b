package io.seatlog.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * Detects that silence follows the commands from replica to replica. The cause is then the client's own link, on which
 * each hedge prolongs it. See journal/hedge-storm.md.
 */
final class CongestionDetector {
    /** Added to the silence timeout during congestion. A failover then still takes well under 5 s. */
    private static final long SILENCE_EXTENSION_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * Replaces it in an overload. Replicas that are short of CPU time fall silent too, and their queues leave less of the
     * 5 s. See journal/late-answers-in-overload.md.
     */
    private static final long OVERLOAD_SILENCE_EXTENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Two failed replicas explain two silences. */
    private static final int MAX_EXPLAINED_SILENCE_COUNT = 2;

    private static final long BACKLOG_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RESET_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private long silentReplicas;
    private long silenceCount;
    private long lastEvidenceNanos;
    private long deliveredThroughNanos;
    private long overloadEndNanos;

    CongestionDetector(long nowNanos) {
        deliveredThroughNanos = nowNanos;
        overloadEndNanos = nowNanos;
    }

    /** Records that a ready replica grants no credits. */
    void recordOverload(long nowNanos) {
        overloadEndNanos = nowNanos + SILENCE_EXTENSION_NANOS;
    }

    long getSilenceExtensionNanos(long nowNanos) {
        return nowNanos - overloadEndNanos < 0 ? OVERLOAD_SILENCE_EXTENSION_NANOS : SILENCE_EXTENSION_NANOS;
    }

    /** Records that some replica has answered the message that was sent at {@code sentNanos}. */
    void recordDelivery(long sentNanos, long nowNanos) {
        // While the link's backlog drains, answers arrive late but without a gap.
        if (isCongested(nowNanos) && nowNanos - sentNanos > BACKLOG_LATENCY_NANOS) {
            lastEvidenceNanos = nowNanos;
        }
        if (!hasDeliveryAfter(sentNanos)) {
            deliveredThroughNanos = sentNanos;
        }
    }

    boolean hasDeliveryAfter(long sentNanos) {
        return deliveredThroughNanos - sentNanos > 0;
    }

    /** Records that a replica with outstanding commands exceeds the silence timeout. */
    void recordSilence(long replicaBit, long nowNanos) {
        if (nowNanos - lastEvidenceNanos >= RESET_INTERVAL_NANOS) {
            silentReplicas = 0;
            silenceCount = 0;
        }
        silentReplicas |= replicaBit;
        silenceCount++;
        lastEvidenceNanos = nowNanos;
    }

    boolean isCongested(long nowNanos) {
        return silenceCount > MAX_EXPLAINED_SILENCE_COUNT
                && Long.bitCount(silentReplicas) > 1
                && nowNanos - lastEvidenceNanos < RESET_INTERVAL_NANOS;
    }
}
