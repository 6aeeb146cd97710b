package io.seatlog.client.internal;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends unanswered commands to another replica. Confined to the event loop.
 *
 * <p>An attempt that is still in transit waits either in its replica's link or in the client's uplink, where a copy adds
 * to the queue. Only sending tells the two apart, so such attempts are copied through the target's {@link HedgeWindow}.
 * See journal/hedge-window.md.
 */
final class Hedger {
    private static final double ANSWER_DECAY_NANOS = (double) TimeUnit.SECONDS.toNanos(1);

    private final ReplicaSet replicas;
    private final ShortageDetector shortages;
    private final RetryPolicy policy;
    private final SendQueue sendQueue;
    private double recentAnswerCount;
    private long lastAnswerNanos;

    Hedger(ReplicaSet replicas, ShortageDetector shortages, RetryPolicy policy, SendQueue sendQueue, long nowNanos) {
        this.replicas = replicas;
        this.shortages = shortages;
        this.policy = policy;
        this.sendQueue = sendQueue;
        lastAnswerNanos = nowNanos;
    }

    void recordAnswers(int answerCount, long nowNanos) {
        recentAnswerCount = computeAnswersPerSecond(nowNanos) + answerCount;
        lastAnswerNanos = nowNanos;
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
            ReplicaConnection target = selectTarget(source, attempt, nowNanos);
            long capacity = target == null ? 0 : getCapacity(source, target, nowNanos);
            if (target == null || capacity == 0) {
                break;
            }
            if (source.health.isReady()) {
                source.recordBacklog(nowNanos);
            }
            Transmission hedge = supersedeCommands(source, attempt, capacity, nowNanos);
            if (!hedge.isObsolete(nowNanos)) {
                target.prepareHedge(
                        hedge.indexes.cardinality(),
                        source.health.isReady(),
                        (long) computeAnswersPerSecond(nowNanos),
                        nowNanos);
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

    private @Nullable ReplicaConnection selectTarget(ReplicaConnection source, Attempt attempt, long nowNanos) {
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
                        && (!skipsFullWindows || getCapacity(source, target, nowNanos) > 0));
    }

    /** The uplink has carried the last second's commands, so a failover under steady load takes one round. */
    private long getCapacity(ReplicaConnection source, ReplicaConnection target, long nowNanos) {
        long answersPerSecond = (long) computeAnswersPerSecond(nowNanos);
        return source.health.isReady()
                ? target.getHedgeWindow().getPacedCapacity(answersPerSecond, nowNanos)
                : target.getHedgeWindow().getUnpacedCapacity(answersPerSecond, nowNanos);
    }

    private double computeAnswersPerSecond(long nowNanos) {
        return recentAnswerCount * StrictMath.exp((lastAnswerNanos - nowNanos) / ANSWER_DECAY_NANOS);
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
