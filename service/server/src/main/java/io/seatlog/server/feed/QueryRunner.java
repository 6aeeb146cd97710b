package io.seatlog.server.feed;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers single requests on the feed's threads, since they may read files. Thread-safe. */
final class QueryRunner {
    private static final int MAX_QUERY_COUNT = 64;
    private static final long POLL_INTERVAL_MILLIS = 20;

    interface Query<T> {
        /** Returns null to be called again shortly. */
        @Nullable
        T pollAnswer() throws StatusException;
    }

    private final ScheduledExecutorService executor;
    private final TransferLimiter limiter = new TransferLimiter("changes", MAX_QUERY_COUNT, MAX_QUERY_COUNT);

    QueryRunner(ScheduledExecutorService executor) {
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
        executor.execute(() -> pollQuery(query, answer));
        return answer;
    }

    private <T> void pollQuery(Query<T> query, CompletableFuture<T> answer) {
        try {
            T value = query.pollAnswer();
            if (value != null) {
                answer.complete(value);
            } else {
                var _ = executor.schedule(() -> pollQuery(query, answer), POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            }
        } catch (StatusException | RuntimeException exception) {
            answer.completeExceptionally(exception);
        }
    }
}
