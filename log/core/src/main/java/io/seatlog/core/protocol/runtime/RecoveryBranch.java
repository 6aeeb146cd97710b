package io.seatlog.core.protocol.runtime;

/** The rule by which a recovery chose a value, or continued. Counted so that tests can show that they reach each. */
public enum RecoveryBranch {
    ABSTENTION_QUORUM,
    UNMENTIONED,
    COMMITTED,
    ACCEPTED_DEPS,
    ACCEPTED_NOP,
    COORDINATOR_IN_QUORUM,
    TOO_FEW_MATCHES,
    MATCHING_QUORUM,
    NO_SUSPECTS,
    COMMITTED_SUSPECT,
    SUSPECT_COORDINATOR_OUTSIDE_QUORUM,
    TOO_FEW_FORGOTTEN_MATCHES,
    WAITING,
    WAITING_SUSPECT_COMMITTED,
    WAITING_SUSPECTS_CLEARED,
    WAITING_SUSPECT_WAITING,
    LATE_ACCEPTED,
    LATE_COORDINATOR
}
