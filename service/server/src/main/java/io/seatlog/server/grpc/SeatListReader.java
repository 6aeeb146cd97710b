package io.seatlog.server.grpc;

import io.seatlog.api.GetSeatsRequest;
import io.seatlog.api.Result;
import io.seatlog.api.Seat;
import io.seatlog.api.SeatList;
import io.seatlog.server.submission.Dispatcher;
import io.seatlog.server.submission.InvalidInputException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Collects the reads of one {@code GetSeats} call. Confined to the dispatcher's event loop. */
final class SeatListReader {
    private static final int MAX_SEAT_COUNT = 1024;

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
        var reader = new SeatListReader(seatCount);
        for (int index = 0; index < seatCount; index++) {
            int seatIndex = index;
            dispatcher.readSeat(request.getSeats(index), seat -> reader.addSeat(seatIndex, seat), reader::failCall);
        }
        return reader.response;
    }

    private void addSeat(int index, Seat seat) {
        seats[index] = seat;
        if (++answeredCount == seats.length) {
            response.complete(
                    SeatList.newBuilder().addAllSeats(Arrays.asList(seats)).build());
        }
    }

    private void failCall(Result failure) {
        if (!response.isDone()) {
            response.completeExceptionally(
                    UnaryCalls.createReadFailure(failure.getStatus(), failure.getRetryAfterMs()));
        }
    }
}
