package io.seatlog.core.protocol.recovery;

import io.seatlog.core.message.Message.AcceptedNop;
import io.seatlog.core.message.Message.InstanceReport;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.IntervalMap;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.SortedLongMap;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import org.jspecify.annotations.Nullable;

/** The votes and accepted values in the replies to one Recover. */
final class RecoveryEvidence {
    /** What the replies say about one proposal. */
    static final class Candidate {
        final Proposal proposal;

        /** The repliers that have the proposal. */
        int holderMask;

        /** The repliers with a matching vote, without the coordinator. */
        int matchMask;

        long acceptedBallot = -1;

        @Nullable
        TimestampVector acceptedDeps;

        Candidate(Proposal proposal) {
            this.proposal = proposal;
        }
    }

    private final SortedLongMap<Candidate> candidates = new SortedLongMap<>();
    private final IntervalMap<Long> nopBallots = new IntervalMap<>();
    private int replierMask;
    private int lostMask;
    private int unverifiedMask;
    private long through = Long.MAX_VALUE;

    /** The instance store must hold each reported instance that is undecided. */
    void addReply(int sender, RecoverOk reply, InstanceStore store) {
        replierMask |= 1 << sender;
        lostMask |= reply.diskState() == DiskState.LOST ? 1 << sender : 0;
        unverifiedMask |= reply.diskState() == DiskState.UNVERIFIED ? 1 << sender : 0;
        through = Math.min(through, reply.through());
        reply.instances().forEach(report -> addReport(sender, report, store.getInstance(report.id())));
        for (AcceptedNop nop : reply.acceptedNops()) {
            nopBallots.merge(nop.interval(), nop.ballot(), Math::max);
        }
    }

    int getReplierMask() {
        return replierMask;
    }

    ForgottenVotes getForgottenVotes(Thresholds thresholds) {
        return new ForgottenVotes(thresholds, lostMask, unverifiedMask);
    }

    /** Returns the timestamp through which every reply is complete. */
    long getThrough() {
        return through;
    }

    /** Returns null if no reply mentions the instance. */
    @Nullable
    Candidate getCandidate(InstanceId id) {
        return candidates.get(id.timestamp());
    }

    int getCandidateCount() {
        return candidates.getSize();
    }

    /** Whether the value with the highest accepted ballot is Nop. */
    boolean isNopAccepted(Candidate candidate) {
        Long ballot = nopBallots.get(candidate.proposal.id().timestamp());
        return ballot != null && ballot > candidate.acceptedBallot;
    }

    private void addReport(int sender, InstanceReport report, @Nullable Instance instance) {
        if (instance == null) {
            return;
        }
        long timestamp = instance.timestamp;
        Candidate candidate = candidates.get(timestamp);
        if (candidate == null) {
            candidate = new Candidate(instance.proposal);
            candidates.put(timestamp, candidate);
        }
        candidate.holderMask |= 1 << sender;
        candidate.matchMask |= report.hasMatchingVote() && sender != report.id().coordinator() ? 1 << sender : 0;
        if (report.acceptedDeps() != null && report.acceptedBallot() > candidate.acceptedBallot) {
            candidate.acceptedBallot = report.acceptedBallot();
            candidate.acceptedDeps = report.acceptedDeps();
        }
    }
}
