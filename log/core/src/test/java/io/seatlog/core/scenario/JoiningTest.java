package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry is answered by the execution of another attempt. {@link Attempt} fails a test at any second answer. */
class JoiningTest extends Scenario {
    @Test
    void retryOfExecutedRequestNeedsNoMessage() {
        startCluster();
        Proposed retry = proposeRetryOfExecutedRequest();
        assertUndecided(retry);

        settleCluster();
        assertThat(getReplica(R1).getMetric(Metric.JOINED_COMMANDS_TOTAL)).isOne();
        assertThat(getReplica(R1).getMetric(Metric.IN_FLIGHT_COMMANDS)).isZero();
    }

    @Test
    void retryDoesNotWaitForTheRestOfItsBatch() {
        startCluster(new Settings().setMaxBatchCommands(3));
        List<Request> requests = IntStream.range(0, 6)
                .mapToObj(index -> createRequest("x" + index, KEY))
                .toList();
        Proposed first = propose(R0, requests.get(4));
        commitFast(first, R1, R2);
        List<Attempt> hedges = cluster.submitRequests(R1, requests);
        runFor(10 * MILLISECOND, _ -> true);
        assertThat(hedges).as("before R1 knows the commit").allMatch(hedge -> hedge.outcome == null);

        deliverMessages(Commit.class, R0, R1);
        assertThat(hedges).filteredOn(hedge -> hedge.outcome != null).containsExactly(hedges.get(4));
        assertThat(hedges.get(4).result).isEqualTo(first.attempt().result);

        settleCluster();
        assertThat(hedges).allMatch(Attempt::isAcknowledged);
    }

    /** Its own instance can wait for a faulty prefix or a snapshot, beyond the promised 5 s. */
    @Test
    void otherPayloadIsRejectedAlthoughItsOwnInstanceCannotCommit() {
        startCluster();
        Request request = executeAtBothReplicas(createRequest("x", KEY));
        Proposed conflict = propose(R1, new Request("x", request.createdMicros(), 1, KEY));

        assertThat(conflict.attempt().outcome).isEqualTo(Outcome.REQUEST_ID_CONFLICT);
    }

    /** Every hedge has such an ID, so a few of them would double the p99 of all commands. */
    @Test
    void oldRequestIdDoesNotDelayTheRestOfItsSubmission() {
        startCluster();
        Request old = createRequest("old", OTHER_KEY);
        runFor(400 * MILLISECOND);
        long proposedCount = getReplica(R0).getMetric(Metric.PROPOSED_INSTANCES_TOTAL);

        cluster.submitRequests(R0, List.of(old, createRequest("current", KEY)));
        runFor(10 * MILLISECOND, _ -> true);

        assertThat(getReplica(R0).getMetric(Metric.PROPOSED_INSTANCES_TOTAL)).isGreaterThan(proposedCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {-2_000, 400, 2_000})
    void onlyRequestIdThatIsNotCurrentWaitsForTheClock(int ageMillis) {
        startCluster();
        cluster.enableLatency();
        runFor(4 * SECOND);
        List<Attempt> attempts = cluster.submitRequests(
                R0,
                List.of(
                        createRequest("first", KEY),
                        new Request("waiting", cluster.getTime() - ageMillis * MILLISECOND, 0, KEY),
                        createRequest("last", KEY)));

        runUntil(() -> attempts.getFirst().outcome != null);
        assertThat(attempts.getLast().outcome).isEqualTo(Outcome.EXECUTED);
        runFor(50 * MILLISECOND);
        assertThat(attempts.get(1).outcome).isNull();
        runFor(SECOND);
        assertThat(attempts.get(1).outcome).isEqualTo(Outcome.EXECUTED);
    }

    @Test
    void retryThatWaitsForTheClockJoinsAndIsNeverProposed() {
        startCluster();
        Request request = executeAtBothReplicas(createRequest("x", KEY));
        runFor(400 * MILLISECOND);
        long proposedCount = getReplica(R1).getMetric(Metric.PROPOSED_INSTANCES_TOTAL);

        Attempt retry = submitRequest(R1, request);
        runFor(10 * MILLISECOND, _ -> true);
        assertThat(retry.outcome).isEqualTo(Outcome.DUPLICATE);
        runFor(SECOND);
        assertThat(getReplica(R1).getMetric(Metric.PROPOSED_INSTANCES_TOTAL)).isEqualTo(proposedCount);
        assertThat(getReplica(R1).getMetric(Metric.IN_FLIGHT_COMMANDS)).isZero();
    }

    @Test
    void otherPayloadGetsNoSecondAnswerFromItsOwnInstance() {
        startCluster();
        Request request = executeAtBothReplicas(createRequest("x", KEY));
        Proposed conflict = propose(R1, new Request("x", request.createdMicros(), 1, KEY));

        commitFast(conflict, R0, R2);
        assertThat(getReplica(R1).getMetric(Metric.IN_FLIGHT_COMMANDS)).isZero();
        assertThat(conflict.attempt().outcome).isEqualTo(Outcome.REQUEST_ID_CONFLICT);
    }

    @Test
    void expiredRetryDoesNotJoinAlthoughTheResultIsStillStored() {
        startCluster();
        var request = new Request("x", cluster.getTime() - 60 * SECOND + 200 * MILLISECOND, 0, KEY);
        executeAtBothReplicas(proposeOldRequest(R0, request));
        runFor(request.createdMicros() + 60 * SECOND - cluster.getTime(), ALL_BUT_LIVENESS);
        // Otherwise the retry would get the stored result while it waits for admission.
        getReplica(R1).isExecutorStalled = true;
        Proposed retry = proposeOldRequest(R1, request);
        getReplica(R1).isExecutorStalled = false;

        settleCluster();
        assertThat(retry.attempt().outcome).isEqualTo(Outcome.REQUEST_EXPIRED);
    }

    @Test
    void joinedRetryGetsNoUnknownOutcome() {
        startCluster();
        proposeRetryOfExecutedRequest();

        partitionReplicas(R1);
        runUntil(() -> getReplica(R1).getMetric(Metric.IN_FLIGHT_COMMANDS) == 0);
    }

    @Test
    void joinedRetryGetsNoSecondAnswerAfterNop() {
        startCluster();
        Proposed retry = proposeRetryOfExecutedRequest();
        collectPromises(R2, retry, R3, R4);
        collectNopAccepts(R2, R3, R4);
        assertNop(retry);

        settleCluster();
        assertThat(getReplica(R1).getMetric(Metric.JOINED_COMMANDS_TOTAL)).isOne();
        assertThat(getReplica(R1).getMetric(Metric.IN_FLIGHT_COMMANDS)).isZero();
    }

    private Proposed proposeRetryOfExecutedRequest() {
        Proposed retry = propose(R1, executeAtBothReplicas(createRequest("x", KEY)));
        assertThat(retry.attempt().outcome).isEqualTo(Outcome.DUPLICATE);
        return retry;
    }

    private Request executeAtBothReplicas(Request request) {
        executeAtBothReplicas(propose(R0, request));
        return request;
    }

    private void executeAtBothReplicas(Proposed instance) {
        commitFast(instance, R1, R2);
        deliverMessages(Commit.class, R0, R1);
        assertThat(hasExecuted(R1, instance.attempt().request)).isTrue();
    }
}
