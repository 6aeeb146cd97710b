package io.seatlog.client.internal;

import com.google.protobuf.ByteString;
import io.seatlog.api.Status;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.ResultHandler;
import io.seatlog.client.Statuses;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Takes each batch from its first attempt to its final statuses. Confined to the event loop.
 *
 * <p>An incomplete command belongs to at most one queued {@link Transmission} or one {@link Attempt} that is not
 * superseded. Only that owner starts its next attempt, so retries never multiply.
 */
public final class Dispatcher implements ReplicaConnection.Listener {
    public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    static final long LOCAL_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Gives 400 ms, so that an unresolved command is settled soon after an overload ends. */
    private static final int MAX_UNRESOLVED_BACKOFF_COUNT = 4;

    final ReplicaSet replicas;
    final CountDownLatch connected = new CountDownLatch(1);

    private final ClientOptions options;
    private final TaskScheduler scheduler;
    private final RandomGenerator random;
    private final ResultHandler handler;
    private final InFlightLimit inFlightLimit;
    private final long requestTimeoutNanos;
    private final long attemptTimeoutNanos;
    private final long maxSendDelayNanos;
    private final ResultColumns results = new ResultColumns();
    private final RetryBudget retryBudget = new RetryBudget();
    private final RefusalDelay refusalDelay = new RefusalDelay();
    private final DeadlineQueue deadlines;
    private final SendQueue sendQueue;
    private boolean continuationScheduled;
    private long lastTickNanos;
    private boolean skippedFailureDetection;
    private volatile boolean anyReplicaReady;

    // Consecutive answers with one status for one attempt share a retry.
    private @Nullable Transmission openRetry;
    private @Nullable Attempt openRetryAttempt;
    private Status openRetryStatus = Status.STATUS_UNSPECIFIED;

    Dispatcher(
            ClientOptions options,
            ReplicaSet.Order order,
            TaskScheduler scheduler,
            RandomGenerator random,
            List<? extends ReplicaChannel> channels,
            ResultHandler handler,
            InFlightLimit inFlightLimit) {
        this.options = options;
        this.scheduler = scheduler;
        this.random = random;
        this.handler = handler;
        this.inFlightLimit = inFlightLimit;
        requestTimeoutNanos = options.requestTimeout().toNanos();
        attemptTimeoutNanos = options.attemptTimeout().toNanos();
        maxSendDelayNanos = options.silenceTimeout().toNanos() / 4;
        lastTickNanos = scheduler.getTimeNanos();
        deadlines = new DeadlineQueue(lastTickNanos);
        replicas = new ReplicaSet(options, order, scheduler, channels, this);
        sendQueue = new SendQueue(replicas, maxSendDelayNanos, this::isLoopSaturated, this::refuseResolvedCommands);
    }

    /** Callable from any thread. */
    boolean isAnyReplicaReady() {
        return anyReplicaReady;
    }

    void submitBatch(PendingBatch batch) {
        deadlines.addBatch(batch);
        retryBudget.recordSubmissions(batch.getCommandCount());
        Transmission transmission = new Transmission(batch, 0, getFlushNanos(batch));
        transmission.indexes.set(0, batch.getCommandCount());
        sendQueue.addTransmission(transmission);
        processDueWork(scheduler.getTimeNanos());
    }

    void runTick() {
        long nowNanos = scheduler.getTimeNanos();
        // After a pause of this process the answers are still in the socket, and every replica looks silent.
        skippedFailureDetection = !skippedFailureDetection && nowNanos - lastTickNanos > LOCAL_PAUSE_NANOS;
        lastTickNanos = nowNanos;
        if (!skippedFailureDetection) {
            for (ReplicaConnection replica : replicas.connections) {
                replica.maintainConnection(nowNanos);
                supersedeOverdueAttempts(replica, nowNanos);
            }
        }
        processDueWork(nowNanos);
    }

    /** Gives every incomplete command its final status. */
    void failAllBatches() {
        deadlines.listBatches().forEach(this::failBatch);
        sendQueue.removeAllTransmissions();
    }

    @Override
    public void onProbeCompleted() {
        anyReplicaReady = replicas.hasReadyUntriedReplica(0);
        if (replicas.isNearestReplicaKnown()) {
            connected.countDown();
        }
        processDueWork(scheduler.getTimeNanos());
    }

