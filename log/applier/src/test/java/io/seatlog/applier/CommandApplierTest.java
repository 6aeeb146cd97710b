package io.seatlog.applier;

import static io.seatlog.command.Outcome.DUPLICATE;
import static io.seatlog.command.Outcome.EXECUTED;
import static io.seatlog.command.Outcome.REQUEST_EXPIRED;
import static io.seatlog.command.Outcome.REQUEST_ID_CONFLICT;
import static io.seatlog.command.Outcome.REQUEST_ID_IN_FUTURE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Outcome;
import io.seatlog.command.StateMachine;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommandApplierTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long NOW_MICROS = NOW_MILLIS * 1000;
    private static final long WINDOW_MICROS = 60_000_000;
    private static final Request REQUEST = Request.create(NOW_MILLIS, 1);

    private final SequenceStateMachine stateMachine = new SequenceStateMachine();
    private CommandApplier applier = new CommandApplier(stateMachine, WINDOW_MICROS);

    private List<Reply> applyRequests(long timestampMicros, List<Request> requests) {
        return Reply.listReplies(applier.applyBatch(Request.createBatch(requests), timestampMicros, null));
    }

    private Outcome applyRequest(long timestampMicros, Request request) {
        return applyRequests(timestampMicros, List.of(request)).getFirst().outcome();
    }

    private void restartFromSnapshot() {
        List<byte[]> parts = applier.captureSnapshot();
        applier = new CommandApplier(stateMachine, WINDOW_MICROS);
        applier.restoreSnapshot(parts);
    }

    @Test
    void repeatsFirstResultInBatchAndAfterRestart() {
        assertThat(applyRequests(NOW_MICROS, List.of(REQUEST, REQUEST)))
                .containsExactly(new Reply(0, EXECUTED, "01000000"), new Reply(1, DUPLICATE, "01000000"));
        restartFromSnapshot();

        assertThat(applyRequests(NOW_MICROS - 1, List.of(REQUEST)))
                .containsExactly(new Reply(0, DUPLICATE, "01000000"));
        assertThat(stateMachine.executionCount).isEqualTo(1);
    }

    @Test
    void releasesItsTableBeforeItReadsThatOfASnapshot() {
        applyRequest(NOW_MICROS, REQUEST);
        List<byte[]> parts = applier.captureSnapshot();
        List<Long> tableBytesAtReads = new ArrayList<>();

        applier.restoreSnapshot(new AbstractList<>() {
            @Override
            public byte[] get(int index) {
                if (index == parts.size() - 1) {
                    tableBytesAtReads.add(applier.getTableBytes());
                }
                return parts.get(index);
            }

            @Override
            public int size() {
                return parts.size();
            }
        });

        assertThat(tableBytesAtReads).containsOnly(0L);
        assertThat(applyRequest(NOW_MICROS, REQUEST)).isEqualTo(DUPLICATE);
    }

    @Test
    void detectsChangeOfAnyPayloadByte() {
        for (int length = 1; length < 100; length++) {
            UUID id = Request.create(NOW_MILLIS, length).id();
            assertThat(applyRequest(NOW_MICROS, new Request(id, 1, "a".repeat(length))))
                    .isEqualTo(EXECUTED);
            for (int index = 0; index < length; index++) {
                String payload = "a".repeat(index) + "b" + "a".repeat(length - index - 1);
                assertThat(applyRequest(NOW_MICROS, new Request(id, 1, payload)))
                        .isEqualTo(REQUEST_ID_CONFLICT);
            }
        }
    }

    /** An earlier release saw no conflict, and neither does a replica that has the entry in its snapshot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void detectsConflictWhoseFingerprintCollidesIn32Bits(boolean isFromEarlierRelease) {
        Map<Integer, Request> requestsByFingerprint = new HashMap<>();
        var reader = new BatchReader();
        Request first = null;
        Request second = REQUEST;
        for (int index = 0; first == null; index++) {
            second = new Request(REQUEST.id(), 4, "owner " + index);
            reader.load(Request.createBatch(List.of(second)));
            first = requestsByFingerprint.put(Hashes.computeShortFingerprint(reader, 0), second);
        }

        var batch = new Batch(Request.createBatch(List.of(first)).data(), 1, isFromEarlierRelease, 0);
        assertThat(applier.applyBatch(batch, NOW_MICROS, null).getOutcome(0)).isEqualTo(EXECUTED);
        assertThat(applyRequest(NOW_MICROS, second)).isEqualTo(isFromEarlierRelease ? DUPLICATE : REQUEST_ID_CONFLICT);
        assertThat(applyRequest(NOW_MICROS, REQUEST)).isEqualTo(REQUEST_ID_CONFLICT);
        restartFromSnapshot();
        var retries = new OrderedBatch(Request.createBatch(List.of(second, first)), NOW_MICROS, null);
        assertThat(Reply.listReplies(applier.findDuplicatesAndConflicts(retries).results()))
                .containsExactly(
                        isFromEarlierRelease
                                ? new Reply(0, DUPLICATE, "01000000")
                                : new Reply(0, REQUEST_ID_CONFLICT, ""),
                        new Reply(1, DUPLICATE, "01000000"));
    }

    @Test
    void comparesBothIdHalvesWhenStoredHashBitsCollide() {
        long idHigh = REQUEST.id().getMostSignificantBits();
        List<UUID> ids = new ArrayList<>();
        ids.addAll(findCollidingIds(IntStream.range(0, 1 << 20).mapToObj(bits -> new UUID(idHigh, bits))));
        ids.addAll(findCollidingIds(IntStream.range(0, 1 << 20).mapToObj(bits -> new UUID(idHigh + bits, -1))));

        assertThat(ids.stream().map(id -> applyRequest(NOW_MICROS, new Request(id, 4, ""))))
                .containsExactly(EXECUTED, EXECUTED, EXECUTED, EXECUTED);
    }

    private static List<UUID> findCollidingIds(Stream<UUID> candidates) {
        Map<Long, UUID> idsByHashBits = new HashMap<>();
        for (var iterator = candidates.iterator(); ; ) {
            UUID id = iterator.next();
            long hash = Hashes.hashRequestId(id.getMostSignificantBits(), id.getLeastSignificantBits(), 0);
            UUID earlier = idsByHashBits.put(hash >>> EntryArena.ADDRESS_BITS, id);
            if (earlier != null) {
                return List.of(earlier, id);
            }
        }
    }

    @Test
    void checksWindowByCommandTimestamp() {
        assertThat(applyRequest(NOW_MICROS - 10_000_001, REQUEST)).isEqualTo(REQUEST_ID_IN_FUTURE);
        assertThat(applier.getTableBytes()).isZero();
        assertThat(applyRequest(NOW_MICROS - 10_000_000, REQUEST)).isEqualTo(EXECUTED);
        assertThat(applyRequest(NOW_MICROS + WINDOW_MICROS + 1, REQUEST)).isEqualTo(REQUEST_EXPIRED);
        assertThat(applyRequest(NOW_MICROS + WINDOW_MICROS, REQUEST)).isEqualTo(DUPLICATE);
        assertThat(applyRequest(NOW_MICROS, new Request(new UUID(-1, -1), 4, "")))
                .isEqualTo(REQUEST_ID_IN_FUTURE);
    }

    @Test
    void resultHashDependsOnRequestOutcomeAndEachResultByteOnly() {
        for (int length = 0; length <= 25; length++) {
            byte[] data = new byte[1 + length + Long.BYTES];
            long hash = Hashes.hashResult(1, 2, (byte) 0, data, 1, 1 + length);
            for (int offset = 0; offset < data.length; offset++) {
                data[offset] = 1;
                assertThat(Hashes.hashResult(1, 2, (byte) 0, data, 1, 1 + length) != hash)
                        .as("hash changes with offset %s at length %s", offset, length)
                        .isEqualTo(offset >= 1 && offset <= length);
                data[offset] = 0;
            }
            assertThat(hash)
                    .isNotIn(
                            Hashes.hashResult(3, 2, (byte) 0, data, 1, 1 + length),
                            Hashes.hashResult(1, 3, (byte) 0, data, 1, 1 + length),
                            Hashes.hashResult(1, 2, (byte) 1, data, 1, 1 + length),
                            Hashes.hashResult(1, 2, (byte) 0, data, 0, 1 + length));
        }
    }

    @Test
    void retryWithLowerTimestampGetsFirstResult() {
        assertThat(applyRequest(NOW_MICROS - 10_000_000, REQUEST)).isEqualTo(EXECUTED);
        assertThat(applyRequest(NOW_MICROS - 10_500_000, REQUEST)).isEqualTo(DUPLICATE);
        restartFromSnapshot();
        assertThat(applyRequest(NOW_MICROS - 10_500_000, REQUEST)).isEqualTo(DUPLICATE);
    }

    @Test
    void keepsEachResultThroughItsWindowThenFreesAllMemory() {
        List<Request> requests = IntStream.range(0, 600)
                .mapToObj(offset -> Request.create(NOW_MILLIS + offset, 0))
                .toList();
        applyRequests(NOW_MICROS, requests);

        for (Request request : requests) {
            applier.expireResults(request.getIdMicros() + WINDOW_MICROS - 1);
            assertThat(applyRequest(request.getIdMicros() + WINDOW_MICROS, request))
                    .isEqualTo(DUPLICATE);
        }
        assertThat(applier.getTableBytes()).isPositive();
        applier.expireResults(NOW_MICROS + WINDOW_MICROS + 1_000_000);
        assertThat(applier.getTableBytes()).isZero();
    }

    @Test
    void stopsInsteadOfExecutingTwiceBelowTheWatermark() {
        applyRequest(NOW_MICROS, REQUEST);
        applier.expireResults(NOW_MICROS + 2 * WINDOW_MICROS);
        restartFromSnapshot();

        assertThatIllegalStateException()
                .isThrownBy(() -> applyRequest(NOW_MICROS, REQUEST))
                .withMessageContaining("below an earlier watermarkMicros");
    }

    /** Enough entries to split index segments several times, and to fill many chunks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1_000, 60_000})
    void findsEveryEntryOfLargeTable(int idSpreadMillis) {
        List<Request> requests = IntStream.range(0, 200_000)
                .mapToObj(index -> Request.create(NOW_MILLIS - index % idSpreadMillis, index))
                .toList();
        List<Reply> expected = applyRequests(NOW_MICROS, requests).stream()
                .map(reply -> new Reply(reply.commandIndex(), DUPLICATE, reply.resultHex()))
                .toList();

        assertThat(applier.getTableBytes()).isBetween(200_000L * 28, 200_000L * 56);
        assertThat(applyRequests(NOW_MICROS, requests)).isEqualTo(expected);
        restartFromSnapshot();
        assertThat(applyRequests(NOW_MICROS, requests)).isEqualTo(expected);
        assertThat(stateMachine.executionCount).isEqualTo(200_000);
    }

    @Test
    void storesLargestResultAndRejectsLargerOne() {
        List<Request> largest = List.of(new Request(REQUEST.id(), StateMachine.MAX_RESULT_BYTES, ""));
        String resultHex = applyRequests(NOW_MICROS, largest).getFirst().resultHex();
        restartFromSnapshot();

        assertThat(applyRequests(NOW_MICROS, largest)).containsExactly(new Reply(0, DUPLICATE, resultHex));
        assertThatIllegalStateException()
                .isThrownBy(() -> applyRequest(
                        NOW_MICROS, new Request(Request.create(NOW_MILLIS, 2).id(), 65_537, "")))
                .withMessageContaining("result of 65537 bytes");
    }

    @Test
    void sharesChunksBetweenSnapshotsAndForgetsLaterEntriesOnRestore() {
        applyRequest(NOW_MICROS, REQUEST);
        List<byte[]> first = applier.captureSnapshot();
        applyRequest(NOW_MICROS, Request.create(NOW_MILLIS, 2));

        assertThat(applier.captureSnapshot()).hasSize(4).element(2).isSameAs(first.get(2));
        applier.restoreSnapshot(first);
        assertThat(applyRequests(NOW_MICROS, List.of(REQUEST, Request.create(NOW_MILLIS, 2))))
                .containsExactly(new Reply(0, DUPLICATE, "01000000"), new Reply(1, EXECUTED, "02000000"));
    }

    @Test
    void writesGoldenSnapshot() {
        applyRequest(NOW_MICROS, REQUEST);

        String chunkHeader = "02000001a3185c50" + "00000001" + "14f8acfb";
        String entry = "fff6" + "0070008000000000000001" + "28b36efc09e74976" + "04" + "01000000";
        assertThat(applier.captureSnapshot().stream().map(HexFormat.of()::formatHex))
                .containsExactly("04808ece1c00010000" + "07f04b76", "01", chunkHeader + entry + "00".repeat(86));
    }

    @ParameterizedTest
    @CsvSource({"01808ece1c0001, 00, d4de6f0a", "02808ece1c00010000, 01, 28b36efc09e74976"})
    void answersRetriesFromReleasedSnapshotAndAddsEntriesToItsBucket(
            String header, String chunkVersion, String fingerprint) {
        String chunk = chunkVersion + "000001a3185c50" + "00000001" + "0070008000000000000001" + fingerprint + "04"
                + "01000000";
        applier.restoreSnapshot(Stream.of(header, "01", chunk + "00".repeat(96))
                .map(HexFormat.of()::parseHex)
                .toList());
        Request later = Request.create(NOW_MILLIS, 2);
        assertThat(applyRequest(NOW_MICROS, later)).isEqualTo(EXECUTED);
        restartFromSnapshot();

        assertThat(applyRequests(NOW_MICROS, List.of(REQUEST, later, new Request(REQUEST.id(), 4, "other"))))
                .containsExactly(
                        new Reply(0, DUPLICATE, "01000000"),
                        new Reply(1, DUPLICATE, "02000000"),
                        new Reply(2, REQUEST_ID_CONFLICT, ""));
    }

    @Test
    void rejectsSnapshotOfOtherWindowOrVersion() {
        List<byte[]> otherWindow = new CommandApplier(stateMachine, 5).captureSnapshot();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> applier.restoreSnapshot(otherWindow))
                .withMessage("applier snapshot retryWindowMicros is 5; expected 60000000");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> applier.restoreSnapshot(List.of(new byte[] {3})))
                .withMessage("applier snapshot format version is 3; expected 1, 2 or 4");
    }
}
