package io.seatlog.core.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import com.sun.management.ThreadMXBean;
import io.seatlog.command.Batch;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.Epoch;
import io.seatlog.command.Member;
import io.seatlog.command.Promotion;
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
import io.seatlog.core.model.Lineage;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.ReplicaSums;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.model.StoredTime;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.Request;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EnvelopeCodecTest {
    private static final long TIME = 1_800_000_000_000_000L;
    private static final InstanceId ID = new InstanceId(2, TIME);
    private static final TimestampVector DEPS = createVector(TIME - 1_000_000, TIME + 5, TIME);
    private static final TimestampVector OTHER_DEPS = createVector(0, TIME + 70, TIME);
    private static final Interval INTERVAL = new Interval(TIME, TIME + 400);
    private static final List<Interval> INTERVALS = List.of(new Interval(0, 9), INTERVAL);
    private static final Proposal PROPOSAL = new Proposal(
            ID,
            TIME - 1_000,
            DEPS,
            Request.createBatch(List.of(new Request("x", TIME, 0, 7, 8))).withMaxLagMillis(9));
    private static final ResultSums SUMS = new ResultSums(
            250_000, TIME, List.of(new ResultSums.Entry(500_000, -3)), Lineage.ORIGINAL.appendTransfer(1, 9));
    private static final ClockSample CLOCK = new ClockSample(TIME, 9, 10, true, new StoredTime(11, 8), 21, 12, 13, 14);

    /** Every type and both forms of each optional field. Neighbouring fields differ, so that a swap is detected. */
    private static final List<Message> MESSAGES = List.of(
            new PreAccept(PROPOSAL),
            new Vote(ID, DEPS),
            new Accept(ID, 7, OTHER_DEPS, PROPOSAL),
            new Accept(ID, 0, DEPS, null),
            new AcceptOk(ID, 7, DEPS),
            new Commit(ID, DEPS),
            new Payload(PROPOSAL),
            new Abstain(1, INTERVAL),
            new Recover(1, 7, INTERVALS, List.of(INTERVAL), null),
            new Recover(1, 7, INTERVALS, List.of(), createVector(1, 2, 3)),
            new RecoverOk(
                    1,
                    7,
                    TIME,
                    List.of(
                            new InstanceReport(PROPOSAL.id(), PROPOSAL, true, 4, DEPS, OTHER_DEPS),
                            new InstanceReport(PROPOSAL.id(), null, false, 0, null, null)),
                    INTERVALS,
                    List.of(new AcceptedNop(INTERVAL, 5)),
                    null,
                    DiskState.CURRENT),
            new RecoverOk(1, 7, TIME, List.of(), List.of(), List.of(), createVector(1, 2, 3), DiskState.UNVERIFIED),
            new Promise(1, 7, TIME),
            new Validate(PROPOSAL.id(), 7, PROPOSAL),
            new Validate(PROPOSAL.id(), 7, null),
            new ValidateOk(ID, 7, true, List.of(new InstanceId(0, TIME + 1)), false),
            new Waiting(ID, 3),
            new AcceptNop(1, 7, INTERVALS),
            new AcceptNopOk(1, 7, INTERVALS),
            new CommitNop(1, INTERVALS),
            new Pull(1, TIME, 4096, List.of(INTERVAL), INTERVALS),
            new PullDone(1, TIME),
            new Truncated(TIME),
            new SnapshotRequest(-5, 3),
            new SnapshotPart(-5, 3, 4, new byte[] {1, 2}),
            new Heartbeat(
                    CLOCK,
                    new Announcement(INTERVAL, 14, TIME),
                    true,
                    5,
                    new Message.LoadReport(new StageDelay(21, 20, 19), 22, 5, 195),
                    new Message.TableReport(24, 23, true),
                    new Message.BacklogReport(true, false),
                    15,
                    DEPS,
                    OTHER_DEPS,
                    16,
                    17,
                    createVector(1, 2, 3),
                    DiskState.CURRENT,
                    true),
            new Heartbeat(
                    CLOCK,
                    null,
                    false,
                    0,
                    Message.LoadReport.IDLE,
                    new Message.TableReport(0, 1L << 40, false),
                    new Message.BacklogReport(false, true),
                    15,
                    DEPS,
                    OTHER_DEPS,
                    16,
                    17,
                    createVector(1, 2, 3),
                    DiskState.LOST,
                    false),
            new ResultReport(SUMS, 1, List.of(new ReplicaSums(2, 7, SUMS))),
            new Message.Disputes(List.of(new ReplicaSums(1, 3, SUMS))),
            new Message.StateLoss(4),
            new Diverged(TIME, 6),
            new Unused(new Interval(5, 7)),
            new Message.ClockReport(new ClockSample(1, 2, 3, true, new StoredTime(5, 4), 6, 7, 8, 9), true),
            new Probe(Long.MIN_VALUE),
            new ProbeReply(
                    -1,
                    DiskState.UNVERIFIED,
                    true,
                    false,
                    18,
                    new Message.LimitReport(createVector(TIME, 21, 22), 23, 24, 25, new StoredTime(27, 26)),
                    createVector(1, 2, 3)),
            new MembershipState(
                    -2,
                    DiskState.LOST,
                    TIME,
                    createVector(1, 2, 3),
                    DEPS,
                    createVector(4, 5, 6),
                    createVector(7, 8, 9),
                    28,
                    new StoredTime(30, 29)),
            new ProposerState(TIME, DEPS, 19),
            new SnapshotSaved(TIME));

    private static final Seal SEAL = new Seal(
            Epoch.createFirst(2, 0, 0)
                    .createSuccessor()
                    .withMembers(List.of(new Member(1, "b", "h", 3, Map.of("k", "v"))), 0, 0)
                    .withPromotion(new Promotion(List.of(new Member(4), new Member(5)), List.of(1), 1, 0))
                    .withCapacity("c", 4)
                    .withStartMicros(Seal.computeEndMicros(TIME)),
            Map.of(1, 5L),
            Map.of(3, -8L),
            List.of(new Member(0, "a", "g", 2, Map.of())));

    private static final List<Message> EPOCH_MESSAGES = List.of(
            new Payload(new Proposal(ID, TIME - 1_000, DEPS, new Batch(new byte[0], 0), SEAL)),
            new Message.ChangeQuery(-6, SEAL.successor()),
            new Message.ChangeReply(-6, true, false, -7, "no"),
            new Message.Removed(SEAL),
            new Message.SealReached(),
            new Message.EpochNotice(SEAL),
            new Message.EpochStarted(SEAL, true));

    private final EnvelopeEncoder encoder = new EnvelopeEncoder();
    private final EnvelopeDecoder decoder = new EnvelopeDecoder(3);

    @Test
    void hasExampleOfEveryType() {
        Class<?>[] types = Arrays.stream(Message.class.getPermittedSubclasses())
                .flatMap(type -> type.isSealed() ? Arrays.stream(type.getPermittedSubclasses()) : Stream.of(type))
                .toArray(Class<?>[]::new);

        assertThat(Stream.concat(MESSAGES.stream(), EPOCH_MESSAGES.stream())
                        .<Class<?>>map(Object::getClass)
                        .distinct())
                .containsExactlyInAnyOrder(types);
    }

    @Test
    void decodesLaterEpochOfAnotherSize() {
        var envelope = new Envelope(new EpochTag(7, 3), 3, 4, EPOCH_MESSAGES);

        assertThat(new EnvelopeDecoder(5).decode(encoder.encode(envelope))).isEqualTo(envelope);
    }

    /** A binary of any version must be able to read the notice that stops it. */
    @Test
    void keepsBytesOfNotice() {
        var envelope = new Envelope(new EpochTag(7, 3), 0, 0, List.of(new Message.EpochNotice(SEAL)));

        assertThat(HexFormat.of().formatHex(encoder.encode(envelope)))
                .isEqualTo("030703000001" + "5d" + "02" + "c0849fc5f2a29903" + "01" + "01" + "0162" + "0168" + "03"
                        + "01016b0176" + "0000" + "0601" + "01016304" + "02" + "04086d656d6265722d34000000"
                        + "05086d656d6265722d35000000" + "0101" + "0100" + "010105"
                        + "0103f8ffffffffffffffff010100016101670200");
    }

    @Test
    void decodesWhatItEncodes() {
        var envelope = new Envelope(3, 1L << 40, MESSAGES);
        Envelope decoded = decoder.decode(encoder.encode(envelope));

        assertThat(decoded).usingRecursiveComparison().isEqualTo(envelope);
        assertThat(Lists.transform(decoded.messages(), Object::getClass))
                .isEqualTo(Lists.transform(MESSAGES, Object::getClass));
    }

    /** A change to these bytes needs a new wire version, or a new format version if the log holds the type. */
    @Test
    void keepsBytesOfCurrentVersion() throws IOException {
        List<String> expected =
                Resources.readLines(Resources.getResource(getClass(), "envelope-v2.txt"), StandardCharsets.UTF_8);

        assertThat(MESSAGES.stream()
                        .map(message -> message.getClass().getSimpleName() + " "
                                + HexFormat.of().formatHex(encodeMessage(message))))
                .containsExactlyElementsOf(expected);
    }

    @Test
    void batchOfVersionOneIgnoresRequestTimesAlsoOnceEncodedAgain() throws IOException {
        var proposal =
                new Proposal(ID, TIME - 1_000, DEPS, new Batch(PROPOSAL.batch().data(), 1, true, 0));
        List<Message> expected =
                List.of(new PreAccept(proposal), new Accept(ID, 7, OTHER_DEPS, proposal), new Payload(proposal));

        List<Message> decoded =
                Resources.readLines(Resources.getResource(getClass(), "envelope-v1.txt"), StandardCharsets.UTF_8)
                        .stream()
                        .map(line -> HexFormat.of().parseHex(line.substring(line.indexOf(' ') + 1)))
                        .flatMap(data -> decoder.decode(data).messages().stream())
                        .toList();

        assertThat(decoded).usingRecursiveComparison().isEqualTo(expected);
        assertThat(decoder.decode(encoder.encode(new Envelope(3, 4, decoded))).messages())
                .usingRecursiveComparison()
                .isEqualTo(expected);
    }

    @Test
    void readsVersionOneOfMessagesWithoutBatch() throws IOException {
        String batchHex = HexFormat.of().formatHex(PROPOSAL.batch().data());
        List<String> lines =
                Resources.readLines(Resources.getResource(getClass(), "envelope-v2.txt"), StandardCharsets.UTF_8);

        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            if (!line.contains(batchHex)) {
                byte[] data = HexFormat.of().parseHex(line.substring(line.indexOf(' ') + 1));
                data[0] = 1;
                assertThat(decoder.decode(data).messages())
                        .usingRecursiveComparison()
                        .isEqualTo(List.of(MESSAGES.get(index)));
            }
        }
    }

    @Test
    void readsLimitsOfEarlierReleasesAsInheritedLimit() {
        byte[] data = HexFormat.of()
                .parseHex("0103040119feffffffffffffffff01018080e2c4f2a29903020406"
                        + "80f7c988e5c5b2068a80c489e5c5b2068080c489e5c5b206080a0c0e1012");

        assertThat(decoder.decode(data).messages())
                .containsExactly(new MembershipState(
                        -2,
                        DiskState.LOST,
                        TIME,
                        createVector(1, 2, 3),
                        createVector(0, 0, 0),
                        createVector(4, 5, 6),
                        createVector(7, 8, 9),
                        TIME + 5,
                        StoredTime.UNKNOWN));
    }

    @Test
    void rejectsUnknownVersion() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> decoder.decode(new byte[] {4, 0, 0, 0}))
                .withMessage("envelope has format version 4; this release reads versions 1 to 3");
    }

    @Test
    void rejectsEveryTruncationAndTrailingByte() {
        byte[] data = encoder.encode(new Envelope(3, 4, MESSAGES));
        IntStream.rangeClosed(0, data.length + 1)
                .filter(length -> length != data.length)
                .forEach(length -> assertThatIllegalArgumentException()
                        .isThrownBy(() -> decoder.decode(Arrays.copyOf(data, length))));
    }

    static Stream<Message> listInvalidMessages() {
        return Stream.of(
                new PullDone(3, TIME),
                new Truncated(-1),
                new Promise(0, EnvelopeDecoder.MAX_VALUE + 1, 0),
                new Abstain(0, new Interval(5, 4)),
                new Commit(ID, createVector(0, -1, 0)),
                new Payload(new Proposal(ID, TIME, DEPS, PROPOSAL.batch())),
                new Payload(new Proposal(ID, 0, DEPS, new Batch(PROPOSAL.batch().data(), 2))));
    }

    @ParameterizedTest
    @MethodSource("listInvalidMessages")
    void rejectsValueOutsideItsRange(Message message) {
        byte[] data = encodeMessage(message);
        assertThatIllegalArgumentException().isThrownBy(() -> decoder.decode(data));
    }

    @Test
    void survivesDamagedInputWithoutLargeAllocation() {
        var random = new SplittableRandom(1);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        int rejectedCount = 0;
        for (int round = 0; round < 40_000; round++) {
            byte[] data = damageBytes(encodeMessage(MESSAGES.get(round % MESSAGES.size())), random);
            long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
            Envelope envelope = null;
            try {
                envelope = decoder.decode(data);
            } catch (IllegalArgumentException expected) {
                rejectedCount++;
            }
            // The limit leaves room for class loading and stack traces.
            assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBefore)
                    .isLessThan(4 << 20);
            if (envelope != null) {
                byte[] canonical = encoder.encode(envelope);
                assertThat(encoder.encode(decoder.decode(canonical))).isEqualTo(canonical);
            }
        }
        assertThat(rejectedCount).isBetween(10_000, 39_000);
    }

    /** Overwrites random bytes, or inserts a varint of any magnitude, as a damaged count would be. */
    private static byte[] damageBytes(byte[] data, SplittableRandom random) {
        if (random.nextBoolean()) {
            random.ints(random.nextInt(1, 4), 1, data.length)
                    .boxed()
                    .toList()
                    .forEach(offset -> data[offset] = (byte) random.nextInt(256));
            return data;
        }
        int offset = random.nextInt(1, data.length);
        var output = new ByteWriter(data.length);
        output.writeBytes(data, 0, offset);
        output.writeVarint(random.nextLong() >>> random.nextInt(Long.SIZE));
        return Bytes.concat(output.toByteArray(), Arrays.copyOfRange(data, offset + 1, data.length));
    }

    private byte[] encodeMessage(Message message) {
        return encoder.encode(new Envelope(3, 4, List.of(message)));
    }

    private static TimestampVector createVector(long... timestamps) {
        return TimestampVector.create(timestamps.length, index -> timestamps[index]);
    }
}
