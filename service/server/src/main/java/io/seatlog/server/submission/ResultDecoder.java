package io.seatlog.server.submission;

import io.seatlog.api.Result;
import io.seatlog.api.Seat;
import io.seatlog.api.SeatState;
import io.seatlog.api.Status;
import io.seatlog.command.ByteReader;
import io.seatlog.command.FutureRequestId;
import io.seatlog.command.Results;
import io.seatlog.seats.SeatResult;
import org.jspecify.annotations.Nullable;

/** Maps the log's results to those of the API, one entry at a time. Reusable, and not thread-safe. */
public final class ResultDecoder {
    // Admission capacity returns as commands execute; a quorum takes several round trips to return.
    public static final int OVERLOADED_RETRY_MILLIS = 100;
    private static final int NO_QUORUM_RETRY_MILLIS = 500;

    private final ByteReader reader = new ByteReader();
    private final SeatResult seatResult = new SeatResult();
    private Status status = Status.STATUS_UNSPECIFIED;
    private FutureRequestId futureRequestId = new FutureRequestId(0, 0);

    public ResultDecoder decodeEntry(Results results, int entry) {
        status = switch (results.getOutcome(entry)) {
            case EXECUTED, DUPLICATE -> decodeStatus(results.readResult(entry, reader));
            case REQUEST_ID_CONFLICT -> Status.REQUEST_ID_CONFLICT;
            case REQUEST_EXPIRED -> Status.REQUEST_EXPIRED;
            case OVERLOADED -> Status.OVERLOADED;
            case NO_QUORUM -> Status.NO_QUORUM;
            case OUTCOME_UNKNOWN -> Status.OUTCOME_UNKNOWN;
            case REQUEST_ID_IN_FUTURE -> {
                futureRequestId = FutureRequestId.decodeResult(results.readResult(entry, reader));
                yield Status.INVALID;
            }
        };
        return this;
    }

    private Status decodeStatus(ByteReader result) {
        return switch (seatResult.decode(result).getStatus()) {
            case OK -> Status.OK;
            case SEAT_UNAVAILABLE -> Status.SEAT_UNAVAILABLE;
            case NOT_HELD -> Status.NOT_HELD;
            case ALREADY_PURCHASED -> Status.ALREADY_PURCHASED;
            case NOT_PURCHASED -> Status.NOT_PURCHASED;
            case INVALID -> throw new IllegalStateException("the inventory rejected a command that passed validation");
        };
    }

    public Status getStatus() {
        return status;
    }

    /** Returns null unless the status is INVALID. */
    public @Nullable InvalidInputException createError() {
        return status == Status.INVALID
                ? new InvalidInputException("request_id", futureRequestId.describeProblem())
                : null;
    }

    /** Returns the time until the request ID is valid. Requires that the status is INVALID. */
    long computeValidityDelayMillis() {
        return futureRequestId.requestMillis()
                - futureRequestId.clusterMillis()
                - FutureRequestId.MAX_LEAD_MICROS / 1000;
    }

    /** Returns the expiry, the failed seat, the retry delay or the cluster's time, whichever the status has, or 0. */
    public long getDetail() {
        return switch (status) {
            case OK -> seatResult.getExpiresAtMillis();
            case SEAT_UNAVAILABLE, NOT_HELD, NOT_PURCHASED -> seatResult.getFailedSeat();
            case OVERLOADED -> OVERLOADED_RETRY_MILLIS;
            case NO_QUORUM -> NO_QUORUM_RETRY_MILLIS;
            case INVALID -> futureRequestId.clusterMillis();
            default -> 0;
        };
    }

    Result buildResult(String requestId) {
        var result = Result.newBuilder().setRequestId(requestId).setStatus(status);
        long detail = getDetail();
        switch (status) {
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
