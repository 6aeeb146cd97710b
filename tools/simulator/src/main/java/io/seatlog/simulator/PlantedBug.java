package io.seatlog.simulator;

/** A known error that {@link BugInjector} adds around the production code, to show that the checks find it. */
enum PlantedBug {
    NONE,
    /** Peers report no suspects in a validation. */
    SKIPPED_VALIDATION,
    /** A promise overwrites the ballot of the accepted value. */
    ONE_BALLOT_FIELD,
    /** The coordinator reveals a commit before the record is synced. */
    UNSYNCED_FAST_COMMIT,
    /** A command counts as acknowledged once its coordinator has committed it. */
    ACKNOWLEDGMENT_AT_COMMIT,
    /** A command joins the first result of its request ID, whatever its payload is. */
    JOIN_BY_ID_ALONE,
    /** A saved snapshot lacks the result sums of the commands after its last checkpoint. */
    LOST_PARTIAL_SUMS,
    /** A saved checkpoint lacks its last delta. */
    LOST_DELTA,
    /** A replica announces a lookahead lease that its proposals do not honor. */
    BROKEN_LEASE,
    /** A TTL counts from the command's timestamp, even if the request ID is later. */
    TTL_FROM_TIMESTAMP,
    /** A hold ends before its reported expiry. */
    EARLY_EXPIRY,
    /** A hold outlasts its reported expiry. */
    LATE_EXPIRY
}
