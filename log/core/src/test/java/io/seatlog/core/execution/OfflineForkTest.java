package io.seatlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.seatlog.applier.CommandApplier;
import io.seatlog.applier.OrderedBatch;
import io.seatlog.command.Batch;
import io.seatlog.command.Epoch;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.EpochState;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.RetainedSums;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Merges a directory that has the command {@code SALE} with a later snapshot, whose log has no decision for that time.
 * The merge must succeed if the snapshot has the command, and be refused otherwise.
 */
class OfflineForkTest {
    private static final long SECOND = 1_000_000;
    private static final long KEY = 7;
    private static final long BASE = 2 * SECOND;
    private static final long SALE = 5 * SECOND;
    private static final long OLDER_WATERMARK = 10 * SECOND;
    private static final long LATEST_WATERMARK = 20 * SECOND;
    private static final long END = 30 * SECOND;

    @Test
    void rejectsCommitForWhichSumsHaveNoEntry() {
        StoredHistory older = createHistory(null, createCommit(SALE), createNops(SALE, END));

        requireMerge(older, createHistory(createSnapshot(createSums(SALE), SALE)), SALE);
        requireRefusal(older, createHistory(createSnapshot(createSums())));
    }

    @Test
    void rejectsCommitThatSharesItsCheckpointWithACommonOne() {
        long commonMicros = SALE - 1000;
        StoredHistory latest = createHistory(createSnapshot(createSums(commonMicros), commonMicros));

        requireMerge(
                createHistory(null, createCommit(commonMicros), createNops(commonMicros, END)), latest, commonMicros);
        requireRefusal(
                createHistory(
                        null, createCommit(commonMicros), createCommit(SALE, commonMicros), createNops(SALE, END)),
                latest);
    }

