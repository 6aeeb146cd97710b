package io.seatlog.core.message;

import io.seatlog.command.ByteWriter;
import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Announcement;
import io.seatlog.core.message.Message.ClockSample;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.Diverged;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.InstanceReport;
import io.seatlog.core.message.Message.LimitReport;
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
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.ReplicaSums;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes envelopes for the wire and the log. {@link EnvelopeDecoder} mirrors it. Reusable, and not thread-safe. */
public final class EnvelopeEncoder {
    /** In version 1, every batch is from an earlier release, and ends with its data. */
    static final int FIRST_EPOCH_FORMAT_VERSION = 2;

    /** Adds the {@link EpochTag}. */
    static final int FORMAT_VERSION = 3;

    /** The kinds of a proposal. */
    static final int CURRENT_BATCH = 0;

    static final int EARLIER_RELEASE_BATCH = 1;
    static final int SEAL = 2;

    private final ByteWriter output = new ByteWriter(256);

    public byte[] encode(Envelope envelope) {
        return encodeInPlace(envelope).toByteArray();
    }

    /** Returns this encoder's buffer, which is valid until its next use. */
    public ByteWriter encodeInPlace(Envelope envelope) {
        output.truncate(0);
        EpochTag epoch = envelope.epoch();
        if (epoch.equals(EpochTag.FIRST)) {
            writeValues(FIRST_EPOCH_FORMAT_VERSION);
        } else {
            writeValues(FORMAT_VERSION, epoch.number(), epoch.replicaCount());
        }
        writeValues(envelope.incarnation(), envelope.position());
        writeList(envelope.messages(), this::writeMessage);
        return output;
    }

