package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static io.seatlog.simulator.ScriptedCluster.FOREVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.CommitNop;
import io.seatlog.core.message.Message.PullDone;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Proposal;
import io.seatlog.simulator.Network.BandwidthLimit;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The 5 s promise beside replicas that are neither healthy nor silent. See journal/faulty-minority.md. */
@Tag("slow")
class FaultyMinorityTest {
    private static final int ALL_MASK = 0b11111;

    /** The faults of seed 675184: R2 and R4 keep proposing, and compete in recovery. */
    @ParameterizedTest
    @ValueSource(ints = {2_000, 20_000})
    void quorumExecutesBesideALossyAndASlowReplica(int bytesPerSecond) {
        ScriptedCluster script = rebootCluster();
        script.cluster.network.addImpairment(
                new Impairment(Effect.DROP, 0b11110, ALL_MASK, Message.class, 0.6, 0), FOREVER);
        script.cluster.network.addBandwidthLimit(new BandwidthLimit(ALL_MASK, 0b10000, false, bytesPerSecond), FOREVER);
        script.cluster.network.healLinks(new Topology(0b01011));
        script.assertProgress(0b01011);
    }

    /** The faults of seed 899128: a healthy replica misses decisions of a lossy one, which the others soon truncate. */
    @ParameterizedTest
    @ValueSource(ints = {0b10011, 0b00111, 0b11100})
    void quorumExecutesBesideTwoReplicasOnLossyLinks(int quorumMask) {
        ScriptedCluster script = rebootCluster();
        script.cluster.network.addImpairment(
                new Impairment(Effect.DROP, ALL_MASK, ALL_MASK, Message.class, 0.6, 0), FOREVER);
        script.cluster.network.healLinks(new Topology(quorumMask));
        script.assertProgress(quorumMask);
    }

