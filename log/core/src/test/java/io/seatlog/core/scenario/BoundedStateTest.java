package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A laggard's memory and log stay within their limits. */
@Tag("slow")
class BoundedStateTest extends LaggardScenario {
    @ParameterizedTest
    @EnumSource(names = {"ON", "OFF"})
    void boundsEveryReplicaWhileSnapshotArrivesSlowly(Lookahead lookahead) {
        startLaggard(createSettings().setLookahead(lookahead));
        runSlowTransfer(18 * SECOND);

        assertThat(LongStream.of(peakBytes)).allMatch(byteCount -> byteCount <= MAX_PEAK_BYTES);
        assertThat(countLoggedBytes(R4)).isLessThanOrEqualTo(MAX_PEAK_BYTES);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isZero();
        assertThat(getReplica(R4).getNotices()).anyMatch(notice -> notice.contains("link is too slow to catch up"));
        assertThat(getReplica(R0).getNotices()).isEmpty();
        // The source has dropped the instances above the first snapshot, so finishing that transfer would be useless.
        assertThat(countTransfers()).isGreaterThan(1);

        runLoadUntil(() -> getReplica(R4).getState() == LogStatus.State.SERVING);
        runLoad(SECOND, _ -> false);
        assertThat(getReplica(R4).getNotices()).isEmpty();
        settleCluster();
    }

    /** As for a replica without its epoch's state, no checkpoint lets the log drop what each start discards. */
    @Test
    void boundsLogOfLaggardThatRestartsDuringTransfer() {
        startLaggard(createSettings());
        getReplica(R4).isSnapshotSaveStalled = true;
        for (int startCount = 0; startCount < 14; startCount++) {
            runSlowTransfer(6 * SECOND);
            assertThat(countLoggedBytes(R4)).isLessThanOrEqualTo(2 * MAX_PEAK_BYTES + RESERVE_BYTES * 3 / 2);
            cluster.heldPackets.clear();
            restartReplicas(R4);
        }

        getReplica(R4).resumeSnapshotSaves();
        runLoadUntil(() -> getReplica(R4).getState() == LogStatus.State.SERVING);
        settleCluster();
    }

    /** No checkpoint is saved while more than f feed disks accept no write. */
    @Test
    @ExpectedToFail(value = "journal/log-fills-the-feeds-reserve.md", withExceptions = AssertionError.class)
    void idleLogStopsGrowingWhileNoCheckpointCanBeSaved() {
        startCluster(createSettings());
        cluster.replicas.forEach(replica -> replica.isSnapshotSaveStalled = true);
        submitRequest(R0, createRequest("last", KEY));
        runFor(30 * SECOND);

        assertLogIsConstant(R0);
    }

    @Test
    void reportsSlowLinkBeforeTheLimitIsReached() {
        startLaggard(createSettings().setMaxStoreBytes(4 * MAX_STORE_BYTES));
        runSlowTransfer(10 * SECOND);
        assertThat(getReplica(R4).getNotices()).isEmpty();

        runSlowTransfer(6 * SECOND);
        assertThat(peakBytes[R4]).isLessThan(4 * MAX_STORE_BYTES);
        assertThat(getReplica(R4).getNotices()).singleElement().asString().contains("link is too slow to catch up");
    }

    @Test
    void finishesSlowTransferWhileItsBacklogFits() {
        startLaggard(createSettings().setMaxStoreBytes(16 * MAX_STORE_BYTES));
        for (int second = 0; second < 45; second++) {
            runSlowTransfer(SECOND);
            assertThat(getReplica(R4).getNotices()).isEmpty();
        }
        assertThat(countTransfers()).isOne();
        assertThat(getReplica(R4).getState()).isEqualTo(LogStatus.State.SERVING);
    }

    /** The instance store holds 10 s of the load, and the transfer runs from the 7th to the 13th. */
    @Test
    void fullLaggardDiscardsWhatItsSnapshotCoversInsteadOfIgnoringNewInstances() {
        startLaggard(createSettings().setMaxStoreBytes(2 * MAX_STORE_BYTES));
        cluster.addDropRule(packet -> packet.hasType(SnapshotRequest.class));
        runLoad(7 * SECOND, _ -> false);
        cluster.clearDropRules();
        runSlowTransfer(6 * SECOND);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isZero();

        runLoadUntil(() -> getReplica(R4).getState() == LogStatus.State.SERVING);

        assertThat(cluster.sentPackets).noneMatch(packet -> packet.receiver() == R4 && packet.hasType(Payload.class));
        assertThat(getReplica(R4).getMetric(Metric.DISCARDED_BACKLOGS_TOTAL)).isPositive();
        settleCluster();
    }

