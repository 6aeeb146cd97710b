package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static io.seatlog.simulator.ScriptedCluster.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.model.Lookahead;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Partial partitions of the five reference regions. */
@Tag("slow")
class RelayingTest {
    private static final int ALL_MASK = 0b11111;

    /** The longest chain: its ends are a round trip of 925 ms apart. */
    private static final List<Integer> CHAIN = List.of(3, 0, 4, 1, 2);

    @Test
    void starExecutesOnlyWithRelaying() {
        startStar(true).assertProgress(ALL_MASK);
        assertThatThrownBy(() -> startStar(false).assertProgress(ALL_MASK))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("has not executed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void threeRebootsNeedEveryLinkOnlyWithoutRelaying(boolean isRelaying) {
        ScriptedCluster script = startCluster(isRelaying);
        script.dropMessages(0b10000, 0b00001, Message.class, FOREVER);
        assertThat(isServingAfterReboot(script, 0b00111)).isEqualTo(isRelaying);
    }

    @ParameterizedTest
    @ValueSource(ints = {0b00100, 0b00111, ALL_MASK})
    void chainServesAfterReboots(int rebootMask) {
        ScriptedCluster script = startChain();
        assertThat(isServingAfterReboot(script, rebootMask))
                .as(script.cluster::describeReplicas)
                .isTrue();
        script.assertProgress(ALL_MASK);
    }

    @Test
    void chainSurvivesTheCrashOfOneEnd() {
        ScriptedCluster script = startChain();
        script.assertProgress(ALL_MASK);
        script.getHost(CHAIN.getFirst()).stopProcess();
        script.assertProgress(ALL_MASK & ~(1 << CHAIN.getFirst()));
    }

    @Test
    void laggardFetchesASnapshotThroughAForwarder() {
        ScriptedCluster script = startStar(true);
        script.getHost(0).stopProcess();
        script.dropMessages(0b00010, 0b00001, SnapshotPart.class, FOREVER);
        script.scheduler.advanceTime(6 * SECOND);
        script.getHost(0).startProcess();
        script.assertProgress(0b00001);
        assertThat(script.getHost(0).getProcess().getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL))
                .isPositive();
    }

    /** In a one-way ring, one direction of a round trip takes up to four times as long as the other. */
    @Test
    void asymmetricRoutesDoNotMoveClusterTime() {
        ScriptedCluster script = startCluster(true);
        cutLinksOutsideRing(script);
        script.assertProgress(ALL_MASK);
        assertThat(script.cluster.hosts)
                .allSatisfy(host -> assertThat(host.getProcess().getClusterMicros() - host.getWallMicros())
                        .isBetween(-MILLISECOND, MILLISECOND));
    }

    @Test
    void recoveriesEndOnLongRoutes() {
        ScriptedCluster script = interruptRing(125 * MILLISECOND, ALL_MASK, 2_500 * MILLISECOND);
        script.startProbes(ALL_MASK, 20 * SECOND);
        script.scheduler.advanceTime(6 * SECOND);
        long recoveryCount = countRecoveries(script);
        script.scheduler.advanceTime(4 * SECOND);
        assertThat(countRecoveries(script)).isEqualTo(recoveryCount);
    }

    @Test
    void longRoutesGiveAnOutcomeWithinFiveSecondsOfAnOutage() {
        for (long outageMillis = 1_000; outageMillis <= 2_000; outageMillis += 125) {
            for (long hopMillis = 125; hopMillis >= 85; hopMillis -= 10) {
                interruptRing(hopMillis * MILLISECOND, 0b00001, outageMillis * MILLISECOND)
                        .assertProgress(ALL_MASK, 20 * SECOND);
            }
        }
    }

    /** The first attempt ends as unknown, so the refusals of its retries are no outcome. */
    @Test
    void longerExecutionTimeoutDoesNotExtendTheOutcomeDeadline() {
        ScriptedCluster script = startCluster(true);
        script.dropMessages(ALL_MASK, ALL_MASK, Message.class, FOREVER);
        script.startProbes(0b00001, 20 * SECOND);
        assertThatThrownBy(() -> script.scheduler.advanceTime(5 * SECOND + 1))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("neither executed nor refused");
    }

