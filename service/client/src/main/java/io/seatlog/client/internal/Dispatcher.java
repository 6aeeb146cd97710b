package io.seatlog.client.internal;

import com.google.protobuf.ByteString;
import io.seatlog.api.Status;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Statuses;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Takes each batch from its first attempt to its final statuses. Confined to the event loop.
 *
 * <p>An incomplete command belongs to at most one queued {@link Transmission} or one {@link Attempt} that is not
 * superseded. Only that owner starts its next attempt, so retries never multiply.
 */
final class Dispatcher implements ReplicaConnection.Listener {
    final ReplicaSet replicas;
    final CountDownLatch connected = new CountDownLatch(1);

    private final TaskScheduler scheduler;
    private final GuardedHandler handler;
    private final InFlightLimit inFlightLimit;
    private final long attemptTimeoutNanos;
    private final ResultColumns results = new ResultColumns();
    private final ShortageDetector shortages;
    private final RetryPolicy policy;
    private final DeadlineQueue deadlines;
    private final SendQueue sendQueue;
    private final Hedger hedger;
    private boolean isContinuationScheduled;
    private boolean isTickScheduled;
    private boolean isStopped;
    private volatile boolean anyReplicaReady;

    // Consecutive answers with one status for one attempt share a retry.
    private @Nullable Transmission openRetry;
    private long openRetryAttemptId;
    private Status openRetryStatus = Status.STATUS_UNSPECIFIED;

    Dispatcher(
            ClientOptions options,
            ReplicaSet.Order order,
            TaskScheduler scheduler,
            RandomGenerator random,
            List<? extends ReplicaChannel> channels,
            GuardedHandler handler,
            InFlightLimit inFlightLimit) {
        this.scheduler = scheduler;
        this.handler = handler;
        this.inFlightLimit = inFlightLimit;
        attemptTimeoutNanos = options.attemptTimeout().toNanos();
        deadlines = new DeadlineQueue(scheduler.getTimeNanos());
        shortages = new ShortageDetector(options.requestTimeout().toNanos(), scheduler.getTimeNanos());
        replicas = new ReplicaSet(options, order, scheduler, channels, this);
        policy = new RetryPolicy(options, replicas, shortages, random);
        sendQueue = new SendQueue(options, replicas, shortages, this::refuseCommands);
        hedger = new Hedger(replicas, shortages, policy, sendQueue);
    }

    /** Callable from any thread. */
    boolean isAnyReplicaReady() {
        return anyReplicaReady;
    }

    void submitBatch(PendingBatch batch) {
        // A handler can close the client while another thread flushes.
        if (isStopped) {
            failBatch(batch);
            return;
        }
        long nowNanos = scheduler.getTimeNanos();
        deadlines.addBatch(batch);
        var transmission = new Transmission(batch, /* mayHaveExecuted= */ false, 0, nowNanos);
        transmission.indexes.set(0, batch.getCommandCount());
        sendQueue.addTransmission(transmission, nowNanos);
        processDueWork(nowNanos);
        scheduleTick();
    }

    Runnable watchUnaryCall(ReplicaConnection replica, Runnable hedge) {
        replica.unaryHedges.add(hedge);
        scheduleTick();
        return () -> replica.unaryHedges.remove(hedge);
    }

    /** Maintains the streams until {@link #stopDispatching}, at a rate that costs an idle client next to nothing. */
    void runPoll() {
        if (!isStopped) {
            if (!isTickScheduled) {
                maintainStreams();
            }
            scheduler.scheduleTask(ReplicaConnection.POLL_INTERVAL_NANOS, this::runPoll);
        }
    }

    /** Gives every incomplete command its final status, and ends the timers. */
    void stopDispatching() {
        isStopped = true;
        deadlines.listBatches().forEach(this::failBatch);
        sendQueue.removeAllTransmissions();
    }

    private void scheduleTick() {
        if (!isTickScheduled && (!deadlines.isEmpty() || replicas.hasUnaryCalls())) {
            isTickScheduled = true;
            scheduler.scheduleTask(SilenceDetector.TICK_NANOS, this::runTick);
        }
    }

