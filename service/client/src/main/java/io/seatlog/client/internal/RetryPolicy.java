package io.seatlog.client.internal;

import io.seatlog.api.Status;
import io.seatlog.client.ClientOptions;
import java.util.random.RandomGenerator;

/** Decides whether and when a command is sent again, and when its refusal is final. */
final class RetryPolicy {
    /** Gives 400 ms, so that an unresolved command is settled soon after an overload ends. */
    private static final int MAX_BACKOFF_COUNT = 4;

    private final ClientOptions options;
    private final ReplicaSet replicas;
    private final ShortageDetector shortages;
    private final RandomGenerator random;

    RetryPolicy(ClientOptions options, ReplicaSet replicas, ShortageDetector shortages, RandomGenerator random) {
        this.options = options;
        this.replicas = replicas;
        this.shortages = shortages;
        this.random = random;
    }

    boolean hasAttemptsLeft(PendingBatch batch, int index) {
        return batch.getAttemptCount(index)
                < (batch.isUnresolved(index) ? options.maxUnresolvedAttempts() : options.maxAttempts());
    }

    /** Returns an empty retry for the command at {@code index}, and for others that got the same answer. */
    Transmission createRetry(Attempt attempt, int index, long retryDelayMillis, long nowNanos) {
        PendingBatch batch = attempt.batch;
        if (replicas.hasReadyUntriedReplica(attempt.triedReplicas)) {
            return new Transmission(batch, batch.isUnresolved(index), attempt.triedReplicas, nowNanos);
        }
        int backoffCount = Math.min(batch.getAttemptCount(index), MAX_BACKOFF_COUNT);
        long delayNanos =
                options.eagerRetries() ? 0 : Backoff.computeDelayNanos(backoffCount, retryDelayMillis, random);
        // A new round over all replicas.
        return new Transmission(batch, batch.isUnresolved(index), 0, nowNanos + delayNanos);
    }

    /** Returns true if {@code retry} would be due too late for commands that were answered with {@code status}. */
    boolean isTooLate(Transmission retry, Status status, long nowNanos) {
        return retry.mayHaveExecuted
                ? retry.batch.isExpired(retry.dueNanos)
                : retry.dueNanos - retry.batch.flushNanos >= shortages.getMaxWaitNanos(status, nowNanos);
    }
}