    @Test
    void relayingReplicaReportsUnknownOutcomeEarlyOnceItIsCutOff() {
        ScriptedCluster script = startStar(true);
        script.scheduler.advanceTime(4 * SECOND);
        script.dropMessages(0b00001, ALL_MASK, Message.class, FOREVER);
        script.dropMessages(ALL_MASK, 0b00001, Message.class, FOREVER);
        script.scheduler.advanceTime(3_400 * MILLISECOND);
        assertThat(script.getHost(0).getProcess().getMetric(Metric.IN_FLIGHT_COMMANDS))
                .isZero();
    }

    /** The first attempts at R0 and R1 end as unknown, and no quorum is up within their first 5 s. */
    @Test
    void outcomeDeadlineStartsOnceTheQuorumIsUp() {
        ScriptedCluster script = startCluster(true);
        script.dropMessages(ALL_MASK, ALL_MASK, Message.class, 5_500 * MILLISECOND);
        for (int replica = 2; replica < 5; replica++) {
            script.restartReplica(replica);
        }
        script.assertProgress(ALL_MASK, 20 * SECOND);
    }

    /** R0 stays cut off, so its first command never has an outcome. No quorum is up for the first 6 s. */
    @Test
    void outcomeDeadlineExpiresFiveSecondsAfterTheQuorumIsUp() {
        ScriptedCluster script = startCluster(true);
        script.dropMessages(0b00001, ALL_MASK, Message.class, FOREVER);
        script.dropMessages(ALL_MASK, 0b00001, Message.class, FOREVER);
        script.dropMessages(ALL_MASK, ALL_MASK, Message.class, 6 * SECOND);
        for (int replica = 2; replica < 5; replica++) {
            script.restartReplica(replica);
        }
        script.startProbes(ALL_MASK, 60 * SECOND);
        script.scheduler.advanceTime(6 * SECOND);
        assertThat(script.cluster.getUpMask()).isEqualTo(0b00011);
        while (Integer.bitCount(script.cluster.getUpMask()) < 3) {
            assertThat(script.scheduler.getTime()).isLessThan(30 * SECOND);
            script.scheduler.advanceTime(MILLISECOND);
        }

        script.scheduler.advanceTime(5 * SECOND - 2 * MILLISECOND);
        assertThatThrownBy(() -> script.scheduler.advanceTime(4 * MILLISECOND))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("R0 has neither executed nor refused");
    }

    /** Only some of the schedules miss the bound. One miss is enough to fail. */
    @Test
    @ExpectedToFail(
            value = "After a start, a recovery and a retry need more relayed round trips than fit into 5 s",
            withExceptions = Violation.class)
    void chainGivesAnOutcomeWithinFiveSecondsWhileItsQuorumNeedsAStartingReplica() {
        for (long hopMillis = 125; hopMillis >= 105; hopMillis--) {
            restartEndOfChain(hopMillis * MILLISECOND).assertProgress(ALL_MASK, 20 * SECOND);
        }
    }

    @ParameterizedTest
    @CsvSource({"115, 1000", "115, 2000", "125, 1000", "125, 2000"})
    void chainGivesAnOutcomeWithinFiveSecondsOfAnOutageBesideSlowDisks(long hopMillis, long outageMillis) {
        interruptBesideSlowDisks(hopMillis * MILLISECOND, outageMillis * MILLISECOND)
                .assertProgress(ALL_MASK, 20 * SECOND);
    }

    /** Returns a chain of R0 to R4 out of eight, just before the cuts take effect, while every replica but R4 still serves. */
    private static ScriptedCluster restartEndOfChain(long hopMicros) {
        var script = new ScriptedCluster(8, Lookahead.OFF, PlantedBug.NONE, 125 * MILLISECOND, /* isRelaying= */ true);
        script.cluster.network.setLatencies((_, _) -> hopMicros);
        script.scheduler.advanceTime(SECOND);
        cutLinksOutsideChain(script);
        script.cluster.listHosts(0b11100000).forEach(Host::stopProcess);
        script.restartReplica(4);
        return script;
    }

