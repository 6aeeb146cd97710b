package io.seatlog.simulator;

/** A known error that the epoch simulation adds around the production code, to show that its checks find it. */
enum EpochBug {
    NONE,
    /** A member whose disk was wiped founds its epoch again. */
    FOUNDING_TWICE,
    /** A removed member that returns with its old disk takes the index of another member. */
    RETURNING_MEMBER,
    /** One member's executor takes a seal for an empty batch. */
    IGNORED_SEAL,
    /** A member takes its own final state for that of all. */
    EARLY_RETIREMENT
}
