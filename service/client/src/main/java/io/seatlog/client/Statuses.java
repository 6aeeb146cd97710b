package io.seatlog.client;

import io.seatlog.api.Operation;
import io.seatlog.api.Status;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;

/** Classifies result statuses. */
public final class Statuses {
    private Statuses() {}

    /** Returns true if the command is durable and ordered, whether it succeeded or not. */
    public static boolean isExecuted(Status status) {
        return switch (status) {
            case OVERLOADED, NO_QUORUM, OUTCOME_UNKNOWN, INVALID, STATUS_UNSPECIFIED, UNRECOGNIZED -> false;
            default -> true;
        };
    }

    /** Returns true if the request ID is unusable from now on, although an earlier call may have executed with it. */
    public static boolean isRequestIdUnusable(Status status) {
        return status == Status.REQUEST_EXPIRED || status == Status.REQUEST_ID_CONFLICT;
    }

    /** Returns true if the attempt never executes. */
    public static boolean isRefused(Status status) {
        return status == Status.OVERLOADED || status == Status.NO_QUORUM;
    }

    /** @param detail the expiry or the failed seat, whichever {@code status} has */
    static SeatResult.Executed createExecutedResult(UUID requestId, Operation operation, Status status, long detail) {
        boolean hasExpiry = status == Status.OK && (operation == Operation.HOLD || operation == Operation.EXTEND);
        boolean hasFailedSeat =
                status == Status.SEAT_UNAVAILABLE || status == Status.NOT_HELD || status == Status.NOT_PURCHASED;
        return new SeatResult.Executed(
                requestId,
                status,
                hasExpiry ? Optional.of(Instant.ofEpochMilli(detail)) : Optional.empty(),
                hasFailedSeat ? OptionalInt.of((int) detail) : OptionalInt.empty());
    }
}
