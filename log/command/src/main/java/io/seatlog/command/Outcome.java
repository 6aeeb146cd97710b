package io.seatlog.command;

/** How the log ended one attempt of a command. */
public enum Outcome {
    /** The state machine executed the command; the result is its output. */
    EXECUTED,
    /** An earlier attempt executed; the result is that of the earlier attempt. */
    DUPLICATE,
    /** The request ID was used for another command. No effect. */
    REQUEST_ID_CONFLICT,
    /** The request ID is older than the retry window. No effect, and no information on earlier attempts. */
    REQUEST_EXPIRED,
    /** Refused: this attempt never executes. */
    OVERLOADED,
    /** Refused: this attempt never executes. */
    NO_QUORUM,
    /** Proposed, but not executed by the deadline. It may still execute. */
    OUTCOME_UNKNOWN,
    /**
     * An error: the request ID is too far ahead of the cluster's time; the result is a {@link FutureRequestId}. This
     * attempt has no effect, but another one can execute once that time has come.
     */
    REQUEST_ID_IN_FUTURE
}
