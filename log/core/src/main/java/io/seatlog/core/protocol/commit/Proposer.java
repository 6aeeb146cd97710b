package io.seatlog.core.protocol.commit;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.Ballots;
import io.seatlog.core.protocol.store.Instance;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs ballot 0 of this replica's instances: the fast path and the slow path. Its state is volatile; after a restart
 * the open instances are recovered, so that ballot 0 never carries two values.
 */
public final class Proposer {
    private static final class Round {
        final Proposal proposal;
        final long proposedAt;
        TimestampVector voteUnion;
        int voterMask;
        int matchMask;
        int acceptorMask;
        long sentAt;
        boolean isFast;
        boolean isOverdue;

        /** The value sent in Accept. Once it is set, there is no fast commit. */
        @Nullable
        TimestampVector acceptDeps;

        /** Per peer, when the current request was last sent to it. Null until the request is overdue. */
        long @Nullable [] transmittedAt;

        Round(Proposal proposal, long proposedAt) {
            this.proposedAt = proposedAt;
            this.proposal = proposal;
            this.voteUnion = proposal.initialDeps();
        }
    }

    /** The request of {@code round} that was sent at {@code sentAt}. It is obsolete once the round sends another. */
    private record SentRequest(Round round, long sentAt) {}

    /** Per check. The cause of a missing reply may be a peer that is busy with the earlier requests. */
    private static final int MAX_RETRANSMISSION_COUNT = 64;

    private final int self;
    private final Thresholds thresholds;
    private final Acceptor acceptor;
    private final Learner learner;
    private final FailureDetector detector;
    private final EarlyMessages earlyMessages;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final Counters counters;
    private final ProposalWindow window = new ProposalWindow();

    /** The undecided instances by timestamp, oldest first. */
    private final SequencedMap<Long, Round> rounds = new LinkedHashMap<>();

    /** Oldest first, so that a check visits only the overdue ones. */
    private final Queue<SentRequest> sentRequests = new ArrayDeque<>();

    public Proposer(
            CoreConfig config,
            Acceptor acceptor,
            Learner learner,
            FailureDetector detector,
            EarlyMessages earlyMessages,
            ClusterClock clock,
            Outbox outbox,
            Counters counters) {
        this.self = config.self();
        this.thresholds = config.thresholds();
        this.acceptor = acceptor;
        this.learner = learner;
        this.detector = detector;
        this.earlyMessages = earlyMessages;
        this.clock = clock;
        this.outbox = outbox;
        this.counters = counters;
    }

    /** A leased proposal has all votes in advance, so it is also its own Accept. */
    public void propose(Proposal proposal, boolean isLeased, boolean canSendEarly) {
        counters.add(Metric.PROPOSED_INSTANCES_TOTAL, 1);
        var round = new Round(proposal, clock.getMonotonicMicros());
        window.onProposed(proposal.batch().getByteCount());
        rounds.put(proposal.id().timestamp(), round);
        if (isLeased) {
            round.isFast = true;
            sendAccept(round, proposal.initialDeps(), proposal, canSendEarly);
        } else {
            recordRequest(round);
            acceptor.onPreAccept(self, proposal);
            outbox.sendToPeers(new PreAccept(proposal));
        }
    }

    public void onVote(int sender, Vote vote) {
        Round round = vote.id().coordinator() == self ? rounds.get(vote.id().timestamp()) : null;
        if (round != null) {
            round.voterMask |= 1 << sender;
            round.matchMask |= vote.deps().equals(round.proposal.initialDeps()) ? 1 << sender : 0;
            round.voteUnion = round.voteUnion.union(vote.deps());
            advanceRound(round, true);
        }
    }

    public void onAcceptOk(int sender, AcceptOk ok) {
        Round round = ok.id().coordinator() == self ? rounds.get(ok.id().timestamp()) : null;
        if (round != null) {
            round.acceptorMask |= 1 << sender;
        }
    }

    public void onDecided(Instance instance) {
        Round round = rounds.remove(instance.timestamp);
        if (round != null) {
            window.onDecided(instance.proposal.batch().getByteCount(), !instance.isNop);
            boolean isFast = !instance.isNop && round.isFast;
            counters.add(
                    isFast ? Metric.FAST_PATH_COMMANDS_TOTAL : Metric.SLOW_PATH_COMMANDS_TOTAL,
                    instance.proposal.batch().commandCount());
        }
    }

    /** Drops the rounds that a snapshot has made obsolete. */
    public void removeRounds(long through) {
        while (!rounds.isEmpty() && getOldestTimestamp() <= through) {
            Round round = rounds.pollFirstEntry().getValue();
            window.onDecided(round.proposal.batch().getByteCount(), false);
        }
    }

    /** Returns the bytes of commands that may be proposed now. */
    public long getAvailableBytes() {
        return window.getAvailableBytes();
    }

    /** See {@link ProposalWindow#getMaxBatchBytes}. A single replica has no link to silence. */
    public int getMaxBatchBytes() {
        return detector.getPeers().isEmpty()
                ? MessageSizes.MAX_BATCH_BYTES
                : window.getMaxBatchBytes(detector.getCommitTimeout());
    }

    /** Returns for how long this replica's messages have been waiting for a sync. */
    public long getSyncWaitMicros() {
        return Math.max(0, clock.getMonotonicMicros() - outbox.getOldestUnsyncedTime());
    }

    public void continueFrom(Proposer previous) {
        window.continueFrom(previous.window);
    }

    public long getCommitTimeoutMicros() {
        return detector.getCommitTimeout();
    }

