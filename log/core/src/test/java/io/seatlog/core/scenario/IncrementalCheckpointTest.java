package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.ChunkPacks;
import io.seatlog.core.checkpoint.RecordLog;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.model.RetainedSums;
import io.seatlog.core.testing.HistoryStateMachine.Execution;
import io.seatlog.core.testing.IncrementalHistories;
import io.seatlog.core.testing.MemoryChunkStore;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The state has 8 MB in 4,096 records. The load changes 10 random ones per second, and the replicas retain no instances. */
@Tag("slow")
class IncrementalCheckpointTest extends Scenario {
    private static final int RECORD_COUNT = 4096;
    private static final int RECORD_BYTES = 2_000;
    private static final long STATE_BYTES = (long) RECORD_COUNT * RECORD_BYTES;
    private static final long FIRST_KEY = 1024;
    private static final long COMMAND_INTERVAL = 100 * MILLISECOND;

    private final Random random = new Random(1);
    private int commandCount;
    private long deliveredBytes;

    @BeforeEach
    void fillState() {
        startCluster(createSettings().setMaxStoreBytes(200_000));
        cluster.replicas.forEach(replica -> replica.createStateMachine = IncrementalHistories::new);
        restartReplicas(R0, R1, R2, R3, R4);
        runUntilServing(R0, R1, R2, R3, R4);
        for (long key = FIRST_KEY; key < FIRST_KEY + RECORD_COUNT; key += 512) {
            submitRequest(
                    R0,
                    createRequest(
                            key + "-".repeat(RECORD_BYTES),
                            LongStream.range(key, key + 512).toArray()));
            runFor(COMMAND_INTERVAL);
        }
        runLoad(10 * SECOND, _ -> false);
    }

    @Test
    void writesTwiceTheChangedRecordsAndKeepsTwiceTheState() {
        long initialBytes = getReplica(R0).chunks.getWrittenBytes();
        int initialCount = commandCount;

        for (int step = 0; step < 60; step++) {
            submitRequest(R1, createRequest("wide" + step, drawKeys(100)));
            runLoad(SECOND, _ -> false);
            assertThat(getReplica(R0).chunks.countStoredBytes()).isLessThan(STATE_BYTES * 5 / 2);
        }

        long changedBytes = (60L * 100 + commandCount - initialCount) * RECORD_BYTES;
        assertThat(changedBytes).isGreaterThan(STATE_BYTES);
        assertThat(getReplica(R0).chunks.getWrittenBytes() - initialBytes).isLessThan(changedBytes * 5 / 2);
        var restored = new IncrementalHistories();
        getReplica(R0).createStateMachine = () -> restored;
        restartReplicas(R0);
        assertEqualStates(R0);
        assertThat(restored.getSkippedCount()).isGreaterThan(RECORD_COUNT / 4);
    }

    @Test
    void busyExecutorPostponesImagesUntilTheDeltasHaveTwiceTheirSize() {
        getReplica(R0).isExecutorBusy = true;
        long initialBytes = getReplica(R0).chunks.getWrittenBytes();
        long idleInitialBytes = getReplica(R1).chunks.getWrittenBytes();

        for (int step = 0; step < 100; step++) {
            submitRequest(R1, createRequest("wide" + step, drawKeys(200)));
            runFor(SECOND);
            assertThat(getReplica(R0).chunks.countStoredBytes()).isLessThan(STATE_BYTES * 7 / 2);
            if (step == 20) {
                assertThat(getReplica(R0).chunks.getWrittenBytes() - initialBytes)
                        .isLessThan((getReplica(R1).chunks.getWrittenBytes() - idleInitialBytes) * 3 / 4);
            }
        }

        restartReplicas(R0);
        assertEqualStates(R0);
    }

