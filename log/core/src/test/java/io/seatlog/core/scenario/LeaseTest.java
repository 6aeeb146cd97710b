package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.testing.Settings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Proposals that skip the vote because every peer has promised to cover them. */
class LeaseTest extends Scenario {
    @Test
    void commitsConflictingInstancesAtEveryReplicaInOneRoundTrip() {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        Proposed x = propose(R0, "x", KEY);
        Proposed y = propose(R4, "y", KEY);
        assertThat(isLeased(x)).isTrue();
        collectAccepts(R4, R1, R2);
        deliverMessages(Accept.class, R0, R1, R2);
        deliverReplies(AcceptOk.class, R1, R0, R2);

        assertThat(getReplica(R1).listRecords(Commit.class))
                .extracting(Commit::id)
                .contains(x.getId());
        assertCommittedUnchanged(x);
        assertCommittedCovering(y, x);
        settleCluster();
        assertThat(getReplica(R3).stateMachine.listNames(KEY)).startsWith("x", "y");
    }

    @Test
    void collectsVotesWhileOneLeaseIsMissing() {
        startCluster(new Settings().setLookahead(Lookahead.ON, Lookahead.OFF, Lookahead.ON));
        Proposed x = propose(R0, "x", KEY);
        assertThat(isLeased(x)).isFalse();
        settleCluster();
    }

    @Test
    void collectsVotesWithoutOwnLookahead() {
        startCluster(new Settings().setLookahead(Lookahead.OFF, Lookahead.ON));
        Proposed x = propose(R0, "x", KEY);
        assertThat(isLeased(x)).isFalse();
        settleCluster();
    }

    @Test
    void storesBatchAtQuorumBeforeRecoveryCommits() {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        Proposed x = propose(R0, "x", KEY);
        dropHeldMessages();

        collectPromises(R1, x, R0, R2);
        collectAccepts(R1, R0, R2);
        assertCommittedUnchanged(x);
        crashReplicas(R0, R1);
        settleCluster();
        assertThat(hasExecuted(R4, x.attempt().request)).isTrue();
    }

    @Test
    void remembersAcceptedProposalAcrossRestart() {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        Proposed x = propose(R0, "x", KEY);
        collectAccepts(R0, R1, R2);
        assertCommittedUnchanged(x);
        restartReplicas(R2);
        crashReplicas(R0, R1);

        collectPromises(R3, x, R2, R4);
        assertBranchTaken(R3, RecoveryBranch.ACCEPTED_DEPS);
        settleCluster();
    }

    @Test
    void honoursLeaseDespiteSuspicionAndPolicy() {
        startCluster(new Settings().setLookahead(Lookahead.ON, Lookahead.AUTO, Lookahead.ON));
        enableLookaheadByBurst(R1);
        runUncontendedTraffic(5 * SECOND - 250 * MILLISECOND);
        runUntil(() -> getReplica(R1).getMetric(Metric.LOOKAHEAD_ON) == 0);
        Proposed x = propose(R0, "x", KEY);
        assertThat(isLeased(x)).isTrue();
        runUntilSuspected(R0, R1);

        // No member of y's quorum knows x, so only the lease makes y cover it.
        Proposed y = propose(R1, "y", KEY);
        assertThat(y.proposal().initialDeps().covers(x.getId())).isTrue();
        collectAccepts(R1, R2, R4);
        collectAccepts(R0, R2, R4);
        assertCommittedUnchanged(x);
        assertCommittedUnchanged(y);
        settleCluster();
    }

    @Test
    void honoursLeaseAfterRestartWithLookaheadOff() {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        runFor(50 * MILLISECOND);
        long leaseThrough = getLastHeartbeat(R1).announcement().leaseThrough();

        getReplica(R1).config = new Settings().setLookahead(Lookahead.OFF).createConfig(R1);
        restartReplicas(R1);
        runUntil(() -> getReplica(R1).getState() == LogStatus.State.SERVING);
        assertThat(getReplica(R1).getMetric(Metric.LOOKAHEAD_ON)).isZero();
        Proposed y = propose(R1, "y", KEY);
        assertThat(y.getTimestamp()).isLessThan(leaseThrough);
        assertThat(y.proposal().initialDeps().get(R0)).isEqualTo(y.getTimestamp());
        settleCluster();
    }

