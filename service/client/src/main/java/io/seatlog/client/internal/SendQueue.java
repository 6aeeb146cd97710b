package io.seatlog.client.internal;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Holds transmissions until they are due and a replica can take them. Confined to the event loop. The work of one call
 * does not depend on the size of the backlog; see journal/request-timeout.md.
 */
public final class SendQueue {
    /** Between two calls, the event loop writes to the sockets, reads answers and expires batches. */
    public static final int MAX_TRANSMISSIONS_PER_CALL = 256;

    private static final long CONGESTION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private final ReplicaSet replicas;
    private final long maxSendDelayNanos;
    private final LongPredicate isLoopSaturated;
    private final Consumer<Transmission> refuseResolvedCommands;
    private final Queue<Transmission> scheduled =
            new PriorityQueue<>((left, right) -> Long.signum(left.dueNanos - right.dueNanos));
    /** Transmissions with unresolved commands, which wait for any writable replica. Only the oldest is polled. */
    private final Map<PendingBatch, Queue<Transmission>> blockedByBatch = new LinkedHashMap<>();

    private long nextAttemptId;

    SendQueue(
            ReplicaSet replicas,
            long maxSendDelayNanos,
            LongPredicate isLoopSaturated,
            Consumer<Transmission> refuseResolvedCommands) {
        this.replicas = replicas;
        this.maxSendDelayNanos = maxSendDelayNanos;
        this.isLoopSaturated = isLoopSaturated;
        this.refuseResolvedCommands = refuseResolvedCommands;
    }

    void addTransmission(Transmission transmission) {
        scheduled.add(transmission);
    }

    /** Call when {@code batch} completes, or one of its commands is no longer unresolved. */
    void unblockTransmissions(PendingBatch batch) {
        Queue<Transmission> transmissions = blockedByBatch.remove(batch);
        if (transmissions != null && !batch.isCompleted()) {
            scheduled.addAll(transmissions);
        }
    }

    void removeAllTransmissions() {
        scheduled.clear();
        blockedByBatch.clear();
    }

    /** Returns true if it stopped at {@link #MAX_TRANSMISSIONS_PER_CALL}, so that more may be due. */
    boolean sendDueTransmissions(long nowNanos) {
        for (int count = 0; count < MAX_TRANSMISSIONS_PER_CALL; count++) {
            if (!dispatchBlockedTransmission(nowNanos) && !dispatchScheduledTransmission(nowNanos)) {
                return false;
            }
        }
        return true;
    }

    /** Returns false if there is none, or no replica is writable. */
    private boolean dispatchBlockedTransmission(long nowNanos) {
        if (blockedByBatch.isEmpty()) {
            return false;
        }
        Queue<Transmission> transmissions = blockedByBatch.values().iterator().next();
        Transmission oldest = transmissions.element();
        ReplicaConnection replica = replicas.selectWritableReplica(oldest.triedReplicas);
        if (replica == null) {
            return false;
        }
        transmissions.remove();
        if (transmissions.isEmpty()) {
            blockedByBatch.remove(oldest.batch);
        }
        if (!oldest.batch.isExpired(nowNanos)) {
            dispatchTransmission(oldest, replica, nowNanos);
        }
        return true;
    }

    /** Returns false if none is due, or no replica is reachable. */
    private boolean dispatchScheduledTransmission(long nowNanos) {
        Transmission next = scheduled.peek();
        if (next == null || nowNanos - next.dueNanos < 0) {
            return false;
        }
        if (next.batch.isCompleted() || next.batch.isExpired(nowNanos)) {
            scheduled.remove();
            return true;
        }
        ReplicaConnection replica = replicas.selectReplica(next.triedReplicas);
        if (replica == null) {
            return false;
        }
        scheduled.remove();
        dispatchTransmission(next, replica, nowNanos);
        return true;
    }

    /** Sends the commands, queues them again, or refuses those that would only add to a backlog. */
    private void dispatchTransmission(Transmission transmission, ReplicaConnection replica, long nowNanos) {
        PendingBatch batch = transmission.batch;
        long triedReplicas = transmission.triedReplicas | replica.bit;
        boolean isCongested = replica.isCongested();
        boolean isBlocked = false;
        if (transmission.getWaitNanos(nowNanos) >= maxSendDelayNanos) {
            isBlocked = isCongested && !replicas.hasReadyUntriedReplica(triedReplicas);
            if (isBlocked || replica.isOverloaded(nowNanos)) {
                refuseResolvedCommands.accept(transmission);
            }
            transmission.triedReplicas = isCongested ? triedReplicas : transmission.triedReplicas;
        } else if (replica.isOverloaded(nowNanos) && isLoopSaturated.test(nowNanos)) {
            // Sending costs this thread more than refusing, and every earlier answer would wait for it.
            refuseResolvedCommands.accept(transmission);
        }
        if (isCongested && !isBlocked) {
            transmission.deferUntil(nowNanos + CONGESTION_POLL_NANOS);
            scheduled.add(transmission);
            return;
        }
        int[] indexes = transmission.getIncompleteIndexes();
        if (indexes.length == 0) {
            return;
        }
        // A replica that is not ready refuses, which would only use up the attempts of an unresolved command.
        if (isBlocked || (!replica.health.isReady() && Arrays.stream(indexes).anyMatch(batch::isUnresolved))) {
            blockedByBatch.computeIfAbsent(batch, unused -> new ArrayDeque<>(1)).add(transmission);
        } else {
            sendAttempt(new Attempt(nextAttemptId++, batch, replica, indexes, triedReplicas, nowNanos));
        }
    }

    private static void sendAttempt(Attempt attempt) {
        PendingBatch batch = attempt.batch;
        for (int index : attempt.indexes) {
            batch.recordAttempt(index);
        }
        batch.attempts.add(attempt);
        attempt.replica.attempts.addAttempt(attempt);
        attempt.replica.sendCommands(batch.encodeCommands(attempt.indexes, attempt.getFirstSequence()));
    }
}