    /**
     * The first step of both seeds' failure: a snapshot, which makes the outcomes of all pending commands unknown. If the
     * pulls of R0 are lost, that lasts until its peers still have the decisions only because of {@code PullRetention}.
     */
    @ParameterizedTest
    @CsvSource({"0.6, false", "0.7, false", "0.6, true", "0.7, true"})
    void quorumNeedsNoSnapshotForTheDecisionsOfLossyReplicas(double lossProbability, boolean losesPulls) {
        ScriptedCluster script = startBesideLossyReplicas(lossProbability);
        if (losesPulls) {
            dropPullsUntilRetentionEnds(script);
        }
        script.assertProgress(0b01011);
        assertThat(script.cluster.listHosts(0b01011))
                .map(host -> host.getProcess().getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL))
                .containsOnly(0L);
    }

    /** What both seeds led to: R0 lacks decisions of R4 until its peers have truncated them. */
    @Test
    void replicaExecutesInTimeAlthoughItNeedsASnapshotForMissedDecisions() {
        ScriptedCluster script = startCluster();
        long snapshotCount = script.getHost(0).getProcess().getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL);
        script.dropMessages(0b10000, 0b00001, Message.class, FOREVER);
        script.dropMessages(0b00001, ALL_MASK, Message.Pull.class, 2 * SECOND);
        script.assertProgress(0b01011);
        assertThat(script.getHost(0).getProcess().getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL))
                .isGreaterThan(snapshotCount);
    }

    /**
     * The whole failure of both seeds: a late snapshot ends the attempts of R0, and the next one waits for a faulty prefix. It
     * misses the 5 s unless it joins the attempt that has executed.
     */
    @ParameterizedTest
    @ValueSource(ints = {3_800, 4_200})
    void retryAfterALateSnapshotNeedsNoFaultyPrefix(int secondFaultMillis) {
        ScriptedCluster script = startCluster();
        script.dropMessages(0b10000, 0b00001, Message.class, FOREVER);
        script.dropMessages(0b00001, ALL_MASK, Message.Pull.class, 3_800 * MILLISECOND);
        script.scheduler.schedule(
                secondFaultMillis * MILLISECOND,
                () -> List.of(Message.PreAccept.class, Accept.class, Message.Payload.class)
                        .forEach(type -> script.dropMessages(0b00100, ALL_MASK, type, FOREVER)));
        script.assertProgress(0b01011);
        assertThat(script.getHost(0).getProcess().getMetric(Metric.SNAPSHOTS_INSTALLED_TOTAL))
                .isPositive();
    }

    @Test
    void newCommandsAreRefusedWhileTheQuorumNeedsAFullLaggard() {
        ScriptedCluster script = crashTwoBesideFullLaggard();
        script.scheduler.advanceTime(SECOND);
        assertOutcomesInTime(script);
    }

    @Test
    void proposedCommandsAreDecidedWhileTheQuorumNeedsAFullLaggard() {
        assertOutcomesInTime(crashTwoBesideFullLaggard());
    }

    @ParameterizedTest
    @CsvSource({"0.6", "0.7"})
    void quorumExecutesBesideLossyReplicasAfterLongLossOfPulls(double lossProbability) {
        ScriptedCluster script = startBesideLossyReplicas(lossProbability);
        script.dropMessages(0b00001, ALL_MASK, Message.Pull.class, 2200 * MILLISECOND);
        script.assertProgress(0b01011);
    }

    private static ScriptedCluster startBesideLossyReplicas(double lossProbability) {
        ScriptedCluster script = startCluster();
        List.of(
                        Accept.class,
                        AcceptOk.class,
                        AcceptNop.class,
                        AcceptNopOk.class,
                        Commit.class,
                        CommitNop.class,
                        Recover.class,
                        RecoverOk.class,
                        PullDone.class,
                        SnapshotPart.class)
                .forEach(type -> script.dropMessages(0b10100, 0b00001, type, FOREVER));
        script.cluster.network.addImpairment(
                new Impairment(Effect.DROP, 0b10100, ALL_MASK, Message.class, lossProbability, 0), FOREVER);
        return script;
    }

    /** Drops the pulls of R0 until R1 and R3 have executed more than the staleness bound beyond its decided watermark. */
    private static void dropPullsUntilRetentionEnds(ScriptedCluster script) {
        long retainedUntil = script.getHost(0).getProcess().getMetric(Metric.DECIDED_WATERMARK_MICROS)
                + Proposal.STALENESS_BOUND_MICROS;
        if (!script.cluster.allProcessesMatch(
                0b01010, process -> process.getMetric(Metric.EXECUTED_WATERMARK_MICROS) > retainedUntil)) {
            script.dropMessages(0b00001, ALL_MASK, Message.Pull.class, 20 * MILLISECOND);
            script.scheduler.schedule(10 * MILLISECOND, () -> dropPullsUntilRetentionEnds(script));
        }
    }

    /** A probe throws a {@link Violation} unless its command executes or is refused within 5 s. */
    private static void assertOutcomesInTime(ScriptedCluster script) {
        script.startProbes(0b00111, FOREVER);
        script.scheduler.advanceTime(8 * SECOND);
    }

    private static ScriptedCluster crashTwoBesideFullLaggard() {
        ScriptedCluster script = startCluster();
        script.dropMessages(ALL_MASK, 0b00001, Message.class, 4 * SECOND);
        script.cluster.network.addBandwidthLimit(new BandwidthLimit(ALL_MASK, 0b00001, true, 100), FOREVER);
        script.scheduler.advanceTime(12 * SECOND);
        assertThat(script.getHost(0).getProcess().getStatus().notices())
                .anyMatch(notice -> notice.contains("backlog is full"));
        script.cluster.listHosts(0b11000).forEach(Host::stopProcess);
        return script;
    }

    private static ScriptedCluster rebootCluster() {
        ScriptedCluster script = startCluster();
        script.cluster.hosts.forEach(Host::cutPower);
        script.cluster.hosts.forEach(Host::startProcess);
        assertThat(script.scheduler.runUntil(() -> script.cluster.getServingMask() == ALL_MASK, 15 * SECOND))
                .isTrue();
        return script;
    }

    private static ScriptedCluster startCluster() {
        var script = new ScriptedCluster(
                Regions.COUNT, Lookahead.ON, PlantedBug.NONE, 125 * MILLISECOND, /* isRelaying= */ false);
        script.cluster.network.setLatencies(Regions::getOneWayMicros);
        script.scheduler.advanceTime(SECOND);
        return script;
    }
}
