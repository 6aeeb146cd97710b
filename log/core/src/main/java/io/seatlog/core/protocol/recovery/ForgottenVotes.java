package io.seatlog.core.protocol.recovery;

import io.seatlog.core.model.Thresholds;

/**
 * What the repliers of a unanimous ballot can have forgotten, given that at most f of them have lost state.
 *
 * @param lostMask the replicas that have lost state
 * @param unverifiedMask the replicas that may have
 */
record ForgottenVotes(Thresholds thresholds, int lostMask, int unverifiedMask) {
    /** Whether the coordinator can have forgotten a fast commit. */
    boolean canHaveForgotten(int coordinator) {
        return ((lostMask | unverifiedMask) >> coordinator & 1) != 0 && countFurtherLosses(coordinator) >= 0;
    }

    /**
     * Whether an instance of such a coordinator can have had a fast quorum.
     *
     * @param matchMask the other replicas that still have a matching vote
     * @param mismatchMask replicas that cannot have forgotten one
     */
    boolean allowsFastQuorum(int coordinator, int matchMask, int mismatchMask) {
        int openMask = ~(matchMask | mismatchMask | 1 << coordinator);
        int forgottenCount = Integer.bitCount(openMask & lostMask)
                + Math.min(Integer.bitCount(openMask & unverifiedMask), countFurtherLosses(coordinator));
        return 1 + Integer.bitCount(matchMask) + forgottenCount >= thresholds.getFastQuorumSize();
    }

    private int countFurtherLosses(int coordinator) {
        return thresholds.maxFailures() - Integer.bitCount(lostMask | 1 << coordinator);
    }
}
