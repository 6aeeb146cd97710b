package io.seatlog.server.catalog;

import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.server.submission.InvalidInputException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Runs stale reads off the event loops, and refuses those that its threads cannot start soon. Idle threads end. Thread-safe. */
final class ReadPool {
    static final int MAX_QUEUED_COUNT = 1_024;
    static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    interface Task<T> {
        CompletableFuture<T> runTask() throws InvalidInputException, StatusException;
    }

    private final ThreadPoolExecutor executor;
    private final LongSupplier readNanos;

    ReadPool(String threadName, int threadCount, LongSupplier readNanos) {
        this.readNanos = readNanos;
        executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                10,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_COUNT),
                Thread.ofPlatform().daemon().name(threadName, 0).factory());
        executor.allowCoreThreadTimeOut(true);
    }

    <T> CompletableFuture<T> submitTask(Task<T> task) {
        long deadlineNanos = readNanos.getAsLong() + MAX_WAIT_NANOS;
        var started = new CompletableFuture<CompletableFuture<T>>();
        try {
            executor.execute(() -> {
                try {
                    started.complete(readNanos.getAsLong() - deadlineNanos > 0 ? createRefusal() : task.runTask());
                } catch (InvalidInputException | StatusException | RuntimeException exception) {
                    started.completeExceptionally(exception);
                }
            });
        } catch (RejectedExecutionException _) {
            return createRefusal();
        }
        return started.thenCompose(result -> result);
    }

    private static <T> CompletableFuture<T> createRefusal() {
        return CompletableFuture.failedFuture(new ReadRefusal(Status.RESOURCE_EXHAUSTED, "OVERLOADED"));
    }
}
