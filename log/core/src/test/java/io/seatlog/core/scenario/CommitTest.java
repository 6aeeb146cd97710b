package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ballot 0: the fast path, the slow path, and what they keep on disk. */
class CommitTest extends Scenario {
    @BeforeEach
    void startFiveReplicas() {
        startCluster();
    }

    @Test
    void commitsAndAnswersAfterTwoMatchingVotes() {
        Proposed x = propose(R0, "x", KEY);
        collectVotes(x, R1);
        deliverDuplicate(Vote.class, R1, R0);
        assertUndecided(x);

        collectVotes(x, R2);
        assertCommittedUnchanged(x);
        assertThat(x.attempt().outcome).isEqualTo(Outcome.EXECUTED);
        assertThat(listSent(Accept.class, R0)).isEmpty();
        settleCluster();
    }

    @Test
    void keepsFastPathBesideInstanceOnOtherKey() {
        Proposed x = propose(R0, "x", KEY);
        Proposed y = propose(R4, "y", OTHER_KEY);
        commitFast(x, R1, R2);
        commitFast(y, R1, R2);
        settleCluster();
    }

    @Test
    void repeatsStoredVoteForRetransmission() {
        Proposed x = propose(R0, "x", KEY);
        Proposed y = propose(R4, "y", KEY);
        deliverPreAccept(x, R1);
        deliverPreAccept(y, R1);
        deliverDuplicate(PreAccept.class, R0, R1);

        assertThat(listSent(Vote.class, R1))
                .filteredOn(vote -> vote.id().equals(x.getId()))
                .extracting(Vote::deps)
                .containsExactly(x.proposal().initialDeps(), x.proposal().initialDeps());
        settleCluster();
    }

    @Test
    void widensSlowPathToItsOwnTimestamp() {
        Proposed y = propose(R4, "y", KEY);
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(y, R1);
        collectVotes(x, R1, R2);
        collectAccepts(R0, R1, R2);

        assertThat(cluster.checker.getCommittedDeps(x.getId()))
                .isEqualTo(TimestampVector.create(5, _ -> x.getTimestamp()));
        settleCluster();
    }

    @Test
    void ignoresMatchingVoteAfterSendingAccept() {
        Proposed y = propose(R4, "y", KEY);
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(y, R1);
        collectVotes(x, R1, R2);
        deliverMessages(Accept.class, R0, R1, R2);

        // R0, R2 and R3 now match, but a quorum has accepted the union.
        collectVotes(x, R3);
        assertUndecided(x);
        crashReplicas(R0);
        settleCluster();
        assertCommittedCovering(x, y);
    }

    @Test
    void acceptsNothingWithoutBatch() {
        Proposed y = propose(R4, "y", KEY);
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(y, R1);
        collectVotes(x, R1, R2);

        deliverMessages(Accept.class, R0, R3);
        assertThat(listSent(AcceptOk.class, R3)).isEmpty();
        settleCluster();
    }

    @Test
    void appliesOwnPreAcceptBeforeAnyOtherInput() {
        Proposed x = propose(R0, "x", KEY);
        assertThat(getReplica(R0).listRecords(Vote.class)).extracting(Vote::id).containsExactly(x.getId());
        deliverPreAccept(x, R1, R2);
        collectPromises(R3, x, R0, R4);
        assertBranchTaken(R3, RecoveryBranch.COORDINATOR_IN_QUORUM);

        // The votes complete a fast quorum, but R0 has promised.
        deliverReplies(Vote.class, R0, R1, R2);
        assertUndecided(x);
        collectNopAccepts(R3, R0, R4);
        assertNop(x);
        settleCluster();
        assertThat(x.attempt().outcome).isEqualTo(Outcome.EXECUTED);
    }

    @Test
    void appliesOwnAcceptBeforeAnyOtherInput() {
        Proposed y = propose(R4, "y", KEY);
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(y, R1);
        collectVotes(x, R1, R2);
        deliverMessages(Accept.class, R0, R1, R2);

        // R0 is the only member of this quorum that has accepted.
        collectPromises(R3, x, R0, R4);
        assertBranchTaken(R3, RecoveryBranch.ACCEPTED_DEPS);
        deliverReplies(AcceptOk.class, R0, R1, R2);
        assertCommittedCovering(x, y);
        collectAccepts(R3, R4);
        settleCluster();
    }

    @Test
    void stampsAboveRangeThatItHasPromised() {
        long through = cluster.getTime() + 500 * MILLISECOND;
        startBallot(R1, R0, through);
        deliverMessages(Recover.class, R1, R0);

        Proposed x = propose(R0, "x", KEY);
        assertThat(x.getTimestamp()).isGreaterThan(through);
        commitFast(x, R1, R2);
        settleCluster();
    }

    @Test
    void executesInstanceStampedAheadOnlyOnceTheClockReachesIt() {
        startBallot(R1, R0, cluster.getTime() + 500 * MILLISECOND);
        deliverMessages(Recover.class, R1, R0);
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);

        runUntil(() -> x.attempt().outcome != null);

        assertThat(cluster.getTime()).isGreaterThanOrEqualTo(x.getTimestamp());
    }

    @Test
    void reportsConflictThatBecameNop() {
        Proposed y = propose(R1, "y", KEY);
        deliverPreAccept(y, R3);
        collectPromises(R1, y, R2, R4);
        collectNopAccepts(R1, R2, R4);
        assertNop(y);

        // R3 still holds y as undecided. If x took the fast path, R3 would later conclude that it cannot have.
        Proposed x = propose(R0, "x", KEY);
        collectVotes(x, R1, R2);
        assertVoteCovers(R1, x, y);
        collectAccepts(R0, R1, R2);
        crashReplicas(R0, R1);
        collectPromises(R3, x, R2, R4);
        settleCluster();
        assertCommittedCovering(x, y);
    }

    @Test
    void remembersVoteAcrossRestart() {
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        restartReplicas(R2);

        Proposed y = propose(R4, "y", KEY);
        collectVotes(y, R2, R3);
        assertVoteCovers(R2, y, x);
        crashReplicas(R0, R1);
        settleCluster();
        assertCommittedUnchanged(x);
    }

    @Test
    void remembersFastCommitAcrossRestart() {
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        restartReplicas(R0);

        // With the coordinator in the quorum, an instance that it does not report as committed becomes Nop.
        collectPromises(R3, x, R0, R4);
        assertThat(getReplica(R3).listRecords(Commit.class))
                .extracting(Commit::id)
                .contains(x.getId());
        settleCluster();
    }

    @ParameterizedTest(name = "power loss: {0}")
    @ValueSource(booleans = {false, true})
    void keepsAcknowledgedCommandWhenAllReplicasCrash(boolean isPowerLoss) {
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        Proposed y = propose(R0, "y", KEY);
        assertThat(x.attempt().outcome).isEqualTo(Outcome.EXECUTED);

        cluster.replicas.forEach(isPowerLoss ? ScriptedReplica::cutPower : ScriptedReplica::killProcess);
        cluster.replicas.forEach(ScriptedReplica::startProcess);
        if (isPowerLoss) {
            runUntilServing(R0, R1, R2, R3, R4);
        }
        settleCluster();
        assertThat(getReplica(R4).stateMachine.listNames(KEY)).startsWith("x");
        assertNop(y);
    }
}
