package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R4 has missed seconds of instances, and the answers to its requests are slow. */
@Tag("slow")
class CatchUpTest extends Scenario {
    /** Only a transfer that delivers a real volume is waited for. */
    private static final String PADDING = "-".repeat(30_000);

    private static final Predicate<Packet> IS_PART = packet -> packet.hasType(SnapshotPart.class);

    private void startLargePulls() {
        startLargePulls(PADDING);
    }

    private void startLargePulls(String padding) {
        startCluster();
        partitionReplicas(R4);
        for (int index = 0; index < 15; index++) {
            submitRequest(R0, createRequest("x" + index + padding, KEY));
            submitRequest(R1, createRequest("y" + index + padding, OTHER_KEY));
            runFor(200 * MILLISECOND);
        }
        cluster.clearDropRules();
        cluster.sentPackets.clear();
        runUntil(() -> !listPulls(R0).isEmpty() && !listPulls(R1).isEmpty(), CatchUpTest::isDataForR4);
    }

    @Test
    void repeatsPullOnlyAfterItsSourceStopsDelivering() {
        startLargePulls();
        deliverPayloadsSlowly();
        assertThat(listPulls(R0)).isEmpty();

        runFor(SECOND, CatchUpTest::isDataForR4);
        assertThat(listPulls(R0)).isNotEmpty();
        settleCluster();
    }

    @Test
    void repeatsPullWhoseSourceDeliversOnlyATrickle() {
        startLargePulls("");
        deliverPayloadsSlowly();
        assertThat(listPulls(R0)).isNotEmpty();
        settleCluster();
    }

    @Test
    void repeatsLostPullOfFewBytesAfterOneTimeout() {
        startCluster();
        submitRequest(R0, createRequest("known", KEY));
        runFor(200 * MILLISECOND);
        cluster.addDropRule(CatchUpTest::isDataForR4);
        for (int index = 0; index < 10; index++) {
            submitRequest(R0, createRequest("x" + index, KEY));
            runFor(200 * MILLISECOND);
        }
        cluster.sentPackets.clear();
        runUntil(() -> !listPulls(R0).isEmpty());

        // Without latency, the retransmission timeout is about 150 ms.
        runFor(250 * MILLISECOND);

        assertThat(listPulls(R0)).hasSize(2);
        cluster.clearDropRules();
        settleCluster();
    }

    /** The source of the last pull of R0's instances delivers one proposal every 100 ms, for a second. */
    private void deliverPayloadsSlowly() {
        int source = listPulls(R0).getLast().receiver();
        cluster.sentPackets.clear();
        List<Packet> payloads = cluster.heldPackets.stream()
                .filter(packet -> packet.sender() == source && packet.hasType(Payload.class))
                .limit(10)
                .toList();
        assertThat(payloads).hasSize(10);
        for (Packet payload : payloads) {
            cluster.deliverPacket(payload);
            runFor(100 * MILLISECOND, CatchUpTest::isDataForR4);
        }
    }

    /** R4 needs a snapshot, of which only the first part arrives. */
    private void startSnapshotTransfer() {
        startCluster(new Settings().enableEagerCompaction());
        partitionReplicas(R4);
        // Each key is a part of the snapshot.
        submitRequest(R0, createRequest(PADDING, LongStream.range(0, 60).toArray()));
        runFor(3 * SECOND);
        cluster.clearDropRules();
        runUntil(() -> cluster.heldPackets.stream().anyMatch(CatchUpTest::isLaterPart), CatchUpTest::isLaterPart);
    }

