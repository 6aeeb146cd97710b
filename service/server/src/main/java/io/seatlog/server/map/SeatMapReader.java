package io.seatlog.server.map;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.Status;
import io.grpc.StatusException;
import io.seatlog.api.GetSeatMapRequest;
import io.seatlog.api.PackedSeatMap;
import io.seatlog.command.LogStatus;
import io.seatlog.command.RestoreInProgressException;
import io.seatlog.seats.SeatInventory;
import io.seatlog.server.catalog.ReplicaStateClock;
import io.seatlog.server.catalog.StateClock;
import io.seatlog.server.connection.MemoryBudget;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import io.seatlog.server.feed.CursorCodec;
import io.seatlog.server.submission.InvalidInputException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Validates seat map requests, and serves them on one thread at a bounded rate. Thread-safe. */
public final class SeatMapReader implements AutoCloseable {
    /** A response then has 2 MB, which is within gRPC's default message limit. */
    static final int MAX_SEATS_PER_REQUEST = 8_000_000;

    static final int MAX_QUEUED_REQUESTS = 256;
    /** The responses leave on the event loops that also carry the commands. */
    private static final int MAX_BYTES_PER_SECOND = 128 << 20;

    /** Further maps are refused before the budget would close a connection in the middle of one. */
    static final long MAX_UNSENT_BYTES = MemoryBudget.RESPONSES.getLimitBytes() / 4 * 3;

    static final long MAX_UNSENT_BYTES_PER_CONNECTION = MAX_UNSENT_BYTES / 3;
    /** One connection then takes at most half of the queue. */
    private static final long MIN_RESERVED_BYTES = 2 * MAX_UNSENT_BYTES_PER_CONNECTION / MAX_QUEUED_REQUESTS;

    private final TransferLimiter unsentBytes =
            new TransferLimiter("a seat map", MAX_UNSENT_BYTES, MAX_UNSENT_BYTES_PER_CONNECTION);
    private final SeatInventory inventory;
    private final StateClock clock;
    private final CursorCodec cursors;
    private final SeatMapCache cache;
    private final RateLimiter byteLimiter = RateLimiter.create(MAX_BYTES_PER_SECOND);
    private final ExecutorService executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
            Thread.ofPlatform().daemon().name("seat-map").factory());

    /**
     * @param getWatermarkMicros the executed watermark of {@code inventory}, published by the executor thread
     * @param getTimeMicros the Unix time from which staleness is measured
     * @param getStatus returns null while the replica's status is unknown
     */
    public SeatMapReader(
            SeatInventory inventory,
            LongSupplier getWatermarkMicros,
            LongSupplier getTimeMicros,
            CursorCodec cursors,
            Supplier<@Nullable LogStatus> getStatus) {
        this(
                inventory,
                getWatermarkMicros,
                new ReplicaStateClock(getStatus, getWatermarkMicros, getTimeMicros),
                cursors);
    }

    public SeatMapReader(
            SeatInventory inventory, LongSupplier getWatermarkMicros, StateClock clock, CursorCodec cursors) {
        this.clock = clock;
        this.inventory = inventory;
        this.cursors = cursors;
        cache = new SeatMapCache(inventory, getWatermarkMicros, clock::findCompleteMillis);
    }

    /** Returns the staleness beyond which a map is refused. */
    long getDefaultBound() {
        return clock.getDefaultMaxStalenessMillis();
    }

    /** Returns the number of seats that {@code request} asks for. */
    private int checkRequest(GetSeatMapRequest request) throws InvalidInputException, StatusException {
        int firstSeat = request.getFirstSeat();
        int inventorySize = inventory.getSeatCount();
        if ((long) firstSeat + Math.max(1, request.getSeatCount()) > inventorySize && !clock.hasLatestEpoch()) {
            throw Status.UNAVAILABLE
                    .withDescription("this replica may not know the current seat_count")
                    .asException();
        }
        if (firstSeat < 0 || firstSeat >= inventorySize) {
            throw new InvalidInputException("first_seat", firstSeat, "a seat from 0 to " + (inventorySize - 1));
        }
        int seatCount = request.hasSeatCount() ? request.getSeatCount() : inventorySize - firstSeat;
        int maxSeatCount = Math.min(MAX_SEATS_PER_REQUEST, inventorySize - firstSeat);
        if (seatCount < 1 || seatCount > maxSeatCount) {
            throw new InvalidInputException("seat_count", seatCount, "1 to " + maxSeatCount);
        }
        return seatCount;
    }

    /** Returns a permit for the response, which the caller releases once it is sent. */
    TransferLimiter.Permit reserveResponse(GetSeatMapRequest request, @Nullable ResponseStream stream)
            throws InvalidInputException, StatusException {
        int byteCount = Math.ceilDiv(checkRequest(request), SeatMapCache.SEATS_PER_BYTE);
        TransferLimiter.Permit permit = unsentBytes.acquirePermit(stream, Math.max(byteCount, MIN_RESERVED_BYTES));
        if (permit == null) {
            throw Status.RESOURCE_EXHAUSTED
                    .withDescription("the seat map has its limit of " + MAX_UNSENT_BYTES + " unsent bytes, or of "
                            + MAX_UNSENT_BYTES_PER_CONNECTION + " on this connection")
                    .asException();
        }
        return permit;
    }

    /** The future fails with the gRPC status UNAVAILABLE or RESOURCE_EXHAUSTED. */
    CompletableFuture<PackedSeatMap> readSeatMap(GetSeatMapRequest request) throws InvalidInputException {
        int seatCount;
        try {
            seatCount = checkRequest(request);
            var _ = clock.readStateMillis();
        } catch (StatusException exception) {
            return CompletableFuture.failedFuture(exception);
        }
        if (executor.isShutdown()) {
            return createFailure(Status.UNAVAILABLE, "the replica is starting or stopping");
        }
        try {
            return CompletableFuture.supplyAsync(() -> buildSeatMap(request.getFirstSeat(), seatCount), executor);
        } catch (RejectedExecutionException _) {
            return createFailure(
                    Status.RESOURCE_EXHAUSTED, "the seat map has its limit of " + MAX_QUEUED_REQUESTS + " requests");
        }
    }

    private static CompletableFuture<PackedSeatMap> createFailure(Status status, String description) {
        return CompletableFuture.failedFuture(
                status.withDescription(description).asException());
    }

    private PackedSeatMap buildSeatMap(int firstSeat, int seatCount) {
        byteLimiter.acquire(Math.ceilDiv(seatCount, SeatMapCache.SEATS_PER_BYTE));
        SeatMapCache.Range range;
        long stalenessMillis;
        try {
            range = cache.readRange(firstSeat, seatCount, System.nanoTime());
            stalenessMillis = clock.checkStaleness(range.asOfMillis(), getDefaultBound());
        } catch (StatusException exception) {
            throw new CompletionException(exception);
        } catch (RestoreInProgressException exception) {
            throw new CompletionException(
                    Status.UNAVAILABLE.withDescription(exception.getMessage()).asException());
        }
        return PackedSeatMap.newBuilder()
                .setFirstSeat(firstSeat)
                .setSeatCount(seatCount)
                .setStates(range.states())
                .setAsOfMs(range.asOfMillis())
                .setStalenessMs(stalenessMillis)
                .setCursor(cursors.formatCursor(range.watermarkMicros()))
                .build();
    }

    /** Refuses new requests. The queued ones are still served. */
    @Override
    public void close() {
        executor.shutdown();
    }
}
