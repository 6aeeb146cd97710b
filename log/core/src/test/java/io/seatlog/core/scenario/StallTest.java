package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long one faulty replica delays the other regions with lookahead on, in virtual time over wide-area links. */
@Tag("slow")
class StallTest extends Scenario {
    private static final long SUBMISSION_INTERVAL = 20 * MILLISECOND;

    private final List<Attempt> attempts = new ArrayList<>();

    private List<Packet> syncing = List.of();

    @BeforeEach
    void startWideAreaCluster() {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        cluster.enableLatency();
        // The delays start abruptly, and the failure detector remembers that gap for 5 s.
        runFor(6 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {R0, R1, R2, R3, R4})
    void crashDelaysOthersOnce(int faulty) {
        runLoad(SECOND, faulty, _ -> false);
        crashReplicas(faulty);
        runLoad(SECOND, faulty, _ -> false);
        assertSlowestLatency(360 * MILLISECOND);

        // The last lease of the crashed replica ends in this period.
        runLoad(2 * SECOND, faulty, _ -> false);
        assertSlowestLatency(270 * MILLISECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {R0, R1, R2, R3, R4})
    void replicaThatHearsNothingDelaysOthersOnlyBySlowerQuorum(int faulty) {
        cluster.addDropRule(packet -> packet.receiver() == faulty);
        runLoad(4 * SECOND, faulty, _ -> false);
        cluster.clearDropRules();
        runLoad(2 * SECOND, faulty, _ -> false);
        assertSlowestLatency(400 * MILLISECOND);
        requireProgress(faulty);
    }

    @ParameterizedTest
    @ValueSource(ints = {R0, R3})
    void slowDiskDelaysOthersOnlyAtFirst(int faulty) {
        runWithSlowDisk(2 * SECOND, faulty);
        attempts.clear();
        long suspicionCount = getReplica(R1).getMetric(Metric.SUSPICIONS_TOTAL);

        // Longer than the failure detector remembers a gap.
        runWithSlowDisk(6 * SECOND, faulty);
        assertThat(getReplica(R1).getMetric(Metric.SUSPICIONS_TOTAL)).isEqualTo(suspicionCount);
        syncing.forEach(cluster::transmitPacket);
        assertSlowestLatency(380 * MILLISECOND);

        // The lead ends with its cause.
        runFor(1500 * MILLISECOND);
        Attempt attempt = submitRequest(faulty, createRequest("own", KEY));
        attempts.add(attempt);
        assertSlowestLatency(270 * MILLISECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {R0, R1, R2, R3, R4})
    void resumedReplicaProposesAboveAbstentionsInTransit(int faulty) {
        runLoad(SECOND, faulty, _ -> false);
        getReplica(faulty).pauseProcess();
        runLoad(100 * MILLISECOND, faulty, _ -> false);
        getReplica(faulty).resumeProcess();
        Proposed x = propose(faulty, "x", KEY);
        cluster.heldPackets.forEach(cluster::transmitPacket);
        runUntil(x.attempt()::isAcknowledged);

        assertThat(listSent(Abstain.class, (faulty + 1) % 5)).isNotEmpty();
        assertCommittedUnchanged(x);
    }

    @ParameterizedTest
    @ValueSource(ints = {R0, R3})
    void stallsOfAReplicaWithAnExecutionBacklogDelayNoOther(int faulty) {
        getReplica(faulty).isExecutorStalled = true;
        runLoad(6 * SECOND, faulty, _ -> false);
        for (int stall = 0; stall < 4; stall++) {
            getReplica(faulty).pauseProcess();
            runLoad(300 * MILLISECOND, faulty, _ -> false);
            getReplica(faulty).resumeProcess();
            runLoad(SECOND, faulty, _ -> false);
        }
        assertSlowestLatency(270 * MILLISECOND);

        // The lead ends with its cause.
        getReplica(faulty).isExecutorStalled = false;
        runFor(1500 * MILLISECOND);
        attempts.add(submitRequest(faulty, createRequest("own", KEY)));
        assertSlowestLatency(270 * MILLISECOND);
    }

    @Test
    void shortSilenceCausesNoAbstentionWhileAnotherReplicaIsDown() {
        crashReplicas(R4);
        runLoad(3 * SECOND, R0, _ -> false);
        cluster.sentPackets.clear();
        getReplica(R0).pauseProcess();
        runLoad(80 * MILLISECOND, R0, _ -> false);
        getReplica(R0).resumeProcess();
        runLoad(SECOND, R0, _ -> false);

        assertThat(listSent(Abstain.class, R1)).isNotEmpty().allMatch(abstain -> abstain.coordinator() == R4);
    }

    /** What a replica sends during one sync of 200 ms leaves at the end of the next. */
    private void runWithSlowDisk(long micros, int faulty) {
        for (long end = cluster.getTime() + micros; cluster.getTime() < end; ) {
            runLoad(200 * MILLISECOND, faulty, packet -> packet.sender() == faulty);
            syncing.forEach(cluster::transmitPacket);
            syncing = List.copyOf(cluster.heldPackets);
            dropHeldMessages();
        }
    }

    /** Every running replica coordinates, and the attempts at the other replicas are recorded. */
    private void runLoad(long micros, int faulty, Predicate<Packet> isHeld) {
        for (long end = cluster.getTime() + micros; cluster.getTime() < end; runFor(SUBMISSION_INTERVAL, isHeld)) {
            IntStream.rangeClosed(R0, R4)
                    .filter(replica -> getReplica(replica).isRunning())
                    .forEach(replica -> {
                        Attempt attempt = submitRequest(replica, createRequest(replica + "/" + cluster.getTime(), KEY));
                        if (replica != faulty) {
                            attempts.add(attempt);
                        }
                    });
        }
    }

    private void assertSlowestLatency(long maxMicros) {
        runUntil(() -> attempts.stream().allMatch(attempt -> attempt.outcome != null));
        assertThat(attempts).isNotEmpty().allMatch(Attempt::isAcknowledged);
        assertThat(attempts.stream().mapToLong(Attempt::getLatencyMicros).max().orElseThrow())
                .isLessThanOrEqualTo(maxMicros);
        attempts.clear();
    }
}
