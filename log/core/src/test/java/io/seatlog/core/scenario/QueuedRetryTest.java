package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A retry that waits for admission is answered by the execution of another attempt. */
@Tag("slow")
class QueuedRetryTest extends Scenario {
    private static final int HEADROOM = 10;
    private static final int STORM_HEADROOM = 100_000;

    @Test
    void retryOfExecutedRequestIsAnsweredWithoutProposal() {
        startCluster(new Settings().setAdmissionHeadroom(HEADROOM));
        Request request = createOldRequest("x");
        Attempt first = submitRequest(R0, request);
        runUntil(() -> hasExecuted(R1, request));
        exhaustRetryTokens(R1);
        long proposedCount = getReplica(R1).getMetric(Metric.PROPOSED_INSTANCES_TOTAL);

        Attempt retry = submitRequest(R1, request);

        assertThat(retry.outcome).isEqualTo(Outcome.DUPLICATE);
        assertThat(retry.result).isEqualTo(first.result);
        runFor(3 * SECOND);
        assertThat(getReplica(R1).getMetric(Metric.PROPOSED_INSTANCES_TOTAL)).isEqualTo(proposedCount);
        assertThat(getReplica(R1).getMetric(Metric.JOINED_COMMANDS_TOTAL)).isOne();
        assertThat(getReplica(R1).getMetric(Metric.IN_FLIGHT_COMMANDS)).isZero();
    }

    @Test
    void retryIsAnsweredOnceTheOtherAttemptExecutes() {
        startCluster(new Settings().setAdmissionHeadroom(HEADROOM));
        exhaustRetryTokens(R1);
        Proposed first = proposeOldRequest(R0, createOldRequest("x"));
        commitFast(first, R1, R2);
        Attempt retry = submitRequest(R1, first.attempt().request);
        assertThat(retry.outcome).isNull();

        deliverMessages(Commit.class, R0, R1);

        assertThat(retry.outcome).isEqualTo(Outcome.DUPLICATE);
        runFor(3 * SECOND);
    }

    @Test
    void restOfASubmissionGetsItsOwnAnswers() {
        startCluster(new Settings().setAdmissionHeadroom(HEADROOM));
        Request request = createOldRequest("x");
        submitRequest(R0, request);
        runUntil(() -> hasExecuted(R1, request));
        exhaustRetryTokens(R1);

        List<Attempt> retries = cluster.submitRequests(
                R1,
                List.of(
                        createOldRequest("z"),
                        new Request("x", request.createdMicros(), 1, KEY),
                        request,
                        createOldRequest("y")));

        assertThat(retries)
                .extracting(retry -> retry.outcome)
                .containsExactly(null, Outcome.REQUEST_ID_CONFLICT, Outcome.DUPLICATE, null);
        runFor(3 * SECOND);
        assertThat(retries)
                .extracting(retry -> retry.outcome)
                .containsExactly(Outcome.EXECUTED, Outcome.REQUEST_ID_CONFLICT, Outcome.DUPLICATE, Outcome.EXECUTED);
        assertThat(getReplica(R1).listRecords(Payload.class))
                .extracting(payload -> payload.proposal().batch())
                .contains(Request.createBatch(List.of(retries.getFirst().request, retries.getLast().request)));
        assertThat(getReplica(R1).getMetric(Metric.JOINED_COMMANDS_TOTAL)).isEqualTo(2);
    }

    @Test
    void refusedRetryGetsNoSecondAnswerFromADelayedExecutor() {
        startCluster(new Settings().setAdmissionHeadroom(HEADROOM));
        Request request = createOldRequest("x");
        submitRequest(R0, request);
        runUntil(() -> hasExecuted(R1, request));
        exhaustRetryTokens(R1);
        getReplica(R1).isDiskStalled = true;
        partitionReplicas(R1);
        cluster.advanceTime(2 * MILLISECOND);

        Attempt retry = submitRequest(R1, request);
        cluster.advanceTime(2 * SECOND);
        runTimers(R1);
        assertThat(retry.isRefused()).isTrue();

        getReplica(R1).isDiskStalled = false;
        settleCluster();
    }