    @Test
    void keepsSnapshotPartsThroughStallAndRepeatsOnlyLastRequest() {
        startSnapshotTransfer();
        assertThat(cluster.heldPackets.stream().filter(CatchUpTest::isLaterPart))
                .hasSizeGreaterThan(1);
        int lastIndex = listRequestedParts().getLast();
        cluster.sentPackets.clear();

        runFor(1_400 * MILLISECOND, CatchUpTest::isLaterPart);
        assertThat(listRequestedParts()).containsExactly(lastIndex, lastIndex);

        // The arrival of the last part shows that the other held parts are lost.
        cluster.deliverPackets(
                "last part", packet -> packet.message() instanceof SnapshotPart part && part.partIndex() == lastIndex);
        runUntil(() -> getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) > 0);
        assertThat(listRequestedParts()).doesNotContain(0);
        settleCluster();
    }

    @Test
    void installsSnapshotWhosePartsEachTakeLongerThanTheTimeout() {
        startSnapshotTransfer();
        for (int count = 0; count < 40 && getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) == 0; count++) {
            runFor(3 * SECOND, IS_PART);
            // The link carries the oldest part of the current source, and drops the repetitions behind it.
            int source = listSnapshotSources().getLast();
            cluster.heldPackets.stream()
                    .filter(IS_PART)
                    .min(Comparator.comparing(packet -> packet.sender() != source))
                    .ifPresent(part -> cluster.deliverPackets(
                            "part",
                            packet -> packet.message() instanceof SnapshotPart held
                                    && packet.sender() == part.sender()
                                    && held.partIndex() == ((SnapshotPart) part.message()).partIndex()));
        }
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isPositive();
        settleCluster();
    }

    @Test
    void pullsLargeGapInDisjointSlicesFromAllPeers() {
        startSlicedPulls();
        List<Packet> pulls = listPulls(R0);
        assertThat(pulls.stream().map(Packet::receiver)).containsExactlyInAnyOrder(R0, R1, R2, R3);
        assertThat(cluster.heldPackets.stream()
                        .filter(packet -> packet.hasType(Payload.class))
                        .map(Packet::message))
                .hasSizeGreaterThan(100)
                .doesNotHaveDuplicates();
        cluster.deliverPackets("answers", CatchUpTest::isDataForR4);
        runUntil(() -> getReplica(R4).getState() == LogStatus.State.SERVING);
        settleCluster();
    }

    @Test
    void pullsSliceOfSilentSourceFromAnotherPeer() {
        startSlicedPulls();
        int silentSource = listPulls(R0).getFirst().receiver();
        long latestTimestamp = cluster.checker.getLatestTimestamp();
        Predicate<Packet> isLost = packet -> isDataForR4(packet) && packet.sender() == silentSource;
        cluster.deliverPackets("other answers", packet -> isDataForR4(packet) && !isLost.test(packet));
        runUntil(() -> getReplica(R4).getMetric(Metric.EXECUTED_WATERMARK_MICROS) >= latestTimestamp, isLost);
        settleCluster();
    }

    /** R0 proposes 3 MB/s, of which R4 misses the last 6 s. */
    private void startSlicedPulls() {
        startCluster();
        for (int index = 0; index < 350; index++) {
            if (index == 50) {
                partitionReplicas(R4);
            }
            submitRequest(R0, new Request("x" + index, cluster.getTime(), 60_000, 10 + index));
            runFor(20 * MILLISECOND);
        }
        cluster.clearDropRules();
        cluster.sentPackets.clear();
        runUntil(() -> listPulls(R0).size() >= 4, CatchUpTest::isDataForR4);
    }

    @Test
    void replacesSnapshotSourceAtOnceAfterItsRestart() {
        startSnapshotTransfer();
        int source = cluster.heldPackets.stream()
                .filter(CatchUpTest::isLaterPart)
                .findFirst()
                .orElseThrow()
                .sender();
        dropHeldMessages();
        getReplica(source).startProcess();

        // The repeated request is due after 0.5 s, and the transfer's timeout after 1.2 s or more.
        runFor(800 * MILLISECOND);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isPositive();
        settleCluster();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsNearestSnapshotSourceOnlyIfAllPeersWereSilent(boolean isLocalStall) {
        requestSmallSnapshot();
        runFor(200 * MILLISECOND, IS_PART.or(packet -> isLocalStall && packet.receiver() == R4));
        runUntil(() -> listSnapshotSources().size() == 2, IS_PART);
        assertThat(listSnapshotSources()).containsExactly(R3, isLocalStall ? R3 : R2);
        settleCluster();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void skipsTwoFaultySnapshotSourcesWithinTwoSeconds(int firstLostIndex) {
        requestSmallSnapshot();
        runFor(
                2 * SECOND,
                packet -> packet.message() instanceof SnapshotPart part
                        && part.partIndex() >= firstLostIndex
                        && (packet.sender() == R3 || packet.sender() == R2));
        assertThat(listSnapshotSources()).hasSize(3).startsWith(R3, R2);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isPositive();
        settleCluster();
    }

    @Test
    void triesEverySourceWithinThreeSecondsAlthoughAllHaveFailedBefore() {
        requestSmallSnapshot();
        runFor(6 * SECOND, IS_PART);
        dropHeldMessages();
        cluster.sentPackets.clear();

        runFor(3 * SECOND, IS_PART);

        assertThat(listSnapshotSources()).contains(R0, R1, R2, R3);
        settleCluster();
    }

    @Test
    void installsSnapshotIfEverySourceIsSlow() {
        requestSmallSnapshot();
        runUntil(() -> listSnapshotSources().size() == 4, IS_PART);
        runFor(SECOND, IS_PART);
        assertThat(listSnapshotSources()).containsExactlyInAnyOrder(R0, R1, R2, R3);

        cluster.heldPackets.stream()
                .filter(IS_PART.and(packet -> packet.sender() == R3))
                .forEach(cluster::transmitPacket);
        runUntil(
                () -> getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) > 0,
                IS_PART.and(packet -> packet.sender() != R3));
        assertThat(listSnapshotSources()).hasSize(4);
        settleCluster();
    }

    @Test
    void keepsLargeSnapshotTransferThroughBriefSuspicionOfItsSource() {
        startSnapshotTransfer();
        int source = listSnapshotSources().getLast();
        runUntil(() -> getReplica(R4).isSuspecting(source), packet -> packet.sender() == source);
        runFor(500 * MILLISECOND, packet -> packet.sender() == source);
        assertThat(listSnapshotSources()).containsExactly(source);
        settleCluster();
    }

    /** R4 has just asked R3 for a snapshot. The next nearest peer is R2. */
    private void requestSmallSnapshot() {
        startCluster(new Settings().enableEagerCompaction());
        cluster.enableLatency();
        partitionReplicas(R4);
        submitRequest(R0, createRequest("x", KEY, OTHER_KEY));
        runFor(3 * SECOND);
        cluster.clearDropRules();
        runUntil(() -> !listSnapshotSources().isEmpty(), IS_PART);
    }

    @Test
    void pullsGapAboveSnapshotDuringItsTransfer() {
        startSnapshotTransfer();
        Proposed missed = propose(R1, "missed", 100);
        cluster.deliverPackets("other proposals", packet -> packet.sender() == R1 && packet.receiver() != R4);
        dropHeldMessages();
        cluster.addDropRule(packet -> packet.receiver() == R4 && packet.hasType(PreAccept.class));

        runFor(1_300 * MILLISECOND, CatchUpTest::isLaterPart);
        assertThat(getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL)).isZero();
        assertThat(getReplica(R4).listRecords(Payload.class)).contains(new Payload(missed.proposal()));
        settleCluster();
    }

    private List<Integer> listSnapshotSources() {
        return cluster.sentPackets.stream()
                .filter(packet -> packet.message() instanceof SnapshotRequest request && request.snapshotId() == 0)
                .map(Packet::receiver)
                .toList();
    }

    @Test
    void replayReachesPastLastProposalOfIdleCoordinator() {
        startCluster();
        for (int index = 0; index < 25; index++) {
            submitRequest(R0, createRequest("x" + index, KEY));
            runFor(200 * MILLISECOND);
        }
        getReplica(R4).startProcess();
        assertThat(getReplica(R4).getMetric(Metric.DECIDED_WATERMARK_MICROS))
                .isGreaterThan(cluster.getTime() - 1_100 * MILLISECOND);
        settleCluster();
    }

    private static boolean isLaterPart(Packet packet) {
        return packet.message() instanceof SnapshotPart part && part.partIndex() > 0 && part.data().length > 0;
    }

    private static boolean isDataForR4(Packet packet) {
        return packet.receiver() == R4 && !packet.isLivenessTraffic();
    }

    private List<Integer> listRequestedParts() {
        return cluster.sentPackets.stream()
                .filter(packet -> packet.hasType(SnapshotRequest.class))
                .map(packet -> ((SnapshotRequest) packet.message()).partIndex())
                .toList();
    }

    private List<Packet> listPulls(int coordinator) {
        return cluster.sentPackets.stream()
                .filter(packet -> packet.sender() == R4
                        && packet.message() instanceof Pull pull
                        && pull.coordinator() == coordinator)
                .toList();
    }
}
