package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A process that stops for seconds and keeps its memory. */
class PauseTest extends Scenario {
    @ParameterizedTest(name = "lookahead {0}, queued messages are lost: {1}")
    @CsvSource({"OFF, false", "OFF, true", "ON, false", "ON, true"})
    void resumedCoordinatorAdoptsRecoveredDecisionsAndSuspectsNobody(Lookahead lookahead, boolean isQueueLost) {
        startCluster(new Settings().setLookahead(lookahead));
        cluster.enableLatency();
        runFor(SECOND);
        Proposed x = propose(R0, "x", KEY);
        cluster.deliverPackets("proposal of x", packet -> packet.sender() == R0 && !packet.isLivenessTraffic());
        Proposed y = propose(R0, "y", KEY);
        dropHeldMessages();
        long suspicionCount = getReplica(R0).getMetric(Metric.SUSPICIONS_TOTAL);

        getReplica(R0).pauseProcess();
        runFor(10 * SECOND, packet -> packet.receiver() == R0);
        assertCommittedUnchanged(x);
        assertNop(y);

        List<Packet> queuedPackets = isQueueLost ? List.of() : List.copyOf(cluster.heldPackets);
        dropHeldMessages();
        cluster.sentPackets.clear();
        getReplica(R0).resumeProcess();
        runTimers(R0);
        queuedPackets.forEach(cluster::deliverPacket);
        requireProgress(R0, R1, R2, R3, R4);

        assertThat(getReplica(R0).stateMachine.listNames(KEY)).containsOnlyOnce("x");
        assertThat(getReplica(R0).getMetric(Metric.SUSPICIONS_TOTAL)).isEqualTo(suspicionCount);
        assertThat(listSent(Abstain.class, R0)).isEmpty();
        assertThat(listSent(Recover.class, R0)).allMatch(recover -> recover.coordinator() == R0);
    }

    @Test
    void longerRoundTripAfterTheLastAbstentionSkipsNoFurtherTimestamps() {
        startCluster();
        cluster.enableLatency();
        runFor(SECOND);
        getReplica(R0).pauseProcess();
        runFor(3 * SECOND);
        getReplica(R0).resumeProcess();
        runUntil(() ->
                IntStream.rangeClosed(R1, R4).noneMatch(peer -> getReplica(peer).isSuspecting(R0)));
        runFor(300 * MILLISECOND);
        long skippedThrough = getAnnouncedThrough(R0);

        // A sudden delay would cause new suspicions.
        for (int step = 1; step <= 30; step++) {
            cluster.setExtraDelayMicros(5 * MILLISECOND * step);
            runFor(25 * MILLISECOND);
        }

        assertThat(skippedThrough).isGreaterThan(cluster.getTime());
        assertThat(getAnnouncedThrough(R0)).isEqualTo(skippedThrough);
    }

    private long getAnnouncedThrough(int replica) {
        return Objects.requireNonNull(
                        listSent(Heartbeat.class, replica).getLast().announcement())
                .unused()
                .through();
    }
}