    // The first value of each case is its type tag, which is part of the format.
    private void writeMessage(Message message) {
        switch (message) {
            case PreAccept(Proposal proposal) -> writeValues(1).writeProposal(proposal);
            case Vote vote -> writeValues(2).writeIdAndDeps(vote.id(), vote.deps());
            case Accept accept ->
                writeValues(3, accept.ballot())
                        .writeIdAndDeps(accept.id(), accept.deps())
                        .writeOptional(accept.proposal(), this::writeProposal);
            case AcceptOk ok -> writeValues(4, ok.ballot()).writeIdAndDeps(ok.id(), ok.deps());
            case Commit commit -> writeValues(5).writeIdAndDeps(commit.id(), commit.deps());
            case Payload(Proposal proposal) -> writeValues(6).writeProposal(proposal);
            case Abstain abstain -> writeValues(7, abstain.coordinator()).writeInterval(abstain.interval());
            case Recover recover ->
                writeValues(8, recover.coordinator(), recover.ballot())
                        .writeIntervals(recover.intervals())
                        .writeIntervals(recover.unknown())
                        .writeIncarnations(recover.incarnations());
            case RecoverOk ok ->
                writeValues(9, ok.coordinator(), ok.ballot(), ok.through())
                        .writeList(ok.instances(), this::writeReport)
                        .writeIntervals(ok.committedNops())
                        .writeList(
                                ok.acceptedNops(),
                                nop -> writeInterval(nop.interval()).writeValues(nop.ballot()))
                        .writeIncarnations(ok.incarnations())
                        .writeValues(ok.diskState().ordinal());
            case Promise promise -> writeValues(10, promise.coordinator(), promise.ballot(), promise.through());
            case Validate validate ->
                writeValues(11)
                        .writeId(validate.id())
                        .writeValues(validate.ballot())
                        .writeOptional(validate.proposal(), this::writeProposal);
            case ValidateOk ok ->
                writeValues(12)
                        .writeId(ok.id())
                        .writeValues(ok.ballot())
                        .writeFlag(ok.hasCommittedSuspect())
                        .writeList(ok.suspects(), this::writeId)
                        .writeFlag(ok.excludesForgottenMatch());
            case Waiting waiting -> writeValues(13).writeId(waiting.id()).writeValues(waiting.matchCount());
            case AcceptNop accept ->
                writeValues(14, accept.coordinator(), accept.ballot()).writeIntervals(accept.intervals());
            case AcceptNopOk ok ->
                writeValues(15, ok.coordinator(), ok.ballot()).writeIntervals(ok.intervals());
            case CommitNop commit -> writeValues(16, commit.coordinator()).writeIntervals(commit.intervals());
            case Pull pull ->
                writeValues(17, pull.coordinator(), pull.id(), pull.maxBytes())
                        .writeIntervals(pull.unknown())
                        .writeIntervals(pull.undecided());
            case PullDone done -> writeValues(18, done.coordinator(), done.pullId());
            case Truncated(long through) -> writeValues(19, through);
            case SnapshotRequest request -> writeValues(20, request.snapshotId(), request.partIndex());
            case SnapshotPart part ->
                writeValues(21, part.snapshotId(), part.partIndex(), part.partCount())
                        .writeBytes(part.data());
            case Heartbeat heartbeat -> writeValues(22).writeHeartbeat(heartbeat);
            case Probe(long nonce) -> writeValues(23, nonce);
            case ProbeReply reply ->
                writeValues(24, reply.nonce(), reply.diskState().ordinal())
                        .writeFlag(reply.hasIncarnation())
                        .writeFlag(reply.isVerified())
                        .writeValues(reply.position())
                        .writeLimitReport(reply.limits())
                        .writeVector(reply.incarnations(), 0);
            case MembershipState state ->
                writeValues(60, state.identity(), state.diskState().ordinal(), state.rejoinThrough())
                        .writeVector(state.incarnations(), 0)
                        .writeVector(state.limits(), 0)
                        .writeVector(state.positions(), 0)
                        .writeVector(state.probedPositions(), 0)
                        .writeValues(state.inheritedLimit())
                        .writeStoredTime(state.storedTime());
            case ResultReport report -> {
                report.sums().encodeSums(writeValues(40).output);
                writeValues(report.stateLossIncarnation()).writeList(report.disputes(), this::writeReplicaSums);
            }
            case Message.Disputes(var disputes) -> writeValues(50).writeList(disputes, this::writeReplicaSums);
            case Message.StateLoss(long incarnation) -> writeValues(51, incarnation);
            case Diverged diverged -> writeValues(41, diverged.checkpoint(), diverged.quorumMask());
            case Unused(Interval interval) -> writeValues(42).writeInterval(interval);
            case Message.ClockReport report ->
                writeValues(70).writeClockSample(report.sample()).writeFlag(report.isSyncOverdue());
            case Message.ChangeQuery query ->
                Seal.encodeEpoch(query.successor(), writeValues(90, query.nonce()).output);
            case Message.ChangeReply reply ->
                writeValues(91, reply.nonce())
                        .writeFlag(reply.isServing())
                        .writeFlag(reply.hasHistory())
                        .writeValues(reply.learnerNonce())
                        .writeBytes(reply.objection().getBytes(StandardCharsets.UTF_8));
            case Message.Removed(Seal seal) -> seal.encodeSeal(writeValues(95).output);
            case Message.SealReached _ -> writeValues(92);
            case Message.EpochNotice(Seal seal) -> seal.encodeSeal(writeValues(93).output);
            case Message.EpochStarted started ->
                started.seal().encodeSeal(writeValues(94).writeFlag(started.hasState()).output);
            case SnapshotSaved(long watermark) -> writeValues(27, watermark);
            case ProposerState state ->
                writeValues(26, state.previousTimestamp())
                        .writeVector(state.previousDeps(), 0)
                        .writeValues(state.reservedThrough());
        }
    }

    private EnvelopeEncoder writeLimitReport(LimitReport report) {
        return writeVector(report.limits(), 0)
                .writeValues(report.inheritedLimit(), report.usedThrough(), report.receiverDecidedThrough())
                .writeStoredTime(report.storedTime());
    }

    private EnvelopeEncoder writeStoredTime(StoredTime time) {
        return writeValues(time.clusterMicros(), time.wallMicros());
    }

    private EnvelopeEncoder writeClockSample(ClockSample clock) {
        return writeValues(clock.wallMicros(), clock.wallStepMicros(), clock.clusterMicros())
                .writeFlag(clock.isEstablished())
                .writeStoredTime(clock.storedTime())
                .writeValues(clock.provenMicros())
                .writeValues(clock.monotonicMicros(), clock.echoedMicros(), clock.echoDelayMicros());
    }

