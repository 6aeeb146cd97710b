package io.seatlog.client;

import io.seatlog.api.Status;

/** Classifies result statuses. */
public final class Statuses {
    private Statuses() {}

    /** Returns true if the command is durable and ordered, whether it succeeded or not. */
    public static boolean isExecuted(Status status) {
        return switch (status) {
            case OK,
                    SEAT_UNAVAILABLE,
                    NOT_HELD,
                    ALREADY_PURCHASED,
                    NOT_PURCHASED,
                    REQUEST_ID_CONFLICT,
                    REQUEST_EXPIRED -> true;
            case OVERLOADED, NO_QUORUM, OUTCOME_UNKNOWN, INVALID, STATUS_UNSPECIFIED, UNRECOGNIZED -> false;
        };
    }

    /** Returns true if the attempt never executes. */
    public static boolean isRefused(Status status) {
        return status == Status.OVERLOADED || status == Status.NO_QUORUM;
    }
}
