package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.TableReport;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Refusals at the limit of the deduplication table, and under overload. */
class AdmissionTest extends Scenario {
    private static final int BATCH_COMMANDS = 50;

    private int requestCount;

    @Test
    void refusesAtDeduplicationLimitAndKeepsEveryResultOfRetryWindow() {
        long maxBytes = 100_000;
        long retryWindowMicros = 4 * SECOND;
        startCluster(new Settings().setMaxDeduplicationBytes(maxBytes).setRetryWindowMicros(retryWindowMicros));
        // R1 has no limit and hears of none, so it still answers retries while R0 refuses.
        cluster.setRewriteRule(packet -> packet.receiver() == R1 ? removeTableLimit(packet) : packet);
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
        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.OVERLOADED);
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
        startCluster(new Settings().setAdmissionHeadroom(80));
        cluster.enableLatency();
        runFor(SECOND);

        List<Attempt> attempts = new ArrayList<>();
        while (attempts.size() < 16 * BATCH_COMMANDS) {
            attempts.addAll(submitBatch(R0));
        }
        // The queue takes what the rate limit passes within the request deadline.
        assertThat(attempts.subList(8 * BATCH_COMMANDS, attempts.size()))
                .allMatch(attempt -> attempt.outcome == Outcome.OVERLOADED);
        assertThat(getReplica(R0).getState()).isEqualTo(LogStatus.State.OVERLOADED);
        runFor(2 * SECOND);