    private void writeHeartbeat(Heartbeat heartbeat) {
        ClockSample clock = heartbeat.clock();
        StageDelay delay = heartbeat.load().delay();
        writeClockSample(clock)
                .writeOptional(heartbeat.announcement(), this::writeAnnouncement)
                .writeFlag(heartbeat.hasQuorum())
                .writeValues(heartbeat.stuckMask(), delay.totalMicros(), delay.queueingMicros(), delay.weightedMicros())
                .writeValues(
                        heartbeat.load().commandRate(),
                        heartbeat.load().criticalMask(),
                        heartbeat.load().quorumRoundTripMicros(),
                        heartbeat.table().byteCount(),
                        heartbeat.table().maxBytes())
                .writeFlag(heartbeat.table().isFull())
                .writeFlag(heartbeat.backlog().isFull())
                .writeFlag(heartbeat.backlog().requestsReserve())
                .writeValues(heartbeat.truncatedThrough())
                .writeVector(heartbeat.knownThrough(), clock.wallMicros())
                .writeVector(heartbeat.decidedThrough(), clock.wallMicros())
                .writeValues(heartbeat.requestedLimit(), heartbeat.storedLimit())
                .writeVector(heartbeat.incarnations(), 0)
                .writeValues(heartbeat.diskState().ordinal())
                .writeFlag(heartbeat.isWarm());
    }

    private void writeReplicaSums(ReplicaSums sums) {
        sums.sums().encodeSums(writeValues(sums.replica(), sums.incarnation()).output);
    }

    private void writeAnnouncement(Announcement announcement) {
        writeInterval(announcement.unused()).writeValues(announcement.leaseFrom(), announcement.leaseThrough());
    }

    private void writeReport(InstanceReport report) {
        long timestamp = report.id().timestamp();
        Proposal proposal = report.proposal();
        writeFlag(proposal != null);
        (proposal == null ? writeId(report.id()) : writeProposal(proposal))
                .writeFlag(report.hasMatchingVote())
                .writeValues(report.acceptedBallot())
                .writeOptional(report.acceptedDeps(), deps -> writeVector(deps, timestamp))
                .writeOptional(report.committedDeps(), deps -> writeVector(deps, timestamp));
    }

    private EnvelopeEncoder writeProposal(Proposal proposal) {
        writeIdAndDeps(proposal.id(), proposal.initialDeps())
                .writeValues(
                        proposal.id().timestamp() - proposal.previousTimestamp(),
                        proposal.batch().commandCount())
                .writeBytes(proposal.batch().data());
        Seal seal = proposal.seal();
        if (seal != null) {
            seal.encodeSeal(writeValues(SEAL).output);
            return this;
        }
        return writeValues(
                proposal.batch().isFromEarlierRelease() ? EARLIER_RELEASE_BATCH : CURRENT_BATCH,
                proposal.batch().maxLagMillis());
    }

    private EnvelopeEncoder writeId(InstanceId id) {
        return writeValues(id.coordinator(), id.timestamp());
    }

    private EnvelopeEncoder writeIdAndDeps(InstanceId id, TimestampVector deps) {
        return writeId(id).writeVector(deps, id.timestamp());
    }

    private EnvelopeEncoder writeIncarnations(@Nullable TimestampVector incarnations) {
        return writeOptional(incarnations, vector -> writeVector(vector, 0));
    }

    private EnvelopeEncoder writeVector(TimestampVector vector, long base) {
        for (int index = 0; index < vector.getSize(); index++) {
            output.writeSignedVarint(vector.get(index) - base);
        }
        return this;
    }

    private EnvelopeEncoder writeInterval(Interval interval) {
        return writeValues(interval.after(), interval.through() - interval.after());
    }

    private EnvelopeEncoder writeIntervals(List<Interval> intervals) {
        return writeList(intervals, this::writeInterval);
    }

    private EnvelopeEncoder writeBytes(byte[] data) {
        output.writeVarint(data.length);
        output.writeBytes(data, 0, data.length);
        return this;
    }

    private <T> EnvelopeEncoder writeList(List<T> elements, Consumer<T> writeElement) {
        output.writeVarint(elements.size());
        elements.forEach(writeElement);
        return this;
    }

    private <T> EnvelopeEncoder writeOptional(@Nullable T value, Consumer<T> writeValue) {
        writeFlag(value != null);
        if (value != null) {
            writeValue.accept(value);
        }
        return this;
    }

    private EnvelopeEncoder writeFlag(boolean flag) {
        output.writeByte(flag ? 1 : 0);
        return this;
    }

    private EnvelopeEncoder writeValues(long... values) {
        for (long value : values) {
            output.writeVarint(value);
        }
        return this;
    }
}
