package io.seatlog.core.protocol.store;

/** Ballot 0 belongs to the coordinator, ballot 1 carries only Nop, and each higher ballot has one owner. */
public final class Ballots {
    public static final long COORDINATOR = 0;

    /** Since it has only one possible value, any replica that holds a quorum of promises may propose in it. */
    public static final long NOP_ONLY = 1;

    private Ballots() {}

    public static long getNextBallot(long ballot, int owner, int replicaCount) {
        return (Math.max(ballot, NOP_ONLY) / replicaCount + 1) * replicaCount + owner;
    }

    public static int getOwner(long ballot, int replicaCount) {
        return (int) (ballot % replicaCount);
    }
}
