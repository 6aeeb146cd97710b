package io.seatlog.server.submission;

import io.seatlog.api.Result;
import io.seatlog.api.Seat;
import io.seatlog.api.SeatState;
import io.seatlog.api.Status;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Results;
import io.seatlog.seats.SeatResult;

/** Maps the results of commands on numbered seats to those of the API. */
public final class ResultDecoder extends OutcomeDecoder {
    private final SeatResult seatResult = new SeatResult();

    @Override
    public ResultDecoder decodeEntry(Results results, int entry) {
        super.decodeEntry(results, entry);
        return this;
    }

    @Override
    protected Status decodeResult(ByteReader result) {
        return switch (seatResult.decode(result).getStatus()) {
            case OK -> Status.OK;
            case SEAT_UNAVAILABLE -> Status.SEAT_UNAVAILABLE;
            case NOT_HELD -> Status.NOT_HELD;
            case ALREADY_PURCHASED -> Status.ALREADY_PURCHASED;
            case NOT_PURCHASED -> Status.NOT_PURCHASED;
            case INVALID -> throw new IllegalStateException("the inventory rejected a command that passed validation");
        };
    }

    /** Returns the expiry or the failed seat, whichever the status has, or 0. */
    @Override
    protected long getResultDetail() {
        return switch (getStatus()) {
            case OK -> seatResult.getExpiresAtMillis();
            case SEAT_UNAVAILABLE, NOT_HELD, NOT_PURCHASED -> seatResult.getFailedSeat();
            default -> 0;
        };
    }

    Result buildResult(String requestId) {
        var result = Result.newBuilder().setRequestId(requestId).setStatus(getStatus());
        long detail = getDetail();
        switch (getStatus()) {
            case SEAT_UNAVAILABLE, NOT_HELD, NOT_PURCHASED -> result.setFailedSeat((int) detail);
            case OVERLOADED, NO_QUORUM -> result.setRetryAfterMs((int) detail);
            default -> {
                if (detail != 0) {
                    result.setExpiresAtMs(detail);
                }
            }
        }
        return result.build();
    }

    /** Requires that the entry is a read with the status OK. */
    Seat buildSeat(int seatNumber) {
        var seat = Seat.newBuilder().setSeat(seatNumber);
        switch (seatResult.getState()) {
            case FREE -> seat.setState(SeatState.FREE);
            case HELD ->
                seat.setState(SeatState.HELD).setOwner(seatResult.getOwner()).setExpiresAtMs(getDetail());
            case SOLD -> seat.setState(SeatState.SOLD).setOwner(seatResult.getOwner());
        }
        return seat.build();
    }

    /** Returns the result of a command that the front end refuses without submitting it. */
    public static Result createOverloadedResult(String requestId) {
        return Result.newBuilder()
                .setRequestId(requestId)
                .setStatus(Status.OVERLOADED)
                .setRetryAfterMs(OVERLOADED_RETRY_MILLIS)
                .build();
    }
}
