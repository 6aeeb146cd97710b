package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.testing.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The timestamps that commands execute with, while wall clocks are wrong. */
class ClockTest extends Scenario {
    @ParameterizedTest(name = "offset {0} s, {1} crashed replicas")
    @CsvSource({"3600, 1", "3600, 2", "-3600, 1", "-3600, 2", "30, 2"})
    void keepsTimeOfMajorityWithTwoWrongClocksAfterCrashes(long offsetSeconds, int crashCount) {
        startCluster();
        getReplica(R0).clockOffsetMicros = offsetSeconds * SECOND;
        getReplica(R1).clockOffsetMicros = offsetSeconds * SECOND;
        runFor(SECOND);
        int liveCount = cluster.replicas.size() - crashCount;
        crashReplicas(IntStream.range(liveCount, cluster.replicas.size()).toArray());
        runFor(2 * SECOND);

        long submittedAt = cluster.getTime();
        List<Attempt> attempts = IntStream.range(0, liveCount)
                .mapToObj(replica -> submitRequest(replica, createRequest("x" + replica, KEY)))
                .toList();
        runUntil(() -> attempts.stream().allMatch(attempt -> attempt.outcome != null));
        assertThat(attempts).extracting(attempt -> attempt.outcome).containsOnly(Outcome.EXECUTED);
        assertThat(getReplica(R2).stateMachine.getHistories().get(KEY))
                .allSatisfy(execution -> assertThat(execution.timestamp()).isBetween(submittedAt, cluster.getTime()));
    }

    @ParameterizedTest(name = "offset {0} s")
    @ValueSource(longs = {0, 3600, -3600})
    void replaysLogAnHourLaterWithOriginalTimestamps(long offsetSeconds) {
        startCluster();
        Request request = createRequest("x", KEY);
        submitRequest(R1, request);
        runUntil(() -> hasExecuted(R0, request));
        var executions = List.copyOf(getReplica(R0).stateMachine.getHistories().get(KEY));

        crashReplicas(R0, R1, R2, R3, R4);
        dropHeldMessages();
        cluster.advanceTime(3600 * SECOND);
        getReplica(R0).clockOffsetMicros = offsetSeconds * SECOND;
        cluster.replicas.forEach(ScriptedReplica::startProcess);

        requireProgress(R0, R1, R2, R3, R4);
        for (ScriptedReplica replica : cluster.replicas) {
            assertThat(replica.stateMachine.getHistories().get(KEY)).startsWith(executions.getFirst());
        }
    }
}
