package io.seatlog.client;

import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.GetSeatMapRequest;
import io.seatlog.api.GetSeatRequest;
import io.seatlog.api.GetSeatsRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.Ownership;
import io.seatlog.api.Seat;
import io.seatlog.api.SeatHistoryGrpc;
import io.seatlog.api.SeatList;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.SeatMapsGrpc;
import io.seatlog.api.Status;
import io.seatlog.client.internal.PendingBatch;
import io.seatlog.client.internal.ReplicaSet;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;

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
    public static final int MAX_SEATS_PER_READ = 1024;

    private record Answer(Status status, long detail) {}

    private final CallTable<BatchClient, Answer> calls;

    /** Starts to connect to all endpoints and returns at once. Their order only decides between equally near ones. */
    public SeatClient(ClientOptions options) {
        calls = new CallTable<>(
                options,
                new Answer(Status.OVERLOADED, PendingBatch.LOCAL_RETRY_DELAY_MILLIS),
                table -> new BatchClient(options, new FutureCompleter(table), ReplicaSet.Order.MEASURED_ROUND_TRIP));
    }

    /**
     * Waits until the round trips are measured and a replica is ready. Calls made earlier work too.
     *
     * @return false if no replica is ready after {@code timeout}
     */
    public boolean awaitConnected(Duration timeout) throws InterruptedException {
        return calls.client.awaitConnected(timeout);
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
        int[] seats = command.seats().stream().mapToInt(Integer::intValue).toArray();
        long ttlMillis = TimeUnit.MILLISECONDS.convert(command.ttl());
        return calls.submitCall(
                requestId,
                tag -> calls.client.submit(
                        tag,
                        requestId.getMostSignificantBits(),
                        requestId.getLeastSignificantBits(),
                        command.operation(),
                        seats,
                        seats.length,
                        command.owner(),
                        ttlMillis),
                answer -> createResult(requestId, command.operation(), answer));
    }

    /**
     * Reads a seat linearizably. If no replica answers, or 10,000 reads are in flight already, the future fails with an
     * {@link io.grpc.StatusRuntimeException}. A retry is always safe.
     */
    public CompletableFuture<Seat> getSeat(int seat) {
        return calls.startRead(
                SeatLogGrpc.getGetSeatMethod(),
                GetSeatRequest.newBuilder().setSeat(seat).build());
    }

    /** Reads up to {@link #MAX_SEATS_PER_READ} seats in one call, each like {@link #getSeat}, and returns them in that order. */
    public CompletableFuture<List<Seat>> getSeats(List<Integer> seats) {
        return calls.startRead(
                        SeatLogGrpc.getGetSeatsMethod(),
                        GetSeatsRequest.newBuilder().addAllSeats(seats).build())
                .thenApply(SeatList::getSeatsList);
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

    /**
     * Returns who had a numbered seat, or a seat of an event, at a time, and by which request. The future fails like that
     * of {@link #getSeat}, or with OUT_OF_RANGE if the seat's last change before that time is no longer retained.
     */
    public CompletableFuture<Ownership> getOwnership(GetOwnershipRequest request) {
        return calls.startRead(SeatHistoryGrpc.getGetOwnershipMethod(), request);
    }

    private CompletableFuture<SeatMap> readSeatMap(GetSeatMapRequest.Builder request) {
        return calls.startRead(SeatMapsGrpc.getGetSeatMapMethod(), request.build())
                .thenApply(SeatMap::new);
    }

    /** Closes the connections without waiting. Incomplete commands end as unknown, or as refused if never sent. */
    @Override
    public void close() {
        calls.close();
    }

    private static SeatResult createResult(UUID requestId, Operation operation, Answer answer) {
        if (Statuses.isRefused(answer.status())) {
            return new SeatResult.Refused(requestId, answer.status(), Duration.ofMillis(answer.detail()));
        }
        if (Statuses.isRequestIdUnusable(answer.status())) {
            return new SeatResult.Unknown(requestId, answer.status());
        }
        if (!Statuses.isExecuted(answer.status())) {
            return new SeatResult.Unknown(requestId);
        }
        return Statuses.createExecutedResult(requestId, operation, answer.status(), answer.detail());
    }

    private record FutureCompleter(CallTable<?, Answer> calls) implements ResultHandler {
        @Override
        public void onResult(long tag, Status status, long detail, int attemptCount) {
            calls.completeCall(tag, new Answer(status, detail));
        }

        @Override
        public void onInvalid(long tag, String message, int attemptCount) {
            calls.failInvalidCall(tag, message);
        }

        @Override
        public void onAccessDenied(long tag, String message) {
            calls.failDeniedCall(tag, message);
        }
    }
}
