package io.seatlog.replica;

import io.seatlog.command.Batch;
import io.seatlog.command.ByteReader;
import io.seatlog.command.CommandLog;
import io.seatlog.command.FutureRequestId;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Submits one request until it has executed, its timeout has passed or the replica has stopped, one attempt at a time. */
final class RetryingCall {
    private static final long MIN_BACKOFF_MILLIS = 20;
    private static final long MAX_BACKOFF_MILLIS = 500;

    private final CommandLog log;
    private final PendingSubmissions submissions;
    private final Batch batch;
    private final long deadlineNanos;
    private final CompletableFuture<Reply> future = new CompletableFuture<>();
    private long backoffMillis = MIN_BACKOFF_MILLIS;
    private boolean mayExecute;

    private RetryingCall(CommandLog log, PendingSubmissions submissions, Request request, Duration timeout) {
        this.log = log;
        this.submissions = submissions;
        batch = request.encodeBatch();
        deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
    }

    static CompletableFuture<Reply> startCall(
            CommandLog log, PendingSubmissions submissions, Request request, Duration timeout) {
        var call = new RetryingCall(log, submissions, request, timeout);
        call.submitAttempt();
        return call.future;
    }

    private void submitAttempt() {
        log.submit(batch, this::handleResults);
    }

    private void handleResults(Results results) {
        Outcome outcome = results.getOutcome(0);
        ByteReader result = results.readResult(0, new ByteReader());
        switch (outcome) {
            case EXECUTED, DUPLICATE, REQUEST_ID_CONFLICT, REQUEST_EXPIRED ->
                completeCall(new Reply(outcome, result.readBytes(result.getRemaining())));
            case OVERLOADED, NO_QUORUM, OUTCOME_UNKNOWN -> retryAttempt(outcome);
            case REQUEST_ID_IN_FUTURE -> {
                if (mayExecute) {
                    retryAttempt(outcome);
                } else {
                    failCall(
                            "request.id " + FutureRequestId.decodeResult(result).describeProblem());
                }
            }
        }
    }

    private void retryAttempt(Outcome outcome) {
        mayExecute |= outcome == Outcome.OUTCOME_UNKNOWN;
        long delayMillis = ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        if (!submissions.isAborted()
                && deadlineNanos - System.nanoTime() > TimeUnit.MILLISECONDS.toNanos(delayMillis)) {
            submissions.scheduleRetry(delayMillis, this::submitAttempt);
        } else {
            completeCall(new Reply(mayExecute ? Outcome.OUTCOME_UNKNOWN : outcome, new byte[0]));
        }
    }

    /** The caller's dependent actions must not run on the protocol thread. */
    private void completeCall(Reply reply) {
        var _ = future.completeAsync(() -> reply);
    }

    private void failCall(String message) {
        var _ = future.completeAsync(() -> {
            throw new IllegalArgumentException(message);
        });
    }
}