    @Test
    void replicaThatWasDownFetchesOnlyWhatChanged() {
        crashReplicas(R4);
        runLoad(20 * SECOND, _ -> false);

        getReplica(R4).startProcess();
        runUntilServing(R4);

        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isOne();
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOT_RECEIVED_BYTES_TOTAL))
                .isBetween(190L * RECORD_BYTES, STATE_BYTES / 8);
        assertEqualStates(R4);
    }

    @Test
    void laggardFetchesDamagedChunkThatItWouldReuse() {
        partitionReplicas(R4);
        runLoad(20 * SECOND, _ -> false);
        Chunk damaged = getRecords(R4).images().getLast().chunks().getFirst();
        getReplica(R4).chunks.damageChunk(damaged);

        cluster.clearDropRules();
        runUntilServing(R4);
        runLoad(SECOND, _ -> false);

        assertThat(getReplica(R4).chunks.wasRead(damaged)).isTrue();
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isOne();
        assertEqualStates(R4);
    }

    /** After 17 minutes, only the sums that the source retains under the laggard's current index confirm its records. */
    @Test
    void longOutageReusesRecordsUnderTheIndexOfTheCurrentEpoch() {
        crashReplicas(R4);
        runLoad(5 * SECOND, _ -> false);
        Checkpoint base = getReplica(R4).readSavedCheckpoint().checkpoint();
        Checkpoint recent = getReplica(R0).readSavedCheckpoint().checkpoint();
        Snapshot header = recent.header();
        var retainedSums = new RetainedSums(
                List.of(new RetainedSums.Range(0, null), new RetainedSums.Range(0, header.resultSums())));
        List<byte[]> manifest = ChunkPacks.splitManifest(recent.withHeader(new Snapshot(
                header.watermark(),
                header.executedCommands(),
                ResultSums.createEmpty(header.watermark()),
                header.partialSums(),
                retainedSums,
                header.epochState(),
                header.listenerState(),
                header.applierParts())));
        IntToLongFunction countMissingBytes = self -> {
            MemoryChunkStore chunks = getReplica(R4).chunks.copyCommitted();
            var task = new CheckpointTask.PlanDownload(self, 1, manifest, base, ResultSums.createEmpty(0));
            var event = new CheckpointStore(chunks, chunks.getRoots()).runTask(task, WritePace.URGENT);
            return ((CheckpointEvent.DownloadPlanned) Objects.requireNonNull(event)).missingBytes();
        };

        assertThat(countMissingBytes.applyAsLong(1)).isLessThan(countMissingBytes.applyAsLong(0));
    }

    @Test
    void rebuildKeepsItsChunksThroughItsOwnRestartAndTheLossOfItsSource() {
        restartWithEmptyDisk(R4);
        runSlowTransfer(STATE_BYTES / 3);
        getReplica(R4).startProcess();
        runSlowTransfer(STATE_BYTES * 2 / 3);
        int source = findSource();
        crashReplicas(source);
        runSlowTransfer(Long.MAX_VALUE);

        assertThat(findSource()).isNotEqualTo(source);
        assertThat(deliveredBytes).isLessThan(STATE_BYTES * 3 / 2);
        getReplica(source).startProcess();
        assertEqualStates(R4);
    }

    @Test
    void rebuildThatOutlastsTheRetainedInstancesEndsAfterFurtherRounds() {
        restartWithEmptyDisk(R4);
        runSlowTransfer(STATE_BYTES / 8);
        List<String> notices = new ArrayList<>();

        for (int step = 0; step < 1000 && getReplica(R4).getState() != LogStatus.State.SERVING; step++) {
            // The instance stores hold 2 s of this load.
            submitRequest(R0, new Request("large" + step, cluster.getTime(), 20_000, drawKeys(1)));
            deliverOnePack();
            notices.addAll(getReplica(R4).getNotices());
        }

        assertThat(getReplica(R4).getState()).isEqualTo(LogStatus.State.SERVING);
        assertThat(notices).anyMatch(notice -> notice.contains("in several rounds"));
        assertThat(cluster.sentPackets.stream().filter(IncrementalCheckpointTest::isTransferStart))
                .hasSizeGreaterThan(2);
        assertThat(deliveredBytes).isLessThan(2 * STATE_BYTES);
        assertEqualStates(R4);
    }

    /** The restore and the backlog would take long enough for the peers to drop the next instances. */
    @Test
    void longRebuildUnderLoadInstallsOnlyARecentCheckpoint() {
        enlargeStores();
        long startMicros = cluster.getTime();
        rebuildOverSlowLink();

        assertThat(cluster.getTime() - startMicros).isGreaterThan(25 * SECOND);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isOne();
        assertThat(getReplica(R4).readSavedCheckpoint().checkpoint().getWatermark())
                .isGreaterThan(startMicros + 20 * SECOND);
        assertEqualStates(R4);
    }

    @Test
    void neitherSideKeepsTheInstancesOfARoundThatWillNotBeInstalled() {
        enlargeStores();
        restartWithEmptyDisk(R4);
        long startMicros = cluster.getTime();
        for (int step = 0; cluster.getTime() - startMicros < 30 * SECOND; step++) {
            submitRequest(R0, new Request("large" + step, cluster.getTime(), 20_000, drawKeys(1)));
            runLoad(4 * COMMAND_INTERVAL, IncrementalCheckpointTest::isPack);
            deliverOnePack();
        }

        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOT_TRANSFER_BYTES)).isGreaterThan(STATE_BYTES / 2);
        // The transfer has outlasted 350 commands with 1 MB.
        assertThat(cluster.replicas).allMatch(replica -> replica.getMetric(Metric.RETAINED_BYTES) < 200_000);
        assertThat(getReplica(R4).listRecords(Payload.class)).hasSizeLessThan(120);
        long receivedBytes = deliveredBytes;
        restartReplicas(R4);
        runSlowTransfer(Long.MAX_VALUE);
        // A new start would fetch the images and the deltas, which have 12 MB.
        assertThat(deliveredBytes - receivedBytes).isLessThan(STATE_BYTES * 3 / 4);
        assertEqualStates(R4);
    }

    @Test
    void roundThatWillNotBeInstalledOmitsTheDeduplicationTable() {
        enlargeStores();
        for (int step = 0; step < 20; step++) {
            cluster.submitRequests(
                    R0,
                    IntStream.range(1000 * step, 1000 * (step + 1))
                            .mapToObj(index -> createRequest("y" + index, KEY + index % 100))
                            .toList());
            runFor(COMMAND_INTERVAL);
        }

        rebuildOverSlowLink();

        SnapshotPart manifest = cluster.sentPackets.stream()
                .map(Packet::message)
                .filter(SnapshotPart.class::isInstance)
                .map(SnapshotPart.class::cast)
                .findFirst()
                .orElseThrow();
        assertThat(listSent(SnapshotRequest.class, R4))
                .filteredOn(request -> request.snapshotId() == manifest.snapshotId())
                .map(SnapshotRequest::partIndex)
                .contains(manifest.partCount() - 1)
                .doesNotContain(manifest.partCount() - 2, manifest.partCount() - 3);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isOne();
        assertEqualStates(R4);
    }

    @Test
    void sourceServesNoDamagedChunkAndReplacesIt() {
        List<Integer> sources = List.of(R0, R1, R2, R3);
        for (int source : sources) {
            getRecords(source).images().stream()
                    .skip(getRecords(source).images().size() / 2)
                    .flatMap(image -> image.chunks().stream())
                    .limit(1)
                    .forEach(getReplica(source).chunks::damageChunk);
        }

        restartWithEmptyDisk(R4);
        runLoad(10 * SECOND, _ -> false);

        List<Integer> refusingSources = cluster.sentPackets.stream()
                .filter(packet -> packet.message() instanceof SnapshotPart part && part.partCount() == 0)
                .map(Packet::sender)
                .distinct()
                .toList();
        assertThat(refusingSources).isNotEmpty();
        for (int source : refusingSources) {
            List<Chunk> chunks = getRecords(source).listChunks();
            assertThat(getReplica(source).chunks.readChunks(chunks)).isNotNull();
        }
        assertEqualStates(R4);
    }

    @Test
    void laggardReusesNoRecordThatThePeersSumsDoNotConfirm() {
        long wrongKey = 7;
        cluster.checker.ignoreKey(wrongKey);
        submitRequest(R0, createRequest("first", wrongKey));
        runFor(200 * MILLISECOND);
        getReplica(R4).stateMachine.getHistories().get(wrongKey).add(new Execution("corruption", 0));
        runLoad(5 * SECOND, _ -> false);
        crashReplicas(R4);
        getReplica(R4).removeSavedSums();
        runLoad(5 * SECOND, _ -> false);

        getReplica(R4).startProcess();
        runUntilServing(R4);

        assertThat(getReplica(R4).stateMachine.listNames(wrongKey)).containsExactly("first");
    }

    private static Settings createSettings() {
        return new Settings().enableEagerCompaction().setSnapshotIntervalMicros(2 * SECOND);
    }

    private void enlargeStores() {
        getReplica(R4).config = createSettings()
                .setMaxStoreBytes(1 << 30)
                .setMaxSavedTableBytes(0)
                .createConfig(R4);
        for (int source : List.of(R0, R1, R2, R3)) {
            getReplica(source).config =
                    createSettings().setMaxStoreBytes(1 << 30).createConfig(source);
            restartReplicas(source);
            runUntilServing(source);
        }
    }

    private void rebuildOverSlowLink() {
        restartWithEmptyDisk(R4);
        for (int step = 0; step < 300 && getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) == 0; step++) {
            runLoad(4 * COMMAND_INTERVAL, IncrementalCheckpointTest::isPack);
            deliverOnePack();
        }
    }

    private RecordLog getRecords(int replica) {
        return getReplica(replica).readSavedCheckpoint().checkpoint().records();
    }

    private long[] drawKeys(int keyCount) {
        return random.longs(FIRST_KEY, FIRST_KEY + RECORD_COUNT)
                .distinct()
                .limit(keyCount)
                .sorted()
                .toArray();
    }

    private void runLoad(long micros, Predicate<Packet> isHeld) {
        for (long elapsed = 0; elapsed < micros; elapsed += COMMAND_INTERVAL) {
            submitRequest(getReplica(R0).isRunning() ? R0 : R1, createRequest("x" + commandCount++, drawKeys(1)));
            runFor(COMMAND_INTERVAL, isHeld);
        }
    }

    /** Runs until R4 serves, or has received {@code maxBytes} since the start of the test. */
    private void runSlowTransfer(long maxBytes) {
        for (int step = 0; deliveredBytes < maxBytes && getReplica(R4).getState() != LogStatus.State.SERVING; step++) {
            assertThat(step).isLessThan(1000);
            deliverOnePack();
        }
    }

    /** The link carries five packs per second, and drops those that R4 no longer waits for. */
    private void deliverOnePack() {
        runLoad(2 * COMMAND_INTERVAL, IncrementalCheckpointTest::isPack);
        long snapshotId = listSent(SnapshotRequest.class, R4).stream()
                .reduce(0L, (_, request) -> request.snapshotId(), (_, last) -> last);
        cluster.heldPackets.removeIf(packet -> isPack(packet)
                && (((SnapshotPart) packet.message()).snapshotId() != snapshotId
                        || !getReplica(packet.sender()).isRunning()));
        cluster.heldPackets.stream()
                .filter(IncrementalCheckpointTest::isPack)
                .findFirst()
                .ifPresent(packet -> {
                    var part = (SnapshotPart) packet.message();
                    deliveredBytes += part.data().length;
                    cluster.heldPackets.removeIf(
                            held -> isPack(held) && ((SnapshotPart) held.message()).partIndex() == part.partIndex());
                    cluster.deliverPacket(packet);
                });
    }

    private int findSource() {
        return cluster.sentPackets.stream()
                .filter(packet -> packet.message() instanceof SnapshotRequest request && request.snapshotId() != 0)
                .toList()
                .getLast()
                .receiver();
    }

    private static boolean isPack(Packet packet) {
        return packet.message() instanceof SnapshotPart part && part.partIndex() > 0 && part.data().length > 0;
    }

    private static boolean isTransferStart(Packet packet) {
        return packet.message() instanceof SnapshotRequest request && request.snapshotId() == 0;
    }

    private void assertEqualStates(int replica) {
        settleCluster();
        assertThat(getReplica(replica)
                        .stateMachine
                        .getHistories()
                        .equals(getReplica(R2).stateMachine.getHistories()))
                .as("R%d has the state of R2", replica)
                .isTrue();
    }
}
