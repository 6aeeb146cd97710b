package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Admission waits only for as many executors as can still fail, plus one, and for a voter whose instance store fills. */
class NeededExecutorTest extends Scenario {
    private static final int BATCH_COMMANDS = 50;
    private static final int BATCH_COUNT = 20;

    private int requestCount;

    @ParameterizedTest
    @CsvSource({"0, 2, EXECUTED", "0, 3, OVERLOADED", "1, 2, EXECUTED", "1, 3, OVERLOADED", "2, 2, EXECUTED"})
    void omitsTheTwoSlowestExecutorsThatAreUp(int downCount, int laggardCount, Outcome expectedOutcome) {
        startCluster();
        IntStream.rangeClosed(1, laggardCount).forEach(this::reportBacklog);
        if (downCount > 0) {
            partitionReplicas(IntStream.range(5 - downCount, 5).toArray());
        }
        runFor(2 * SECOND);

        assertThat(submitBurst()).isEqualTo(expectedOutcome);
    }

    @Test
    void replicaThatReturnsWithABacklogCountsAsDown() {
        startCluster();
        reportBacklog(R1);
        reportBacklog(R2);
        runFor(SECOND, packet -> packet.sender() == R4 || packet.receiver() == R4);
        reportBacklog(R4);
        runFor(4 * SECOND);

        assertThat(submitBurst()).isEqualTo(Outcome.EXECUTED);
    }

    @Test
    void quorumThatRestartsWithBacklogsCausesNoRefusalAtTheOthers() {
        startCluster();
        crashReplicas(R2, R3, R4);
        runFor(SECOND);
        for (int replica = R2; replica <= R4; replica++) {
            getReplica(replica).startProcess();
            reportBacklog(replica);
        }
        runFor(6 * SECOND);

        assertThat(submitBurst()).isEqualTo(Outcome.EXECUTED);
    }

    @Test
    void refusesBeforeTheStoreOfANeededVoterIsFull() {
        long maxStoreBytes = 400_000;
        startCluster(new Settings().setMaxStoreBytes(maxStoreBytes).setAdmissionHeadroom(1_000));
        partitionReplicas(R3, R4);
        runFor(2 * SECOND);
        getReplica(R2).isExecutorStalled = true;

        Outcome outcome = Outcome.EXECUTED;
        for (int index = 0; index < 1_000 && outcome == Outcome.EXECUTED; index++) {
            reportBacklog(R2);
            Attempt attempt = submitBatch().getLast();
            runUntil(() -> attempt.outcome != null);
            outcome = attempt.outcome;
            runFor(50 * MILLISECOND);
        }

        assertThat(outcome).isEqualTo(Outcome.OVERLOADED);
        assertThat(getReplica(R2).getMetric(Metric.RETAINED_BYTES)).isBetween(maxStoreBytes * 3 / 4, maxStoreBytes);
        getReplica(R2).isExecutorStalled = false;
    }

    private void reportBacklog(int replica) {
        var delay = new StageDelay(4 * SECOND, 4 * SECOND).weightAsExecutor();
        getReplica(replica).runStep(core -> core.setDelays(delay, _ -> 0));
    }

    /** Returns the outcome of the last command. */
    private Outcome submitBurst() {
        IntStream.range(1, BATCH_COUNT).forEach(_ -> submitBatch());
        Attempt last = submitBatch().getLast();
        runUntil(() -> last.outcome != null);
        return last.outcome;
    }

    private List<Attempt> submitBatch() {
        return cluster.submitRequests(
                R0,
                IntStream.range(0, BATCH_COMMANDS)
                        .mapToObj(_ -> createRequest("x" + ++requestCount, OTHER_KEY + requestCount))
                        .toList());
    }
}
