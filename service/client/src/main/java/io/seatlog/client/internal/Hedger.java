package io.seatlog.client.internal;

import org.jspecify.annotations.Nullable;

/**
 * Sends unanswered commands to another replica. Confined to the event loop.
 *
 * <p>An attempt that is still in transit waits either in its replica's link or in the client's uplink, where a copy adds
 * to the queue. Only sending tells the two apart, so such attempts are copied through the target's {@link HedgeWindow}.
 * See journal/hedge-window.md.
 */
final class Hedger {
    private final ReplicaSet replicas;
    private final ShortageDetector shortages;
    private final RetryPolicy policy;
    private final SendQueue sendQueue;

    Hedger(ReplicaSet replicas, ShortageDetector shortages, RetryPolicy policy, SendQueue sendQueue) {
        this.replicas = replicas;
        this.shortages = shortages;
        this.policy = policy;
        this.sendQueue = sendQueue;
    }

    /** Hedges the attempts on {@code source} that are at least {@code minAgeNanos} old, until the windows are full. */
    void hedgeAttempts(ReplicaConnection source, long minAgeNanos, long nowNanos) {
        for (Attempt attempt = source.attempts.findOldestActiveAttempt();
                attempt != null && nowNanos - attempt.sentNanos >= minAgeNanos;
                attempt = source.attempts.findOldestActiveAttempt()) {
            if (!requiresWindow(source, attempt, nowNanos)) {
                // In an overload a late answer is no sign of a fault, and a second copy would add to the load.
                if (source.health.isReady() && shortages.hasShortage(nowNanos)) {
                    break;
                }
                sendQueue.addTransmission(supersedeCommands(source, attempt, Long.MAX_VALUE, nowNanos), nowNanos);
                continue;
            }
            boolean isPaced = isPaced(source, attempt, nowNanos);
            ReplicaConnection target = selectTarget(source, attempt, isPaced, nowNanos);
            long capacity = target == null ? 0 : getCapacity(target, isPaced, nowNanos);
            if (target == null || capacity == 0) {
                break;
            }
            if (source.health.isReady()) {
                source.recordBacklog(nowNanos);
            }
            Transmission hedge = supersedeCommands(source, attempt, capacity, nowNanos);
            if (!hedge.isObsolete(nowNanos)) {
                target.prepareHedge(
                        hedge.indexes.cardinality(), isPaced, (long) computeAnswersPerSecond(nowNanos), nowNanos);
                sendQueue.sendAttempt(hedge, target, nowNanos);
            }
        }
        for (ReplicaConnection replica : replicas.connections) {
            replica.endHedgeRound(nowNanos);
        }
    }

    /**
     * In an overload, a round can measure the replica's queue instead of the link, which would delay a failover. While
     * no replica is ready, hedges wait in the {@link SendQueue} for the first that serves.
     */
    private boolean requiresWindow(ReplicaConnection source, Attempt attempt, long nowNanos) {
        return source.mayBeDelayedByLink(attempt, nowNanos)
                && !source.health.isHedgingAdvised()
                && (source.health.isReady() || !shortages.hasShortage(nowNanos))
                && replicas.hasReadyUntriedReplica(0);
    }

    private @Nullable ReplicaConnection selectTarget(
            ReplicaConnection source, Attempt attempt, boolean isPaced, long nowNanos) {
        long excludedReplicas =
                replicas.hasReadyUntriedReplica(attempt.triedReplicas) ? attempt.triedReplicas : source.bit;
        // Before attemptTimeout, hedges wait for the window of the best replica instead of filling all windows.
        boolean skipsFullWindows = source.isBacklogged(nowNanos);
        return replicas.selectReplica(
                attempt.triedReplicas,
                nowNanos,
                target -> (target.bit & excludedReplicas) == 0
                        && target.canSend()
                        // No hedge overtakes the backlog of a working replica unless some message has.
                        && (!source.health.isReady() || target.hasDeliveryAfter(attempt.sentNanos))
                        && (!skipsFullWindows || getCapacity(target, isPaced, nowNanos) > 0));
    }

    /** The uplink has carried the last second's commands, so a failover under steady load takes one round. */
    private long getCapacity(ReplicaConnection target, boolean isPaced, long nowNanos) {
        long answersPerSecond = (long) computeAnswersPerSecond(nowNanos);
        return isPaced
                ? target.getHedgeWindow().getPacedCapacity(answersPerSecond, nowNanos)
                : target.getHedgeWindow().getUnpacedCapacity(answersPerSecond, nowNanos);
    }

    private boolean isPaced(ReplicaConnection source, Attempt attempt, long nowNanos) {
        return source.health.isReady() && !hasOwnBottleneck(source, attempt, nowNanos);
    }

    /** On a shared uplink, a connection with a backlog delivers at least as much as any other. */
    private boolean hasOwnBottleneck(ReplicaConnection source, Attempt oldest, long nowNanos) {
        double sourceRate = source.answerRate.computeAnswersPerSecond(nowNanos) + oldest.indexes.length;
        return !shortages.hasShortage(nowNanos)
                && replicas.connections.stream()
                        .anyMatch(other -> other.answerRate.computeAnswersPerSecond(nowNanos) > 2 * sourceRate);
    }

    private double computeAnswersPerSecond(long nowNanos) {
        double answersPerSecond = 0;
        for (ReplicaConnection replica : replicas.connections) {
            answersPerSecond += replica.answerRate.computeAnswersPerSecond(nowNanos);
        }
        return answersPerSecond;
    }

    /** Moves up to {@code maxCommandCount} unanswered commands from {@code attempt} to the returned hedge. */
    private Transmission supersedeCommands(
            ReplicaConnection source, Attempt attempt, long maxCommandCount, long nowNanos) {
        var hedge = new Transmission(attempt.batch, /* mayHaveExecuted= */ true, attempt.triedReplicas, nowNanos);
        int commandCount = 0;
        while (attempt.supersededCount < attempt.indexes.length && commandCount < maxCommandCount) {
            int position = attempt.supersededCount++;
            int index = attempt.indexes[position];
            if (attempt.isUnanswered(position)
                    && !attempt.batch.isCompleted(index)
                    && policy.hasAttemptsLeft(attempt.batch, index)) {
                hedge.indexes.set(index);
                commandCount++;
            }
        }
        if (attempt.supersededCount == attempt.indexes.length) {
            source.attempts.markSuperseded(attempt);
        }
        return hedge;
    }
}
