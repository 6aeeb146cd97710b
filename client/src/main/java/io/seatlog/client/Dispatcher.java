package io.seatlog.client;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.seatlog.api.Status;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes each batch from its first attempt to its final statuses. Confined to the event loop.
 *
 * <p>An incomplete command belongs to at most one queued {@link Transmission} or one {@link Attempt} that is not
 * superseded. Only that owner starts its next attempt, so retries never multiply.
 */
final class Dispatcher implements ReplicaConnection.Listener {
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long LOCAL_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long READINESS_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long CONGESTION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Gives 400 ms, so that an unresolved command is settled soon after an overload ends. */
    private static final int MAX_UNRESOLVED_BACKOFF_COUNT = 4;

    final ReplicaSet replicas;
    final CountDownLatch connected = new CountDownLatch(1);

    private final ClientOptions options;
    private final ResultHandler handler;
    private final InFlightLimit inFlightLimit;
    private final long requestTimeoutNanos;
    private final long attemptTimeoutNanos;
    private final long maxSendDelayNanos;
    private final ResultColumns results = new ResultColumns();
    private final RetryBudget retryBudget = new RetryBudget();
    private final RefusalDelay refusalDelay = new RefusalDelay();
    /** The incomplete batches, in order of their deadlines. */
    private final Set<PendingBatch> batches = new LinkedHashSet<>();

    private final PriorityQueue<Transmission> queue =
            new PriorityQueue<>((left, right) -> Long.signum(left.dueNanos - right.dueNanos));
    private long nextAttemptId;
    private long lastTickNanos = System.nanoTime();
    private boolean skippedFailureDetection;
    private volatile boolean anyReplicaReady;

    // Consecutive answers with one status for one attempt share a retry.
    private @Nullable Transmission openRetry;
    private @Nullable Attempt openRetryAttempt;
    private Status openRetryStatus = Status.STATUS_UNSPECIFIED;

    Dispatcher(
            ClientOptions options,
            ReplicaSet.Order order,
            EventLoop loop,
            ResultHandler handler,
            InFlightLimit inFlightLimit) {
        this.options = options;
        this.handler = handler;
        this.inFlightLimit = inFlightLimit;
        requestTimeoutNanos = options.requestTimeout().toNanos();
        attemptTimeoutNanos = options.attemptTimeout().toNanos();
        maxSendDelayNanos = options.silenceTimeout().toNanos() / 4;
        replicas = new ReplicaSet(options, order, loop, this);
    }

    /** Callable from any thread. */
    boolean isAnyReplicaReady() {
        return anyReplicaReady;
    }

    void submitBatch(PendingBatch batch) {
        batches.add(batch);
        retryBudget.recordSubmissions(batch.getCommandCount());
        Transmission transmission = new Transmission(batch, 0, getFlushNanos(batch));
        transmission.indexes.set(0, batch.getCommandCount());
        queue.add(transmission);
        sendDueTransmissions(System.nanoTime());
    }

    void runTick() {
        long nowNanos = System.nanoTime();
        // After a pause of this process the answers are still in the socket, and every replica looks silent.
        skippedFailureDetection = !skippedFailureDetection && nowNanos - lastTickNanos > LOCAL_PAUSE_NANOS;
        lastTickNanos = nowNanos;
        if (skippedFailureDetection) {
            return;
        }
        while (!batches.isEmpty() && nowNanos - batches.iterator().next().deadlineNanos >= 0) {
            failBatch(batches.iterator().next());
        }
        for (ReplicaConnection replica : replicas.connections) {
            replica.maintainConnection(nowNanos);
            supersedeOverdueAttempts(replica, nowNanos);
        }
        sendDueTransmissions(nowNanos);
    }

    /** Gives every incomplete command its final status. */
    void failAllBatches() {
        List.copyOf(batches).forEach(this::failBatch);
        queue.clear();
    }

    @Override
    public void onProbeCompleted() {
        anyReplicaReady = replicas.hasReadyUntriedReplica(0);
        if (replicas.isNearestReplicaKnown()) {
            connected.countDown();
        }
        sendDueTransmissions(System.nanoTime());
    }