    /** The other directory has only a snapshot of the next epoch. */
    @Test
    void rejectsSuchACommitBeforeASeal() {
        long commonMicros = SALE - 1000;
        long sealMicros = SALE + 1000;
        Epoch first = Epoch.createFirst(1, 0, 0);
        var seal = new Seal(first.createSuccessor().withStartMicros(Seal.computeEndMicros(sealMicros)), Map.of());
        var snapshot = new Snapshot(
                LATEST_WATERMARK,
                new TreeMap<>(),
                createSums(commonMicros),
                new TreeMap<>(),
                RetainedSums.EMPTY,
                new EpochState(seal, null),
                new byte[0],
                captureState(commonMicros));
        var later = new StoredEpochs("later", snapshot, new TreeMap<>(Map.of(2L, List.of())));
        Consumer<Boolean> mergeDirectories = hasSale -> {
            List<Message> records = Stream.of(
                            createCommit(commonMicros),
                            hasSale ? createCommit(SALE, commonMicros) : createNops(commonMicros, SALE),
                            createSealCommit(seal, sealMicros, SALE),
                            createNops(sealMicros, END))
                    .flatMap(Stream::of)
                    .toList();
            var stateMachine = new HistoryStateMachine();
            new OfflineEpochExecutor(first, stateMachine, new CommandApplier(stateMachine, 60 * SECOND), false)
                    .executeEpochs(List.of(new StoredEpochs("older", null, new TreeMap<>(Map.of(1L, records))), later));
        };

        mergeDirectories.accept(false);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> mergeDirectories.accept(true))
                .withMessageContaining("have different histories");
    }

    @Test
    void comparesStatesIfSumsHaveEarlierOrigin() {
        StoredHistory older =
                createHistory(createSnapshotWithoutSums(OLDER_WATERMARK, SALE), createNops(OLDER_WATERMARK, END));

        requireMerge(older, createHistory(createSnapshot(createSums(SALE), SALE)), SALE);
        requireRefusal(older, createHistory(createSnapshot(createSums())));
    }

    @Test
    void comparesStatesIfSumsHaveDroppedTheirEntries() {
        StoredHistory older = createHistory(null, createCommit(SALE), createNops(SALE, END));
        var sums = new ResultSums(0, LATEST_WATERMARK, List.of(new ResultSums.Entry(OLDER_WATERMARK, 1)));

        requireMerge(older, createHistory(createSnapshot(sums, SALE)), SALE);
        requireRefusal(older, createHistory(createSnapshot(sums)));
    }

    /** The directory has received its snapshot from a peer, so its log lacks the commands after the shared one. */
    @Test
    void comparesStatesIfSharedCommitPrecedesReceivedSnapshot() {
        StoredHistory older = createHistory(createSnapshotWithoutSums(OLDER_WATERMARK, BASE, SALE), createCommit(BASE));

        requireMerge(
                older,
                createHistory(createSnapshotWithoutSums(LATEST_WATERMARK, BASE, SALE), createCommit(BASE)),
                BASE,
                SALE);
        requireRefusal(older, createHistory(createSnapshotWithoutSums(LATEST_WATERMARK, BASE), createCommit(BASE)));
    }

    @Test
    void mergesDirectoryThatWasIdleFromSharedCommitToItsSnapshot() {
        StoredHistory older = createHistory(
                createSnapshotWithoutSums(OLDER_WATERMARK, SALE),
                createCommit(SALE),
                createNops(SALE, OLDER_WATERMARK - SECOND));
        long later = 15 * SECOND;

        requireMerge(
                older,
                createHistory(createSnapshotWithoutSums(LATEST_WATERMARK, SALE, later), createCommit(SALE)),
                SALE,
                later);
    }

    @Test
    void sealNeedsNoEntryOnlyIfItEndsTheEpochOfTheSnapshot() {
        long sealMicros = LATEST_WATERMARK - SECOND / 2;
        var seal = new Seal(
                Epoch.createFirst(1, 0, 0).createSuccessor().withStartMicros(Seal.computeEndMicros(sealMicros)),
                Map.of());
        StoredHistory older = createHistory(null, createSealCommit(seal, sealMicros, 0), createNops(sealMicros, END));
        StoredHistory sealed = createHistory(new Snapshot(
                LATEST_WATERMARK,
                new TreeMap<>(),
                createSums(),
                new TreeMap<>(),
                RetainedSums.EMPTY,
                new EpochState(null, seal),
                new byte[0],
                captureState()));

        requireMerge(older, sealed);
        requireRefusal(older, createHistory(createSnapshot(createSums())));
        requireRefusal(createHistory(null, createCommit(sealMicros + 1), createNops(sealMicros + 1, END)), sealed);
    }

    private static void requireMerge(StoredHistory older, StoredHistory latest, long... expectedTimestamps) {
        assertThat(mergeHistories(older, latest))
                .isEqualTo(Arrays.stream(expectedTimestamps)
                        .mapToObj(Long::toString)
                        .toList());
    }

    private static void requireRefusal(StoredHistory older, StoredHistory latest) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> mergeHistories(older, latest))
                .withMessageContaining("compare the exports");
    }

    private static List<String> mergeHistories(StoredHistory older, StoredHistory latest) {
        var stateMachine = new HistoryStateMachine();
        new OfflineExecutor(List.of(older, latest))
                .executeInstances(new CommandApplier(stateMachine, 60 * SECOND), false);
        return stateMachine.listNames(KEY);
    }

    private static StoredHistory createHistory(@Nullable Snapshot snapshot, Message[]... records) {
        return new StoredHistory(
                "replica", 1, snapshot, Stream.of(records).flatMap(Stream::of).toList());
    }

    private static Message[] createCommit(long timestamp) {
        return createCommit(createProposal(timestamp));
    }

    private static Message[] createCommit(long timestamp, long previousTimestamp) {
        Proposal proposal = createProposal(timestamp);
        return createCommit(new Proposal(proposal.id(), previousTimestamp, proposal.initialDeps(), proposal.batch()));
    }

    private static Message[] createSealCommit(Seal seal, long timestamp, long previousTimestamp) {
        return createCommit(new Proposal(
                new InstanceId(0, timestamp),
                previousTimestamp,
                TimestampVector.create(1, _ -> timestamp),
                new Batch(new byte[0], 0),
                seal));
    }

    private static Message[] createCommit(Proposal proposal) {
        return new Message[] {new Message.Payload(proposal), new Message.Commit(proposal.id(), proposal.initialDeps())};
    }

    private static Message[] createNops(long after, long through) {
        return new Message[] {new Message.CommitNop(0, List.of(new Interval(after, through)))};
    }

    private static Proposal createProposal(long timestamp) {
        return new Proposal(
                new InstanceId(0, timestamp),
                0,
                TimestampVector.create(1, _ -> timestamp),
                Request.createBatch(List.of(new Request(Long.toString(timestamp), timestamp, 0, KEY))));
    }

    /** Each timestamp must have its own checkpoint. */
    private static ResultSums createSums(long... timestamps) {
        var applier = new CommandApplier(new HistoryStateMachine(), 60 * SECOND);
        List<ResultSums.Entry> entries = new ArrayList<>();
        for (long timestamp : timestamps) {
            long previousSum = entries.isEmpty() ? 0 : entries.getLast().sum();
            applier.applyBatches(
                    List.of(new OrderedBatch(createProposal(timestamp).batch(), timestamp, null)),
                    false,
                    (_, _, sum) ->
                            entries.add(new ResultSums.Entry(ResultSums.findCheckpoint(timestamp), previousSum + sum)));
        }
        return ResultSums.createEmpty(0).appendEntries(entries, LATEST_WATERMARK);
    }

    private static Snapshot createSnapshot(ResultSums sums, long... timestamps) {
        return new Snapshot(LATEST_WATERMARK, new TreeMap<>(), sums, new TreeMap<>(), captureState(timestamps));
    }

    private static Snapshot createSnapshotWithoutSums(long watermark, long... timestamps) {
        return new Snapshot(watermark, new TreeMap<>(), captureState(timestamps));
    }

    private static List<byte[]> captureState(long... timestamps) {
        var applier = new CommandApplier(new HistoryStateMachine(), 60 * SECOND);
        for (long timestamp : timestamps) {
            applier.applyBatch(createProposal(timestamp).batch(), timestamp, BitSet.valueOf(new long[] {1}));
        }
        return applier.captureSnapshot();
    }
}
