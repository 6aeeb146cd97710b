package io.seatlog.core.message;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.Epoch;
import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.AcceptedNop;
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
import io.seatlog.core.model.DiskState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.ReplicaSums;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.model.TimestampVector;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Decodes the output of {@link EnvelopeEncoder}. Reusable, and not thread-safe. */
public final class EnvelopeDecoder {
    /** Far above any real timestamp or ballot, and low enough that sums cannot overflow. */
    public static final long MAX_VALUE = 1L << 60;

    public static final int MAX_SNAPSHOT_PART_COUNT = 1 << 20;

    private final int firstReplicaCount;
    private final ByteReader input = new ByteReader();
    private final BatchReader batchReader = new BatchReader();
    private long version;
    private int replicaCount;

    /** @param firstReplicaCount the size of the first epoch; envelopes of later ones name theirs */
    public EnvelopeDecoder(int firstReplicaCount) {
        this.firstReplicaCount = firstReplicaCount;
    }

    /** @throws IllegalArgumentException if {@code data} is malformed */
    public Envelope decode(byte[] data) {
        input.reset(data, 0, data.length);
        version = input.readVarint();
        checkArgument(
                version >= 1 && version <= EnvelopeEncoder.FORMAT_VERSION,
                "envelope has format version %s; this release reads versions 1 to %s",
                version,
                EnvelopeEncoder.FORMAT_VERSION);
        EpochTag epoch = version > EnvelopeEncoder.FIRST_EPOCH_FORMAT_VERSION ? readEpochTag() : EpochTag.FIRST;
        replicaCount = epoch.equals(EpochTag.FIRST) ? firstReplicaCount : epoch.replicaCount();
        var envelope = new Envelope(epoch, readValue(), readValue(), readList(this::readMessage));
        checkArgument(input.getRemaining() == 0, "%s bytes follow the last message", input.getRemaining());
        return envelope;
    }

    private EpochTag readEpochTag() {
        var tag = new EpochTag(readValue(), readInt(Thresholds.MAX_REPLICA_COUNT));
        checkArgument(tag.number() > Epoch.FIRST_NUMBER && tag.replicaCount() > 0, "envelope has the epoch %s", tag);
        return tag;
    }

    private Message readMessage() {
        int tag = input.readByte();
        return switch (tag) {
            case 1 -> new PreAccept(readProposal());
            case 2 -> {
                InstanceId id = readId();
                yield new Vote(id, readVector(id.timestamp()));
            }
            case 3 -> {
                long ballot = readValue();
                InstanceId id = readId();
                yield new Accept(id, ballot, readVector(id.timestamp()), readFlag() ? readProposal() : null);
            }
            case 4 -> {
                long ballot = readValue();
                InstanceId id = readId();
                yield new AcceptOk(id, ballot, readVector(id.timestamp()));
            }
            case 5 -> {
                InstanceId id = readId();
                yield new Commit(id, readVector(id.timestamp()));
            }
            case 6 -> new Payload(readProposal());
            case 7 -> new Abstain(readReplica(), readInterval());
            case 8 ->
                new Recover(
                        readReplica(),
                        readValue(),
                        readIntervals(),
                        readIntervals(),
                        readFlag() ? readVector(0) : null);
            case 9 ->
                new RecoverOk(
                        readReplica(),
                        readValue(),
                        readValue(),
                        readList(this::readReport),
                        readIntervals(),
                        readList(() -> new AcceptedNop(readInterval(), readValue())),
                        readFlag() ? readVector(0) : null,
                        readDiskState());
            case 10 -> new Promise(readReplica(), readValue(), readValue());
            case 11 -> new Validate(readId(), readValue(), readFlag() ? readProposal() : null);
            case 12 -> new ValidateOk(readId(), readValue(), readFlag(), readList(this::readId), readFlag());
            case 13 -> new Waiting(readId(), readInt(replicaCount));
            case 14 -> new AcceptNop(readReplica(), readValue(), readIntervals());
            case 15 -> new AcceptNopOk(readReplica(), readValue(), readIntervals());
            case 16 -> new CommitNop(readReplica(), readIntervals());
            case 17 -> new Pull(readReplica(), readValue(), readValue(), readIntervals(), readIntervals());
            case 18 -> new PullDone(readReplica(), readValue());
            case 19 -> new Truncated(readValue());
            case 20 -> new SnapshotRequest(input.readVarint(), readInt(MAX_SNAPSHOT_PART_COUNT));
            case 21 ->
                new SnapshotPart(
                        input.readVarint(),
                        readInt(MAX_SNAPSHOT_PART_COUNT),
                        readInt(MAX_SNAPSHOT_PART_COUNT),
                        input.readBytes(input.readCount()));
            case 22 -> readHeartbeat();
            case 23 -> new Probe(input.readVarint());
            case 24 ->
                new ProbeReply(
                        input.readVarint(),
                        readDiskState(),
                        readFlag(),
                        readFlag(),
                        readValue(),
                        new LimitReport(readVector(0), readValue(), readValue(), readValue(), readStoredTime()),
                        readVector(0));
            case 25 -> readMembershipState(true);
            case 26 -> new ProposerState(readValue(), readVector(0), readValue());
            case 27 -> new SnapshotSaved(readValue());
            case 40 -> new ResultReport(ResultSums.decodeSums(input), readValue(), readList(this::readReplicaSums));
            case 41 -> new Diverged(readValue(), readInt((1 << replicaCount) - 1));
            case 42 -> new Unused(readInterval());
            case 50 -> new Message.Disputes(readList(this::readReplicaSums));
            case 51 -> new Message.StateLoss(readValue());
            case 60 -> readMembershipState(false);
            case 70 -> new Message.ClockReport(readClockSample(), readFlag());
            case 90 -> new Message.ChangeQuery(input.readVarint(), Seal.decodeEpoch(input));
            case 91 ->
                new Message.ChangeReply(
                        input.readVarint(),
                        readFlag(),
                        readFlag(),
                        input.readVarint(),
                        new String(input.readBytes(input.readCount()), StandardCharsets.UTF_8));
            case 95 -> new Message.Removed(Seal.decodeSeal(input));
            case 92 -> new Message.SealReached();
            case 93 -> new Message.EpochNotice(Seal.decodeSeal(input));
            case 94 -> {
                boolean hasState = readFlag();
                yield new Message.EpochStarted(Seal.decodeSeal(input), hasState);
            }
            default -> throw new IllegalArgumentException("unknown message tag " + tag);
        };
    }

