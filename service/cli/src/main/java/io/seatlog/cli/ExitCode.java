package io.seatlog.cli;

/** Process exit codes. Scripts rely on the values. */
final class ExitCode {
    static final int OK = 0;
    static final int ERROR = 1;
    static final int INVALID_INPUT = 2;
    static final int EXECUTED_WITH_FAILURE = 3;
    static final int REFUSED = 4;
    static final int OUTCOME_UNKNOWN = 5;
    static final int CURSOR_EXPIRED = 6;

    private ExitCode() {}
}
