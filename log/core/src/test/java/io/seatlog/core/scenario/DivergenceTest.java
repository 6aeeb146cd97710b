package io.seatlog.core.scenario;

import static com.google.common.base.Preconditions.checkState;
import static io.seatlog.command.LogStatus.State.DISPUTED;
import static io.seatlog.command.LogStatus.State.DIVERGED;
import static io.seatlog.command.LogStatus.State.SERVING;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Epoch;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.ResultReport;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.model.Lineage;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica whose results a quorum contradicts stops. */
@Tag("slow")
class DivergenceTest extends DivergenceScenario {
    @Test
    void corruptedReplicaStopsPermanentlyAndRejoinsWithEmptyDisk() {
        startCluster(new Settings().enableEagerCompaction());
        corruptKey(R4);
        runCommands(SECOND);
        assertNoAlarm();

        submitRequest(R0, createRequest("x", CORRUPTED_KEY));
        runFor(600 * MILLISECOND);

        assertThat(listStates()).containsExactly(SERVING, SERVING, SERVING, SERVING, DIVERGED);
        List<String> notices = getReplica(R4).getNotices();
        assertThat(notices).singleElement().asString().contains("differ from those of the quorum replica #");
        var log = List.copyOf(getReplica(R4).log);
        Snapshot snapshot = getReplica(R4).getSavedSnapshot();
        cluster.sentPackets.clear();
        for (int startCount = 0; startCount < 2; startCount++) {
            requireProgress(R0, R1, R2, R3);
            runFor(2 * SECOND);
            assertThat(submitRequest(R4, createRequest("y", KEY)).outcome).isEqualTo(Outcome.NO_QUORUM);
            assertThat(getReplica(R4).getState()).isEqualTo(DIVERGED);
            assertThat(getReplica(R4).getNotices()).isEqualTo(notices);
            assertThat(listMetrics(Metric.DIVERGED)).containsExactly(0L, 0L, 0L, 0L, 1L);
            getReplica(R4).startProcess();
        }
        assertThat(listSent(Message.class, R4)).isEmpty();
        assertThat(getReplica(R4).log).isEqualTo(log);
        assertThat(getReplica(R4).getSavedSnapshot()).isEqualTo(snapshot);

        restartWithEmptyDisk(R4);
        runFor(8 * SECOND);
        assertNoAlarm();
    }

    @Test
    void divergedReplicaNamesTheStepThatEndsRecoveryFromPowerLoss() {
        startCluster();
        corruptResult(R4);
        runFor(SECOND);
        for (ScriptedReplica replica : cluster.replicas) {
            replica.marker = null;
            replica.startProcess();
        }
        runFor(8 * SECOND);

        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.REJOINING);
        assertThat(getReplica(R4).getNotices())
                .singleElement()
                .asString()
                .contains("Peers count it as down", "move its data directory aside")
                .doesNotContain("--trust-disk");