    public void updateWindow() {
        long now = clock.getMonotonicMicros();
        long oldestAgeMicros = rounds.isEmpty() ? 0 : now - rounds.firstEntry().getValue().proposedAt;
        window.updateLimit(oldestAgeMicros, detector.getCommitTimeout(), now);
    }

    /** Returns the timestamp of the oldest undecided instance, or Long.MAX_VALUE. */
    public long getOldestTimestamp() {
        return rounds.isEmpty() ? Long.MAX_VALUE : rounds.keySet().iterator().next();
    }

    /**
     * Whether the oldest instance is overdue and a peer has closed ballot 0 for it. The peers that could still complete its
     * quorum are then probably faulty.
     */
    public boolean isOldestRoundRejected() {
        Round oldest = rounds.isEmpty() ? null : rounds.values().iterator().next();
        return oldest != null
                && oldest.isOverdue
                && (detector.getContactMask()
                                & detector.getPeerMask(peer -> peer.closedThrough
                                        >= oldest.proposal.id().timestamp()))
                        != 0;
    }

    /** Sends overdue requests again, oldest first and in a bounded amount, since the cause may be congestion. */
    public void retransmitRequests() {
        if (rounds.isEmpty()) {
            sentRequests.clear();
            return;
        }
        long overdueThrough = clock.getMonotonicMicros() - detector.getRetransmissionTimeout();
        int count = 0;
        while (!sentRequests.isEmpty()
                && sentRequests.element().sentAt <= overdueThrough
                && count < MAX_RETRANSMISSION_COUNT) {
            SentRequest request = sentRequests.remove();
            Round round = request.round;
            if (request.sentAt != round.sentAt
                    || !rounds.containsKey(round.proposal.id().timestamp())) {
                continue;
            }
            round.isOverdue = true;
            if (round.transmittedAt == null) {
                round.transmittedAt = new long[thresholds.replicaCount()];
                Arrays.fill(round.transmittedAt, round.sentAt);
            }
            long[] transmittedAt = round.transmittedAt;
            recordRequest(round);
            if (!acceptor.isOpenAtBallotZero(round.proposal.id())) {
                continue;
            }
            if (round.acceptDeps == null && thresholds.isQuorum(round.voterMask)) {
                advanceRound(round, false);
            } else if (retransmitRequest(round, transmittedAt)) {
                count++;
            }
        }
    }

    /** Returns whether any peer has lost the request or its reply, and has room for another copy. */
    private boolean retransmitRequest(Round round, long[] transmittedAt) {
        Proposal proposal = round.proposal;
        TimestampVector deps = round.acceptDeps;
        int missingMask = detector.getContactMask() & ~(deps == null ? round.voterMask : round.acceptorMask);
        boolean isSent = false;
        for (Peer peer : detector.getPeers()) {
            if ((missingMask >> peer.index & 1) != 0
                    && peer.hasEchoed(transmittedAt[peer.index])
                    && peer.repairWindow.getAvailableBytes() > 0) {
                Proposal payload = deps != null && peer.hasProposal(proposal.id()) ? null : proposal;
                outbox.send(
                        peer.index,
                        deps == null
                                ? new PreAccept(proposal)
                                : new Accept(proposal.id(), Ballots.COORDINATOR, deps, payload));
                transmittedAt[peer.index] = clock.getMonotonicMicros();
                peer.repairWindow.addRequest(payload, transmittedAt[peer.index]);
                isSent = true;
            }
        }
        return isSent;
    }

    private void recordRequest(Round round) {
        round.sentAt = clock.getMonotonicMicros();
        sentRequests.add(new SentRequest(round, round.sentAt));
    }

    private void advanceRound(Round round, boolean mayWaitForVotes) {
        Proposal proposal = round.proposal;
        if (round.acceptDeps != null || !acceptor.isOpenAtBallotZero(proposal.id())) {
            return;
        }
        if (Integer.bitCount(round.matchMask) >= thresholds.getFastQuorumSize()) {
            round.isFast = true;
            // The Commit record is durable before anything reveals it. Otherwise this replica could restart, join a
            // recovery quorum and turn an acknowledged instance into Nop.
            learner.onCommit(proposal.id(), proposal.initialDeps());
            outbox.sendToPeers(new Commit(proposal.id(), proposal.initialDeps()));
        } else if (thresholds.isQuorum(round.voterMask) && !(mayWaitForVotes && canReachFastQuorum(round))) {
            sendAccept(
                    round,
                    round.voteUnion.union(createWideningDeps(proposal.id().timestamp())),
                    null,
                    false);
        }
    }

    private void sendAccept(Round round, TimestampVector deps, @Nullable Proposal payload, boolean canSendEarly) {
        round.acceptDeps = deps;
        round.transmittedAt = null;
        recordRequest(round);
        var accept = new Accept(round.proposal.id(), Ballots.COORDINATOR, deps, payload);
        if (canSendEarly) {
            earlyMessages.sendAccept(accept);
        } else {
            outbox.sendToPeers(accept);
        }
        acceptor.onAccept(self, accept);
    }

    /** After one mismatch, more are likely, and the second round trip starts at once. */
    private boolean canReachFastQuorum(Round round) {
        int expectedMask = detector.getContactMask() & ~detector.getSuspectedMask();
        return round.matchMask == round.voterMask
                && Integer.bitCount(round.matchMask | expectedMask) >= thresholds.getFastQuorumSize();
    }

    /** Covering all earlier instances lets them prune their edges to this one, which ends chains of dependencies. */
    private TimestampVector createWideningDeps(long timestamp) {
        return TimestampVector.create(thresholds.replicaCount(), _ -> timestamp);
    }
}
