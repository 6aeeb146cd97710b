package io.seatlog.core.model;

import io.seatlog.command.Epoch;

/**
 * The size of a cluster and its quorums.
 *
 * @param replicaCount n
 * @param maxFailures f: progress needs all but this many replicas
 * @param maxFastPathFailures e: the fast path needs all but this many replicas
 */
public record Thresholds(int replicaCount, int maxFailures, int maxFastPathFailures) {
    /** Sets of replicas are bit masks in an int. */
    public static final int MAX_REPLICA_COUNT = 15;

    public Thresholds {
        if (replicaCount < 1 || replicaCount > MAX_REPLICA_COUNT) {
            throw new IllegalArgumentException("n must be from 1 to " + MAX_REPLICA_COUNT + ", but is " + replicaCount);
        }
        if (maxFastPathFailures < 0
                || maxFastPathFailures > maxFailures
                || replicaCount < 2L * maxFailures + 1
                || replicaCount < 2L * maxFastPathFailures + maxFailures - 1) {
            throw new IllegalArgumentException("n=%d, f=%d, e=%d violates n >= max(2e+f-1, 2f+1) and 0 <= e <= f"
                    .formatted(replicaCount, maxFailures, maxFastPathFailures));
        }
    }

    /** Returns the thresholds with the largest f, and then the largest e. */
    public static Thresholds createDefault(int replicaCount) {
        return createDefault(replicaCount, (replicaCount - 1) / 2);
    }

    /** Returns the thresholds with the largest e. */
    public static Thresholds createDefault(int replicaCount, int maxFailures) {
        return new Thresholds(replicaCount, maxFailures, Math.min(maxFailures, (replicaCount - maxFailures + 1) / 2));
    }

    public static Thresholds createForEpoch(Epoch epoch) {
        return new Thresholds(epoch.members().size(), epoch.maxFailures(), epoch.maxFastPathFailures());
    }

    /** Returns the set of all replicas. */
    public int getAllMask() {
        return (1 << replicaCount) - 1;
    }

    public int getQuorumSize() {
        return replicaCount - maxFailures;
    }

    public int getFastQuorumSize() {
        return replicaCount - maxFastPathFailures;
    }

    /** Returns how many members of any quorum have a matching vote if the instance committed on the fast path. */
    public int getMinimumWitnessCount() {
        return getQuorumSize() - maxFastPathFailures;
    }

    public boolean isQuorum(int replicaMask) {
        return Integer.bitCount(replicaMask) >= getQuorumSize();
    }
}
