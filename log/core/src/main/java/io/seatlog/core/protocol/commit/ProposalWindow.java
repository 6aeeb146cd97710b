package io.seatlog.core.protocol.commit;

import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.protocol.runtime.Timeouts;

/**
 * Bounds the bytes of this replica's undecided instances by what the cluster has just committed. Unlike a measured delay,
 * that acts before a burst has filled the links.
 */
final class ProposalWindow {
    /** What a load can add within one round trip. It covers a step to 300,000 commands/s on one replica. */
    private static final double MAX_STEP_BYTES = 2 << 20;

    /** The step while an instance is older than 1.5 commit timeouts. It then doubles once per {@link #DOUBLING_MICROS}. */
    private static final double MIN_STEP_BYTES = 64 << 10;

    private static final double DOUBLING_MICROS = 600_000;

    /** The size of the transport's queue. */
    private static final long MAX_BYTES = 32 << 20;

    private static final int MIN_BATCH_BYTES = 16 << 10;

    private long undecidedBytes;

    /** Decays with the commit timeout as its time constant, so it equals the bytes that commit in that time. */
    private double committedBytes;

    private long decayedAt;
    private double stepBytes = MAX_STEP_BYTES;

    void continueFrom(ProposalWindow previous) {
        committedBytes = previous.committedBytes;
        decayedAt = previous.decayedAt;
    }

    void onProposed(int byteCount) {
        undecidedBytes += byteCount;
    }

    void onDecided(int byteCount, boolean isCommitted) {
        undecidedBytes -= byteCount;
        committedBytes += isCommitted ? byteCount : 0;
    }

    long getAvailableBytes() {
        return Math.min(Math.round(committedBytes + stepBytes), MAX_BYTES) - undecidedBytes;
    }

    /**
     * Returns the bytes that commit within an announcement deadline. The peers hear nothing while a batch is in transit, so on a
     * slow link a larger one makes them abstain from it and report the link as down.
     */
    int getMaxBatchBytes(long commitTimeoutMicros) {
        long byteCount = Math.round(committedBytes * Timeouts.ANNOUNCEMENT_DEADLINE / commitTimeoutMicros);
        return Math.clamp(byteCount, MIN_BATCH_BYTES, MessageSizes.MAX_BATCH_BYTES);
    }

    /** @param oldestAgeMicros the age of the oldest undecided instance, or 0 */
    void updateLimit(long oldestAgeMicros, long commitTimeoutMicros, long now) {
        committedBytes *= StrictMath.exp((double) (decayedAt - now) / commitTimeoutMicros);
        stepBytes = oldestAgeMicros > commitTimeoutMicros * 3 / 2
                ? MIN_STEP_BYTES
                : Math.min(MAX_STEP_BYTES, stepBytes * StrictMath.pow(2, (now - decayedAt) / DOUBLING_MICROS));
        decayedAt = now;
    }
}