    @Test
    void retriesOfAStormAreAnsweredByItsRecoveryAndNeverProposed() {
        List<Request> requests = startStorm();
        runUntil(() -> getReplica(R1).isSuspecting(R0), ALL_BUT_LIVENESS);

        List<Attempt> retries = cluster.submitRequests(R1, requests);
        runUntil(() -> retries.stream().allMatch(retry -> retry.outcome != null));

        assertThat(retries).allMatch(retry -> retry.outcome == Outcome.DUPLICATE);
        assertThat(getReplica(R1).getMetric(Metric.RECOVERED_COMMANDS_TOTAL)).isEqualTo(requests.size());
        assertThat(getReplica(R1).getMetric(Metric.PROPOSED_INSTANCES_TOTAL)).isZero();
    }

    @Test
    void retriesWaitForOverdueInstancesOfAReplicaThatIsNotSuspectedYet() {
        List<Request> requests = startStorm();
        cluster.advanceTime(Timeouts.COMMIT - 10 * MILLISECOND);
        runFor(50 * MILLISECOND);
        assertThat(getReplica(R1).isSuspecting(R0)).isFalse();

        List<Attempt> retries = cluster.submitRequests(R1, requests);
        runUntil(() -> retries.stream().allMatch(retry -> retry.outcome != null));

        assertThat(getReplica(R1).getMetric(Metric.PROPOSED_INSTANCES_TOTAL)).isZero();
    }

    @Test
    void hedgesWaitForOpenInstancesThatAreNotOverdueYet() {
        List<Request> requests = startStorm();
        runFor(30 * MILLISECOND);
        assertThat(getReplica(R1).isSuspecting(R0)).isFalse();

        List<Attempt> retries = cluster.submitRequests(R1, requests);
        runUntil(() -> retries.stream().allMatch(retry -> retry.outcome != null));

        assertThat(retries).allMatch(retry -> retry.outcome == Outcome.DUPLICATE);
        assertThat(getReplica(R1).getMetric(Metric.PROPOSED_INSTANCES_TOTAL)).isZero();
    }

    @Test
    void rateLimitReturnsAsSoonAsTheDelayOfAStormEnds() {
        startStorm();
        setStageDelays(new StageDelay(400 * MILLISECOND, 400 * MILLISECOND));
        runFor(SECOND);

        setStageDelays(StageDelay.NONE);
        runFor(100 * MILLISECOND);

        assertThat(getReplica(R1).getMetric(Metric.ADMISSION_RATE_LIMIT)).isGreaterThanOrEqualTo(STORM_HEADROOM);
    }

    /** Returns the requests of the instances that R0 has left open. */
    private List<Request> startStorm() {
        startCluster(new Settings().setMaxBatchCommands(1).setAdmissionHeadroom(STORM_HEADROOM));
        List<Request> requests = IntStream.range(0, 2_500)
                .mapToObj(index -> new Request("x" + index, cluster.getTime() - 2 * SECOND, 0, 100L + index))
                .toList();
        cluster.addDropRule(packet -> packet.receiver() == R0 && !packet.isLivenessTraffic());
        cluster.submitRequests(R0, requests);
        runUntil(() -> getReplica(R0).getMetric(Metric.PROPOSED_INSTANCES_TOTAL) == requests.size());
        crashReplicas(R0);
        return requests;
    }

    private void setStageDelays(StageDelay delay) {
        cluster.replicas.forEach(replica -> replica.runStep(core -> core.setDelays(delay, _ -> 0)));
    }

    /** Its ID alone makes it a retry. */
    private Request createOldRequest(String name) {
        return new Request(name, cluster.getTime() - 2 * SECOND, 0, KEY);
    }

    /** The next retry then waits for most of a second. */
    private void exhaustRetryTokens(int replica) {
        List<Attempt> attempts = cluster.submitRequests(
                replica,
                IntStream.range(0, 2 * HEADROOM)
                        .mapToObj(index -> new Request("other" + index, cluster.getTime() - 2 * SECOND, 0, OTHER_KEY))
                        .toList());
        runUntil(() -> attempts.stream().allMatch(Attempt::isAcknowledged));
    }
}
