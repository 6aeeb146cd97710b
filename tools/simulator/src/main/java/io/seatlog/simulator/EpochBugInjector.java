package io.seatlog.simulator;

import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.EnvelopeEncoder;
import io.seatlog.core.message.EpochTag;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Seal;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.replica.PositionMarker;
import io.seatlog.replica.pipeline.Pipeline;
import io.seatlog.storage.WriteAheadLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Applies an {@link EpochBug} at the boundaries of the production code. */
record EpochBugInjector(EpochBug bug, EpochChecker epochs) {
    void deliverEnvelope(int senderId, Envelope envelope, int receiverId, Pipeline receiver, int byteCount) {
        Epoch epoch = receiver.getEpoch();
        if (bug == EpochBug.RETURNING_MEMBER
                && envelope.messages().stream().findFirst().orElse(null) instanceof Message.EpochNotice(Seal seal)
                && !seal.successor().hasReplica(receiverId)) {
            envelope = envelope.withMessages(List.of(new Message.EpochNotice(keepMember(seal, receiverId))));
        }
        receiver.receiveEnvelope(senderId, envelope, byteCount);
        if (bug == EpochBug.EARLY_RETIREMENT
                && envelope.epoch().number() == epoch.number()
                && envelope.position() > 0) {
            receiver.receiveEnvelope(senderId, envelope.withMessages(List.of(new Message.SealReached())), 1);
        }
    }

    void rewriteExecutorInputs(int memberId, List<ExecutorInput> inputs) {
        if (bug == EpochBug.IGNORED_SEAL && memberId == 0) {
            inputs.replaceAll(input -> input instanceof ExecutorInput.Proposed(Proposal proposal)
                    ? new ExecutorInput.Proposed(new Proposal(
                            proposal.id(), proposal.previousTimestamp(), proposal.initialDeps(), proposal.batch()))
                    : input);
        }
    }

    /** Writes the log of a founder to the empty disk of {@code host}. */
    void onDiskWiped(Machine host, CoreConfig firstConfig) {
        Seal seal = epochs.findLatestOpeningSeal();
        if (bug != EpochBug.FOUNDING_TWICE || seal == null || !seal.successor().hasMember(host.index)) {
            return;
        }
        CoreConfig config = firstConfig.enterEpoch(seal);
        var record = new Envelope(
                EpochTag.createForEpoch(seal.successor()),
                0,
                1,
                List.of(new Message.EpochStarted(seal, false), Rejoin.createInitialState(config)));
        try (var log = WriteAheadLog.read(host.disk, config.identity(), _ -> {})) {
            log.startWriting(host.context.scenario().segmentBytes());
            log.append(new EnvelopeEncoder().encode(record), seal.getEndMicros());
            log.sync();
            host.writeValue(new PositionMarker.Value(new LogPosition(0, 1), log.getSegmentId()));
        }
        epochs.onRecordSynced(host.index, record);
    }

    private static Seal keepMember(Seal seal, int memberId) {
        Epoch successor = seal.successor();
        List<Member> members = new ArrayList<>(successor.members());
        members.set(members.size() - 1, new Member(memberId));
        members.sort(Comparator.comparingInt(Member::id));
        return new Seal(
                successor.withMembers(members, successor.maxFailures(), successor.maxFastPathFailures()),
                seal.founders());
    }
}
