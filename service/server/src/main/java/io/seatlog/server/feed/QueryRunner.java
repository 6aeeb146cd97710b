package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Answers single requests on the feed's threads, since they may read files. Thread-safe. */
final class QueryRunner {
    private static final int MAX_QUERY_COUNT = 64;
    private static final long POLL_INTERVAL_MILLIS = 20;
    private static final long MAX_QUEUED_MILLIS = 10_000;
    private static final long MAX_POLL_MILLIS = 60_000;
    private static final Status QUEUE_TIMEOUT = Status.RESOURCE_EXHAUSTED.withDescription(
            "no thread of the change feed was free for " + MAX_QUEUED_MILLIS + " ms");
    private static final Status POLL_TIMEOUT =
            Status.UNAVAILABLE.withDescription("reading this replica's feed has taken over " + MAX_POLL_MILLIS + " ms");

    interface Query<T> {
        /** Returns null to be called again shortly. */
        @Nullable
        T pollAnswer() throws StatusException;
    }

    private final Executor executor;
    private final ScheduledExecutorService timer;
    private final TransferLimiter limiter = new TransferLimiter("changes", MAX_QUERY_COUNT, MAX_QUERY_COUNT);

    /** @param timer runs no query, so it can end those that a disk blocks */
    QueryRunner(Executor executor, ScheduledExecutorService timer) {
        this.timer = timer;
        this.executor = executor;
    }

    /** The caller releases the permit once it has sent the answer. */
    TransferLimiter.Permit acquirePermit(@Nullable ResponseStream stream) throws StatusException {
        TransferLimiter.Permit permit = limiter.acquirePermit(stream, 1);
        if (permit == null) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("the change feed has its limit of " + MAX_QUERY_COUNT + " open requests")
                    .asException();
        }
        return permit;
    }

    <T> CompletableFuture<T> runQuery(Query<T> query) {
        var answer = new CompletableFuture<T>();
        submitPoll(query, answer);
        return answer;
    }

    private <T> void submitPoll(Query<T> query, CompletableFuture<T> answer) {
        // A task that stays in the queue of blocked threads then keeps no query.
        var queued = new AtomicReference<@Nullable Query<T>>(query);
        Future<?> timeout = timer.schedule(
                () -> {
                    if (queued.getAndSet(null) != null) {
                        answer.completeExceptionally(QUEUE_TIMEOUT.asException());
                    }
                },
                MAX_QUEUED_MILLIS,
                TimeUnit.MILLISECONDS);
        executor.execute(() -> {
            timeout.cancel(false);
            Query<T> started = queued.getAndSet(null);
            if (started != null) {
                pollQuery(started, answer);
            }
        });
    }

    private <T> void pollQuery(Query<T> query, CompletableFuture<T> answer) {
        Future<?> timeout = timer.schedule(
                () -> answer.completeExceptionally(POLL_TIMEOUT.asException()), MAX_POLL_MILLIS, TimeUnit.MILLISECONDS);
        try {
            T value = query.pollAnswer();
            if (value != null) {
                answer.complete(value);
            } else {
                var _ = timer.schedule(() -> submitPoll(query, answer), POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            }
        } catch (StatusException | RuntimeException exception) {
            answer.completeExceptionally(exception);
        } finally {
            timeout.cancel(false);
        }
    }
}
