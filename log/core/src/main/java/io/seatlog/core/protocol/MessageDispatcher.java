package io.seatlog.core.protocol;

import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Announcement;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.Diverged;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Probe;
import io.seatlog.core.message.Message.ProbeReply;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.message.Message.ProposerState;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.PullDone;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.ResultReport;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.message.Message.SnapshotSaved;
import io.seatlog.core.message.Message.Truncated;
import io.seatlog.core.message.Message.Unused;
import io.seatlog.core.message.Message.Validate;
import io.seatlog.core.message.Message.ValidateOk;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.message.Message.Waiting;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.catchup.BacklogLimit;
import io.seatlog.core.protocol.catchup.CatchUp;
import io.seatlog.core.protocol.catchup.SnapshotFetcher;
import io.seatlog.core.protocol.catchup.SnapshotSender;
import io.seatlog.core.protocol.commit.Acceptor;
import io.seatlog.core.protocol.commit.Learner;
import io.seatlog.core.protocol.commit.LookaheadPolicy;
import io.seatlog.core.protocol.commit.Proposer;
import io.seatlog.core.protocol.epoch.EpochTransition;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.recovery.Abstentions;
import io.seatlog.core.protocol.recovery.Recovery;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.results.ResultComparison;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.function.Consumer;

/** Passes each message, from a peer or from this replica, to the parts of the protocol that it concerns. */
record MessageDispatcher(
        int self,
        InstanceStore store,
        FailureDetector detector,
        Rejoin rejoin,
        Acceptor acceptor,
        Learner learner,
        LookaheadPolicy policy,
        Proposer proposer,
        Abstentions abstentions,
        Recovery recovery,
        SnapshotFetcher snapshotFetcher,
        SnapshotSender snapshotSender,
        CatchUp catchUp,
        BacklogLimit backlogLimit,
        ExecutorFeed feed,
        ResultComparison comparison,
        Outbox outbox,
        EpochTransition transition,
        Consumer<Checkpoint> onCheckpointFetched) {
    void handleEnvelope(int sender, Envelope envelope) {
        if (sender >= store.getReplicaCount()) {
            handleLearnerEnvelope(sender, envelope);
            return;
        }
        boolean isCurrent = rejoin.onEnvelope(sender, envelope);
        for (Message message : envelope.messages()) {
            boolean isIgnored = self >= store.getReplicaCount() && isRequestToVoter(message);
            if (!isIgnored && (isCurrent ? backlogLimit.canHandle(sender, message) : message.isProbeTraffic())) {
                handleMessage(sender, message, envelope.position());
                finishStep();
            }
        }
    }

    /** Nothing that a learner sends may reach a quorum. */
    private void handleLearnerEnvelope(int sender, Envelope envelope) {
        for (Message message : envelope.messages()) {
            switch (message) {
                case Heartbeat heartbeat ->
                    detector.onHeartbeat(sender, heartbeat, new LogPosition(0, envelope.position()));
                case Message.ChangeReply reply -> {
                    rejoin.onLearnerReply(sender, reply);
                    transition.onMessage(sender, reply);
                }
                case Pull _, SnapshotRequest _, Message.EpochMessage _ ->
                    handleMessage(sender, message, envelope.position());
                default -> {}
            }
        }
        finishStep();
    }

    private static boolean isRequestToVoter(Message message) {
        return switch (message) {
            case Recover _, Validate _, Waiting _, AcceptNop _, Pull _, Probe _ -> true;
            default -> false;
        };
    }

    /** Handles the messages to this replica and the decisions that the current input has caused. */
    void finishStep() {
        while (true) {
            for (Instance instance = store.pollDecided(); instance != null; instance = store.pollDecided()) {
                feed.onDecided(instance);
                if (instance.id.coordinator() == self) {
                    proposer.onDecided(instance);
                }
            }
            Message message = outbox.pollOwnMessage();
            if (message == null) {
                return;
            }
            handleMessage(self, message, outbox.getPosition());
        }
    }

    private void handleMessage(int sender, Message message, long senderPosition) {
        switch (message) {
            case PreAccept(Proposal proposal) -> {
                policy.onProposal(proposal);
                acceptor.onPreAccept(sender, proposal);
                onProposalReceived(sender, proposal.id());
            }
            case Vote vote -> proposer.onVote(sender, vote);
            case Accept accept -> {
                recovery.onBallotSeen(accept.id().coordinator(), accept.ballot());
                if (accept.proposal() != null) {
                    policy.onProposal(accept.proposal());
                }
                acceptor.onAccept(sender, accept);
                onProposalReceived(sender, accept.id());
            }
            case AcceptOk ok -> {
                proposer.onAcceptOk(sender, ok);
                learner.onAcceptOk(sender, ok);
            }
            case Commit commit -> learner.onCommit(commit.id(), commit.deps());
            case Payload(Proposal proposal) -> {
                storeProposal(proposal);
                catchUp.onPayload(sender, proposal.batch().getByteCount());
            }
            case Abstain abstain -> {
                onPeerClosed(sender, abstain.coordinator(), abstain.interval().through());
                abstentions.onAbstain(sender, abstain);
            }
            case Recover recover -> {
                acceptor.onRecover(sender, recover);
                recovery.onRecover(recover);
            }
            case RecoverOk reply -> onRecoverOk(sender, reply);
            case Promise promise -> {
                onPeerClosed(sender, promise.coordinator(), promise.through());
                recovery.onRejection(promise);
            }
            case Validate validate -> {
                recovery.onBallotSeen(validate.id().coordinator(), validate.ballot());
                if (validate.proposal() != null) {
                    storeProposal(validate.proposal());
                }
                acceptor.onValidate(sender, validate);
            }
            case ValidateOk reply -> recovery.onValidateOk(sender, reply);
            case Waiting waiting -> recovery.onWaiting(waiting);
            case AcceptNop accept -> {
                recovery.onBallotSeen(accept.coordinator(), accept.ballot());
                acceptor.onAcceptNop(sender, accept);
            }
            case AcceptNopOk ok -> learner.onAcceptNopOk(sender, ok);
            case CommitNop commit -> store.commitNops(commit.coordinator(), commit.intervals());
            case Pull pull -> catchUp.onPull(sender, pull);
            case PullDone done -> catchUp.onPullDone(sender, done);
            case Truncated(long through) -> {
                if (sender != self) {
                    detector.getPeer(sender).truncatedThrough = through;
                }
            }
            case SnapshotRequest request -> {
                if (comparison.canSendSnapshot()) {
                    snapshotSender.onRequest(sender, request);
                }
            }
            case SnapshotPart part -> {
                Checkpoint checkpoint = snapshotFetcher.onPart(sender, part);
                if (checkpoint != null) {
                    onCheckpointFetched.accept(checkpoint);
                }
            }
            case Heartbeat heartbeat -> onHeartbeat(sender, heartbeat, senderPosition);
            case Message.ClockReport report -> detector.onClockReport(sender, report);
            case Unused(Interval interval) -> {
                store.markUnused(sender, interval);
                detector.onTimestampAnnounced(sender, interval.through());
            }
            case ResultReport report -> comparison.onReport(sender, report);
            case Probe probe -> rejoin.onProbe(sender, probe);
            case ProbeReply reply -> rejoin.onProbeReply(sender, reply);
            case Message.EpochMessage epochMessage -> transition.onMessage(sender, epochMessage);
            case MembershipState _,
                    Message.EpochStarted _,
                    Message.Removed _,
                    ProposerState _,
                    SnapshotSaved _,
                    Diverged _,
                    Message.Disputes _,
                    Message.StateLoss _ -> {}
        }
    }

    private void storeProposal(Proposal proposal) {
        store.storeProposal(proposal);
        learner.onProposalReceived(proposal.id());
    }

    private void onProposalReceived(int sender, InstanceId id) {
        learner.onProposalReceived(id);
        if (sender != self && sender == id.coordinator()) {
            detector.onTimestampAnnounced(sender, id.timestamp());
        }
    }

    private void onPeerClosed(int sender, int coordinator, long through) {
        if (coordinator == self && sender != self) {
            Peer peer = detector.getPeer(sender);
            peer.closedThrough = Math.max(peer.closedThrough, through);
        }
    }

    private void onRecoverOk(int sender, RecoverOk reply) {
        reply.instances().forEach(report -> {
            if (report.proposal() != null) {
                storeProposal(report.proposal());
            }
            if (report.committedDeps() != null) {
                learner.onCommit(report.id(), report.committedDeps());
            }
        });
        store.commitNops(reply.coordinator(), reply.committedNops());
        recovery.onRecoverOk(sender, reply);
    }

    private void onHeartbeat(int sender, Heartbeat heartbeat, long senderPosition) {
        var position = new LogPosition(rejoin.getRecords().getIncarnation(sender), senderPosition);
        if (backlogLimit.isIgnored(sender)) {
            rejoin.rejoinIfSuperseded(heartbeat.incarnations());
            detector.onHeartbeat(sender, heartbeat, position);
            return;
        }
        rejoin.onHeartbeat(sender, heartbeat);
        detector.onHeartbeat(sender, heartbeat, position);
        Announcement announcement = heartbeat.announcement();
        if (announcement != null) {
            store.markUnused(sender, announcement.unused());
        }
    }
}
