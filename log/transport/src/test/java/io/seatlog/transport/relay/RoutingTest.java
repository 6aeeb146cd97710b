package io.seatlog.transport.relay;

import static io.seatlog.transport.relay.RelayMesh.REPLICA_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.transport.relay.RelayMesh.Message;
import io.seatlog.transport.relay.RelayMesh.Packet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RoutingTest {
    private static final int LINK_COUNT = REPLICA_COUNT * (REPLICA_COUNT - 1);

    private final RelayMesh mesh = new RelayMesh();

    @Test
    void oneWayCutMovesOnlyThatDirectionToTheFastestForwarder() {
        mesh.isCut = (sender, receiver) -> sender == 0 && receiver == 1;
        // At most seven ticks of silence, and the report's delay of 52 ms after the last message's.
        mesh.advanceTime(175 + 2 * 52);
        assertThat(mesh.routeChanges).containsExactly(List.of(0, 3, 1));
        assertEveryMessageArrivesOnce(() -> mesh.advanceTime(3_000));

        mesh.isCut = (_, _) -> false;
        assertEveryMessageArrivesOnce(() -> mesh.advanceTime(800));
        assertThat(mesh.routeChanges).containsExactly(List.of(0, 3, 1), List.of(0, 1));
    }

    @Test
    void everyConnectedTopologyDeliversAllMessagesSoonAfterReplacingAnother() {
        var random = new Random(1);
        for (int round = 0; round < 60; round++) {
            List<Integer> ranks = new ArrayList<>(List.of(0, 1, 2, 3, 4));
            Collections.shuffle(ranks, random);
            int kind = random.nextInt(3);
            mesh.isCut = (sender, receiver) -> switch (kind) {
                case 0 -> ranks.get(sender) != 0 && ranks.get(receiver) != 0;
                case 1 -> Math.abs(ranks.get(sender) - ranks.get(receiver)) > 1;
                default -> (ranks.get(sender) + 1) % REPLICA_COUNT != ranks.get(receiver);
            };
            mesh.advanceTime(1_200);
            assertEveryMessageArrivesOnce(() -> mesh.advanceTime(200));
        }
    }

    /** The restarts shift the periodic reports, so that each forwarder sends its own just before it receives a newer one. */
    @ParameterizedTest
    @ValueSource(ints = {2_000, 2_100, 2_200, 2_300, 2_400})
    void reportsDoNotExpireOnAChain(int cutDelayMillis) {
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
            mesh.restartReplica(replica);
            mesh.advanceTime(25);
        }
        mesh.advanceTime(cutDelayMillis);
        mesh.isCut = (sender, receiver) -> Math.abs(sender - receiver) > 1;
        mesh.advanceTime(1_200);
        assertEveryMessageArrivesOnce(() -> mesh.advanceTime(3_000));
    }

    @Test
    void latePacketsDoNotReviveCutLink() {
        mesh.isCut = (sender, receiver) -> sender == 0 && receiver == 1;
        mesh.advanceTime(1_000);
        for (int count = 0; count < 20; count++) {
            mesh.relays.get(1).receiveBytes(0, new byte[] {1}, (_, _) -> {});
            mesh.advanceTime(50);
        }
        assertThat(mesh.routeChanges).containsExactly(List.of(0, 3, 1));
    }

    @Test
    void flappingLinkChangesTheRouteOnce() {
        mesh.isCut = (sender, receiver) -> sender == 0 && receiver == 1 && mesh.nowMillis % 600 >= 200;
        mesh.advanceTime(400);
        assertEveryMessageArrivesOnce(() -> mesh.advanceTime(5_000));
        assertThat(mesh.routeChanges).hasSize(1);
    }

    @Test
    void routeAvoidsALinkThatDeliversOnlyOldMessages() {
        int startMillis = mesh.nowMillis;
        mesh.extraDelayMillis =
                (sender, receiver) -> sender == 0 && receiver == 1 ? (mesh.nowMillis - startMillis) * 4 / 5 : 0;
        mesh.advanceTime(4_000);
        assertThat(mesh.routeChanges).containsExactly(List.of(0, 3, 1));
    }

    @Test
    void routeLeavesAFailedForwarder() {
        mesh.isCut = (sender, receiver) -> sender + receiver == 1;
        mesh.advanceTime(1_000);
        mesh.pausedReplicas.set(3);
        mesh.advanceTime(500);
        assertThat(mesh.getRoute(0, 1)).containsExactly(0, 2, 1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.3, 0.6})
    void routeLeavesALossyForwarder(double lossRatio) {
        mesh.isCut = (sender, receiver) -> sender + receiver == 1;
        mesh.advanceTime(1_000);
        assertThat(mesh.getRoute(0, 1)).containsExactly(0, 3, 1);
        var random = new Random(1);
        mesh.isCut = mesh.isCut.or((sender, _) -> sender == 3 && random.nextDouble() < lossRatio);
        mesh.advanceTime(1_500);
        assertRouteStays(0, 2, 1);
    }

    /** The reports of a replica's inbound and outbound links show its new clock at different times. */
    @ParameterizedTest
    @ValueSource(longs = {-3_600_000_000L, 3_600_000_000L})
    void clockStepOfAnotherReplicaChangesNoStableRoute(long stepMicros) {
        mesh.isCut = (sender, receiver) -> sender == 0 && receiver == 3;
        mesh.advanceTime(8_000);
        assertThat(mesh.getRoute(0, 3)).containsExactly(0, 1, 3);
        mesh.routeChanges.clear();
        for (int step = 0; step < 5; step++) {
            mesh.clockStepMicros[2] += stepMicros;
            mesh.advanceTime(8_100);
        }
        assertThat(mesh.routeChanges).noneMatch(route -> route.getFirst() == 0 && route.getLast() == 3);
    }

    @Test
    void routeLeavesASlowForwarder() {
        mesh.isCut = (sender, receiver) -> sender + receiver == 1;
        mesh.advanceTime(1_000);
        int startMillis = mesh.nowMillis;
        mesh.extraDelayMillis = (sender, _) -> sender == 3 ? Math.min(600, (mesh.nowMillis - startMillis) / 2) : 0;
        mesh.advanceTime(1_500);
        assertRouteStays(0, 2, 1);
    }

    @Test
    void routePrefersTwoHealthyForwardersToOneLossyForwarder() {
        var random = new Random(1);
        Set<Set<Integer>> healthyLinks = Set.of(Set.of(0, 2), Set.of(2, 4), Set.of(4, 1));
        mesh.isCut = (sender, receiver) -> (sender == 3 || receiver == 3)
                ? random.nextDouble() < 0.3
                : !healthyLinks.contains(Set.of(sender, receiver));
        mesh.advanceTime(2_000);
        assertRouteStays(0, 2, 4, 1);
    }

    @Test
    void routeAvoidsALossyDirectLinkUntilItsRepair() {
        var random = new Random(1);
        mesh.isCut = (sender, receiver) -> sender == 0 && receiver == 1 && random.nextDouble() < 0.5;
        mesh.advanceTime(3_000);
        assertRouteStays(0, 3, 1);
        mesh.isCut = (_, _) -> false;
        assertEveryMessageArrivesOnce(() -> mesh.advanceTime(6_000));
        assertRouteStays(0, 1);
    }

    @Test
    void queuesOnAllLinksChangeNoRoute() {
        int startMillis = mesh.nowMillis;
        mesh.extraDelayMillis = (sender, _) -> Math.min(400 + 100 * sender, (mesh.nowMillis - startMillis) / 2);
        mesh.advanceTime(10_000);
        assertThat(mesh.routeChanges).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 140, 150, 160, 170, 400, 1_000, 4_000})
    void pauseChangesNoRoute(int pauseMillis) {
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
            pauseReplica(replica, pauseMillis);
        }
        assertThat(mesh.routeChanges).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {160, 400})
    void shortPauseOfTheOnlyForwarderLosesNoMessage(int pauseMillis) {
        mesh.isCut = (sender, receiver) -> sender != 1 && receiver != 1;
        mesh.advanceTime(2_000);
        assertEveryMessageArrivesOnce(() -> pauseReplica(1, pauseMillis));
    }

    @Test
    void replicaThatReturnsFromAPartitionUsesNoForwarder() {
        mesh.isCut = (sender, receiver) -> sender == 3 || receiver == 3;
        mesh.advanceTime(1_000);
        mesh.isCut = (_, _) -> false;
        mesh.sentPackets.clear();
        mesh.advanceTime(2_000);
        assertThat(mesh.sentPackets).noneMatch(RoutingTest::isRouted);
    }

    @Test
    void relayingToAReplicaEndsAfterItsDeath() {
        mesh.isCut = (sender, receiver) -> sender + receiver == 1;
        mesh.advanceTime(1_000);
        assertThat(mesh.sentPackets).anyMatch(RoutingTest::isRouted);
        mesh.isCut = (sender, receiver) -> sender == 1 || receiver == 1;
        mesh.advanceTime(2_200);
        mesh.sentPackets.clear();
        mesh.advanceTime(3_000);
        assertThat(mesh.sentPackets).noneMatch(RoutingTest::isRouted);
    }

    @Test
    void reportsOfARestartedReplicaReplaceThoseOfItsPreviousProcess() {
        mesh.advanceTime(10_000);
        mesh.restartReplica(1);
        mesh.isCut = (sender, receiver) -> sender + receiver == 1;
        mesh.advanceTime(800);
        assertEveryMessageArrivesOnce(() -> mesh.advanceTime(500));
    }

    @Test
    void keepalivesReplaceMissingTraffic() {
        mesh.messageIntervalMillis = Integer.MAX_VALUE;
        mesh.isCut = (sender, receiver) -> sender == 0 && receiver == 1;
        mesh.advanceTime(5_000);
        assertThat(mesh.routeChanges).containsExactly(List.of(0, 3, 1));
    }

    @Test
    void idleLinkCarriesTwoReportsPerSecond() {
        mesh.messageIntervalMillis = 60;
        mesh.sentPackets.clear();
        mesh.advanceTime(5_000);
        assertThat(mesh.sentPackets)
                .filteredOn(packet -> Relay.isRelayFrame(packet.bytes()))
                .hasSize(10 * LINK_COUNT);
    }

    private void assertRouteStays(Integer... replicas) {
        for (int step = 0; step < 100; step++) {
            assertThat(mesh.getRoute(replicas[0], replicas[replicas.length - 1]))
                    .containsExactly(replicas);
            mesh.advanceTime(100);
        }
    }

    private void pauseReplica(int replica, int pauseMillis) {
        mesh.pausedReplicas.set(replica);
        mesh.advanceTime(pauseMillis);
        mesh.pausedReplicas.clear();
        mesh.advanceTime(1_500);
    }

    private void assertEveryMessageArrivesOnce(Runnable period) {
        mesh.sentMessages.clear();
        mesh.deliveredMessages.clear();
        period.run();
        Set<Message> undelivered = new HashSet<>(mesh.sentMessages);
        assertThat(undelivered).isNotEmpty();
        mesh.advanceTime(500);
        mesh.deliveredMessages.forEach(undelivered::remove);
        assertThat(undelivered).isEmpty();
        assertThat(Set.copyOf(mesh.deliveredMessages)).hasSameSizeAs(mesh.deliveredMessages);
    }

    private static boolean isRouted(Packet packet) {
        return Relay.isRelayFrame(packet.bytes())
                && RelayCodec.decodeFrame(packet.bytes(), REPLICA_COUNT) instanceof RelayFrame.Routed;
    }
}
