package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.clock.PresentTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The time from which R2 counts the age of a stale read. */
class PresentTimeTest extends ClockScenario {
    private final PresentTime presentTime = new PresentTime(
            () -> cluster.getTime() + getReplica(R2).monotonicOffsetMicros,
            () -> cluster.getTime() + getReplica(R2).clockOffsetMicros);

    @BeforeEach
    void startObservedCluster() {
        startWideAreaCluster();
        publishOffsets();
        cluster.setRewriteRule(packet -> {
            if (packet.receiver() == R2 && getReplica(R2).isRunning()) {
                publishOffsets();
                presentTime.detectPause(List.of(packet.message()));
            }
            return packet;
        });
    }

    private void publishOffsets() {
        getReplica(R2).runStep(core -> presentTime.setOffsets(core.getClockOffsets()));
    }

    private long getPresentError() {
        publishOffsets();
        return presentTime.readPresentMicros() - cluster.getTime();
    }

    private void assertPresentStaysCorrect() {
        for (int step = 0; step < 300; step++) {
            assertThat(getPresentError()).isBetween(-2 * MAX_ERROR, 2 * MAX_ERROR);
            runFor(10 * MILLISECOND);
        }
    }

    /** Returns the heartbeats that were sent to R2 meanwhile. */
    private List<Packet> freezeAndListQueuedHeartbeats() {
        cluster.sentPackets.clear();
        freezeReplica(10 * SECOND);
        return cluster.sentPackets.stream()
                .filter(packet -> packet.receiver() == R2 && packet.hasType(Heartbeat.class))
                .toList();
    }

    @Test
    void wallClockShowsASuspensionUntilClusterTimeHasCaughtUp() {
        suspendMachines(15 * SECOND, R2);

        assertPresentStaysCorrect();
    }

    @Test
    void slowClockUnderstatesNoAgeUntilThePeersGiveTheTime() {
        cluster.addDropRule(packet -> packet.receiver() == R2);
        getReplica(R2).clockOffsetMicros = -60 * SECOND;
        getReplica(R2).killProcess();
        getReplica(R2).startProcess();
        runFor(5 * SECOND);
        assertThat(getPresentError()).isNotNegative();

        cluster.clearDropRules();
        runFor(5 * SECOND);
        assertPresentStaysCorrect();
    }

    @Test
    void peersShowAPauseThatBothClocksOmit() {
        freezeReplica(10 * SECOND);
        runFor(SECOND);

        assertPresentStaysCorrect();
    }

    @Test
    void queuedHeartbeatsUnderstateNoPause() {
        List<Packet> queued = freezeAndListQueuedHeartbeats();

        // Those of the first 500 ms could also have arrived without a pause.
        queued.subList(0, queued.size() / 20).forEach(cluster::deliverPacket);
        for (Packet packet : queued.subList(queued.size() / 20, queued.size())) {
            assertThat(getPresentError()).isNotNegative();
            cluster.deliverPacket(packet);
            getReplica(R2).runStep(ReplicaCore::runTimers);
        }
        runFor(SECOND);
        assertPresentStaysCorrect();
    }

    @Test
    void pauseStaysKnownWhileTheRestOfTheQueueIsLate() {
        List<Packet> queued = freezeAndListQueuedHeartbeats();
        queued.subList(0, queued.size() / 10).forEach(cluster::deliverPacket);
        partitionReplicas(R2);
        getReplica(R2).pauseProcess();
        runFor(2 * SECOND);
        getReplica(R2).resumeProcess();
        runFor(SECOND);

        assertThat(getPresentError()).isNotNegative();
    }

    @Test
    void jumpsOfAMinorityAreNoPause() {
        getReplica(R0).monotonicOffsetMicros = HOUR;
        getReplica(R1).monotonicOffsetMicros = HOUR;
        setClockOffsets(HOUR, R0, R1);

        assertPresentStaysCorrect();
    }

    @Test
    @ExpectedToFail(value = "journal/stale-read-understates-age.md", withExceptions = AssertionError.class)
    void pauseThatBothClocksOmitIsKnownAtOnce() {
        freezeReplica(10 * SECOND);

        assertThat(getPresentError()).isGreaterThan(-SECOND);
    }

    @Test
    void peersExplainAStepOfTheWallClock() {
        setClockOffsets(HOUR, R2);
        assertThat(getPresentError()).isGreaterThan(HOUR - MAX_ERROR);

        runFor(SECOND);
        assertThat(getPresentError()).isBetween(-MAX_ERROR, MAX_ERROR);
    }
}
