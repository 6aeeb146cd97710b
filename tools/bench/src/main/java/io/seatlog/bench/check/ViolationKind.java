package io.seatlog.bench.check;

/** The promises that a run can break. */
public enum ViolationKind {
    /** A reply, or a replica's result, differs from the sequential replay. */
    WRONG_RESULT,
    /** Two replicas executed the commands of a seat in different orders. */
    DIVERGENT_ORDER,
    /** A replica's final state differs from that of the sequential replay. */
    DIVERGENT_STATE,
    /** A command executed after one that shares a seat and was submitted after its acknowledgement. */
    REAL_TIME_ORDER,
    /** A read replica gave a section map that the history does not explain, too low an age, or an error such as 404. */
    WRONG_READ,
    /** The change feed lacks a successful change, or has a repeated, failed or reordered one. */
    WRONG_FEED,
    DUPLICATE_EXECUTION,
    /** An acknowledged command never executed, or a replica skipped a command that another executed. */
    MISSING_COMMAND,
    REFUSED_COMMAND_EXECUTED,
    UNSUBMITTED_COMMAND_EXECUTED
}
