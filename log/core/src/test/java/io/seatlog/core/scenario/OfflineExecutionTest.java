package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.applier.CommandApplier;
import io.seatlog.core.execution.OfflineExecutor;
import io.seatlog.core.testing.HistoryStateMachine;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OfflineExecutionTest extends Scenario {
    private static final int KEY_COUNT = 4;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void filesAtAnyMomentYieldEveryExecutedCommandInItsOrder(long seed) {
        var random = new SplittableRandom(seed);
        startCluster(new Settings().setSnapshotIntervalMicros(700 * MILLISECOND));
        cluster.enableLatency();
        cluster.addDropRule(_ -> random.nextInt(20) == 0);
        long firstTime = cluster.getTime();
        long watermark = 0;

        for (int step = 0; step < 150; step++) {
            if (step == 90) {
                crashReplicas(R4);
            }
            submitRequest(
                    random.nextInt(step < 90 ? 5 : 4),
                    createRequest("command" + step, random.nextInt(KEY_COUNT), KEY_COUNT + random.nextInt(20)));
            runFor(random.nextInt(5, 60) * MILLISECOND);

            var merged = new HistoryStateMachine();
            watermark = executeFiles(cluster.replicas, merged);
            for (ScriptedReplica replica : cluster.replicas) {
                var single = new HistoryStateMachine();
                executeFiles(List.of(replica), single);
                for (long key = 0; key < KEY_COUNT; key++) {
                    List<String> executed = replica.stateMachine.listNames(key);
                    assertThat(single.listNames(key).stream().limit(executed.size()))
                            .isEqualTo(executed);
                    assertThat(merged.listNames(key).stream().limit(executed.size()))
                            .isEqualTo(executed);
                    assertThat(merged.listNames(key)).doesNotHaveDuplicates();
                }
            }
        }

        assertThat(getReplica(R0).stateMachine.listNames(0)).hasSizeGreaterThan(10);
        assertThat(getReplica(R0).savedSnapshot).isNotNull();
        assertThat(watermark).isBetween(firstTime, cluster.getTime() + SECOND);
    }

    @Test
    void restartWithoutQuorumExecutesCommandsThatFollowedCrashOfPeer() {
        startCluster();
        runFor(1500 * MILLISECOND);
        crashReplicas(R2);
        runFor(2 * SECOND);
        Request request = createRequest("x", KEY);
        submitRequest(R0, request);
        runFor(3 * SECOND);
        assertThat(hasExecuted(R0, request)).isTrue();

        crashReplicas(R3, R4);
        getReplica(R0).startProcess();
        getReplica(R1).startProcess();
        runFor(3 * SECOND);

        assertThat(hasExecuted(R0, request)).isTrue();
    }

    private long executeFiles(List<ScriptedReplica> replicas, HistoryStateMachine stateMachine) {
        var executor = new OfflineExecutor(cluster.replicas.size());
        for (ScriptedReplica replica : replicas) {
            if (replica.savedSnapshot != null) {
                executor.addSnapshot(replica.savedSnapshot);
            }
            replica.log.forEach(record -> record.envelope().messages().forEach(executor::addRecord));
        }
        return executor.executeInstances(
                new CommandApplier(stateMachine, replicas.getFirst().config.retryWindowMicros()));
    }
}
