package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Refusals at the limits of the deduplication table and of the commands in flight. */
class AdmissionTest extends Scenario {
    private static final int BATCH_COMMANDS = 50;

    private int requestCount;

    @Test
    void refusesAtDeduplicationLimitAndKeepsEveryResultOfRetryWindow() {
        long maxBytes = 100_000;
        long retryWindowMicros = 4 * SECOND;
        startCluster(new Settings().setMaxDeduplicationBytes(maxBytes).setRetryWindowMicros(retryWindowMicros));
        // The limit applies per replica, so R1 still answers retries while R0 refuses.
        getReplica(R1).config =
                new Settings().setRetryWindowMicros(retryWindowMicros).createConfig(R1);
        restartReplicas(R1);
        runUntil(() -> cluster.replicas.stream().allMatch(replica -> replica.getState() == LogStatus.State.SERVING));

        List<Attempt> attempts = new ArrayList<>();
        while (getReplica(R0).getState() == LogStatus.State.SERVING && requestCount < 10_000) {
            attempts.addAll(submitBatch(R0));
            runFor(10 * MILLISECOND);
        }
        runFor(200 * MILLISECOND);
        long tableBytes = getReplica(R0).getMetric(Metric.DEDUPLICATION_BYTES);
        assertThat(tableBytes).isBetween(maxBytes, 2 * maxBytes);
        assertThat(submitBatch(R0)).allMatch(attempt -> attempt.outcome == Outcome.OVERLOADED);

        assertThat(attempts).isNotEmpty().allMatch(attempt -> attempt.outcome == Outcome.EXECUTED);
        List<Attempt> retries = cluster.submitRequests(
                R1, attempts.stream().map(attempt -> attempt.request).toList());
        runUntil(() -> retries.getLast().outcome != null && hasExecuted(R0, retries.getLast().request));
        runFor(200 * MILLISECOND);
        assertThat(retries).allMatch(retry -> retry.outcome == Outcome.DUPLICATE);
        assertThat(getReplica(R0).stateMachine.getHistories())
                .isEqualTo(getReplica(R1).stateMachine.getHistories());
        assertThat(getReplica(R0).getMetric(Metric.DEDUPLICATION_BYTES)).isEqualTo(tableBytes);

        runFor(retryWindowMicros);
        requireProgress(R0);
    }

    @Test
    void refusesExcessBeforeProposingAndServesAgainWithoutRestart() {
        int windowCommands = 4 * BATCH_COMMANDS;
        startCluster(new Settings().setMinInFlightCommands(windowCommands));
        cluster.enableLatency();
        runFor(SECOND);

        List<Attempt> attempts = new ArrayList<>();
        while (attempts.size() < 4 * windowCommands) {
            attempts.addAll(submitBatch(R0));
        }
        List<Attempt> admitted = attempts.subList(0, windowCommands);
        List<Attempt> refused = attempts.subList(windowCommands, attempts.size());
        assertThat(refused).allMatch(attempt -> attempt.outcome == Outcome.OVERLOADED);
        List<Request> refusedRequests =
                refused.stream().map(attempt -> attempt.request).toList();
        runUntil(() -> {
            if (admitted.stream().anyMatch(attempt -> attempt.outcome != null)) {
                return true;
            }
            assertThat(cluster.submitRequests(R0, refusedRequests))
                    .allMatch(retry -> retry.outcome == Outcome.OVERLOADED);
            return false;
        });

        requireProgress(R0, R1, R2, R3, R4);
        assertThat(admitted).allMatch(attempt -> attempt.outcome == Outcome.EXECUTED);
        assertThat(refusedRequests).noneMatch(request -> hasExecuted(R0, request));
    }

    @Test
    void admitsOldRequestsUpToHalfAWindowBeyondTheLimit() {
        startCluster(new Settings().setMinInFlightCommands(2 * BATCH_COMMANDS));
        List<Request> oldRequests = IntStream.rangeClosed(0, BATCH_COMMANDS)
                .mapToObj(index -> createRequest("old" + index, KEY))
                .toList();
        runFor(SECOND);
        Request recentRequest = createRequest("recent", KEY);
        runFor(SECOND);
        submitBatch(R0);
        submitBatch(R0);

        assertThat(submitRequest(R0, recentRequest).outcome).isEqualTo(Outcome.OVERLOADED);
        List<Attempt> attempts =
                oldRequests.stream().map(request -> submitRequest(R0, request)).toList();
        requireProgress(R0);

        assertThat(attempts.subList(0, BATCH_COMMANDS)).allMatch(attempt -> attempt.outcome == Outcome.EXECUTED);
        assertThat(attempts.getLast().outcome).isEqualTo(Outcome.OVERLOADED);
    }

    @ParameterizedTest
    @CsvSource({"0, 1200, false", "200, 500, false", "200, 1200, true"})
    void shrinksTheWindowOnlyIfSlowSyncsAndExecutionLagCoincide(long stallMillis, long lagMillis, boolean isRefused) {
        startCluster();
        runFor(SECOND);
        getReplica(R0).runStep(core -> core.setLogStall(stallMillis * MILLISECOND));
        submitBatch(R0);
        // Heartbeats pass, so the quorum remains while nothing commits.
        runFor(lagMillis * MILLISECOND, ALL_BUT_LIVENESS);

        List<Attempt> attempts = new ArrayList<>();
        while (attempts.size() < 3_000) {
            attempts.addAll(submitBatch(R0));
        }
        assertThat(attempts.getFirst().outcome).isNull();
        assertThat(attempts.getLast().outcome).isEqualTo(isRefused ? Outcome.OVERLOADED : null);
    }

    @ParameterizedTest
    @CsvSource({"0, 2500", "500, 3500", "60000, 5000"})
    void extendsTheRequestDeadlineByTwiceTheLogStallUpToALimit(long stallMillis, long expectedDeadlineMillis) {
        startCluster();
        getReplica(R0).runStep(core -> core.setLogStall(stallMillis * MILLISECOND));
        Attempt attempt = submitBatch(R0).getFirst();

        runFor((expectedDeadlineMillis - 100) * MILLISECOND, ALL_BUT_LIVENESS);
        assertThat(attempt.outcome).isNull();
        runFor(300 * MILLISECOND, ALL_BUT_LIVENESS);
        assertThat(attempt.outcome).isEqualTo(Outcome.OUTCOME_UNKNOWN);
    }

    @Test
    void keepsTheRequestDeadlineWhileThePeersMakeProgress() {
        startCluster();
        getReplica(R0).runStep(core -> core.setLogStall(60 * SECOND));
        Attempt attempt = submitBatch(R0).getFirst();

        // R0 sends nothing before its sync. It must not learn the Nop, after which it would refuse the command.
        runFor(
                2700 * MILLISECOND,
                packet -> packet.sender() == R0 || (packet.receiver() == R0 && !packet.isLivenessTraffic()));

        assertThat(attempt.outcome).isEqualTo(Outcome.OUTCOME_UNKNOWN);
    }

    /** Each command has a new request ID and a key of its own. */
    private List<Attempt> submitBatch(int replica) {
        return cluster.submitRequests(
                replica,
                IntStream.range(0, BATCH_COMMANDS)
                        .mapToObj(_ -> createRequest("x" + ++requestCount, OTHER_KEY + requestCount))
                        .toList());
    }
}