    private void runTick() {
        isTickScheduled = false;
        if (!isStopped) {
            maintainStreams();
            scheduleTick();
        }
    }

    private void maintainStreams() {
        long nowNanos = scheduler.getTimeNanos();
        for (ReplicaConnection replica : replicas.connections) {
            replica.maintainStream(
                    nowNanos, sendQueue.hasWaitingCommands(), shortages.getSilenceExtensionNanos(nowNanos));
            hedgeIfFaulty(replica, nowNanos);
            if (!shortages.hasShortage(nowNanos)) {
                long minAgeNanos =
                        replica.isBacklogged(nowNanos) ? computeEarlyHedgeNanos(replica) : attemptTimeoutNanos;
                hedger.hedgeAttempts(replica, minAgeNanos, nowNanos);
            } else if (replica.health.isReady()) {
                replica.sendDeliveryPingIfDue(nowNanos);
                hedger.hedgeAttempts(replica, computeEarlyHedgeNanos(replica), nowNanos);
            }
        }
        publishReadiness(nowNanos);
        processDueWork(nowNanos);
    }

    /** A hedge from a slow link must still commit elsewhere, so it starts earlier where that takes longer than attemptTimeout. */
    private long computeEarlyHedgeNanos(ReplicaConnection replica) {
        long excessNanos = Math.max(0, replica.getCommitLatencyNanos() - attemptTimeoutNanos);
        return attemptTimeoutNanos - Math.min(excessNanos, attemptTimeoutNanos / 4);
    }

    private void publishReadiness(long nowNanos) {
        anyReplicaReady = replicas.hasUsableReplica(nowNanos);
        if (connected.getCount() > 0 && replicas.isNearestReplicaKnown(nowNanos)) {
            connected.countDown();
        }
    }

    private void hedgeIfFaulty(ReplicaConnection replica, long nowNanos) {
        if (!replica.health.isReady() && replicas.hasReadyUntriedReplica(replica.bit)) {
            hedger.hedgeAttempts(replica, 0, nowNanos);
            replica.unaryHedges.forEach(scheduler::executeTask);
            replica.unaryHedges.clear();
        }
    }

    @Override
    public void onStreamClosed(ReplicaConnection replica) {
        long nowNanos = scheduler.getTimeNanos();
        hedger.hedgeAttempts(replica, 0, nowNanos);
        replica.attempts.removeSupersededAttempts();
        publishReadiness(nowNanos);
        processDueWork(nowNanos);
    }

    @Override
    public void onStreamReplaced(ReplicaConnection replica) {
        hedger.hedgeAttempts(replica, 0, scheduler.getTimeNanos());
    }

    @Override
    public void onResults(ReplicaConnection replica, ByteString message, boolean isCurrentStream) {
        try {
            results.decodeMessage(message);
        } catch (IOException exception) {
            replica.closeStream(exception.toString());
            return;
        }
        long nowNanos = scheduler.getTimeNanos();
        if (isCurrentStream) {
            replica.recordMessage(results.getState(), nowNanos);
        }
        if (results.getResultCount() > 0) {
            replica.answerRate.recordAnswers(results.getResultCount(), nowNanos);
            synchronized (handler) {
                handler.onGroupStart();
                handleAnswers(replica, nowNanos);
            }
            queueOpenRetry(nowNanos);
        }
        hedgeIfFaulty(replica, nowNanos);
        publishReadiness(nowNanos);
        processDueWork(nowNanos);
    }

    private void handleAnswers(ReplicaConnection replica, long nowNanos) {
        AttemptTable attempts = replica.attempts;
        int errorIndex = 0;
        Attempt attempt = null;
        long attemptId = -1;
        for (int i = 0; i < results.getResultCount(); i++) {
            Status status = results.getStatus(i);
            String error = status == Status.INVALID ? results.getError(errorIndex++) : "";
            long sequence = results.getSequence(i);
            if (attemptId != Attempt.decodeId(sequence)) {
                attemptId = Attempt.decodeId(sequence);
                attempt = attempts.findAttempt(attemptId);
                if (attempt != null) {
                    replica.recordDelivery(attempt.sentNanos, nowNanos);
                }
            }
            int position = Attempt.decodePosition(sequence);
            if (attempt != null && attempt.isUnanswered(position)) {
                attempt.markAnswered(position);
                if (attempt.isFullyAnswered()) {
                    attempts.removeAttempt(attemptId);
                }
                handleAnswer(attempt, attempt.indexes[position], i, error, nowNanos);
            }
        }
    }