        restartWithEmptyDisk(R4);
        runFor(10 * SECOND);
        assertNoAlarm();
        assertThat(getReplica(R4).stateMachine.listNames(CORRUPTED_KEY)).containsExactly("x");
    }

    @Test
    void twoReplicasWithSameCorruptionBothStop() {
        startCluster();
        corruptResult(R3, R4);
        runFor(SECOND);

        assertThat(listStates()).containsExactly(SERVING, SERVING, SERVING, DIVERGED, DIVERGED);
    }

    @Test
    void stoppingReplicaAnswersItsOpenCommands() {
        startCluster();
        corruptResult(R4);
        runFor(SECOND, REPORTS);
        Proposed proposed = propose(R4, "proposed", KEY);
        Attempt queued = submitRequest(R4, createRequest("queued", KEY));

        deliverReplies(ResultReport.class, R4, R0);

        assertThat(proposed.attempt().outcome).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThat(queued.outcome).isEqualTo(Outcome.NO_QUORUM);
        deliverReplies(ResultReport.class, R4, R1);
        assertThat(getReplica(R4).getState()).isEqualTo(DISPUTED);
        deliverReplies(ResultReport.class, R4, R2);
        assertThat(getReplica(R4).getState()).isEqualTo(DIVERGED);
    }

    @Test
    void differenceSurvivesSnapshotsAndRestartsWhileReportsAreLost() {
        startCluster(new Settings().enableEagerCompaction());
        cluster.addDropRule(REPORTS);
        corruptResult(R4);
        runCommands(5 * SECOND);
        cluster.replicas.forEach(ScriptedReplica::startProcess);
        cluster.clearDropRules();
        runFor(3 * SECOND);

        assertThat(listStates()).containsExactly(SERVING, SERVING, SERVING, SERVING, DIVERGED);
    }

    @Test
    void divergedLaggardStopsInsteadOfInstallingSnapshot() {
        startWithWrongLaggard();

        getReplica(R4).startProcess();

        requireDivergenceWithOwnState(R4);
    }

    @Test
    void divergedLaggardStopsAfterAnyAbsence() {
        startWithWrongLaggard();
        // The peers then know its last report only from their snapshots.
        cluster.replicas.subList(R0, R4).forEach(ScriptedReplica::startProcess);
        replaceAllSums();

        getReplica(R4).startProcess();

        requireDivergenceWithOwnState(R4);
    }

    @Test
    void divergedLaggardStopsIfSnapshotArrivesBeforeItHasReplayedItsLog() {
        startWithWrongLaggard();
        getReplica(R4).isExecutorStalled = true;
        getReplica(R4).startProcess();
        runFor(3 * SECOND);
        assertThat(cluster.sentPackets).anyMatch(packet -> packet.hasType(SnapshotPart.class));

        getReplica(R4).isExecutorStalled = false;

        requireDivergenceWithOwnState(R4);
    }

    @Test
    void replicaThatCrashesAtTheStartOfADisputeReplaysItsWrongResult() {
        startCluster(new Settings().enableEagerCompaction());
        corruptKey(R4);
        runCommands(SECOND);
        getReplica(R4).isSnapshotSaveStalled = true;
        cluster.addDropRule(REPORTS.and(packet -> packet.receiver() == R4 && packet.sender() != R0));
        submitRequest(R0, createRequest("x", CORRUPTED_KEY));
        runUntil(() -> getReplica(R4).getState() == DISPUTED);
        crashReplicas(R4);
        cluster.clearDropRules();
        runCommands(6 * SECOND);

        getReplica(R4).isSnapshotSaveStalled = false;
        getReplica(R4).startProcess();

        requireDivergenceWithOwnState(R4);
    }

    @Test
    void replicaThatCrashesBeforeTheCheckpointOfItsWrongResultStops() {
        startWithWrongAnswer(Epoch.SECOND_CLUSTER_VERSION);
        crashReplicas(R4);
        runCommands(6 * SECOND);
        // The peers then know its last instances only from their snapshots.
        cluster.replicas.subList(R0, R4).forEach(ScriptedReplica::startProcess);
        runCommands(6 * SECOND);

        getReplica(R4).startProcess();

        requireDivergenceWithOwnState(R4);
    }

    @Test
    void replicaOfTheFirstClusterVersionThatCrashesBeforeTheCheckpointOfItsWrongResultStops() {
        startWithWrongAnswer(Epoch.FIRST_CLUSTER_VERSION);
        crashReplicas(R4);
        runCommands(6 * SECOND);

        getReplica(R4).startProcess();

        requireDivergenceWithOwnState(R4);
    }

    @Test
    void replicaThatIsCutOffBeforeTheCheckpointOfItsWrongResultStops() {
        startWithWrongAnswer(Epoch.SECOND_CLUSTER_VERSION);
        long healingTime = cluster.getTime() + 6 * SECOND;
        cluster.addDropRule(
                packet -> cluster.getTime() < healingTime && (packet.sender() == R4 || packet.receiver() == R4));

        runCommands(6 * SECOND);

        requireDivergenceWithOwnState(R4);
    }

    @Test
    void replicaKeepsTheStateOfItsLastWrongResultUntilAQuorumDecides() {
        startWithWrongAnswer(Epoch.SECOND_CLUSTER_VERSION);
        crashReplicas(R4);
        runCommands(6 * SECOND);
        crashReplicas(R0, R1);

        getReplica(R4).startProcess();

        runUntil(() ->
                getReplica(R4).getNotices().stream().anyMatch(notice -> notice.startsWith("Installs no snapshot")));
        getReplica(R0).startProcess();
        requireDivergenceWithOwnState(R4);
    }

    @Test
    @ExpectedToFail(value = "an answer does not wait until its result is logged", withExceptions = AssertionError.class)
    void replicaWhoseFaultInMemoryEndsWithItsCrashStops() {
        startCluster(new Settings().enableEagerCompaction().setClusterVersion(Epoch.SECOND_CLUSTER_VERSION));
        getReplica(R4).isSnapshotSaveStalled = true;
        corruptKey(R4);
        runUntil(submitRequest(R4, createRequest("x", CORRUPTED_KEY))::isAcknowledged);
        crashReplicas(R4);
        getReplica(R4).isSnapshotSaveStalled = false;
        runCommands(6 * SECOND);

        getReplica(R4).startProcess();

        runUntil(() -> getReplica(R4).getState() == DIVERGED);
    }

    /** So nothing can report the wrong answer, unless each answer waits for a sync or a peer. */
    @Test
    void crashAfterAWrongAnswerLeavesTheSameLogsAndMessagesAsAfterARightOne() {
        List<String> traces = new ArrayList<>();
        for (boolean isCorrupted : List.of(false, true)) {
            startCluster(new Settings().setClusterVersion(Epoch.SECOND_CLUSTER_VERSION));
            corruptKey(isCorrupted ? new int[] {R4} : new int[0]);
            runUntil(submitRequest(R4, createRequest("x", CORRUPTED_KEY))::isAcknowledged);
            assertThat(getReplica(R4).stateMachine.listNames(CORRUPTED_KEY)).hasSize(isCorrupted ? 2 : 1);
            crashReplicas(R4);
            traces.add(cluster.sentPackets + " " + getReplica(R4).log);
        }

        assertThat(traces.getFirst()).isEqualTo(traces.getLast());
    }

    @Test
    @ExpectedToFail(value = "journal/final-snapshot-omits-difference.md", withExceptions = AssertionError.class)
    void divergedReplicaThatCrashesBeforeItsFinalSaveKeepsTheDifference() {
        startCluster();
        getReplica(R4).isSnapshotSaveStalled = true;
        corruptResult(R4);
        checkState(
                cluster.runUntil(() -> getReplica(R4).getState() == DIVERGED, PROGRESS_TIMEOUT, _ -> false),
                "R4 has not diverged");

        getReplica(R4).startProcess();
        runFor(SECOND);

        assertThat(getReplica(R4).stateMachine.listNames(CORRUPTED_KEY)).contains("corruption");
    }

    @Test
    void replicaThatDivergesWhileItSavesSnapshotOfPeerKeepsItsOwnState() {
        startCluster(new Settings().enableEagerCompaction());
        Predicate<Packet> isHeld = REPORTS.and(packet -> packet.receiver() >= R3);
        cluster.addDropRule(packet -> packet.hasType(SnapshotPart.class) && packet.sender() != R3);
        corruptResult(R3, R4);
        runFor(2 * SECOND, isHeld);
        getReplica(R4).pauseProcess();
        submitRequest(R0, createRequest("y", KEY));
        runFor(6 * SECOND, isHeld);
        getReplica(R4).resumeProcess();
        getReplica(R4).isSnapshotSaveStalled = true;
        runUntil(() -> !getReplica(R4).unsavedSnapshots.isEmpty(), isHeld);

        runUntil(() -> getReplica(R4).getState() == DIVERGED);
        getReplica(R4).resumeSnapshotSaves();

        requireDivergenceWithOwnState(R4);
        getReplica(R4).startProcess();
        assertThat(getReplica(R4).getState()).isEqualTo(DIVERGED);
    }

    @Test
    void replicaExecutesNothingBetweenComparingAndInstallingSnapshotOfPeer() {
        startCluster(new Settings().enableEagerCompaction());
        // Only R3 retains the instances that R4 will lack.
        getReplica(R3).config = new Settings().createConfig(R3);
        getReplica(R3).startProcess();
        runFor(3 * SECOND);
        getReplica(R4).pauseProcess();
        corruptResult(R4);
        runCommands(6 * SECOND);
        cluster.addDropRule(packet -> packet.hasType(Message.Pull.class) && packet.receiver() == R3);
        getReplica(R4).resumeProcess();
        getReplica(R4).isSnapshotSaveStalled = true;
        runUntil(() -> !getReplica(R4).unsavedSnapshots.isEmpty());

        cluster.clearDropRules();
        runFor(3 * SECOND);
        assertThat(getReplica(R4).stateMachine.listNames(CORRUPTED_KEY)).containsExactly("corruption");
        getReplica(R4).resumeSnapshotSaves();

        // The pulled instances have made the installation unnecessary.
        requireDivergenceWithOwnState(R4);
    }

    @Test
    void snapshotOfDivergedPeerIsNotInstalled() {
        startCluster(new Settings().enableEagerCompaction());
        cluster.addDropRule(REPORTS.and(packet -> packet.receiver() == R3));
        corruptResult(R3);
        runCommands(3 * SECOND);

        restartWithEmptyDisk(R4);
        runFor(6 * SECOND, packet -> packet.hasType(SnapshotPart.class) && packet.sender() != R3);
        assertThat(listSent(SnapshotPart.class, R3)).isNotEmpty();
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isZero();

        runFor(6 * SECOND);
        assertThat(getReplica(R4).getState()).isEqualTo(SERVING);
        assertThat(getReplica(R4).stateMachine.listNames(CORRUPTED_KEY)).containsExactly("x");
    }

    @Test
    void snapshotsWithoutSumsAtDifferentWatermarksRaiseNoAlarmAndAreComparedAfterwards() {
        startCluster(new Settings().setSnapshotIntervalMicros(3 * SECOND));
        cluster.enableLatency();
        // Replicas take their first snapshots in descending order of index.
        for (int step = 0; step < 60 && getReplica(R1).getSavedSnapshot() == null; step++) {
            runCommands(50 * MILLISECOND);
        }
        assertThat(getReplica(R0).getSavedSnapshot()).isNull();
        List<Long> origins = new ArrayList<>();
        for (ScriptedReplica replica : cluster.replicas.subList(R1, R4 + 1)) {
            Snapshot saved = Objects.requireNonNull(replica.getSavedSnapshot());
            replica.setSavedSnapshot(new Snapshot(saved.watermark(), saved.executedCommands(), saved.applierParts()));
            origins.add(replica.getSavedSnapshot().resultSums().origin());
        }
        assertThat(origins).doesNotHaveDuplicates();

        cluster.replicas.forEach(ScriptedReplica::startProcess);
        runCommands(4 * SECOND);
        assertNoAlarm();

        corruptResult(R1, R4);
        runFor(2 * SECOND);
        assertThat(listStates()).containsExactly(SERVING, DIVERGED, SERVING, SERVING, DIVERGED);
    }

    /** R4 has crashed after a wrong result that no replica has noticed, and will need a snapshot. */
    private void startWithWrongLaggard() {
        startCluster(new Settings().enableEagerCompaction());
        cluster.addDropRule(REPORTS);
        corruptResult(R4);
        runCommands(SECOND);
        crashReplicas(R4);
        cluster.clearDropRules();
        runCommands(6 * SECOND);
    }

    private void startWithWrongAnswer(int clusterVersion) {
        startCluster(new Settings().enableEagerCompaction().setClusterVersion(clusterVersion));
        corruptKey(R4);
        runCommands(SECOND);
        runUntil(submitRequest(R4, createRequest("x", CORRUPTED_KEY))::isAcknowledged);
    }

    private void requireDivergenceWithOwnState(int index) {
        ScriptedReplica replica = getReplica(index);
        runUntil(() -> replica.getState() == DIVERGED);
        assertThat(replica.getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isZero();
        assertThat(replica.stateMachine.listNames(CORRUPTED_KEY)).containsExactly("corruption", "x");
        assertThat(Objects.requireNonNull(replica.getSavedSnapshot())
                        .resultSums()
                        .lineage())
                .isEqualTo(Lineage.ORIGINAL);
    }
}
