package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** R4 has missed seconds of instances, and the answers to its requests are slow. */
class CatchUpTest extends Scenario {
    /** Only a transfer that delivers a real volume is waited for. */
    private static final String PADDING = "-".repeat(30_000);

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
        assertThat(listPulls(R0)).isEmpty();

        runFor(SECOND, CatchUpTest::isDataForR4);
        assertThat(listPulls(R0)).isNotEmpty();
        settleCluster();
    }

    @Test
    void repeatsPullWhoseSourceDeliversOnlyATrickle() {
        startLargePulls("");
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
        assertThat(listPulls(R0)).isNotEmpty();
        settleCluster();
    }

    @Test
    void keepsSnapshotPartsThroughStallAndRepeatsOnlyLastRequest() {
        startCluster(new Settings().enableEagerCompaction());
        partitionReplicas(R4);
        // Each key is a part of the snapshot.
        submitRequest(R0, createRequest(PADDING, LongStream.range(0, 60).toArray()));
        runFor(3 * SECOND);
        cluster.clearDropRules();
        Predicate<Packet> isLaterPart = packet -> packet.message() instanceof SnapshotPart part && part.partIndex() > 0;
        runUntil(() -> cluster.heldPackets.stream().anyMatch(isLaterPart), isLaterPart);
        assertThat(cluster.heldPackets.stream().filter(isLaterPart)).hasSizeGreaterThan(1);
        int lastIndex = listRequestedParts().getLast();
        cluster.sentPackets.clear();

        runFor(1_400 * MILLISECOND, isLaterPart);
        assertThat(listRequestedParts()).containsExactly(lastIndex, lastIndex);

        // The arrival of the last part shows that the other held parts are lost.
        cluster.deliverPackets(
                "last part", packet -> packet.message() instanceof SnapshotPart part && part.partIndex() == lastIndex);
        runUntil(() -> getReplica(R4).getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL) > 0);
        assertThat(listRequestedParts()).doesNotContain(0);
        settleCluster();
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