    /** @param isInherited whether an earlier release wrote the record; its limits then become the inherited limit */
    private MembershipState readMembershipState(boolean isInherited) {
        long identity = input.readVarint();
        DiskState diskState = readDiskState();
        long rejoinThrough = readValue();
        TimestampVector incarnations = readVector(0);
        TimestampVector limits = readVector(0);
        return new MembershipState(
                identity,
                diskState,
                rejoinThrough,
                incarnations,
                isInherited ? TimestampVector.createZero(replicaCount) : limits,
                readVector(0),
                readVector(0),
                isInherited ? limits.getMaximum() : readValue(),
                isInherited ? StoredTime.UNKNOWN : readStoredTime());
    }

    private StoredTime readStoredTime() {
        return new StoredTime(readValue(), readValue());
    }

    private ClockSample readClockSample() {
        return new ClockSample(
                readValue(),
                readValue(),
                readValue(),
                readFlag(),
                readStoredTime(),
                readValue(),
                readValue(),
                readValue(),
                readValue());
    }

    private Heartbeat readHeartbeat() {
        ClockSample clock = readClockSample();
        return new Heartbeat(
                clock,
                readFlag() ? new Announcement(readInterval(), readValue(), readValue()) : null,
                readFlag(),
                readInt((1 << replicaCount) - 1),
                new Message.LoadReport(
                        new StageDelay(readValue(), readValue(), readValue()),
                        readValue(),
                        readInt((1 << replicaCount) - 1),
                        readValue()),
                new Message.TableReport(readValue(), readValue(), readFlag()),
                new Message.BacklogReport(readFlag(), readFlag()),
                readValue(),
                readVector(clock.wallMicros()),
                readVector(clock.wallMicros()),
                readValue(),
                readValue(),
                readVector(0),
                readDiskState(),
                readFlag());
    }

    private ReplicaSums readReplicaSums() {
        return new ReplicaSums(readInt(replicaCount - 1), readValue(), ResultSums.decodeSums(input));
    }

    private InstanceReport readReport() {
        Proposal proposal = readFlag() ? readProposal() : null;
        InstanceId id = proposal == null ? readId() : proposal.id();
        long timestamp = id.timestamp();
        return new InstanceReport(
                id,
                proposal,
                readFlag(),
                readValue(),
                readFlag() ? readVector(timestamp) : null,
                readFlag() ? readVector(timestamp) : null);
    }

    private Proposal readProposal() {
        InstanceId id = readId();
        TimestampVector initialDeps = readVector(id.timestamp());
        long previousTimestamp = checkValue(id.timestamp() - readValue(), id.timestamp() - 1);
        int commandCount = input.readCount();
        byte[] data = input.readBytes(input.readCount());
        int kind = version == 1 ? EnvelopeEncoder.EARLIER_RELEASE_BATCH : readInt(EnvelopeEncoder.SEAL);
        Seal seal = kind == EnvelopeEncoder.SEAL ? Seal.decodeSeal(input) : null;
        long maxLagMillis = version == 1 || seal != null ? 0 : readValue();
        var batch = new Batch(data, commandCount, kind == EnvelopeEncoder.EARLIER_RELEASE_BATCH, maxLagMillis);
        // A malformed batch in the log would stop the executor after every restart.
        batchReader.load(batch);
        return new Proposal(id, previousTimestamp, initialDeps, batch, seal);
    }

    private InstanceId readId() {
        return new InstanceId(readReplica(), readValue());
    }

    private TimestampVector readVector(long base) {
        return TimestampVector.create(replicaCount, _ -> checkValue(base + input.readSignedVarint(), MAX_VALUE));
    }

    private Interval readInterval() {
        long after = readValue();
        return new Interval(after, checkValue(after + readValue(), MAX_VALUE));
    }

    private List<Interval> readIntervals() {
        return readList(this::readInterval);
    }

    private <T> List<T> readList(Supplier<T> readElement) {
        List<T> elements = new ArrayList<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            elements.add(readElement.get());
        }
        return elements;
    }

    private boolean readFlag() {
        return readInt(1) == 1;
    }

    private DiskState readDiskState() {
        DiskState[] states = DiskState.values();
        return states[readInt(states.length - 1)];
    }

    private int readReplica() {
        return readInt(replicaCount - 1);
    }

    private int readInt(int maximum) {
        return (int) checkValue(input.readVarint(), maximum);
    }

    private long readValue() {
        return checkValue(input.readVarint(), MAX_VALUE);
    }

    private long checkValue(long value, long maximum) {
        if (value < 0 || value > maximum) {
            throw new IllegalArgumentException(
                    "value " + value + " before offset " + input.getPosition() + " is outside 0 to " + maximum);
        }
        return value;
    }
}