    /** Returns eight replicas after an outage of all links. R0 to R4 form a chain, and the others have syncs of 600 ms. */
    private static ScriptedCluster interruptBesideSlowDisks(long hopMicros, long outageMicros) {
        int slowMask = 0b11100000;
        var script = new ScriptedCluster(8, Lookahead.OFF, PlantedBug.NONE, 125 * MILLISECOND, /* isRelaying= */ true);
        script.cluster.network.setLatencies((_, _) -> hopMicros);
        script.scheduler.advanceTime(SECOND);
        script.cluster.listHosts(slowMask).forEach(host -> host.extraSyncMicros = 600 * MILLISECOND);
        script.dropMessages(ALL_MASK | slowMask, ALL_MASK | slowMask, Message.class, outageMicros);
        script.scheduler.advanceTime(outageMicros);
        cutLinksOutsideChain(script);
        script.dropMessages(slowMask, 0b01111, Message.class, FOREVER);
        return script;
    }

    /** Each of R0 to R4 can then send only to the replicas with an adjacent index. */
    private static void cutLinksOutsideChain(ScriptedCluster script) {
        for (int sender = 0; sender < 5; sender++) {
            int senderMask = 1 << sender;
            script.dropMessages(senderMask, ~(senderMask << 1 | senderMask >> 1), Message.class, FOREVER);
        }
    }

    private static long countRecoveries(ScriptedCluster script) {
        return script.cluster.hosts.stream()
                .mapToLong(host -> host.getProcess().getMetric(Metric.RECOVERIES_TOTAL))
                .sum();
    }

    /** Returns a one-way ring without lookahead, at the end of an outage of the links from {@code senderMask}. */
    private static ScriptedCluster interruptRing(long hopMicros, int senderMask, long outageMicros) {
        var script = new ScriptedCluster(
                Regions.COUNT, Lookahead.OFF, PlantedBug.NONE, 125 * MILLISECOND, /* isRelaying= */ true);
        script.cluster.network.setLatencies((_, _) -> hopMicros);
        cutLinksOutsideRing(script);
        script.scheduler.advanceTime(2 * SECOND);
        script.dropMessages(senderMask, ALL_MASK, Message.class, outageMicros);
        script.scheduler.advanceTime(outageMicros);
        return script;
    }

    private static void cutLinksOutsideRing(ScriptedCluster script) {
        for (int sender = 0; sender < Regions.COUNT; sender++) {
            script.dropMessages(1 << sender, ~(1 << (sender + 1) % Regions.COUNT), Message.class, FOREVER);
        }
    }

    private static boolean isServingAfterReboot(ScriptedCluster script, int rebootMask) {
        script.cluster.listHosts(rebootMask).forEach(Host::cutPower);
        script.cluster.listHosts(rebootMask).forEach(Host::startProcess);
        return script.scheduler.runUntil(() -> script.cluster.getServingMask() == ALL_MASK, 15 * SECOND);
    }

    private static ScriptedCluster startStar(boolean isRelaying) {
        ScriptedCluster script = startCluster(isRelaying);
        script.dropMessages(0b11101, 0b11101, Message.class, FOREVER);
        return script;
    }

    private static ScriptedCluster startChain() {
        ScriptedCluster script = startCluster(true);
        for (int sender : CHAIN) {
            for (int receiver : CHAIN) {
                if (Math.abs(CHAIN.indexOf(sender) - CHAIN.indexOf(receiver)) > 1) {
                    script.dropMessages(1 << sender, 1 << receiver, Message.class, FOREVER);
                }
            }
        }
        return script;
    }

    private static ScriptedCluster startCluster(boolean isRelaying) {
        var script = new ScriptedCluster(Regions.COUNT, Lookahead.AUTO, PlantedBug.NONE, 125 * MILLISECOND, isRelaying);
        script.cluster.network.setLatencies(Regions::getOneWayMicros);
        script.scheduler.advanceTime(SECOND);
        return script;
    }
}
