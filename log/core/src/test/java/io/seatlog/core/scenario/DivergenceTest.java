package io.seatlog.core.scenario;

import static io.seatlog.command.LogStatus.State.CATCHING_UP;
import static io.seatlog.command.LogStatus.State.DISPUTED;
import static io.seatlog.command.LogStatus.State.DIVERGED;
import static io.seatlog.command.LogStatus.State.SERVING;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.ResultReport;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.model.Lineage;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.testing.HistoryStateMachine.Execution;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DivergenceTest extends Scenario {
    private static final long CORRUPTED_KEY = 7;
    private static final Predicate<Packet> REPORTS = packet -> packet.hasType(ResultReport.class);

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
        Snapshot snapshot = getReplica(R4).savedSnapshot;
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
        assertThat(getReplica(R4).savedSnapshot).isSameAs(snapshot);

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
    void disagreementWithoutQuorumIsReportedUntilAnotherReplicaDecidesIt() {
        startCluster();
        crashReplicas(R4);
        corruptResult(R2, R3);
        runFor(10 * SECOND);

        assertThat(listStates()).doesNotContain(DIVERGED);
        assertThat(listMetrics(Metric.DIFFERING_PEERS)).startsWith(2L, 2L, 2L, 2L);
        assertThat(getReplica(R0).getNotices()).singleElement().asString().contains("replica #2, replica #3");

        getReplica(R4).startProcess();
        runFor(4 * SECOND);
        assertThat(listStates()).containsExactly(SERVING, SERVING, DIVERGED, DIVERGED, SERVING);
    }

    @Test
    void peersThatDifferFromEachOtherAreNoQuorum() {
        startCluster();
        corruptKey(R3, R4);
        corruptResult(R1, R2, R3, R4);
        runFor(2 * SECOND);

        assertThat(listStates()).containsOnly(DISPUTED);
        assertThat(listMetrics(Metric.DIFFERING_PEERS)).containsExactly(4L, 3L, 3L, 3L, 3L);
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
    @ExpectedToFail(value = "only complete checkpoints are compared", withExceptions = AssertionError.class)
    void replicaThatCrashesBeforeTheCheckpointOfItsWrongResultStops() {
        startCluster(new Settings().enableEagerCompaction());
        corruptKey(R4);
        runCommands(SECOND);
        runUntil(submitRequest(R4, createRequest("x", CORRUPTED_KEY))::isAcknowledged);
        crashReplicas(R4);
        runCommands(6 * SECOND);

        getReplica(R4).startProcess();

        requireDivergenceWithOwnState(R4);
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
    void noSnapshotIsSentUntilOneSideOfDisagreementIsErased() {
        startCluster(new Settings().enableEagerCompaction());
        crashReplicas(R4);
        runCommands(3 * SECOND);
        corruptResult(R2, R3);
        runFor(SECOND);

        getReplica(R4).startProcess();
        runFor(3 * SECOND);
        assertThat(cluster.sentPackets).noneMatch(packet -> packet.hasType(SnapshotPart.class));

        crashReplicas(R2, R3);
        runFor(5 * SECOND);
        assertThat(cluster.sentPackets).noneMatch(packet -> packet.hasType(SnapshotPart.class));

        restartWithEmptyDisk(R2);
        restartWithEmptyDisk(R3);
        runFor(10 * SECOND);
        assertNoAlarm();
        requireProgress(R0, R1, R2, R3, R4);
        assertThat(getReplica(R2).stateMachine.listNames(CORRUPTED_KEY)).containsExactly("x");
    }

    @Test
    void neitherSideOfDisputeAcknowledgesCommands() {
        startDisputeWithTwoLaggards();

        for (int replica : new int[] {R0, R1, R2}) {
            Attempt attempt = submitRequest(replica, createRequest("y" + replica, KEY));
            runFor(SECOND);
            assertThat(attempt.outcome).isEqualTo(Outcome.NO_QUORUM);
        }
    }

    @Test
    void disputeOutlivesSilenceAndRestarts() {
        startDisputeWithTwoLaggards();
        crashReplicas(R0, R1);
        getReplica(R3).startProcess();
        getReplica(R4).startProcess();

        for (int startCount = 0; startCount < 2; startCount++) {
            runFor(6 * SECOND);
            assertThat(cluster.sentPackets).noneMatch(packet -> packet.hasType(SnapshotPart.class));
            assertThat(getReplica(R2).getState()).isEqualTo(DISPUTED);
            getReplica(R2).startProcess();
        }

        getReplica(R0).startProcess();
        getReplica(R1).startProcess();
        runFor(4 * SECOND);
        assertThat(listStates()).containsExactly(DISPUTED, DISPUTED, DISPUTED, CATCHING_UP, CATCHING_UP);

        restartWithEmptyDisk(R2);
        runFor(10 * SECOND);
        assertNoAlarm();
        assertThat(getReplica(R3).stateMachine.listNames(CORRUPTED_KEY)).containsExactly("x");
    }

    @Test
    void laggardNamesTheDisputeThatWithholdsItsSnapshot() {
        startDisputeWithTwoLaggards();

        getReplica(R3).startProcess();
        runFor(20 * SECOND);

        assertThat(getReplica(R3).getNotices())
                .anyMatch(notice -> notice.contains("#disputed-results"))
                .noneMatch(notice -> notice.contains("too slow"));
    }

    @Test
    void disputeOutlivesLogTruncation() {
        startCluster(new Settings().enableEagerCompaction());
        crashReplicas(R4);
        cluster.addDropRule(REPORTS.and(packet -> packet.receiver() != R2 || packet.sender() != R1));
        corruptResult(R2);
        runUntil(() -> getReplica(R2).getMetric(Metric.DIFFERING_PEERS) == 1);
        long position = getReplica(R2).log.getLast().envelope().position();
        runCommands(5 * SECOND);
        assertThat(getReplica(R2).log.getFirst().envelope().position()).isGreaterThan(position);

        crashReplicas(R1);
        getReplica(R2).startProcess();
        runFor(3 * SECOND);

        assertThat(getReplica(R2).getState()).isEqualTo(DISPUTED);
    }

    @Test
    void replicaThatMissedTheEndOfADisputeCatchesUpAfterAnyAbsence() {
        startCluster(new Settings().enableEagerCompaction());
        cluster.addDropRule(REPORTS.and(packet -> packet.sender() != R4 || packet.receiver() != R1));
        corruptResult(R4);
        runUntil(() -> getReplica(R1).getState() == DISPUTED);
        runFor(SECOND);
        crashReplicas(R1);
        cluster.clearDropRules();
        runUntil(() -> getReplica(R4).getState() == DIVERGED);
        restartWithEmptyDisk(R4);
        replaceAllSums();
        getReplica(R4).startProcess();
        // R4 has a copy of the state of R0 or R2, so those three cannot outvote its earlier state.
        crashReplicas(R3);

        getReplica(R1).startProcess();
        runCommands(10 * SECOND);

        assertThat(getReplica(R1).getState()).isEqualTo(SERVING);
        assertThat(getReplica(R1).stateMachine.listNames(CORRUPTED_KEY)).containsExactly("x");
    }

    @Test
    void replicaThatMissedTheRepairByARestartCatchesUpAfterAnyAbsence() {
        startDisputeWithTwoLaggards();
        crashReplicas(R1);
        // As if the fault had never reached the disk of R2.
        getReplica(R2).savedSnapshot = getReplica(R0).savedSnapshot;
        getReplica(R2).startProcess();
        getReplica(R3).startProcess();
        getReplica(R4).startProcess();
        runFor(8 * SECOND);
        assertThat(getReplica(R0).getState()).isEqualTo(SERVING);
        replaceAllSums();

        getReplica(R1).startProcess();
        runCommands(10 * SECOND);

        assertThat(getReplica(R1).getState()).isEqualTo(SERVING);
    }

    @Test
    void rebootOfDifferingPeerDoesNotEndDispute() {
        startDisputeWithTwoLaggards();
        getReplica(R3).startProcess();
        getReplica(R4).startProcess();
        getReplica(R2).cutPower();
        getReplica(R2).startProcess();

        runFor(10 * SECOND);

        assertThat(listStates()).startsWith(DISPUTED, DISPUTED, DISPUTED);
        assertThat(cluster.sentPackets).noneMatch(packet -> packet.hasType(SnapshotPart.class));
    }

    @Test
    void copiesOfCorruptedStateDoNotOutvoteCorrectReplicas() {
        startCluster(new Settings().enableEagerCompaction());
        corruptKey(R2);
        copySnapshot(R2, R3);
        copySnapshot(R3, R4);
        runCommands(3 * SECOND);
        cluster.replicas.forEach(ScriptedReplica::startProcess);
        requireProgress(R0, R1, R2, R3, R4);

        submitRequest(R0, createRequest("x", CORRUPTED_KEY));
        runFor(3 * SECOND);

        assertThat(getReplica(R4).stateMachine.listNames(CORRUPTED_KEY)).containsExactly("corruption", "x");
        assertThat(listStates()).containsOnly(DISPUTED);
    }

    @Test
    void copiesDoNotOutvoteSourceThatHasLostTheirFault() {
        startCluster(new Settings().enableEagerCompaction());
        corruptKey(R0);
        copySnapshot(R0, R2);
        copySnapshot(R0, R3);
        copySnapshot(R0, R4);
        // A restart does this to a fault that never reached the disk.
        getReplica(R0).stateMachine.getHistories().remove(CORRUPTED_KEY);

        submitRequest(R0, createRequest("x", CORRUPTED_KEY));
        runFor(3 * SECOND);

        assertThat(getReplica(R0).stateMachine.listNames(CORRUPTED_KEY)).containsExactly("x");
        assertThat(listStates()).containsOnly(DISPUTED);
    }

    @Test
    void earlierCopiesOutvoteTheirSource() {
        startCluster(new Settings().enableEagerCompaction());
        copySnapshot(R2, R3);
        copySnapshot(R2, R4);

        corruptResult(R2);
        runFor(2 * SECOND);

        assertThat(listStates()).containsExactly(SERVING, SERVING, DIVERGED, SERVING, SERVING);
    }

    @Test
    void replicaLearnsOfDisputeWithSilentPeersFromOtherReplica() {
        startCluster();
        crashReplicas(R4);
        cluster.addDropRule(REPORTS.and(packet -> packet.sender() == R3 || packet.receiver() == R3));
        corruptResult(R2, R3);
        runFor(SECOND);
        crashReplicas(R0, R1);
        dropHeldMessages();
        cluster.clearDropRules();

        runFor(SECOND);

        assertThat(getReplica(R3).getState()).isEqualTo(DISPUTED);
    }

    @Test
    void disputeEndsWhenRestartReplaysFaultAway() {
        startCluster();
        crashReplicas(R3, R4);
        corruptResult(R2);
        runFor(2 * SECOND);
        assertThat(listStates()).startsWith(DISPUTED, DISPUTED, DISPUTED);

        getReplica(R2).startProcess();

        requireProgress(R0, R1, R2);
        assertThat(getReplica(R2).stateMachine.listNames(CORRUPTED_KEY)).containsExactly("x");
    }

    @Test
    void outvotedPeerThatKeepsReportingDoesNotInterruptQuorum() {
        startCluster();
        cluster.enableLatency();
        cluster.addDropRule(REPORTS.and(packet -> packet.receiver() == R4));
        corruptResult(R4);
        runFor(2 * SECOND);

        for (int step = 0; step < 60; step++) {
            runCommands(50 * MILLISECOND);
            assertThat(listStates()).containsOnly(SERVING);
        }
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

    private void requireDivergenceWithOwnState(int index) {
        ScriptedReplica replica = getReplica(index);
        runUntil(() -> replica.getState() == DIVERGED);
        assertThat(replica.getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isZero();
        assertThat(replica.stateMachine.listNames(CORRUPTED_KEY)).containsExactly("corruption", "x");
        assertThat(Objects.requireNonNull(replica.savedSnapshot).resultSums().lineage())
                .isEqualTo(Lineage.ORIGINAL);
    }

    /** R2 differs from R0 and R1, also in its snapshot. R3 and R4 are down, and will need a snapshot. */
    private void startDisputeWithTwoLaggards() {
        startCluster(new Settings().enableEagerCompaction());
        crashReplicas(R3, R4);
        corruptKey(R2);
        runCommands(4 * SECOND);
        submitRequest(R0, createRequest("x", CORRUPTED_KEY));
        runFor(SECOND);
    }

    private void copySnapshot(int source, int receiver) {
        crashReplicas(receiver);
        runCommands(4 * SECOND);
        cluster.addDropRule(packet -> packet.hasType(SnapshotPart.class) && packet.sender() != source);
        getReplica(receiver).startProcess();
        runFor(6 * SECOND);
        assertThat(getReplica(receiver).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL))
                .isPositive();
        cluster.clearDropRules();
    }

    @Test
    void snapshotsWithoutSumsAtDifferentWatermarksRaiseNoAlarmAndAreComparedAfterwards() {
        startCluster(new Settings().setSnapshotIntervalMicros(3 * SECOND));
        cluster.enableLatency();
        // Replicas take their first snapshots in descending order of index.
        for (int step = 0; step < 60 && getReplica(R1).savedSnapshot == null; step++) {
            runCommands(50 * MILLISECOND);
        }
        assertThat(getReplica(R0).savedSnapshot).isNull();
        List<Long> origins = new ArrayList<>();
        for (ScriptedReplica replica : cluster.replicas.subList(R1, R4 + 1)) {
            Snapshot saved = Objects.requireNonNull(replica.savedSnapshot);
            replica.savedSnapshot = new Snapshot(saved.watermark(), saved.executedCommands(), saved.applierParts());
            origins.add(replica.savedSnapshot.resultSums().origin());
        }
        assertThat(origins).doesNotHaveDuplicates();

        cluster.replicas.forEach(ScriptedReplica::startProcess);
        runCommands(4 * SECOND);
        assertNoAlarm();

        corruptResult(R1, R4);
        runFor(2 * SECOND);
        assertThat(listStates()).containsExactly(SERVING, DIVERGED, SERVING, SERVING, DIVERGED);
    }

    /** Changes the state of one key without a command. */
    private void corruptKey(int... replicas) {
        cluster.checker.ignoreKey(CORRUPTED_KEY);
        for (int replica : replicas) {
            getReplica(replica)
                    .stateMachine
                    .getHistories()
                    .computeIfAbsent(CORRUPTED_KEY, _ -> new ArrayList<>())
                    .add(new Execution("corruption", 0));
        }
    }

    private void corruptResult(int... replicas) {
        corruptKey(replicas);
        submitRequest(R0, createRequest("x", CORRUPTED_KEY));
    }

    private void runCommands(long durationMicros) {
        for (long end = cluster.getTime() + durationMicros; cluster.getTime() < end; ) {
            submitRequest(R0, createRequest("command@" + cluster.getTime(), KEY));
            runFor(50 * MILLISECOND);
        }
    }

    private void replaceAllSums() {
        for (int index = 0; index < ResultSums.MAX_ENTRY_COUNT + 100; index++) {
            submitRequest(R0, createRequest("command" + index, 100 + index));
            runFor(ResultSums.CHECKPOINT_MICROS);
            cluster.sentPackets.clear();
        }
    }

    private void assertNoAlarm() {
        assertThat(listStates()).containsOnly(SERVING);
        assertThat(listMetrics(Metric.DIFFERING_PEERS)).containsOnly(0L);
    }

    private List<LogStatus.State> listStates() {
        return cluster.replicas.stream().map(ScriptedReplica::getState).toList();
    }

    private List<Long> listMetrics(Metric metric) {
        return cluster.replicas.stream()
                .map(replica -> replica.getMetric(metric))
                .toList();
    }
}
