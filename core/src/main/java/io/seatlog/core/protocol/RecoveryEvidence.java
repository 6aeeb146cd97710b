package io.seatlog.core.protocol;

import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.seatlog.core.message.Message.AcceptedNop;
import io.seatlog.core.message.Message.InstanceReport;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The votes and accepted values in the replies to one Recover. */
final class RecoveryEvidence {
    /** What the replies say about one proposal. */
    static final class Candidate {
        final Proposal proposal;
        int matchCount;
        long acceptedBallot = -1;

        @Nullable
        TimestampVector acceptedDeps;

        Candidate(Proposal proposal) {
            this.proposal = proposal;
        }
    }

    private final NavigableMap<Long, Candidate> candidates = new TreeMap<>();
    private final RangeMap<Long, Long> nopBallots = TreeRangeMap.create();
    private int replierMask;
    private long through = Long.MAX_VALUE;

    void addReply(int sender, RecoverOk reply) {
        replierMask |= 1 << sender;
        through = Math.min(through, reply.through());
        for (InstanceReport report : reply.instances()) {
            Candidate candidate = candidates.computeIfAbsent(
                    report.proposal().id().timestamp(), _ -> new Candidate(report.proposal()));
            candidate.matchCount += report.hasMatchingVote() ? 1 : 0;
            if (report.acceptedDeps() != null && report.acceptedBallot() > candidate.acceptedBallot) {
                candidate.acceptedBallot = report.acceptedBallot();
                candidate.acceptedDeps = report.acceptedDeps();
            }
        }
        for (AcceptedNop nop : reply.acceptedNops()) {
            if (!nop.interval().isEmpty()) {
                nopBallots.merge(nop.interval().toRange(), nop.ballot(), Math::max);
            }
        }
    }

    int getReplierMask() {
        return replierMask;
    }

    /** Returns the timestamp through which every reply is complete. */
    long getThrough() {
        return through;
    }

    Collection<Candidate> getCandidates() {
        return candidates.headMap(through, true).values();
    }

    /** Whether the value with the highest accepted ballot is Nop. */
    boolean isNopAccepted(Candidate candidate) {
        Long ballot = nopBallots.get(candidate.proposal.id().timestamp());
        return ballot != null && ballot > candidate.acceptedBallot;
    }
}
