package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.checkpoint.Checkpoint;
import io.seatlog.core.checkpoint.CheckpointStore;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.checkpoint.ResultLog.Segment;
import io.seatlog.core.checkpoint.TableRestorer;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.testing.MemoryChunkStore;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The periodic checkpoints leave all request IDs in the log. */
@Tag("slow")
class ResultLogTest extends Scenario {
    private static final long RETRY_WINDOW = 10 * SECOND;
    private static final long SNAPSHOT_INTERVAL = SECOND;
    private static final long BATCH_INTERVAL = 100 * MILLISECOND;
    private static final int KEY_COUNT = 7;

    private final List<Attempt> attempts = new ArrayList<>();

    @BeforeEach
    void startLoadedCluster() {
        startCluster(new Settings()
                .setReplicaCount(3)
                .enableEagerCompaction()
                .setSnapshotIntervalMicros(SNAPSHOT_INTERVAL)
                .setRetryWindowMicros(RETRY_WINDOW)
                .setMaxSavedTableBytes(0));
        runLoad(3 * SECOND);
    }

    @Test
    void restartedReplicaRepeatsTheFirstResultsOfTheWholeRetryWindow() {
        runLoad(RETRY_WINDOW);
        assertThat(getSavedCheckpoint(R1).isSelfContained()).isFalse();
        assertThat(getSavedCheckpoint(R1).parts())
                .as("the header and the state")
                .hasSize(1 + KEY_COUNT);

        restartReplicas(R1);
        runUntilServing(R1);

        assertRetriesAreDuplicates(R1);
    }

    /** The first checkpoint after a start has the restored table, and the later ones only the results since. */
    @Test
    void secondRestartCombinesSavedEntriesWithTheResultLog() {
        restartReplicas(R1);
        runLoad(3 * SECOND);
        assertThat(getSavedCheckpoint(R1).isSelfContained()).isFalse();
        assertThat(getSavedCheckpoint(R1).parts()).hasSizeGreaterThan(1 + KEY_COUNT);

        restartReplicas(R1);
        runUntilServing(R1);

        assertRetriesAreDuplicates(R1);
    }

    /** OVERLOADED is a serving state, in which a server starts its warm-up. */
    @Test
    void replicasThatAllRestoreAtOnceAreCatchingUp() {
        crashReplicas(R0, R1, R2);
        for (ScriptedReplica replica : cluster.replicas) {
            replica.isExecutorStalled = true;
            replica.startProcess();
            replica.runStep(core -> core.setDelays(new StageDelay(5 * SECOND, 5 * SECOND), _ -> 0));
        }

        runFor(5 * SECOND);

        assertThat(cluster.replicas).map(ScriptedReplica::getState).containsOnly(LogStatus.State.CATCHING_UP);
    }

    /** Large results take as much memory there as in the table, and the heap cannot hold both. */
    @Test
    void restoreReadsResultsOnlyWhenTheLogReachesThem() {
        runLoad(RETRY_WINDOW);
        MemoryChunkStore chunks = getReplica(R1).chunks.copyCommitted();
        TableRestorer table =
                Objects.requireNonNull(new CheckpointStore(chunks, chunks.getRoots()).openSavedCheckpoint());
        List<Segment> segments = table.getSaved().checkpoint().results().segments();
        var log = getReplica(R1).log;
        log.subList(0, log.size() / 2).forEach(record -> table.addProposals(record.envelope()));

        assertThat(chunks.wasRead(segments.getFirst().chunk())).isTrue();
        assertThat(chunks.wasRead(segments.getLast().chunk())).isFalse();
        log.subList(log.size() / 2, log.size()).forEach(record -> table.addProposals(record.envelope()));
        assertThat(table.finishTable()).isTrue();
    }

    @Test
    void peerReceivesTheWholeTable() {
        restartWithEmptyDisk(R2);
        runLoad(SECOND);
        runUntilServing(R2);

        assertThat(getReplica(R2).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isPositive();
        assertRetriesAreDuplicates(R2);
    }

    @Test
    void logKeepsOnlyTheRetryWindow() {
        runLoad(2 * RETRY_WINDOW);

        long oldestTimestamp = getReplica(R1)
                .listRecords(Payload.class)
                .getFirst()
                .proposal()
                .id()
                .timestamp();
        assertThat(cluster.getTime() - oldestTimestamp).isBetween(RETRY_WINDOW, RETRY_WINDOW + 3 * SNAPSHOT_INTERVAL);
    }

    @Test
    void logWithoutAProposalIsRejected() {
        crashReplicas(R1);
        getReplica(R1)
                .log
                .removeIf(record -> record.envelope().messages().stream().anyMatch(Payload.class::isInstance));

        assertThatThrownBy(getReplica(R1)::startProcess).hasMessageContaining("the log has the checkpoint's proposals");
    }

    /** As happens when a replica saves a peer's checkpoint, and has meanwhile caught up without it. */
    @Test
    void replicaSavesNoCheckpointThatNeedsATruncatedPartOfTheLog() {
        Checkpoint saved = getSavedCheckpoint(R1);
        getReplica(R1).saveWithoutCore(new Checkpoint(saved.header(), saved.records(), saved.parts()));
        getReplica(R1).isSnapshotSaveStalled = true;
        runLoad(2 * SNAPSHOT_INTERVAL);
        assertThat(getReplica(R1).unsavedSnapshots)
                .singleElement()
                .matches(task -> !((CheckpointTask.Save) task).checkpoint().isSelfContained());

        getReplica(R1).resumeSnapshotSaves();
        assertThat(getSavedCheckpoint(R1).getWatermark()).isEqualTo(saved.getWatermark());

        runLoad(2 * SNAPSHOT_INTERVAL);
        assertThat(getSavedCheckpoint(R1).getWatermark()).isGreaterThan(saved.getWatermark());
        restartReplicas(R1);
        runUntilServing(R1);
        assertRetriesAreDuplicates(R1);
    }

    private Checkpoint getSavedCheckpoint(int replica) {
        return getReplica(replica).readSavedCheckpoint().checkpoint();
    }

    /** Each batch also repeats a command of the previous one between its new commands, whose indexes thus have gaps. */
    private void runLoad(long micros) {
        for (long elapsed = 0; elapsed < micros; elapsed += BATCH_INTERVAL) {
            List<Request> requests = new ArrayList<>(IntStream.range(attempts.size(), attempts.size() + 3)
                    .mapToObj(index -> createRequest("x" + index, KEY + index % KEY_COUNT))
                    .toList());
            if (!attempts.isEmpty()) {
                requests.add(1, attempts.getLast().request);
            }
            attempts.addAll(cluster.submitRequests(R0, requests));
            runFor(BATCH_INTERVAL);
        }
    }

    /** The checker also compares each result with the first one. */
    private void assertRetriesAreDuplicates(int replica) {
        List<Request> requests = attempts.stream()
                .map(attempt -> attempt.request)
                .filter(request -> request.createdMicros() > cluster.getTime() - RETRY_WINDOW + SECOND)
                .toList();
        List<Attempt> retries = cluster.submitRequests(replica, requests);
        runFor(SECOND);

        assertThat(retries).hasSizeGreaterThan(30).allMatch(retry -> retry.outcome == Outcome.DUPLICATE);
    }
}