    @Override
    public void onStreamClosed(ReplicaConnection replica) {
        long nowNanos = System.nanoTime();
        replica.attempts.values().forEach(attempt -> supersedeAttempt(attempt, nowNanos));
        replica.attempts.clear();
        sendDueTransmissions(nowNanos);
    }

    @Override
    public void onResults(ReplicaConnection replica, ByteString message) {
        try {
            results.decodeMessage(message);
        } catch (IOException exception) {
            replica.closeStream(exception.toString());
            return;
        }
        long nowNanos = System.nanoTime();
        synchronized (handler) {
            handler.onGroupStart();
            handleAnswers(replica, nowNanos);
        }
        queueOpenRetry();
        sendDueTransmissions(nowNanos);
    }

    private void handleAnswers(ReplicaConnection replica, long nowNanos) {
        int errorIndex = 0;
        Attempt attempt = null;
        for (int i = 0; i < results.getResultCount(); i++) {
            Status status = results.getStatus(i);
            String error = status == Status.INVALID ? results.getError(errorIndex++) : "";
            updateHealth(replica, status, nowNanos);
            long sequence = results.getSequence(i);
            if (attempt == null || attempt.id != Attempt.decodeId(sequence)) {
                attempt = replica.attempts.get(Attempt.decodeId(sequence));
            }
            int position = Attempt.decodePosition(sequence);
            if (attempt != null && attempt.isUnanswered(position)) {
                attempt.markAnswered(position);
                if (attempt.isFullyAnswered()) {
                    replica.attempts.remove(attempt.id);
                }
                handleAnswer(attempt, attempt.indexes[position], status, results.getDetail(i), error, nowNanos);
            }
        }
    }

    private static void updateHealth(ReplicaConnection replica, Status status, long nowNanos) {
        if (Statuses.isExecuted(status)) {
            replica.recordExecuted(nowNanos);
        } else if (status == Status.OVERLOADED) {
            replica.recordOverloaded(nowNanos);
        } else if (status == Status.NO_QUORUM || (status == Status.OUTCOME_UNKNOWN && !replica.isExecuting(nowNanos))) {
            replica.health.recordNotReady();
        }
    }

    private void handleAnswer(Attempt attempt, int index, Status status, long detail, String error, long nowNanos) {
        PendingBatch batch = attempt.batch;
        if (batch.isCompleted(index)) {
            return;
        }
        int attemptCount = batch.getAttemptCount(index);
        if (Statuses.isExecuted(status)) {
            completeCommand(batch, index);
            handler.onResult(batch.getTag(index), status, detail, attemptCount);
            return;
        }
        if (status == Status.INVALID) {
            completeCommand(batch, index);
            handler.onInvalid(batch.getTag(index), error, attemptCount);
            return;
        }
        boolean wasOverloaded = batch.isOverloaded(index);
        // Any other status, including one that a newer server added, leaves the attempt unresolved.
        if (Statuses.isRefused(status)) {
            batch.recordRefusal(index, status, detail);
        }
        boolean withinBudget = status != Status.OVERLOADED
                || options.eagerRetries()
                || retryBudget.recordOverload(wasOverloaded, nowNanos);
        // A replica that an overload has left behind answers NO_QUORUM.
        boolean isTooLate = (wasOverloaded || attempt.replica.isOverloaded(nowNanos))
                && Statuses.isRefused(status)
                && !canRetryPromptly(attempt, nowNanos);
        boolean mayRetry =
                attemptCount < (batch.isUnresolved(index) ? options.maxUnresolvedAttempts() : options.maxAttempts())
                        && TimeUnit.MILLISECONDS.toNanos(status == Status.OVERLOADED ? detail : 0)
                                < batch.deadlineNanos - nowNanos;
        if (!batch.isUnresolved(index) && (!mayRetry || !withinBudget || isTooLate)) {
            failCommand(batch, index);
        } else if (mayRetry && !attempt.superseded) {
            addToRetry(attempt, index, status, detail, nowNanos);
        }
    }

