package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.replica.PositionMarker;
import io.seatlog.simulator.Network.BandwidthLimit;
import io.seatlog.simulator.Network.Effect;
import io.seatlog.simulator.Network.Impairment;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The schedules of the bugs that random seeds found, scripted so that they do not depend on a seed. */
@Tag("slow")
class RegressionTest {
    @Test
    void laggardFetchesASnapshotIfTheOnlyRetainingPeerDeliversNothing() {
        var script = new ScriptedCluster(5);
        // R1 learns a little more than R0, and then stops executing, so it never truncates.
        script.dropMessages(0b11110, 0b00001, Message.class, 4 * SECOND);
        script.scheduler.advanceTime(500 * MILLISECOND);
        for (Class<?> type : List.of(PreAccept.class, Accept.class, Payload.class, SnapshotPart.class)) {
            script.dropMessages(0b11101, 0b00010, type, ScriptedCluster.FOREVER);
        }
        script.dropMessages(0b00001, 0b00010, Pull.class, ScriptedCluster.FOREVER);
        script.scheduler.advanceTime(3500 * MILLISECOND);

        script.assertProgress(0b11101);
    }

    @Test
    void ledgersStayBoundedWhileALaggardHasASlowLink() {
        var script = new ScriptedCluster(5);
        script.dropMessages(0b01111, 0b10000, Message.class, 3 * SECOND);
        script.cluster.network.addBandwidthLimit(new BandwidthLimit(0b01111, 0b10000, true, 200), 20 * SECOND);
        script.scheduler.advanceTime(20 * SECOND);

        assertThat(script.cluster.checkers.coverage.getCounts().get(Coverage.Event.FULL_STORE))
                .isPositive();
        script.assertProgress(0b11111);
    }

    @Test
    void clusterServesWithinASecondOfRestartingAllReplicas() {
        var script = new ScriptedCluster(3);
        IntStream.range(0, 3).forEach(script::restartReplica);

        assertThat(script.scheduler.runUntil(() -> script.getState(0) == LogStatus.State.SERVING, SECOND))
                .isTrue();
        script.assertProgress(0b111);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void laggardServesInTimeIfTwoPeersSendNoSnapshot(int source) {
        var script = new ScriptedCluster(5);
        script.getHost(0).stopProcess();
        script.scheduler.advanceTime(4 * SECOND);
        int healthyMask = 1 << source | 1 << (source % 4 + 1);
        script.dropMessages(~healthyMask, 0b00001, SnapshotPart.class, ScriptedCluster.FOREVER);
        script.getHost(0).startProcess();

        script.assertProgress(0b00001);
    }

    @ParameterizedTest
    @ValueSource(longs = {3600 * SECOND, -3600 * SECOND})
    void twoOfThreeReplicasServeWithOneWrongClock(long offsetMicros) {
        var script = new ScriptedCluster(3);
        script.getHost(2).stopProcess();
        script.getHost(0).clockOffsetMicros = offsetMicros;
        script.restartReplica(0);
        script.restartReplica(1);
        script.assertProgress(0b011);

        script.getHost(2).startProcess();
        script.assertProgress(0b111);
    }

    @Test
    void rollbackIsDetectedAfterASecondRestart() {
        var script = new ScriptedCluster(3);
        Host host = script.getHost(0);
        DiskLosses.Image image = script.cluster.checkers.diskLosses.captureImage(host);
        PositionMarker.Value marker = host.readValue();
        script.scheduler.advanceTime(600 * MILLISECOND);
        assertThat(script.cluster.checkers.diskLosses.rollBackDisk(host, image)).isTrue();
        // The machine is restored with its memory, so only a peer can expose the rollback.
        host.writeValue(marker);

        // The replica logs its peers' proposals while its probes are lost, and so passes the position that they saw.
        script.dropMessages(0b001, 0b110, Message.class, 5 * SECOND);
        host.startProcess();
        script.scheduler.advanceTime(5 * SECOND);
        script.restartReplica(0);

        assertThat(script.scheduler.runUntil(() -> script.getState(0) == LogStatus.State.REJOINING, SECOND))
                .isTrue();
    }

    @Test
    void replicasThatRestartWithEarlierMonotonicTimesHearEachOther() {
        var script = new ScriptedCluster(5);
        // The monotonic time of a process starts at its wall clock.
        for (long offsetMicros : new long[] {3600 * SECOND, 0}) {
            // Heartbeats of the old processes reach the new ones.
            script.cluster.network.addImpairment(
                    new Impairment(Effect.DUPLICATE, 0b00011, 0b00011, Heartbeat.class, 1, SECOND), SECOND);
            script.scheduler.advanceTime(SECOND);
            for (int replica = 0; replica < 2; replica++) {
                script.getHost(replica).clockOffsetMicros = offsetMicros;
                script.restartReplica(replica);
                script.getHost(replica).clockOffsetMicros = 0;
            }
            script.scheduler.advanceTime(2 * SECOND);
        }
        script.getHost(3).stopProcess();
        script.getHost(4).stopProcess();

        script.assertProgress(0b00111);
    }
}
