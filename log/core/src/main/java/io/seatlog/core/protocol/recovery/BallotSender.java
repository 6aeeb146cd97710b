package io.seatlog.core.protocol.recovery;

import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.Validate;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.recovery.RecoveryEvidence.Candidate;
import io.seatlog.core.protocol.runtime.Outbox;
import org.jspecify.annotations.Nullable;

/** Sends one ballot's requests about instances within each peer's repair window. A later round sends what does not fit. */
final class BallotSender {
    private final int self;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;

    /** The peers that have had a request in this round. The first ignores the window, which other ballots may have filled. */
    private int servedMask;

    BallotSender(int self, FailureDetector detector, ClusterClock clock, Outbox outbox) {
        this.self = self;
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
    }

    void startRound() {
        servedMask = 0;
    }

    void sendValidate(int replicaMask, Candidate candidate, long ballot) {
        InstanceId id = candidate.proposal.id();
        outbox.sendToEach(replicaMask & 1 << self, new Validate(id, ballot, null));
        for (Peer peer : detector.getPeers()) {
            if ((replicaMask >> peer.index & 1) != 0 && hasRoom(peer)) {
                Proposal payload = isHolder(peer, candidate) ? null : candidate.proposal;
                sendRequest(peer, new Validate(id, ballot, payload), payload);
            }
        }
    }

    /** Every replica gets the first Accept, if only without the proposal, which it may have pulled by then. */
    void sendAccept(Candidate candidate, long ballot, TimestampVector deps) {
        outbox.send(self, new Accept(candidate.proposal.id(), ballot, deps, null));
        for (Peer peer : detector.getPeers()) {
            sendAccept(peer, candidate, ballot, deps);
        }
    }

    void resendAccept(int replicaMask, Candidate candidate, long ballot, TimestampVector deps) {
        outbox.sendToEach(replicaMask & 1 << self, new Accept(candidate.proposal.id(), ballot, deps, null));
        for (Peer peer : detector.getPeers()) {
            if ((replicaMask >> peer.index & 1) != 0 && hasRoom(peer)) {
                sendAccept(peer, candidate, ballot, deps);
            }
        }
    }

    private void sendAccept(Peer peer, Candidate candidate, long ballot, TimestampVector deps) {
        InstanceId id = candidate.proposal.id();
        Proposal payload = isHolder(peer, candidate) || !hasRoom(peer) ? null : candidate.proposal;
        sendRequest(peer, new Accept(id, ballot, deps, payload), payload);
    }

    private static boolean isHolder(Peer peer, Candidate candidate) {
        return (candidate.holderMask >> peer.index & 1) != 0 || peer.hasProposal(candidate.proposal.id());
    }

    private boolean hasRoom(Peer peer) {
        return (servedMask >> peer.index & 1) == 0 || peer.repairWindow.getAvailableBytes() > 0;
    }

    private void sendRequest(Peer peer, Message request, @Nullable Proposal payload) {
        servedMask |= 1 << peer.index;
        peer.repairWindow.addRequest(payload, clock.getMonotonicMicros());
        outbox.send(peer.index, request);
    }
}
