package io.seatlog.server.grpc;

import io.netty.util.concurrent.FastThreadLocal;
import io.seatlog.api.GetSeatsRequest;
import io.seatlog.api.Result;
import io.seatlog.api.Seat;
import io.seatlog.api.SeatList;
import io.seatlog.api.Status;
import io.seatlog.server.submission.Dispatcher;
import io.seatlog.server.submission.InvalidInputException;
import io.seatlog.server.submission.ResultDecoder;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Collects the reads of one {@code GetSeats} call. Confined to the dispatcher's event loop. */
final class SeatListReader {
    private static final int MAX_SEAT_COUNT = 1024;

    /**
     * An event loop needs about 1 microsecond for each seat and as much for its result, and serves nobody else meanwhile. At a
     * round trip of 200 ms, this many keep it busy.
     */
    private static final int MAX_OPEN_READ_COUNT = 128 * MAX_SEAT_COUNT;

    /** Such a list costs little more than any other call, and must not be refused because of another caller's burst. */
    private static final int MAX_SHORT_LIST_SEAT_COUNT = 16;

    private static final FastThreadLocal<AtomicInteger> OPEN_READ_COUNT = new FastThreadLocal<>() {
        @Override
        protected AtomicInteger initialValue() {
            return new AtomicInteger();
        }
    };

    private final AtomicInteger openReadCount = OPEN_READ_COUNT.get();
    private final CompletableFuture<SeatList> response = new CompletableFuture<>();
    private final Seat[] seats;
    private int answeredCount;

    private SeatListReader(int seatCount) {
        seats = new Seat[seatCount];
    }

    static CompletableFuture<SeatList> readSeats(Dispatcher dispatcher, GetSeatsRequest request)
            throws InvalidInputException {
        int seatCount = request.getSeatsCount();
        if (seatCount < 1 || seatCount > MAX_SEAT_COUNT) {
            throw new InvalidInputException("seats", "has " + seatCount + " elements; expected 1 to " + MAX_SEAT_COUNT);
        }
        if (seatCount > MAX_SHORT_LIST_SEAT_COUNT && OPEN_READ_COUNT.get().get() + seatCount > MAX_OPEN_READ_COUNT) {
            dispatcher.recordRefusals(seatCount);
            return CompletableFuture.failedFuture(
                    UnaryCalls.createReadFailure(Status.OVERLOADED, ResultDecoder.OVERLOADED_RETRY_MILLIS));
        }
        var reader = new SeatListReader(seatCount);
        for (int index = 0; index < seatCount; index++) {
            int seatIndex = index;
            dispatcher.readSeat(request.getSeats(index), seat -> reader.addSeat(seatIndex, seat), reader::failCall);
            reader.openReadCount.incrementAndGet();
        }
        return reader.response;
    }

    private void addSeat(int index, Seat seat) {
        openReadCount.decrementAndGet();
        seats[index] = seat;
        if (++answeredCount == seats.length) {
            response.complete(
                    SeatList.newBuilder().addAllSeats(Arrays.asList(seats)).build());
        }
    }

    private void failCall(Result failure) {
        openReadCount.decrementAndGet();
        if (!response.isDone()) {
            response.completeExceptionally(
                    UnaryCalls.createReadFailure(failure.getStatus(), failure.getRetryAfterMs()));
        }
    }
}
