package io.seatlog.simulator;

/** The faults that {@link FaultInjector} injects. */
enum FaultKind {
    PACKET_LOSS(false),
    /** Loses or delays the messages of one type, which leaves instances in states that uniform loss rarely does. */
    MESSAGE_TYPE_LOSS(true),
    DUPLICATION(false),
    /** Delays some packets by up to seconds, which also reorders them. */
    LATE_DELIVERY(false),
    PARTITION(false),
    ONE_WAY_CUT(false),
    PAUSE(false),
    /** Stops one thread of a replica while the others run. */
    THREAD_STALL(false),
    /** Delays the syncs of one replica, or of all. */
    SLOW_DISK(false),
    CLOCK_STEP(false),
    /** A pause during which the monotonic clock stands still. */
    MACHINE_SUSPEND(false),
    SPURIOUS_RECOVERY(true),
    CRASH(true),
    /** A crash with a reboot, which erases the position marker. */
    POWER_LOSS(false),
    /** A crash in the middle of a disk operation. In a scenario with power losses, it is one. */
    DISK_OPERATION_CRASH(false),
    /** One write or sync fails, as on a full disk, and later ones would succeed. */
    DISK_ERROR(false),
    CLUSTER_CRASH(false),
    CLUSTER_POWER_LOSS(false),
    WIPED_DISK(false),
    BIT_FLIP(false),
    ROLLBACK(false),
    /** Limits the bandwidth of some or all links, often of those to a replica that has just missed seconds of instances. */
    SLOW_LINK(false);

    /** Whether most scenarios include it, because it leads to recovery ballots. */
    final boolean isFrequent;

    FaultKind(boolean isFrequent) {
        this.isFrequent = isFrequent;
    }
}