        assertThat(attempts.subList(0, 3 * BATCH_COMMANDS)).allMatch(attempt -> attempt.outcome == Outcome.EXECUTED);
        assertThat(attempts)
                .allMatch(attempt ->
                        attempt.outcome == (hasExecuted(R0, attempt.request) ? Outcome.EXECUTED : Outcome.OVERLOADED));
        requireProgress(R0, R1, R2, R3, R4);
    }

    @Test
    void requestsWithOldIdsDelayNoCurrentRequestAfterOverload() {
        startCluster(new Settings().setAdmissionHeadroom(80));
        cluster.enableLatency();
        runFor(SECOND);
        IntStream.range(0, 16).forEach(_ -> submitBatch(R0));
        for (int index = 0; index < 80; index++) {
            submitRequest(R0, new Request("late" + index, cluster.getTime() - 500 * MILLISECOND, 0, OTHER_KEY));
            runFor(50 * MILLISECOND);
        }
        long proposedCount = getReplica(R0).getMetric(Metric.PROPOSED_INSTANCES_TOTAL);

        propose(R0, "current", KEY);
        assertThat(getReplica(R0).getMetric(Metric.PROPOSED_INSTANCES_TOTAL)).isEqualTo(proposedCount + 1);
    }

    @Test
    void retriesThatAwaitOnlyTheClockDelayNoCurrentRequestAfterOverload() {
        startCluster(new Settings().setAdmissionHeadroom(80));
        cluster.enableLatency();
        runFor(4 * SECOND);
        IntStream.range(0, 16).forEach(_ -> submitBatch(R0));
        for (int index = 0; index < 80; index++) {
            long ageMicros = index % 10 == 0 ? 3 * SECOND : 500 * MILLISECOND;
            submitRequest(R0, new Request("late" + index, cluster.getTime() - ageMicros, 0, OTHER_KEY));
            runFor(50 * MILLISECOND);
        }
        long proposedCount = getReplica(R0).getMetric(Metric.PROPOSED_INSTANCES_TOTAL);

        propose(R0, "current", KEY);
        assertThat(getReplica(R0).getMetric(Metric.PROPOSED_INSTANCES_TOTAL)).isEqualTo(proposedCount + 1);
    }

    @Test
    void oldRequestPassesTheQueueOfNewCommands() {
        startCluster(new Settings().setAdmissionHeadroom(10));
        Request oldRequest = createRequest("old", KEY);
        runFor(SECOND);
        Request recentRequest = createRequest("recent", KEY);
        runFor(SECOND);
        submitBatch(R0);
        submitBatch(R0);
        submitBatch(R0);
        Attempt queued = submitBatch(R0).getFirst();

        assertThat(submitRequest(R0, recentRequest).outcome).isEqualTo(Outcome.OVERLOADED);
        Attempt retry = submitRequest(R0, oldRequest);
        runFor(500 * MILLISECOND);

        assertThat(retry.outcome).isEqualTo(Outcome.EXECUTED);
        assertThat(queued.outcome).isNull();
    }

    /** A server puts the requests of different callers into one batch. */
    @ParameterizedTest
    @ValueSource(strings = {"new old new old", "old new new old"})
    void onlyTheOldRequestsOfABatchPassTheQueueOfNewCommands(String ages) {
        startCluster(new Settings().setAdmissionHeadroom(10));
        var oldRequests = new ArrayDeque<>(List.of(createRequest("old1", KEY), createRequest("old2", KEY)));
        runFor(2 * SECOND);
        IntStream.range(0, 4).forEach(_ -> submitBatch(R0));

        List<Attempt> attempts = cluster.submitRequests(
                R0,
                Stream.of(ages.split(" "))
                        .map(age -> age.equals("old") ? oldRequests.remove() : createRequest(age + ++requestCount, KEY))
                        .toList());
        runFor(500 * MILLISECOND);

        assertThat(attempts)
                .allSatisfy(attempt -> assertThat(attempt.outcome)
                        .isEqualTo(attempt.request.name().startsWith("old") ? Outcome.EXECUTED : Outcome.OVERLOADED));
    }

    @ParameterizedTest
    @CsvSource({"2, 400, EXECUTED", "3, 400, OVERLOADED", "4, 0, EXECUTED"})
    void refusesOnlyForQueuesAtAQuorum(int slowPeerCount, long queueingMillis, Outcome expectedOutcome) {
        startCluster();
        var delay = new StageDelay(400 * MILLISECOND, queueingMillis * MILLISECOND);
        for (int peer = 1; peer <= slowPeerCount; peer++) {
            getReplica(peer).runStep(core -> core.setDelays(delay, _ -> 0));
        }

        assertThat(submitBurst()).isEqualTo(expectedOutcome);
    }

    /** The other executors are so busy that the slow ones are no outliers. */
    @ParameterizedTest
    @CsvSource({"2, EXECUTED", "3, OVERLOADED"})
    void refusesOnlyForTheExecutorsOfAQuorum(int slowPeerCount, Outcome expectedOutcome) {
        startCluster();
        for (int peer = 1; peer < 5; peer++) {
            long micros = (peer <= slowPeerCount ? 700 : 180) * MILLISECOND;
            getReplica(peer).runStep(core -> core.setDelays(new StageDelay(micros, micros).weightAsExecutor(), _ -> 0));
        }

        assertThat(submitBurst()).isEqualTo(expectedOutcome);
    }

    @ParameterizedTest
    @CsvSource({"400, true", "900, false"})
    void overloadIsAdmittedByEveryExecutorButAnOutlier(long slowMillis, boolean isThrottled) {
        startCluster(new Settings().setAdmissionHeadroom(100).setAdmissionStep(10));
        for (int peer = 1; peer < 5; peer++) {
            long micros = (peer == 1 ? slowMillis : 100) * MILLISECOND;
            getReplica(peer).runStep(core -> core.setDelays(new StageDelay(micros, micros).weightAsExecutor(), _ -> 0));
        }
        runFor(SECOND);

        for (int step = 0; step < 30; step++) {
            IntStream.range(0, 10).forEach(_ -> submitBatch(R0));
            runFor(50 * MILLISECOND);
        }

        assertThat(getReplica(R0).getMetric(Metric.REFUSED_COMMANDS_TOTAL)).isPositive();
        assertThat(getReplica(R0).getMetric(Metric.ADMISSION_RATE_LIMIT) < 10).isEqualTo(isThrottled);
    }

    @ParameterizedTest
    @CsvSource({"2, EXECUTED", "3, OVERLOADED"})
    void refusesOnlyIfEveryQuorumHasASaturatedLink(int slowLinkCount, Outcome expectedOutcome) {
        startCluster();
        getReplica(R0).runStep(core -> core.setDelays(StageDelay.NONE, peer -> peer <= slowLinkCount ? SECOND : 0));

        assertThat(submitBurst()).isEqualTo(expectedOutcome);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "5, false"})
    void advisesHedgingOnlyIfThePeersAreFaster(int slowCount, boolean isAdvised) {
        startCluster();
        var delay = new StageDelay(300 * MILLISECOND, 300 * MILLISECOND);
        for (int replica = 0; replica < slowCount; replica++) {
            getReplica(replica).runStep(core -> core.setDelays(delay, _ -> 0));
        }
        runFor(SECOND);

        getReplica(R0)
                .runStep(core -> assertThat(core.getHedgingDelayMicros() <= delay.totalMicros())
                        .isEqualTo(isAdvised));
    }

    @Test
    void keepsTheRequestDeadlineWhileTheLogHangs() {
        startCluster();
        Attempt attempt = submitBatch(R0).getFirst();
        getReplica(R0).runStep(core -> core.setDelays(new StageDelay(60 * SECOND, 60 * SECOND), _ -> 0));

        // R0 sends nothing before its sync. It must not learn the Nop, after which it would refuse the command.
        runFor(
                2700 * MILLISECOND,
                packet -> packet.sender() == R0 || (packet.receiver() == R0 && !packet.isLivenessTraffic()));

        assertThat(attempt.outcome).isEqualTo(Outcome.OUTCOME_UNKNOWN);
    }

    /** Returns the outcome of the last command of a burst at R0. */
    private Outcome submitBurst() {
        runFor(SECOND);
        List<Attempt> attempts = new ArrayList<>();
        while (attempts.size() < 20 * BATCH_COMMANDS) {
            attempts.addAll(submitBatch(R0));
        }
        runUntil(() -> attempts.getLast().outcome != null);
        return attempts.getLast().outcome;
    }

    private static Packet removeTableLimit(Packet packet) {
        if (!(packet.message() instanceof Heartbeat heartbeat)) {
            return packet;
        }
        var rewritten = new Heartbeat(
                heartbeat.clock(),
                heartbeat.announcement(),
                heartbeat.hasQuorum(),
                heartbeat.stuckMask(),
                heartbeat.load(),
                new TableReport(0, Long.MAX_VALUE, false),
                heartbeat.backlog(),
                heartbeat.truncatedThrough(),
                heartbeat.knownThrough(),
                heartbeat.decidedThrough(),
                heartbeat.requestedLimit(),
                heartbeat.storedLimit(),
                heartbeat.incarnations(),
                heartbeat.diskState(),
                heartbeat.isWarm());
        return new Packet(packet.sender(), packet.receiver(), packet.incarnation(), packet.position(), rewritten);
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
