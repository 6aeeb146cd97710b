package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.PullDone;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two voters are catching up when a third replica fails, and index order would make them its recoverers. */
@Tag("slow")
class RecoveryDuringCatchUpTest extends Scenario {
    private static final long SUBMISSION_INTERVAL = 40 * MILLISECOND;

    private List<Integer> laggards = List.of();
    private int faulty;

    /** The most by which the decided watermark of a healthy replica has trailed the clock. */
    private long maxLagMicros;

    @Test
    void briefSilenceDelaysOthersOnlyByTheNopBallot() {
        startCatchUp(new Settings().setLookahead(Lookahead.ON).enableEagerCompaction(), R1, R2, R3);
        runLoad(200 * MILLISECOND, packet -> packet.sender() == faulty);
        dropHeldMessages();
        assertMaxLag(500 * MILLISECOND);
    }

    @Test
    void laggardsComeLastAmongTheCandidates() {
        startCatchUp(new Settings(), R3, R4, R2);
        crashWithOpenInstances();
        assertMaxLag(SECOND);
    }

    @Test
    void laggardsStartNoBallotOverTruncatedTimestampsWhenTheirTurnComes() {
        startCatchUp(new Settings().enableEagerCompaction(), R1, R3, R4);
        long lossEnd = cluster.getTime() + SECOND;
        cluster.addDropRule(packet -> packet.hasType(Recover.class) && cluster.getTime() < lossEnd);
        crashWithOpenInstances();
        assertMaxLag(2 * SECOND);
    }

    /** The laggards miss 3 s. They then vote again, but neither the old proposals nor a snapshot reach them. */
    private void startCatchUp(Settings settings, int faultyReplica, int firstLaggard, int secondLaggard) {
        faulty = faultyReplica;
        laggards = List.of(firstLaggard, secondLaggard);
        startCluster(settings);
        cluster.enableLatency();
        runFor(SECOND);
        laggards.forEach(this::partitionReplicas);
        runLoad(3 * SECOND, _ -> false);
        long gapEnd = cluster.getTime() - SECOND;
        cluster.clearDropRules();
        cluster.addDropRule(packet -> laggards.contains(packet.receiver())
                && (packet.hasType(SnapshotPart.class)
                        || packet.hasType(PullDone.class)
                        || (packet.message() instanceof Payload payload
                                && payload.proposal().id().timestamp() < gapEnd)));
        // Longer than the failure detector remembers the partition.
        runLoad(5_200 * MILLISECOND, _ -> false);
        cluster.sentPackets.clear();
        maxLagMicros = 0;
    }

    private void crashWithOpenInstances() {
        runLoad(80 * MILLISECOND, packet -> packet.sender() == faulty && packet.receiver() != faulty + 1);
        crashReplicas(faulty);
        dropHeldMessages();
    }

    private void runLoad(long micros, Predicate<Packet> isHeld) {
        for (long end = cluster.getTime() + micros; cluster.getTime() < end; runFor(SUBMISSION_INTERVAL, isHeld)) {
            long now = cluster.getTime();
            IntStream.rangeClosed(R0, R4)
                    .filter(replica ->
                            !laggards.contains(replica) && getReplica(replica).isRunning())
                    .forEach(replica -> {
                        submitRequest(replica, createRequest(replica + "/" + now, now % 7));
                        if (replica != faulty) {
                            long lagMicros = now - getReplica(replica).getMetric(Metric.DECIDED_WATERMARK_MICROS);
                            maxLagMicros = Math.max(maxLagMicros, lagMicros);
                        }
                    });
        }
    }

    private void assertMaxLag(long limitMicros) {
        runLoad(3 * SECOND, _ -> false);
        assertThat(laggards).allMatch(laggard -> getReplica(laggard).getState() == LogStatus.State.CATCHING_UP);
        assertThat(maxLagMicros).isLessThanOrEqualTo(limitMicros);
        assertThat(laggards)
                .flatMap(laggard -> listSent(Recover.class, laggard))
                .isEmpty();
        settleCluster();
    }
}
