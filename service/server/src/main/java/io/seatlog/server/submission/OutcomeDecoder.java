package io.seatlog.server.submission;

import io.seatlog.api.Status;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.FutureRequestId;
import io.seatlog.command.Results;
import org.jspecify.annotations.Nullable;

/**
 * Maps the log's outcomes to the statuses of the API, one entry at a time. A subclass decodes the results of one type of
 * command. Reusable, and not thread-safe.
 */
public abstract class OutcomeDecoder {
    // Admission capacity returns as commands execute; a quorum takes several round trips to return.
    public static final int OVERLOADED_RETRY_MILLIS = 100;
    private static final int NO_QUORUM_RETRY_MILLIS = 500;

    private final ByteReader reader = new ByteReader();
    private Status status = Status.STATUS_UNSPECIFIED;
    private boolean hasResult;
    private FutureRequestId futureRequestId = new FutureRequestId(0, 0);

    /** Returns true for a refusal and for an unknown outcome. */
    public static boolean isUnanswered(Status status) {
        return status == Status.OVERLOADED || status == Status.NO_QUORUM || status == Status.OUTCOME_UNKNOWN;
    }

    /** Decodes the state machine's result, and returns its status. */
    protected abstract Status decodeResult(ByteReader result);

    /** Returns the detail of the last {@link #decodeResult}. */
    protected long getResultDetail() {
        return 0;
    }

    /** Appends the fields that a stream with {@link StreamFormat#hasResultBodies} sends for the entry. */
    protected void writeBody(ByteWriter body) {}

    public OutcomeDecoder decodeEntry(Results results, int entry) {
        hasResult = false;
        status = switch (results.getOutcome(entry)) {
            case EXECUTED, DUPLICATE -> {
                hasResult = true;
                yield decodeResult(results.readResult(entry, reader));
            }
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

    /** Like {@link #decodeEntry}, for the result of an executed command. */
    public final void decodeExecuted(ByteReader result) {
        hasResult = true;
        status = decodeResult(result);
    }

    public final Status getStatus() {
        return status;
    }

    /** Returns true if the status came from {@link #decodeResult}. */
    protected final boolean hasResult() {
        return hasResult;
    }

    /** Returns null unless the status is INVALID. */
    public final @Nullable InvalidInputException createError() {
        return status == Status.INVALID
                ? new InvalidInputException("request_id", futureRequestId.describeProblem())
                : null;
    }

    /** Returns the result's detail, the retry delay or the cluster's time, whichever the status has, or 0. */
    public final long getDetail() {
        return switch (status) {
            case OVERLOADED -> OVERLOADED_RETRY_MILLIS;
            case NO_QUORUM -> NO_QUORUM_RETRY_MILLIS;
            case INVALID -> futureRequestId.clusterMillis();
            default -> hasResult ? getResultDetail() : 0;
        };
    }
}