    /** Keeps a refusal prompt: a retry as slow as the slowest recent refusal must end within one attempt timeout in all. */
    private boolean canRetryPromptly(Attempt attempt, long nowNanos) {
        // Retries would multiply the backlog of a saturated event loop.
        if (nowNanos - lastTickNanos > computeMaxTickGapNanos(attemptTimeoutNanos)) {
            return false;
        }
        long delayNanos = nowNanos - attempt.sentNanos;
        // A superseded attempt may have waited for a replica that was paused.
        long expectedDelayNanos = attempt.superseded ? delayNanos : refusalDelay.recordDelay(delayNanos, nowNanos);
        // The retry can also wait to be sent.
        long expectedAnswerNanos = nowNanos + Math.min(maxSendDelayNanos, attemptTimeoutNanos / 4) + expectedDelayNanos;
        return expectedAnswerNanos - getFlushNanos(attempt.batch) < attemptTimeoutNanos;
    }

    /** On an idle event loop too, the last tick can be a whole tick interval ago. */
    static long computeMaxTickGapNanos(long attemptTimeoutNanos) {
        return Math.max(attemptTimeoutNanos / 20, 2 * TICK_NANOS);
    }

    private long getFlushNanos(PendingBatch batch) {
        return batch.deadlineNanos - requestTimeoutNanos;
    }

    private void addToRetry(Attempt attempt, int index, Status status, long delayMillis, long nowNanos) {
        Transmission retry = openRetry;
        if (retry == null || openRetryAttempt != attempt || openRetryStatus != status) {
            queueOpenRetry();
            retry = new Transmission(attempt.batch, attempt.triedReplicas, nowNanos);
            openRetry = retry;
            openRetryAttempt = attempt;
            openRetryStatus = status;
        }
        if (!options.eagerRetries()
                && (status == Status.OVERLOADED || !replicas.hasReadyUntriedReplica(attempt.triedReplicas))) {
            // One jitter sample per retry, unless a later answer asks for a longer delay.
            if (retry.indexes.isEmpty() || retry.dueNanos - nowNanos < TimeUnit.MILLISECONDS.toNanos(delayMillis)) {
                int attemptCount = attempt.batch.getAttemptCount(index);
                int backoffCount = attempt.batch.isUnresolved(index)
                        ? Math.min(attemptCount, MAX_UNRESOLVED_BACKOFF_COUNT)
                        : attemptCount;
                retry.dueNanos = nowNanos + Backoff.computeDelayNanos(backoffCount, delayMillis);
            }
        }
        retry.indexes.set(index);
    }

    private void queueOpenRetry() {
        if (openRetry != null && openRetry.dueNanos - openRetry.batch.deadlineNanos < 0) {
            queue.add(openRetry);
        }
        openRetry = null;
        openRetryAttempt = null;
    }

    /**
     * Each attempt waits for its own timeout, even on a replica that is already suspected. The retries then arrive at the
     * rate of the first attempts, whereas a burst of all of them would exceed the next replica's admission window.
     */
    private void supersedeOverdueAttempts(ReplicaConnection replica, long nowNanos) {
        long silenceNanos = options.silenceTimeout().toNanos() + replica.health.getRoundTripNanos();
        for (Attempt attempt : replica.attempts.values()) {
            if (attempt.superseded) {
                continue;
            }
            long ageNanos = nowNanos - attempt.sentNanos;
            boolean silent = ageNanos >= silenceNanos && !replica.isExecuting(nowNanos);
            if (silent) {
                replica.health.recordUnreachable();
            }
            // A replica that executes and sheds load is slow, not faulty: a second copy would add to the overload.
            boolean overdue = ageNanos >= attemptTimeoutNanos && !replica.isOverloaded(nowNanos);
            if (!silent && !overdue) {
                return;
            }
            supersedeAttempt(attempt, nowNanos);
        }
    }

    private void supersedeAttempt(Attempt attempt, long nowNanos) {
        if (attempt.superseded) {
            return;
        }
        attempt.superseded = true;
        Transmission retry = new Transmission(attempt.batch, attempt.triedReplicas, nowNanos);
        for (int position = 0; position < attempt.indexes.length; position++) {
            int index = attempt.indexes[position];
            if (attempt.isUnanswered(position)
                    && attempt.batch.getAttemptCount(index) < options.maxUnresolvedAttempts()) {
                retry.indexes.set(index);
            }
        }
        queue.add(retry);
    }

