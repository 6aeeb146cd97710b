package io.seatlog.core.scenario;

import static io.seatlog.command.LogStatus.State.SERVING;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.ResultReport;
import io.seatlog.core.model.ResultSums;
import io.seatlog.core.testing.HistoryStateMachine.Execution;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The steps of the scripted tests of result comparison. */
abstract class DivergenceScenario extends Scenario {
    static final long CORRUPTED_KEY = 7;
    static final Predicate<Packet> REPORTS = packet -> packet.hasType(ResultReport.class);

    /** Changes the state of one key without a command. */
    void corruptKey(int... replicas) {
        cluster.checker.ignoreKey(CORRUPTED_KEY);
        for (int replica : replicas) {
            getReplica(replica)
                    .stateMachine
                    .getHistories()
                    .computeIfAbsent(CORRUPTED_KEY, _ -> new ArrayList<>())
                    .add(new Execution("corruption", 0));
        }
    }

    void corruptResult(int... replicas) {
        corruptKey(replicas);
        submitRequest(R0, createRequest("x", CORRUPTED_KEY));
    }

    void runCommands(long durationMicros) {
        for (long end = cluster.getTime() + durationMicros; cluster.getTime() < end; ) {
            submitRequest(R0, createRequest("command@" + cluster.getTime(), KEY));
            runFor(50 * MILLISECOND);
        }
    }

    /** Saves no snapshot until the end, since encoding the sums for thousands of them takes minutes. */
    void replaceAllSums() {
        cluster.replicas.forEach(replica -> replica.isSnapshotSaveStalled = true);
        for (int index = 0; index < ResultSums.MAX_ENTRY_COUNT + 100; index++) {
            submitRequest(R0, createRequest("command" + index, 100 + index));
            runFor(ResultSums.CHECKPOINT_MICROS);
            cluster.sentPackets.clear();
        }
        cluster.replicas.forEach(ScriptedReplica::resumeSnapshotSaves);
        runFor(ResultSums.CHECKPOINT_MICROS);
    }

    void assertNoAlarm() {
        assertThat(listStates()).containsOnly(SERVING);
        assertThat(listMetrics(Metric.DIFFERING_PEERS)).containsOnly(0L);
    }

    List<LogStatus.State> listStates() {
        return cluster.replicas.stream().map(ScriptedReplica::getState).toList();
    }

    List<Long> listMetrics(Metric metric) {
        return cluster.replicas.stream()
                .map(replica -> replica.getMetric(metric))
                .toList();
    }
}
