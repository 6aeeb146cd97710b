package io.seatlog.client;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Gives a {@link StreamingClient} the thread safety, the flushing and the futures that {@link SeatClient} documents.
 *
 * @param <C> the type of the streaming client
 * @param <T> what its handler passes to {@link #completeCall}
 */
final class CallTable<C extends StreamingClient, T> {
    private record PendingCall<T, R>(Function<T, R> convertResult, CompletableFuture<R> future) {
        void complete(T result) {
            future.complete(convertResult.apply(result));
        }
    }

    private static final Executor COMPLETION_EXECUTOR = ForkJoinPool.commonPool();

    final C client;

    private final Map<Long, PendingCall<T, ?>> pendingCalls = new ConcurrentHashMap<>();
    /** The other half of the request timeout is left to the command, which would otherwise end as unknown. */
    private final Duration capacityTimeout;

    private final T localRefusal;
    private final SeatReader reader;
    /** Guards the single-threaded methods of {@link #client} and {@link #reader}, and the fields below. */
    private final Object lock = new Object();

    private long nextTag;
    private boolean flushScheduled;
    private boolean closed;

    /** @param localRefusal the result of a call that finds no capacity */
    CallTable(ClientOptions options, T localRefusal, Function<CallTable<C, T>, C> createClient) {
        capacityTimeout = options.requestTimeout().dividedBy(2);
        this.localRefusal = localRefusal;
        client = createClient.apply(this);
        reader = new SeatReader(options, client.getCore(), client.getChannels(), client.getEventLoop());
    }

    /** @param submitWithTag submits the command to {@link #client} */
    <R> CompletableFuture<R> submitCall(UUID requestId, LongConsumer submitWithTag, Function<T, R> convertResult) {
        if (requestId.version() != 7) {
            return CompletableFuture.failedFuture(
                    new IllegalArgumentException("requestId must be a UUIDv7, got " + requestId));
        }
        var call = new PendingCall<>(convertResult, new CompletableFuture<R>());
        long startNanos = System.nanoTime();
        while (!trySubmit(call, submitWithTag, startNanos)) {
            if (!awaitCapacity(capacityTimeout.minusNanos(System.nanoTime() - startNanos))) {
                return CompletableFuture.completedFuture(convertResult.apply(localRefusal));
            }
        }
        return call.future();
    }

    <Q, R> CompletableFuture<R> startRead(MethodDescriptor<Q, R> method, Q request) {
        synchronized (lock) {
            checkOpen();
            // Unlike thenApplyAsync, whenCompleteAsync also passes a failure on through the executor.
            return reader.startRead(method, request).whenCompleteAsync((result, error) -> {}, COMPLETION_EXECUTOR);
        }
    }

    void completeCall(long tag, T result) {
        PendingCall<T, ?> call = Objects.requireNonNull(pendingCalls.remove(tag));
        COMPLETION_EXECUTOR.execute(() -> call.complete(result));
    }

    void failInvalidCall(long tag, String message) {
        failCall(tag, () -> new IllegalArgumentException(message));
    }

    void failDeniedCall(long tag, String message) {
        failCall(tag, () -> Status.UNAUTHENTICATED.withDescription(message).asRuntimeException());
    }

    void close() {
        synchronized (lock) {
            if (closed) {
                return;
            }
            closed = true;
        }
        reader.failAllReads();
        client.close();
    }

    private void failCall(long tag, Supplier<RuntimeException> createException) {
        PendingCall<T, ?> call = Objects.requireNonNull(pendingCalls.remove(tag));
        COMPLETION_EXECUTOR.execute(() -> call.future().completeExceptionally(createException.get()));
    }

    private boolean trySubmit(PendingCall<T, ?> call, LongConsumer submitWithTag, long startNanos) {
        synchronized (lock) {
            checkOpen();
            if (!client.hasCapacity()) {
                return false;
            }
            long tag = nextTag++;
            pendingCalls.put(tag, call);
            client.getCore().startTimeout(startNanos);
            submitWithTag.accept(tag);
            if (!flushScheduled) {
                flushScheduled = true;
                client.getEventLoop().execute(this::flushCommands);
            }
            return true;
        }
    }

    private void flushCommands() {
        synchronized (lock) {
            flushScheduled = false;
            if (!closed) {
                client.flush();
            }
        }
    }

    private boolean awaitCapacity(Duration timeout) {
        try {
            return !timeout.isNegative() && client.awaitCapacity(timeout);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("the client is closed");
        }
    }
}