    private void sendDueTransmissions(long nowNanos) {
        for (Transmission next = queue.peek(); next != null && nowNanos - next.dueNanos >= 0; next = queue.peek()) {
            if (next.batch.isCompleted() || nowNanos - next.batch.deadlineNanos >= 0) {
                queue.remove();
                continue;
            }
            ReplicaConnection replica = replicas.selectReplica(next.triedReplicas);
            if (replica == null) {
                return;
            }
            queue.remove();
            dispatchTransmission(next, replica, nowNanos);
        }
    }

    /** Sends the commands, queues them again, or refuses those that would only add to a backlog. */
    private void dispatchTransmission(Transmission transmission, ReplicaConnection replica, long nowNanos) {
        PendingBatch batch = transmission.batch;
        long triedReplicas = transmission.triedReplicas | replica.bit;
        boolean isCongested = replica.isCongested();
        if (transmission.getWaitNanos(nowNanos) >= maxSendDelayNanos) {
            if (replica.isOverloaded(nowNanos) || (isCongested && !replicas.hasReadyUntriedReplica(triedReplicas))) {
                refuseResolvedCommands(transmission);
            }
            transmission.triedReplicas = isCongested ? triedReplicas : transmission.triedReplicas;
        }
        if (isCongested) {
            deferTransmission(transmission, nowNanos + CONGESTION_POLL_NANOS);
            return;
        }
        int[] indexes = transmission.getIncompleteIndexes();
        if (!replica.health.isReady() && hasUnresolvedCommand(batch, indexes)) {
            // A refusal cannot settle these commands, so it would only use up their attempts.
            deferTransmission(transmission, nowNanos + READINESS_POLL_NANOS);
        } else if (indexes.length > 0) {
            sendAttempt(new Attempt(nextAttemptId++, batch, replica, indexes, triedReplicas, nowNanos));
        }
    }

    private void deferTransmission(Transmission transmission, long dueNanos) {
        transmission.deferUntil(dueNanos);
        queue.add(transmission);
    }

    private void refuseResolvedCommands(Transmission transmission) {
        PendingBatch batch = transmission.batch;
        synchronized (handler) {
            handler.onGroupStart();
            for (int index : transmission.getIncompleteIndexes()) {
                if (!batch.isUnresolved(index)) {
                    batch.recordLocalRefusal(index);
                    failCommand(batch, index);
                }
            }
        }
    }

    private static boolean hasUnresolvedCommand(PendingBatch batch, int[] indexes) {
        return Arrays.stream(indexes).anyMatch(batch::isUnresolved);
    }

    private static void sendAttempt(Attempt attempt) {
        PendingBatch batch = attempt.batch;
        for (int index : attempt.indexes) {
            batch.recordAttempt(index);
        }
        batch.attempts.add(attempt);
        attempt.replica.attempts.put(attempt.id, attempt);
        attempt.replica.sendCommands(batch.encodeCommands(attempt.indexes, attempt.getFirstSequence()));
    }

    void failBatch(PendingBatch batch) {
        synchronized (handler) {
            handler.onGroupStart();
            for (int index = 0; index < batch.getCommandCount(); index++) {
                if (!batch.isCompleted(index)) {
                    failCommand(batch, index);
                }
            }
        }
    }

    private void failCommand(PendingBatch batch, int index) {
        completeCommand(batch, index);
        handler.onResult(
                batch.getTag(index),
                batch.getFailureStatus(index),
                batch.getFailureDetail(index),
                batch.getAttemptCount(index));
    }

    private void completeCommand(PendingBatch batch, int index) {
        batch.markCompleted(index);
        if (batch.isCompleted()) {
            batches.remove(batch);
            batch.attempts.forEach(attempt -> attempt.replica.attempts.remove(attempt.id));
            inFlightLimit.releasePermits(batch.getCommandCount());
        }
    }
}
