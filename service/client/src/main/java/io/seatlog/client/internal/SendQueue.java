package io.seatlog.client.internal;

import io.seatlog.api.Status;
import io.seatlog.client.ClientOptions;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds transmissions until they are due and a replica can take them. Confined to the event loop. The work of one call
 * does not depend on the size of the backlog; see journal/request-timeout.md.
 */
final class SendQueue {
    /** Between two calls, the event loop writes to the sockets, reads answers and expires batches. */
    static final int MAX_TRANSMISSIONS_PER_CALL = 256;

    private static final Comparator<Transmission> OLDEST_FIRST =
            (left, right) -> Long.signum(left.batch.flushNanos - right.batch.flushNanos);

    private final ReplicaSet replicas;
    private final ShortageDetector shortages;
    private final boolean ignoresCredits;
    private final BiConsumer<Transmission, Status> refuseCommands;
    private final Queue<Transmission> delayed =
            new PriorityQueue<>((left, right) -> Long.signum(left.dueNanos - right.dueNanos));
    /** Commands that may have executed. They go first, need no credits and are never refused. */
    private final Queue<Transmission> unresolved = new PriorityQueue<>(OLDEST_FIRST);

    private final Queue<Transmission> refusable = new PriorityQueue<>(OLDEST_FIRST);
    private long nextAttemptId;

    SendQueue(
            ClientOptions options,
            ReplicaSet replicas,
            ShortageDetector shortages,
            BiConsumer<Transmission, Status> refuseCommands) {
        this.replicas = replicas;
        this.shortages = shortages;
        this.refuseCommands = refuseCommands;
        ignoresCredits = options.eagerRetries();
    }

    void addTransmission(Transmission transmission, long nowNanos) {
        if (nowNanos - transmission.dueNanos < 0) {
            delayed.add(transmission);
        } else {
            (transmission.mayHaveExecuted ? unresolved : refusable).add(transmission);
        }
    }

    boolean hasWaitingCommands() {
        return !refusable.isEmpty();
    }

    void removeAllTransmissions() {
        delayed.clear();
        unresolved.clear();
        refusable.clear();
    }

    /** Returns true if it stopped at {@link #MAX_TRANSMISSIONS_PER_CALL}, so that more may be due. */
    boolean sendDueTransmissions(long nowNanos) {
        for (int count = 0; count < MAX_TRANSMISSIONS_PER_CALL; count++) {
            if (!delayed.isEmpty() && nowNanos - delayed.element().dueNanos >= 0) {
                addTransmission(delayed.remove(), nowNanos);
            } else if (!unresolved.isEmpty() && dispatchUnresolved(unresolved.element(), nowNanos)) {
                unresolved.remove();
            } else if (!refusable.isEmpty() && dispatchRefusable(refusable.element(), nowNanos)) {
                refusable.remove();
            } else {
                return false;
            }
        }
        return true;
    }

    /** Returns false if {@code transmission} has to wait. */
    private boolean dispatchUnresolved(Transmission transmission, long nowNanos) {
        if (transmission.isObsolete(nowNanos)) {
            return true;
        }
        ReplicaConnection replica =
                replicas.selectReplica(transmission.triedReplicas, nowNanos, ReplicaConnection::canSend);
        if (replica == null) {
            replica = replicas.selectAdvisingReplica(transmission.triedReplicas, nowNanos);
        }
        if (replica != null) {
            sendAttempt(transmission, replica, nowNanos);
        }
        return replica != null;
    }

    /** Sends or refuses the commands, or returns false if they have to wait. */
    private boolean dispatchRefusable(Transmission transmission, long nowNanos) {
        if (transmission.isObsolete(nowNanos)) {
            return true;
        }
        ReplicaConnection preferred = replicas.selectReplica(transmission.triedReplicas, nowNanos);
        if (preferred == null) {
            return replicas.isAccessDeniedEverywhere() && refuseIfDue(transmission, Status.NO_QUORUM, nowNanos);
        }
        if (preferred.canSend() && preferred.hasCredits()) {
            sendAttempt(transmission, preferred, nowNanos);
            return true;
        }
        ReplicaConnection advising = replicas.selectAdvisingReplica(transmission.triedReplicas, nowNanos);
        if (advising != null) {
            sendAttempt(transmission, advising, nowNanos);
            return true;
        }
        int commandCount = transmission.indexes.cardinality();
        if (refuseIfDue(transmission, preferred.health.isReady() ? Status.OVERLOADED : Status.NO_QUORUM, nowNanos)) {
            preferred.recordLocalRefusals(commandCount);
            return true;
        }
        ReplicaConnection replica = ignoresCredits && preferred.canSend()
                ? preferred
                : selectAlternative(transmission, preferred, nowNanos);
        if (replica != null) {
            sendAttempt(transmission, replica, nowNanos);
        }
        return replica != null;
    }

    /** Returns false if the commands may wait longer. */
    private boolean refuseIfDue(Transmission transmission, Status refusal, long nowNanos) {
        shortages.recordShortage(refusal, nowNanos);
        boolean isDue = nowNanos - transmission.batch.flushNanos >= shortages.getMaxWaitNanos(refusal, nowNanos);
        if (isDue) {
            refuseCommands.accept(transmission, refusal);
        }
        return isDue;
    }

    /** A replica with credits qualifies once the commands have waited for as long as it is slower. */
    private @Nullable ReplicaConnection selectAlternative(
            Transmission transmission, ReplicaConnection preferred, long nowNanos) {
        long maxLatencyNanos = replicas.estimateLatencyNanos(preferred) + nowNanos - transmission.batch.flushNanos;
        return replicas.selectReplica(
                transmission.triedReplicas,
                nowNanos,
                replica -> replica.hasCredits()
                        && replica.canSend()
                        && replicas.estimateLatencyNanos(replica) <= maxLatencyNanos);
    }

    /** Sends the incomplete commands at once. */
    void sendAttempt(Transmission transmission, ReplicaConnection replica, long nowNanos) {
        int[] indexes = transmission.getIncompleteIndexes();
        if (indexes.length > 0) {
            var attempt = new Attempt(
                    nextAttemptId++, transmission.batch, indexes, transmission.triedReplicas | replica.bit, nowNanos);
            attempt.batch.recordAttempt(attempt.id, indexes);
            replica.sendAttempt(attempt, transmission.mayHaveExecuted);
        }
    }
}
