package io.seatlog.core.scenario;

import static io.seatlog.command.LogStatus.State.CATCHING_UP;
import static io.seatlog.command.LogStatus.State.DISPUTED;
import static io.seatlog.command.LogStatus.State.DIVERGED;
import static io.seatlog.command.LogStatus.State.SERVING;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.testing.Settings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Replicas differ, and no three independent states decide it. */
@Tag("slow")
class DisputeTest extends DivergenceScenario {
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
    void resultsAreConfirmedOnlyWhileAQuorumHasThem() {
        startCluster();
        crashReplicas(R4);
        runCommands(2 * SECOND);
        long agreedMicros = getReplica(R0).getMetric(Metric.EXECUTED_WATERMARK_MICROS);
        runFor(SECOND);
        assertThat(listMetrics(Metric.CONFIRMED_RESULTS_MICROS).subList(0, 4))
                .allMatch(micros -> micros > agreedMicros);

        corruptResult(R2, R3);
        runFor(2 * SECOND);
        long disputedMicros = getReplica(R0).getMetric(Metric.EXECUTED_WATERMARK_MICROS);
        runFor(2 * SECOND);
        assertThat(listMetrics(Metric.CONFIRMED_RESULTS_MICROS).subList(0, 4))
                .allMatch(micros -> micros < disputedMicros);

        getReplica(R4).startProcess();
        runFor(4 * SECOND);
        assertThat(listMetrics(Metric.CONFIRMED_RESULTS_MICROS))
                .map(micros -> micros > disputedMicros)
                .containsExactly(true, true, false, false, true);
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
        getReplica(R2).setSavedSnapshot(getReplica(R0).getSavedSnapshot());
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
}
