package io.seatlog.client;

import io.grpc.MethodDescriptor;
import io.seatlog.api.GetSeatMapRequest;
import io.seatlog.api.GetSeatRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.Seat;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.SeatMapsGrpc;
import io.seatlog.api.Status;
import io.seatlog.client.internal.PendingBatch;
import io.seatlog.client.internal.ReplicaSet;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The client for applications. It is thread-safe; share one per process.
 *
 * <p>Commands go to the live replica with the shortest measured round trip, and fail over under the same request ID. A
 * command is sent at once, together with any others that arrived while the I/O thread was busy. Commands that are in
 * flight together may execute in any order.
 *
 * <p>At {@link ClientOptions#maxInFlight}, a call blocks until there is capacity. If there is none within half of
 * {@link ClientOptions#requestTimeout}, or the thread is interrupted, the result is {@link SeatResult.Refused}. The wait
 * counts against that timeout.
 *
 * <p>Futures complete on the common {@link ForkJoinPool}, never on the I/O thread. For invalid input they fail with an
 * {@link IllegalArgumentException} that names the field and the value, and for wrong credentials with an {@link
 * io.grpc.StatusRuntimeException} with the code UNAUTHENTICATED. Cancelling a future does not stop its command.
 */
public final class SeatClient implements AutoCloseable {
    private record PendingCall(UUID requestId, Operation operation, CompletableFuture<SeatResult> future) {}

    private static final Executor COMPLETION_EXECUTOR = ForkJoinPool.commonPool();

    private final Map<Long, PendingCall> pendingCalls = new ConcurrentHashMap<>();
    /** The other half of the request timeout is left to the command, which would otherwise end as unknown. */
    private final Duration capacityTimeout;

    private final BatchClient batchClient;
    private final SeatReader reader;
    /** Guards the single-threaded methods of {@link #batchClient} and {@link #reader}, and the fields below. */
    private final Object lock = new Object();

    private long nextTag;
    private boolean flushScheduled;
    private boolean closed;

    /** Starts to connect to all endpoints and returns at once. Their order only decides between equally near ones. */
    public SeatClient(ClientOptions options) {
        capacityTimeout = options.requestTimeout().dividedBy(2);
        batchClient = new BatchClient(options, new FutureCompleter(), ReplicaSet.Order.MEASURED_ROUND_TRIP);
        reader = new SeatReader(options, batchClient.getCore(), batchClient.getChannels(), batchClient.getEventLoop());
    }

    /**
     * Waits until the round trips are measured and a replica is ready. Calls made earlier work too.
     *
     * @return false if no replica is ready after {@code timeout}
     */
    public boolean awaitConnected(Duration timeout) throws InterruptedException {
        return batchClient.awaitConnected(timeout);
    }

    /**
     * Holds {@code seats}, if each is free or its hold has expired. The hold lasts at least {@code ttl} from this call, not
     * from its result, so check {@link SeatResult.Executed#isExpired}.
     */
    public CompletableFuture<SeatResult> hold(long owner, Duration ttl, int... seats) {
        return submit(SeatCommand.hold(owner, ttl, seats));
    }

    /** Frees {@code seats}, if {@code owner} holds them all. */
    public CompletableFuture<SeatResult> release(long owner, int... seats) {
        return submit(SeatCommand.release(owner, seats));
    }

    /** Sells {@code seats} to {@code owner}, who must hold them all. */
    public CompletableFuture<SeatResult> purchase(long owner, int... seats) {
        return submit(SeatCommand.purchase(owner, seats));
    }

    /** Makes the hold of {@code owner} on {@code seats} last for at least {@code ttl} from this call. */
    public CompletableFuture<SeatResult> extend(long owner, Duration ttl, int... seats) {
        return submit(SeatCommand.extend(owner, ttl, seats));
    }

    /** Frees {@code seats}, if {@code owner} has purchased them all. */
    public CompletableFuture<SeatResult> refund(long owner, int... seats) {
        return submit(SeatCommand.refund(owner, seats));
    }

    /** Runs {@code command} under a new request ID. */
    public CompletableFuture<SeatResult> submit(SeatCommand command) {
        return submit(RequestIds.createRequestId(), command);
    }

    /**
     * Runs {@code command} at most once per {@code requestId}. To survive a restart of the application, save an ID from
     * {@link RequestIds#createRequestId} before this call, and repeat the call with it afterwards.
     *
     * @throws IllegalStateException if the client is closed
     */
    public CompletableFuture<SeatResult> submit(UUID requestId, SeatCommand command) {
        if (requestId.version() != 7) {
            return CompletableFuture.failedFuture(
                    new IllegalArgumentException("requestId must be a UUIDv7, got " + requestId));
        }
        PendingCall call = new PendingCall(requestId, command.operation(), new CompletableFuture<>());
        int[] seats = command.seats().stream().mapToInt(Integer::intValue).toArray();
        long ttlMillis = TimeUnit.MILLISECONDS.convert(command.ttl());
        long startNanos = System.nanoTime();
        while (!trySubmit(call, seats, command.owner(), ttlMillis, startNanos)) {
            if (!awaitCapacity(capacityTimeout.minusNanos(System.nanoTime() - startNanos))) {
                return CompletableFuture.completedFuture(
                        createResult(call, Status.OVERLOADED, PendingBatch.LOCAL_RETRY_DELAY_MILLIS));
            }
        }
        return call.future();
    }

    /**
     * Reads a seat linearizably. If no replica answers, or 10,000 reads are in flight already, the future fails with an
     * {@link io.grpc.StatusRuntimeException}. A retry is always safe.
     */
    public CompletableFuture<Seat> getSeat(int seat) {
        return startRead(
                SeatLogGrpc.getGetSeatMethod(),
                GetSeatRequest.newBuilder().setSeat(seat).build());
    }

    /**
     * Reads the states of up to 8,000,000 seats from the nearest replica's own state, which may be stale. The future
     * fails like that of {@link #getSeat}.
     */
    public CompletableFuture<SeatMap> getSeatMap(int firstSeat, int seatCount) {
        return readSeatMap(
                GetSeatMapRequest.newBuilder().setFirstSeat(firstSeat).setSeatCount(seatCount));
    }

    /** Like {@link #getSeatMap(int, int)}, for all seats from {@code firstSeat} on. */
    public CompletableFuture<SeatMap> getSeatMap(int firstSeat) {
        return readSeatMap(GetSeatMapRequest.newBuilder().setFirstSeat(firstSeat));
    }

    private CompletableFuture<SeatMap> readSeatMap(GetSeatMapRequest.Builder request) {
        return startRead(SeatMapsGrpc.getGetSeatMapMethod(), request.build()).thenApply(SeatMap::new);
    }

    private <Q, R> CompletableFuture<R> startRead(MethodDescriptor<Q, R> method, Q request) {
        synchronized (lock) {
            checkOpen();
            // Unlike thenApplyAsync, whenCompleteAsync also passes a failure on through the executor.
            return reader.startRead(method, request).whenCompleteAsync((result, error) -> {}, COMPLETION_EXECUTOR);
        }
    }

    /** Closes the connections without waiting. Incomplete commands end as unknown, or as refused if never sent. */
    @Override
    public void close() {
        synchronized (lock) {
            if (closed) {
                return;
            }
            closed = true;
        }
        reader.failAllReads();
        batchClient.close();
    }

    private boolean trySubmit(PendingCall call, int[] seats, long owner, long ttlMillis, long startNanos) {
        synchronized (lock) {
            checkOpen();
            if (!batchClient.hasCapacity()) {
                return false;
            }
            long tag = nextTag++;
            pendingCalls.put(tag, call);
            batchClient.getCore().startTimeout(startNanos);
            batchClient.submit(
                    tag,
                    call.requestId().getMostSignificantBits(),
                    call.requestId().getLeastSignificantBits(),
                    call.operation(),
                    seats,
                    seats.length,
                    owner,
                    ttlMillis);
            if (!flushScheduled) {
                flushScheduled = true;
                batchClient.getEventLoop().execute(this::flushCommands);
            }
            return true;
        }
    }

    private void flushCommands() {
        synchronized (lock) {
            flushScheduled = false;
            if (!closed) {
                batchClient.flush();
            }
        }
    }

    private boolean awaitCapacity(Duration timeout) {
        try {
            return !timeout.isNegative() && batchClient.awaitCapacity(timeout);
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

    private static SeatResult createResult(PendingCall call, Status status, long detail) {
        if (Statuses.isRefused(status)) {
            return new SeatResult.Refused(call.requestId(), status, Duration.ofMillis(detail));
        }
        if (!Statuses.isExecuted(status)) {
            return new SeatResult.Unknown(call.requestId());
        }
        return Statuses.createExecutedResult(call.requestId(), call.operation(), status, detail);
    }

    private final class FutureCompleter implements ResultHandler {
        @Override
        public void onResult(long tag, Status status, long detail, int attemptCount) {
            PendingCall call = Objects.requireNonNull(pendingCalls.remove(tag));
            COMPLETION_EXECUTOR.execute(() -> call.future().complete(createResult(call, status, detail)));
        }

        @Override
        public void onInvalid(long tag, String message, int attemptCount) {
            failCall(tag, () -> new IllegalArgumentException(message));
        }

        @Override
        public void onAccessDenied(long tag, String message) {
            failCall(
                    tag,
                    () -> io.grpc.Status.UNAUTHENTICATED
                            .withDescription(message)
                            .asRuntimeException());
        }

        private void failCall(long tag, Supplier<RuntimeException> createException) {
            PendingCall call = Objects.requireNonNull(pendingCalls.remove(tag));
            COMPLETION_EXECUTOR.execute(() -> call.future().completeExceptionally(createException.get()));
        }
    }
}
