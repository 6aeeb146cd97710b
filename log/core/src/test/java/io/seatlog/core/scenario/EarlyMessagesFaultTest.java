package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Early messages and joining, combined with restarts, rollbacks and log truncation. */
@Tag("slow")
class EarlyMessagesFaultTest extends Scenario {
    enum Fault {
        KILL_TWICE,
        KILL_ALL,
        POWER_LOSS,
        POWER_LOSS_OF_ALL,
        TRUSTED_DISK,
        ROLLBACK,
        EMPTY_DISK
    }

    @ParameterizedTest
    @EnumSource
    void joinedAnswerSurvivesLossOfUnsyncedProposal(Fault fault) {
        startCluster(new Settings().setLookahead(Lookahead.ON).setSnapshotIntervalMicros(100 * MILLISECOND));
        runLoad(SECOND);
        var oldDisk = getReplica(R0).captureDisk();
        runLoad(3 * SECOND);
        assertThat(getReplica(R0).log.getFirst().envelope().position())
                .as("truncated log")
                .isGreaterThan(1);
        getReplica(R0).isDiskStalled = true;
        runLoad(100 * MILLISECOND);
        Request request = createRequest("x", KEY);
        submitRequest(R0, request);
        runUntil(() -> hasExecuted(R1, request), packet -> packet.sender() == R0 && packet.receiver() == R4);
        assertThat(propose(R1, request).attempt().isAcknowledged()).isTrue();
        dropHeldMessages();

        ScriptedReplica replica = getReplica(R0);
        switch (fault) {
            case KILL_TWICE -> restartReplicas(R0, R0);
            case KILL_ALL -> crashReplicas(R0, R1, R2, R3, R4);
            case POWER_LOSS -> replica.cutPower();
            case POWER_LOSS_OF_ALL -> cluster.replicas.forEach(ScriptedReplica::cutPower);
            case TRUSTED_DISK -> {
                replica.cutPower();
                assertThat(replica.startWithTrustedDisk()).isTrue();
            }
            case ROLLBACK -> {
                replica.cutPower();
                replica.restoreDisk(oldDisk);
            }
            case EMPTY_DISK -> restartWithEmptyDisk(R0);
        }
        cluster.replicas.stream().filter(other -> !other.isRunning()).forEach(ScriptedReplica::startProcess);
        runUntilServing(R0, R1, R2, R3, R4);
        settleCluster();
        assertThat(List.of(R0, R1, R2, R3, R4)).allMatch(index -> hasExecuted(index, request));
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void staysSafeUnderRandomDiskStallsKillsAndHedges(long seed) {
        var random = new SplittableRandom(seed);
        Settings settings = seed % 2 == 0 ? new Settings() : new Settings().enableEagerCompaction();
        startCluster(settings.setLookahead(Lookahead.ON).setSnapshotIntervalMicros(300 * MILLISECOND));
        cluster.enableLatency();
        long forgottenCount = 0;
        for (int round = 0; round < 2; round++) {
            runLoad(2 * SECOND);
            cluster.sentPackets.clear();
            int[] stalled = random.ints(random.nextInt(1, 5), 0, 5).distinct().toArray();
            for (int index : stalled) {
                getReplica(index).isDiskStalled = true;
            }
            int lossPercent = random.nextInt(30);
            cluster.addDropRule(_ -> random.nextInt(100) < lossPercent);
            for (int count = random.nextInt(5, 50); count > 0; count--) {
                Request request = createRequest("x" + cluster.getTime(), random.nextInt(1, 4));
                submitRequest(stalled[random.nextInt(stalled.length)], request);
                runFor(20 * MILLISECOND);
                submitRequest(random.nextInt(5), request);
            }
            for (int index : stalled) {
                var logged = getReplica(index).listRecords(Payload.class).stream()
                        .map(payload -> payload.proposal().id())
                        .toList();
                forgottenCount += listSent(Accept.class, index).stream()
                        .map(Accept::id)
                        .distinct()
                        .filter(id -> !logged.contains(id))
                        .count();
                getReplica(index).startProcess();
            }
            runLoad(500 * MILLISECOND);
            cluster.clearDropRules();
            requireProgress(R0, R1, R2, R3, R4);
        }
        settleCluster();
        System.out.printf(
                "forgotten %d joined %d%n",
                forgottenCount,
                cluster.replicas.stream()
                        .mapToLong(replica -> replica.getMetric(Metric.JOINED_COMMANDS_TOTAL))
                        .sum());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3_600})
    void rejectedRecoverDoesNotExtendLaterBallots(long leadSeconds) {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        cluster.enableLatency();
        var range = new Interval(cluster.getTime() - 1, cluster.getTime() + leadSeconds * SECOND);
        cluster.deliverPacket(new Packet(R4, R0, 0, 1, new Recover(R0, 9, List.of(range), List.of(range), null)));
        runFor(5 * SECOND);
        startBallot(R0, R0, cluster.getTime() + 10 * MILLISECOND);
        cluster.heldPackets.forEach(cluster::transmitPacket);
        long unavailableMillis = 0;
        for (int step = 0; step < 300; step++) {
            runFor(100 * MILLISECOND);
            unavailableMillis += getReplica(R0).getState() == LogStatus.State.SERVING ? 0 : 100;
        }

        assertThat(unavailableMillis).as("unavailableMillis").isZero();
    }

    private void runLoad(long micros) {
        for (long end = cluster.getTime() + micros; cluster.getTime() < end; ) {
            submitRequest(R2, createRequest("load" + cluster.getTime(), OTHER_KEY));
            runFor(50 * MILLISECOND);
        }
    }
}