    @Override
    public void onStreamClosed(ReplicaConnection replica) {
        long nowNanos = scheduler.getTimeNanos();
        for (Attempt attempt = replica.attempts.findOldestActiveAttempt();
                attempt != null;
                attempt = replica.attempts.findOldestActiveAttempt()) {
            supersedeAttempt(attempt, nowNanos);
        }
        replica.attempts.removeSupersededAttempts();
        processDueWork(nowNanos);
    }

    @Override
    public void onResults(ReplicaConnection replica, ByteString message) {
        try {
            results.decodeMessage(message);
        } catch (IOException exception) {
            replica.closeStream(exception.toString());
            return;
        }
        long nowNanos = scheduler.getTimeNanos();
        synchronized (handler) {
            handler.onGroupStart();
            handleAnswers(replica, nowNanos);
        }
        queueOpenRetry();
        processDueWork(nowNanos);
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
                attempt = replica.attempts.findAttempt(Attempt.decodeId(sequence));
            }
            int position = Attempt.decodePosition(sequence);
            if (attempt != null && attempt.isUnanswered(position)) {
                attempt.markAnswered(position);
                if (attempt.isFullyAnswered()) {
                    replica.attempts.removeAttempt(attempt);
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
        if (status == Status.INVALID && detail != 0 && batch.hasOtherUnresolvedAttempt(index)) {
            // The request ID is in the future, but may be valid when the other attempt is stamped.
            handleAnswer(attempt, index, Status.NO_QUORUM, PendingBatch.LOCAL_RETRY_DELAY_MILLIS, "", nowNanos);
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
        } else if (!batch.isUnresolved(index)) {
            sendQueue.unblockTransmissions(batch);
        }
    }

    /** Keeps a refusal prompt: a retry as slow as the slowest recent refusal must end within one attempt timeout in all. */
    private boolean canRetryPromptly(Attempt attempt, long nowNanos) {
        // Retries would multiply the backlog of a saturated event loop.
        if (isLoopSaturated(nowNanos)) {
            return false;
        }
        long delayNanos = nowNanos - attempt.sentNanos;
        // A superseded attempt may have waited for a replica that was paused.
        long expectedDelayNanos = attempt.superseded ? delayNanos : refusalDelay.recordDelay(delayNanos, nowNanos);
        // The retry can also wait to be sent.
        long expectedAnswerNanos = nowNanos + Math.min(maxSendDelayNanos, attemptTimeoutNanos / 4) + expectedDelayNanos;
        return expectedAnswerNanos - getFlushNanos(attempt.batch) < attemptTimeoutNanos;
    }

    private boolean isLoopSaturated(long nowNanos) {
        return nowNanos - lastTickNanos > computeMaxTickGapNanos(attemptTimeoutNanos);
    }

    /** On an idle event loop too, the last tick can be a whole tick interval ago. */
    public static long computeMaxTickGapNanos(long attemptTimeoutNanos) {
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
                retry.dueNanos = nowNanos + Backoff.computeDelayNanos(backoffCount, delayMillis, random);
            }
        }
        retry.indexes.set(index);
    }

    private void queueOpenRetry() {
        if (openRetry != null && openRetry.dueNanos - openRetry.batch.deadlineNanos < 0) {
            sendQueue.addTransmission(openRetry);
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
        for (Attempt attempt = replica.attempts.findOldestActiveAttempt();
                attempt != null;
                attempt = replica.attempts.findOldestActiveAttempt()) {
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
        attempt.replica.attempts.markSuperseded(attempt);
        Transmission retry = new Transmission(attempt.batch, attempt.triedReplicas, nowNanos);
        for (int position = 0; position < attempt.indexes.length; position++) {
            int index = attempt.indexes[position];
            if (attempt.isUnanswered(position)
                    && attempt.batch.getAttemptCount(index) < options.maxUnresolvedAttempts()) {
                retry.indexes.set(index);
            }
        }
        sendQueue.addTransmission(retry);
    }

    /** Every event ends with this call, because the tick can be far behind in the event loop's task queue. */
    private void processDueWork(long nowNanos) {
        deadlines.expireBatches(nowNanos, this::failBatch);
        if (sendQueue.sendDueTransmissions(nowNanos) && !continuationScheduled) {
            continuationScheduled = true;
            scheduler.executeTask(() -> {
                continuationScheduled = false;
                processDueWork(scheduler.getTimeNanos());
            });
        }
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
            deadlines.removeBatch(batch);
            sendQueue.unblockTransmissions(batch);
            batch.attempts.forEach(attempt -> attempt.replica.attempts.removeAttempt(attempt));
            inFlightLimit.releasePermits(batch.getCommandCount());
        }
    }
}