    @Test
    void doesNotMergeLeasesAcrossGap() {
        startCluster(new Settings().setLookahead(Lookahead.ON, Lookahead.AUTO, Lookahead.ON), -19 * MILLISECOND);
        enableLookaheadByBurst(R1);
        runUncontendedTraffic(8 * SECOND);
        Proposed y = propose(R1, "y", KEY);
        dropHeldMessages();
        submitBurst(R1);
        runTimers(R1);
        runTimers(R1);
        runTimers(R1);
        deliverMessages(Heartbeat.class, R1, R0);
        assertThat(getLastHeartbeat(R1).announcement().leaseThrough()).isGreaterThan(cluster.getTime());

        // R0's clock is slow, so x falls into the gap between R1's leases, before y, which does not cover it.
        Proposed x = propose(R0, "x", KEY);
        assertThat(x.getTimestamp()).isLessThan(y.getTimestamp());
        assertThat(y.proposal().initialDeps().covers(x.getId())).isFalse();
        assertThat(isLeased(x)).isFalse();
        settleCluster();
    }

    @Test
    void collectsVotesAfterLeaseExpires() {
        startCluster(new Settings().setLookahead(Lookahead.ON, Lookahead.AUTO, Lookahead.ON));
        enableLookaheadByBurst(R1);
        runUncontendedTraffic(8 * SECOND);
        assertThat(isLeased(propose(R0, "x", KEY))).isFalse();
        settleCluster();
    }

    @ParameterizedTest(name = "Nop for the next {0} ms: {1}")
    @CsvSource({"900, false", "1100, true"})
    void needsNoLeaseFromReplicaWhoseNextSecondIsNop(long nopMillis, boolean isLeaseExpected) {
        startCluster(
                new Settings().setLookahead(Lookahead.ON, Lookahead.ON, Lookahead.ON, Lookahead.ON, Lookahead.OFF));
        commitFutureAsNop(R4, nopMillis * MILLISECOND);

        assertThat(isLeased(propose(R0, "x", KEY))).isEqualTo(isLeaseExpected);
        settleCluster();
    }

    @Test
    void needsLeaseFromReplicaWhoseNextSecondHoldsCommit() {
        startCluster(
                new Settings().setLookahead(Lookahead.ON, Lookahead.ON, Lookahead.ON, Lookahead.ON, Lookahead.OFF));
        startBallot(R1, R4, cluster.getTime() + 500 * MILLISECOND);
        deliverMessages(Recover.class, R1, R4);
        Proposed y = propose(R4, "y", KEY);
        commitFast(y, R0, R1);
        deliverMessages(Commit.class, R4, R0);
        commitFutureAsNop(R4, 2 * SECOND);

        assertThat(isLeased(propose(R0, "x", KEY))).isFalse();
        settleCluster();
    }

    @Test
    void keepsUsingLeasesDuringLongOutage() {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        crashReplicas(R4);
        for (int round = 0; round < 16; round++) {
            Attempt attempt = submitRequest(R0, createRequest("x" + round, KEY));
            runFor(250 * MILLISECOND);
            assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);
        }
        assertThat(listSent(PreAccept.class, R0)).isEmpty();
        settleCluster();
    }

    private boolean isLeased(Proposed instance) {
        boolean hasPreAccept =
                listSent(PreAccept.class, instance.getCoordinator()).contains(new PreAccept(instance.proposal()));
        boolean hasAccept = listSent(Accept.class, instance.getCoordinator()).stream()
                .anyMatch(accept -> accept.id().equals(instance.getId()));
        assertThat(hasAccept).as("sent Accept").isNotEqualTo(hasPreAccept);
        return hasAccept;
    }

    private Heartbeat getLastHeartbeat(int sender) {
        return listSent(Heartbeat.class, sender).getLast();
    }

    private void commitFutureAsNop(int coordinator, long micros) {
        startBallot(R0, coordinator, cluster.getTime() + micros);
        deliverMessages(Recover.class, R0, R1, R2);
        deliverReplies(RecoverOk.class, R0, R1, R2);
        collectNopAccepts(R0, R1, R2);
    }

    /** An idle replica would keep lookahead on. */
    private void runUncontendedTraffic(long micros) {
        for (long elapsed = 0; elapsed < micros; elapsed += 250 * MILLISECOND) {
            submitRequest(R2, createRequest("background" + elapsed, 1_000_000 + elapsed));
            runFor(250 * MILLISECOND);
        }
    }

    private void enableLookaheadByBurst(int replica) {
        submitBurst(replica);
        runFor(50 * MILLISECOND);
        assertThat(getReplica(replica).getMetric(Metric.LOOKAHEAD_ON)).isOne();
    }

    private void submitBurst(int replica) {
        cluster.submitRequests(
                replica,
                IntStream.range(0, 1_000)
                        .mapToObj(index -> createRequest(index + "/" + cluster.getTime(), OTHER_KEY))
                        .toList());
    }
}
