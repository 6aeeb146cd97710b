package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.Payload;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.testing.HistoryStateMachine.Execution;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When commands execute, when their clients are answered, and what a retry does. */
class OrderingTest extends Scenario {
    @Test
    void answersOnlyOnceNoLaterCommandCanSortAhead() {
        startCluster(new Settings(), 0, -15 * MILLISECOND);
        Proposed c = propose(R2, "c", KEY);
        deliverPreAccept(c, R0);
        Proposed a = propose(R0, "a", KEY);
        commitFast(a, R1, R3);
        runTimers(R0);
        assertThat(a.attempt().outcome).as("answer at commit").isNull();

        // b is submitted after a has committed, but R1's slow clock sorts it first in the cycle a, c, b.
        Proposed b = propose(R1, "b", KEY);
        commitFast(b, R3, R4);
        deliverReplies(Vote.class, R2, R0);
        collectVotes(c, R3);
        collectAccepts(R2, R0, R3);
        assertCommittedCovering(c, b);
        settleCluster();
        assertThat(getReplica(R4).stateMachine.listNames(KEY)).containsSubsequence("b", "c", "a");
    }

    @Test
    void executesLaterCommandWithEarlierTimestampAfterAcknowledgedOne() {
        startCluster(new Settings(), 0, -15 * MILLISECOND);
        Proposed read = propose(R0, "read", KEY);
        commitFast(read, R2, R3);
        assertThat(read.attempt().outcome).isEqualTo(Outcome.EXECUTED);

        Proposed purchase = propose(R1, "purchase", KEY);
        assertThat(purchase.getTimestamp()).isLessThan(read.getTimestamp());
        collectVotes(purchase, R3, R4);
        settleCluster();
        assertThat(getReplica(R4).stateMachine.getHistories().get(KEY))
                .startsWith(
                        new Execution("read", read.getTimestamp()), new Execution("purchase", purchase.getTimestamp()));
    }

    @Test
    void executesOtherKeysWhileDependencyOfDeadCoordinatorIsMissing() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1);
        crashReplicas(R0);
        Proposed y = propose(R1, "y", KEY);
        commitFast(y, R2, R3);
        deliverMessages(Commit.class, R1, R2);
        assertCommittedCovering(y, x);

        Proposed z = propose(R2, "z", OTHER_KEY);
        commitFast(z, R3, R4);
        assertThat(z.attempt().outcome).isEqualTo(Outcome.EXECUTED);
        assertThat(hasExecuted(R2, y.attempt().request)).isFalse();

        // The only other holder of x dies too, and no client sends anything.
        crashReplicas(R1);
        dropHeldMessages();
        cluster.enableLatency();
        runUntil(() -> IntStream.of(R2, R3, R4).allMatch(replica -> hasExecuted(replica, y.attempt().request)));
        assertNop(x);
    }

    @Test
    void answersIndependentCommandOfBlockedBatch() {
        startCluster();
        Proposed x = propose(R4, "x", KEY);
        deliverPreAccept(x, R0);
        List<Attempt> attempts = cluster.submitRequests(
                R0, List.of(createRequest("blocked", KEY), createRequest("independent", OTHER_KEY)));

        runFor(60 * MILLISECOND, packet -> packet.hasType(Vote.class) && packet.receiver() == R4);
        assertThat(attempts).extracting(attempt -> attempt.outcome).containsExactly(null, Outcome.EXECUTED);
        settleCluster();
        assertThat(attempts.getFirst().outcome).isEqualTo(Outcome.EXECUTED);
    }

    @Test
    void executesConcurrentAndLaterRetriesOnce() {
        startCluster(new Settings().enableEagerCompaction());
        Request hold = createRequest("hold", KEY);
        Proposed first = propose(R0, hold);
        Proposed concurrent = propose(R3, hold);
        commitFast(first, R1, R2);
        collectVotes(concurrent, R2, R4);
        settleCluster();

        runFor(3 * SECOND);
        submitRequest(R0, createRequest("causes a snapshot", OTHER_KEY));
        runFor(SECOND);
        restartReplicas(R3);
        assertThat(getReplica(R3).listRecords(Payload.class)).doesNotContain(new Payload(first.proposal()));
        runUntil(() -> getReplica(R3).getState() == LogStatus.State.SERVING);
        Attempt later = submitRequest(R3, hold);
        runUntil(() -> later.outcome != null);
        assertThat(List.of(first.attempt(), concurrent.attempt(), later))
                .allMatch(attempt -> attempt.result == 0, "has the first result")
                .extracting(attempt -> attempt.outcome)
                .containsExactly(Outcome.EXECUTED, Outcome.DUPLICATE, Outcome.DUPLICATE);
    }

    @Test
    void executesOnceWhenResubmissionAfterNopMeetsRetry() {
        startCluster();
        Proposed first = propose(R0, "hold", KEY);
        Proposed retry = propose(R3, first.attempt().request);
        commitFast(retry, R2, R4);
        collectPromises(R0, first, R1, R2);
        collectNopAccepts(R0, R1, R2);
        assertNop(first);

        settleCluster();
        assertThat(retry.attempt().outcome).isEqualTo(Outcome.EXECUTED);
        assertThat(first.attempt().outcome).isEqualTo(Outcome.DUPLICATE);
    }

    @Test
    void ordersTwoUsesOfOneRequestIdOnDifferentKeys() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        Proposed y = propose(R4, new Request("x", x.attempt().request.createdMicros(), 0, OTHER_KEY));
        commitFast(x, R1, R2);
        collectVotes(y, R2, R3);
        assertVoteCovers(R2, y, x);

        settleCluster();
        assertThat(y.attempt().outcome).isEqualTo(Outcome.REQUEST_ID_CONFLICT);
    }

    @Test
    void reportsUnknownOutcomeForProposedCommandAndRefusesOnlyLaterOne() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1, R2);
        dropHeldMessages();
        partitionReplicas(R0);

        runUntil(() -> x.attempt().outcome != null);
        assertThat(x.attempt().outcome).isEqualTo(Outcome.OUTCOME_UNKNOWN);
        assertThat(hasExecuted(R4, x.attempt().request)).isTrue();
        assertThat(submitRequest(R0, createRequest("y", KEY)).outcome).isEqualTo(Outcome.NO_QUORUM);

        Attempt retry = submitRequest(R3, x.attempt().request);
        settleCluster();
        assertThat(retry.outcome).isEqualTo(Outcome.DUPLICATE);
    }

    @ParameterizedTest(name = "the retry reaches a replica whose clock is off by {0} s")
    @ValueSource(longs = {0, -3600, 3600})
    void rejectsRetryAfterWindowWhileFirstAttemptIsStalled(long offsetSeconds) {
        startCluster(new Settings().setRetryWindowMicros(3 * SECOND), 0, 0, 0, offsetSeconds * SECOND);
        Proposed first = propose(R0, "x", KEY);
        commitFast(first, R1, R2);
        partitionReplicas(R3);
        runFor(4 * SECOND);

        // R3 executes the first attempt only now, long after its timestamp.
        cluster.clearDropRules();
        runUntil(() -> getReplica(R3).getState() == LogStatus.State.SERVING);
        Attempt retry = submitRequest(R3, first.attempt().request);
        runUntil(() -> retry.outcome != null);
        assertThat(retry.outcome).isEqualTo(Outcome.REQUEST_EXPIRED);
        runFor(100 * MILLISECOND);
        assertThat(cluster.replicas)
                .allSatisfy(replica ->
                        assertThat(replica.stateMachine.listNames(KEY)).containsExactly("x"));
    }
}
