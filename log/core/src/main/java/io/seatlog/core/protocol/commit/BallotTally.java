package io.seatlog.core.protocol.commit;

/** The replicas that have accepted in one ballot. */
record BallotTally(long ballot, int replicaMask) {
    /** Combines two tallies of one ballot; otherwise keeps the higher ballot. */
    BallotTally merge(BallotTally other) {
        if (ballot == other.ballot) {
            return new BallotTally(ballot, replicaMask | other.replicaMask);
        }
        return ballot > other.ballot ? this : other;
    }
}