    private void handleAnswer(Attempt attempt, int index, int resultIndex, String error, long nowNanos) {
        PendingBatch batch = attempt.batch;
        Status status = results.getStatus(resultIndex);
        long detail = results.getDetail(resultIndex);
        if (batch.isCompleted(index)) {
            return;
        }
        if ((status == Status.INVALID || status == Status.REQUEST_EXPIRED) && batch.hasOtherUnresolvedAttempt(index)) {
            // That holds only for this attempt: the other had another time, and perhaps other tokens and capacity.
            handleFailure(attempt, index, Status.NO_QUORUM, PendingBatch.LOCAL_RETRY_DELAY_MILLIS, nowNanos);
        } else if (Statuses.isExecuted(status)) {
            completeCommand(batch, index);
            handler.onExecuted(
                    batch.getTag(index), status, detail, results.getBody(resultIndex), batch.getAttemptCount(index));
        } else if (status != Status.INVALID) {
            handleFailure(attempt, index, status, detail, nowNanos);
        } else {
            completeCommand(batch, index);
            handler.onInvalid(batch.getTag(index), error, batch.getAttemptCount(index));
        }
    }

    private void handleFailure(Attempt attempt, int index, Status status, long retryDelayMillis, long nowNanos) {
        PendingBatch batch = attempt.batch;
        // Any other status, including one that a newer server added, leaves the attempt unresolved.
        if (Statuses.isRefused(status)) {
            batch.recordRefusal(index, status, retryDelayMillis);
        }
        if (status == Status.OVERLOADED) {
            shortages.recordShortage(status, nowNanos);
        }
        Transmission retry = openRetry;
        if (retry == null
                || openRetryAttemptId != attempt.id
                || openRetryStatus != status
                || retry.mayHaveExecuted != batch.isUnresolved(index)) {
            queueOpenRetry(nowNanos);
            retry = policy.createRetry(attempt, index, retryDelayMillis, nowNanos);
            openRetry = retry;
            openRetryAttemptId = attempt.id;
            openRetryStatus = status;
        }
        boolean mayRetry = policy.hasAttemptsLeft(batch, index) && !policy.isTooLate(retry, status, nowNanos);
        if (mayRetry && !attempt.isSuperseded(index)) {
            retry.indexes.set(index);
        } else if (!mayRetry && !batch.isUnresolved(index)) {
            failCommand(batch, index);
        }
    }

    private void queueOpenRetry(long nowNanos) {
        if (openRetry != null && !openRetry.indexes.isEmpty()) {
            sendQueue.addTransmission(openRetry, nowNanos);
        }
        openRetry = null;
    }

    /** Every event ends with this call, because the tick can be far behind in the event loop's task queue. */
    private void processDueWork(long nowNanos) {
        deadlines.expireBatches(nowNanos, this::failBatch);
        if (sendQueue.sendDueTransmissions(nowNanos) && !isContinuationScheduled) {
            isContinuationScheduled = true;
            scheduler.executeTask(() -> {
                isContinuationScheduled = false;
                processDueWork(scheduler.getTimeNanos());
            });
        }
    }

    private void refuseCommands(Transmission transmission, Status refusal) {
        synchronized (handler) {
            handler.onGroupStart();
            for (int index : transmission.getIncompleteIndexes()) {
                transmission.batch.recordLocalRefusal(index, refusal);
                failCommand(transmission.batch, index);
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
        String accessDenial = batch.getAttemptCount(index) == 0 ? replicas.findAccessDenial() : null;
        if (accessDenial != null) {
            handler.onAccessDenied(batch.getTag(index), accessDenial);
            return;
        }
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
            for (ReplicaConnection replica : replicas.connections) {
                batch.attemptIds.forEach(replica.attempts::removeAttempt);
            }
            inFlightLimit.releasePermits(batch.getCommandCount());
        }
    }
}
