package io.seatlog.core.protocol.recovery;

import io.seatlog.core.message.Message.ValidateOk;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an instance that may have committed on the fast path can keep its initial dependencies. It can unless
 * a suspect, a conflicting instance that it does not cover, commits without covering it.
 */
final class Validation {
    final Proposal proposal;
    private final int matchMask;
    private final int quorumMask;
    private final Set<InstanceId> suspects = new LinkedHashSet<>();
    private int replierMask;

    /** The replicas that cannot have forgotten a matching vote. */
    private int mismatchMask;

    private boolean hasCommittedSuspect;

    Validation(Proposal proposal, int matchMask, int quorumMask) {
        this.proposal = proposal;
        this.matchMask = matchMask;
        this.quorumMask = quorumMask;
    }

    /** Whether the outcome of {@link #evaluateReplies} or {@link #evaluateSuspects} keeps the initial dependencies. */
    static boolean isValid(RecoveryBranch outcome) {
        return outcome == RecoveryBranch.NO_SUSPECTS || outcome == RecoveryBranch.WAITING_SUSPECTS_CLEARED;
    }

    /** Returns the members of the recovery quorum that have not answered. */
    int getMissingMask() {
        return quorumMask & ~replierMask;
    }

    int getMatchCount() {
        return Integer.bitCount(matchMask);
    }

    Set<InstanceId> getSuspects() {
        return suspects;
    }

    /** Returns whether this was the last missing reply. */
    boolean addReply(int sender, ValidateOk reply) {
        if ((getMissingMask() >> sender & 1) == 0) {
            return false;
        }
        replierMask |= 1 << sender;
        hasCommittedSuspect |= reply.hasCommittedSuspect();
        suspects.addAll(reply.suspects());
        mismatchMask |= reply.excludesForgottenMatch() ? 1 << sender : 0;
        reply.suspects().forEach(suspect -> mismatchMask |= 1 << suspect.coordinator());
        return getMissingMask() == 0;
    }

    RecoveryBranch evaluateReplies(Thresholds thresholds, ForgottenVotes forgottenVotes) {
        if (hasCommittedSuspect) {
            return RecoveryBranch.COMMITTED_SUSPECT;
        }
        if (suspects.isEmpty()) {
            return RecoveryBranch.NO_SUSPECTS;
        }
        // With so few witnesses, a fast quorum would have to include every replica outside the recovery quorum. The
        // coordinator of a suspect cannot have been part of it.
        if (getMatchCount() == thresholds.getMinimumWitnessCount()
                && suspects.stream().anyMatch(suspect -> (quorumMask >> suspect.coordinator() & 1) == 0)) {
            return RecoveryBranch.SUSPECT_COORDINATOR_OUTSIDE_QUORUM;
        }
        // Only a unanimous ballot validates although the coordinator has replied.
        int coordinator = proposal.id().coordinator();
        if ((quorumMask >> coordinator & 1) != 0
                && !forgottenVotes.allowsFastQuorum(coordinator, matchMask, mismatchMask)) {
            return RecoveryBranch.TOO_FEW_FORGOTTEN_MATCHES;
        }
        return RecoveryBranch.WAITING;
    }

    /**
     * Returns null while the recovery has to wait.
     *
     * @param wellWitnessed instances with so many matching votes that no conflicting one can have had a fast quorum
     */
    @Nullable
    RecoveryBranch evaluateSuspects(InstanceStore store, Set<InstanceId> wellWitnessed) {
        for (var iterator = suspects.iterator(); iterator.hasNext(); ) {
            InstanceId suspect = iterator.next();
            if (store.isDecided(suspect)) {
                Instance instance = store.getInstance(suspect);
                if (instance != null
                        && instance.committedDeps != null
                        && !instance.committedDeps.covers(proposal.id())) {
                    return RecoveryBranch.WAITING_SUSPECT_COMMITTED;
                }
                iterator.remove();
            } else if (wellWitnessed.contains(suspect)) {
                return RecoveryBranch.WAITING_SUSPECT_WAITING;
            }
        }
        return suspects.isEmpty() ? RecoveryBranch.WAITING_SUSPECTS_CLEARED : null;
    }
}