    /** R3 reports that it has truncated nothing, but R4 ignores more than f peers, and so sends no pull. */
    @Test
    void fullLaggardFetchesSnapshotAlthoughOnePeerRetainsItsInstances() {
        startFullLaggardBesideRetainingPeer();
        runFor(6 * SECOND);

        cluster.clearDropRules();
        runUntil(() -> getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) > 0);
    }

    /** Without lookahead, votes on many small batches index their keys, which then take far more than the batches. */
    @Test
    void indexedKeysCountTowardsTheLimitOfALaggard() {
        startLaggard(createSettings().setMaxBatchCommands(1));
        cluster.addDropRule(LaggardScenario::isPack);
        cluster.enableLatency();
        int keyCount = 500;

        for (int step = 0; step < 12; step++) {
            for (int replica : new int[] {R0, R1}) {
                List<Request> requests = new ArrayList<>();
                while (requests.size() < 20) {
                    long firstKey = 1000L * ++commandCount;
                    requests.add(createRequest(
                            "w" + commandCount,
                            LongStream.range(firstKey, firstKey + keyCount).toArray()));
                }
                cluster.submitRequests(replica, requests);
            }
            runFor(COMMAND_INTERVAL);
        }

        assertThat(getReplica(R4).getMetric(Metric.RETAINED_BYTES)).isLessThan(MAX_STORE_BYTES / 4);
        assertThat(getReplica(R4).getNotices()).anyMatch(notice -> notice.contains("backlog is full"));
    }

    @Test
    void finishesSlowTransferFromOnlySourceAfterRepeatedStarts() {
        startCluster(createSettings().setReplicaCount(3));
        partitionReplicas(R2);
        submitRequest(
                R0, createRequest("-".repeat(50_000), LongStream.range(100, 110).toArray()));
        runFor(3 * SECOND);
        crashReplicas(R1);
        cluster.clearDropRules();
        runUntil(
                () -> cluster.heldPackets.stream()
                                .filter(LaggardScenario::isPack)
                                .count()
                        == 2,
                LaggardScenario::isPack);

        runSlowTransferUntilServing(R2);
        requireProgress(R0, R2);
    }

    @Test
    void logOfLaggardStopsGrowingWithoutLoad() {
        startLaggard(createSettings().setMaxStoreBytes(100 << 10));
        cluster.addDropRule(LaggardScenario::isPack);
        runFor(80 * SECOND);
        assertLogIsConstant(R4);
        assertThat(getReplica(R4).getNotices()).anyMatch(notice -> notice.contains("does not vote"));
        settleCluster();
    }

    @Test
    void boundsLaggardThatNoPeerHears() {
        startLaggard(createSettings());
        cluster.addDropRule(packet -> packet.sender() == R4);
        runLoad(8 * SECOND, _ -> false);
        assertThat(peakBytes[R4]).isLessThanOrEqualTo(MAX_PEAK_BYTES);
        settleCluster();
    }

    @Test
    void logOfIsolatedReplicaStopsGrowing() {
        startCluster(new Settings().setReplicaCount(3));
        crashReplicas(R1, R2);
        runFor(70 * SECOND);
        assertLogIsConstant(R0);
        getReplica(R1).startProcess();
        requireProgress(R0, R1);
    }

    @Test
    void logsStopGrowingWhileReplicasInContactCannotDecide() {
        startCluster();
        restartWithEmptyDisk(R2);
        runFor(SECOND);
        crashReplicas(R3, R4);
        runFor(70 * SECOND);
        assertThat(getReplica(R2).getState()).isEqualTo(LogStatus.State.REJOINING);

        IntStream.of(R0, R1, R2).forEach(this::assertLogIsConstant);

        getReplica(R3).startProcess();
        requireProgress(R0, R1, R3);
        runUntilServing(R2);
    }

    @Test
    void boundsLaggardThatReceivesNoHeartbeats() {
        startLaggard(createSettings());
        cluster.addDropRule(packet -> packet.receiver() == R4 && packet.hasType(Heartbeat.class));

        runLoad(8 * SECOND, _ -> false);

        assertThat(peakBytes[R4]).isLessThanOrEqualTo(MAX_PEAK_BYTES);
        settleCluster();
    }

    /** Seed 3001314. */
    @Test
    void fullLaggardTakesNoBacklogFromAnotherLaggard() {
        connectTwoFullLaggards(_ -> false);

        assertThat(LongStream.of(peakBytes)).allMatch(byteCount -> byteCount <= MAX_PEAK_BYTES);
        settleCluster();
    }

    /** R4 receives nothing from R2, so it knows of only f = 2 peers that have truncated what it lacks. */
    @Test
    void fullLaggardTakesNoBacklogFromAnotherLaggardIfItIgnoresOnlyTwoPeers() {
        connectTwoFullLaggards(packet -> packet.sender() == R2 && packet.receiver() == R4);

        assertThat(Math.max(0, peakBytes[R4] - MAX_PEAK_BYTES))
                .as("bytes of R4 above MAX_PEAK_BYTES")
                .isEqualTo(0);
    }

    /** R4 ignores all peers but R3, so its recovery can reach no quorum. R3 answers with the proposals that R4 lacks. */
    @Test
    void fullLaggardTakesNoBacklogFromAnotherLaggardInARecovery() {
        connectTwoFullLaggards(_ -> false);

        startBallot(
                R4, R0, listSent(Heartbeat.class, R3).getLast().decidedThrough().get(R0));
        deliverMessages(Recover.class, R4, R3);
        deliverReplies(RecoverOk.class, R4, R3);
        runLoad(SECOND, _ -> false);

        assertThat(listSent(RecoverOk.class, R3))
                .flatMap(RecoverOk::instances)
                .anyMatch(report -> report.proposal() != null);
        assertThat(peakBytes[R4]).isLessThanOrEqualTo(MAX_PEAK_BYTES);
        settleCluster();
    }

    @Test
    void laggardsShareTheCaptureInProgress() {
        startCluster(new Settings());
        partitionReplicas(R3, R4);
        runLoad(3 * SECOND, _ -> false);
        getReplica(R0).captureCount = 0;

        getReplica(R0).isDiskStalled = true;
        cluster.deliverPacket(new Packet(R3, R0, 0, 0, new SnapshotRequest(0, 0)));
        cluster.deliverPacket(new Packet(R4, R0, 0, 0, new SnapshotRequest(0, 0)));
        getReplica(R0).isDiskStalled = false;
        runFor(COMMAND_INTERVAL);

        assertThat(listSent(SnapshotPart.class, R0)).hasSize(2);
        assertThat(getReplica(R0).captureCount).isOne();
    }

    @Test
    void longTransferSurvivesLossOfContact() {
        startLaggard(createSettings().setMaxStoreBytes(16 * MAX_STORE_BYTES));
        runSlowTransfer(12 * SECOND);
        long transferCount = countTransfers();
        long receivedBytes = getReplica(R4).getMetric(Metric.SNAPSHOT_TRANSFER_BYTES);
        assertThat(receivedBytes).isPositive();

        partitionReplicas(R4);
        runLoad(1_500 * MILLISECOND, LaggardScenario::isPack);
        cluster.clearDropRules();
        runSlowTransfer(3 * SECOND);

        assertThat(countTransfers()).isEqualTo(transferCount);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOT_TRANSFER_BYTES)).isGreaterThan(receivedBytes);
        runLoadUntil(() -> getReplica(R4).getState() == LogStatus.State.SERVING);
        settleCluster();
    }

    @Test
    void sourceRetainsInstancesWhileLaggardPullsThemAfterInstallation() {
        startLaggard(createSettings().setMaxStoreBytes(16 * MAX_STORE_BYTES));
        // R4 gets each proposal only by a pull, and only once it is 3 s old.
        cluster.addDropRule(packet -> packet.receiver() == R4
                && switch (packet.message()) {
                    case Payload payload -> payload.proposal().id().timestamp() > cluster.getTime() - 3 * SECOND;
                    case PreAccept _ -> true;
                    default -> false;
                });
        cluster.enableLatency();
        runLoadUntil(() -> getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) > 0);
        cluster.addDropRule(packet -> packet.hasType(SnapshotRequest.class));
        runLoad(18 * SECOND, _ -> false);
        assertThat(getReplica(R4).getMetric(Metric.EXECUTION_LAG_MICROS)).isBetween(2 * SECOND, 4 * SECOND);
        settleCluster();
    }

    /** R3 and R4 lack an instance of R1, and each fills its store with other instances of R0 before they are connected. */
    private void connectTwoFullLaggards(Predicate<Packet> isDropped) {
        startCluster(createSettings());
        partitionReplicas(R3, R4);
        submitRequest(R1, createRequest("missed", KEY));
        runFor(3 * SECOND);
        for (int isolated : new int[] {R4, R3}) {
            cluster.clearDropRules();
            cluster.addDropRule(isDropped.or(LaggardScenario::isPack));
            partitionReplicas(isolated);
            runLoad(7 * SECOND, _ -> false);
        }
        assertThat(peakBytes[R4]).isBetween(MAX_STORE_BYTES, MAX_PEAK_BYTES);

        cluster.clearDropRules();
        cluster.addDropRule(isDropped.or(LaggardScenario::isPack));
        runLoad(3 * SECOND, _ -> false);
    }

    private void runLoadUntil(BooleanSupplier condition) {
        long deadline = cluster.getTime() + PROGRESS_TIMEOUT;
        while (!condition.getAsBoolean()) {
            assertThat(cluster.getTime()).as("time until the condition holds").isLessThan(deadline);
            runLoad(COMMAND_INTERVAL, _ -> false);
        }
    }

    private long countLoggedBytes(int replica) {
        return getReplica(replica).listRecords(Payload.class).stream()
                .mapToLong(payload -> payload.proposal().batch().getByteCount())
                .sum();
    }

    private long countTransfers() {
        return listSent(SnapshotRequest.class, R4).stream()
                .filter(request -> request.snapshotId() == 0)
                .count();
    }
}
