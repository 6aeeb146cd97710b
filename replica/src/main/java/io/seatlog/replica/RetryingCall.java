package io.seatlog.replica;

import io.seatlog.command.Batch;
import io.seatlog.command.ByteReader;
import io.seatlog.command.CommandLog;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Submits one request until it has executed or its timeout has passed. One attempt is outstanding at a time. */
final class RetryingCall {
    private static final long MIN_BACKOFF_MILLIS = 20;
    private static final long MAX_BACKOFF_MILLIS = 500;

    private final CommandLog log;
    private final Batch batch;
    private final long deadlineNanos;
    private final CompletableFuture<Reply> future = new CompletableFuture<>();
    private long backoffMillis = MIN_BACKOFF_MILLIS;
    private boolean mayExecute;

    private RetryingCall(CommandLog log, Request request, Duration timeout) {
        this.log = log;
        batch = request.encodeBatch();
        deadlineNanos = System.nanoTime() + TimeUnit.NANOSECONDS.convert(timeout);
    }

    static CompletableFuture<Reply> startCall(CommandLog log, Request request, Duration timeout) {
        var call = new RetryingCall(log, request, timeout);
        call.submitAttempt();
        return call.future;
    }

    private void submitAttempt() {
        log.submit(batch, this::handleResults);
    }

    private void handleResults(Results results) {
        Outcome outcome = results.getOutcome(0);
        if (outcome != Outcome.OVERLOADED && outcome != Outcome.NO_QUORUM && outcome != Outcome.OUTCOME_UNKNOWN) {
            ByteReader reader = results.readResult(0, new ByteReader());
            completeCall(new Reply(outcome, reader.readBytes(reader.getRemaining())));
            return;
        }
        mayExecute |= outcome == Outcome.OUTCOME_UNKNOWN;
        long delayMillis = ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
        if (deadlineNanos - System.nanoTime() > TimeUnit.MILLISECONDS.toNanos(delayMillis)) {
            CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS)
                    .execute(this::submitAttempt);
        } else {
            completeCall(new Reply(mayExecute ? Outcome.OUTCOME_UNKNOWN : outcome, new byte[0]));
        }
    }

    /** The caller's dependent actions must not run on the protocol thread. */
    private void completeCall(Reply reply) {
        var _ = future.completeAsync(() -> reply);
    }
}
