package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.Validate;
import io.seatlog.core.message.Message.ValidateOk;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.message.Message.Waiting;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.testing.Settings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The recovery of instances that may have committed on the fast path. */
class ValidationTest extends Scenario {
    @BeforeEach
    void startFiveReplicas() {
        startCluster();
    }

    @Test
    void recoversFastCommitFromSingleWitness() {
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        crashReplicas(R0, R1);

        collectPromises(R3, x, R2, R4);
        collectValidations(R3, R2, R4);
        assertBranchTaken(R3, RecoveryBranch.NO_SUSPECTS);
        collectAccepts(R3, R2, R4);
        assertThat(hasExecuted(R3, x.attempt().request)).isTrue();
        settleCluster();
    }

    @ParameterizedTest(name = "the recoverer has a different vote: {0}")
    @ValueSource(booleans = {false, true})
    void recoversFastCommitOnceSuspectCoversIt(boolean hasDifferentVote) {
        Proposed y = propose(R4, "y", KEY);
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        assertThat(x.attempt().outcome).isEqualTo(Outcome.EXECUTED);
        crashReplicas(R0, R1);
        deliverPreAccept(y, R3);
        if (hasDifferentVote) {
            deliverPreAccept(x, R3);
            assertVoteCovers(R3, x, y);
        }

        collectPromises(R3, x, R2, R4);
        collectValidations(R3, R2, R4);
        assertBranchTaken(R3, RecoveryBranch.WAITING);
        deliverReplies(Vote.class, R4, R3);
        collectVotes(y, R2);
        collectAccepts(R4, R2, R3);
        deliverReplies(AcceptOk.class, R3, R2, R4);
        runTimers(R3);
        assertBranchTaken(R3, RecoveryBranch.WAITING_SUSPECTS_CLEARED);
        collectAccepts(R3, R2, R4);

        restartReplicas(R0);
        settleCluster();
        assertThat(getReplica(R0).stateMachine.listNames(KEY)).startsWith("x", "y");
    }

    @Test
    void choosesNopWithoutMatchingVote() {
        Proposed y = propose(R4, "y", KEY);
        Proposed x = propose(R0, "x", KEY);
        commitFast(y, R1, R2);
        deliverPreAccept(x, R1);

        collectPromises(R1, x, R2, R3);
        assertBranchTaken(R1, RecoveryBranch.TOO_FEW_MATCHES);
        collectNopAccepts(R1, R2, R3);
        assertNop(x);
        settleCluster();
    }

    @Test
    void keepsAcceptedNopAfterDuplicateValidate() {
        Proposed x = propose(R0, "x", KEY);
        Proposed y = propose(R4, "y", KEY);
        deliverPreAccept(x, R1);
        commitFast(y, R2, R3);
        deliverMessages(Commit.class, R4, R2);
        collectPromises(R1, x, R2, R3);
        collectValidations(R1, R2, R3);
        assertBranchTaken(R1, RecoveryBranch.COMMITTED_SUSPECT);
        collectNopAccepts(R1, R2, R3);
        assertNop(x);

        deliverDuplicate(Validate.class, R1, R2);
        collectPromises(R2, x, R0, R4);
        assertBranchTaken(R2, RecoveryBranch.ACCEPTED_NOP);
        collectNopAccepts(R2, R0, R4);
        settleCluster();
    }

    @Test
    void makesLaterVotesReportValidatedInstance() {
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1);
        collectPromises(R1, x, R2, R3);
        collectValidations(R1, R2, R3);

        Proposed y = propose(R4, "y", KEY);
        collectVotes(y, R2, R3);
        assertVoteCovers(R2, y, x);
        collectAccepts(R1, R2, R3);
        assertCommittedUnchanged(x);
        settleCluster();
    }

    @Test
    void needsValidationFromEveryMemberOfQuorum() {
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1);
        crashReplicas(R0);
        collectPromises(R1, x, R2, R3, R4);
        crashReplicas(R3);

        collectValidations(R1, R2);
        deliverDuplicate(ValidateOk.class, R2, R1);
        runTimers(R1);
        assertThat(listSent(Accept.class, R1)).isEmpty();
        settleCluster();
        assertCommittedUnchanged(x);
    }

    @Test
    void endsTwoRecoveriesThatSuspectEachOther() {
        Proposed x = propose(R0, "x", KEY);
        Proposed y = propose(R1, "y", KEY);
        deliverPreAccept(x, R2);
        deliverPreAccept(y, R3);
        crashReplicas(R0, R1);

        collectPromises(R2, x, R3, R4);
        collectPromises(R3, y, R2, R4);
        collectValidations(R2, R3, R4);
        collectValidations(R3, R2, R4);
        assertBranchTaken(R2, RecoveryBranch.SUSPECT_COORDINATOR_OUTSIDE_QUORUM);
        assertBranchTaken(R3, RecoveryBranch.SUSPECT_COORDINATOR_OUTSIDE_QUORUM);
        settleCluster();
        assertNop(x);
        assertNop(y);
    }

    @ParameterizedTest(name = "the first Waiting is lost: {0}")
    @ValueSource(booleans = {false, true})
    void yieldsToWaitingSuspectWithMoreWitnesses(boolean isWaitingLost) {
        // With five replicas, an instance with more than the fewest witnesses needs no validation.
        startCluster(new Settings().setReplicaCount(8));
        Proposed x = propose(R0, "x", KEY);
        Proposed y = propose(R1, "y", KEY);
        deliverPreAccept(x, R2, R3, R5);
        deliverPreAccept(y, R4, R6);
        crashReplicas(R1);
        collectPromises(R2, x, R3, R4, R5, R6);
        collectValidations(R2, R3, R4, R5, R6);
        collectPromises(R4, y, R0, R3, R6, R7);
        collectValidations(R4, R0, R3, R6, R7);
        crashReplicas(R0);
        assertBranchTaken(R2, RecoveryBranch.WAITING);
        assertBranchTaken(R4, RecoveryBranch.WAITING);

        if (!isWaitingLost) {
            deliverMessages(Waiting.class, R2, R4);
            runTimers(R4);
            assertBranchTaken(R4, RecoveryBranch.WAITING_SUSPECT_WAITING);
        }
        settleCluster();
        assertNop(y);
        assertCommittedUnchanged(x);
    }

    @Test
    void yieldsToSuspectThatIsRecoveredWithoutValidation() {
        Proposed x = propose(R0, "x", KEY);
        Proposed y = propose(R1, "y", KEY);
        deliverPreAccept(x, R2, R3);
        deliverPreAccept(y, R4);
        crashReplicas(R1);
        collectPromises(R4, y, R0, R3);
        collectValidations(R4, R0, R3);
        assertBranchTaken(R4, RecoveryBranch.WAITING);
        crashReplicas(R0);
        collectPromises(R2, x, R3, R4);
        assertBranchTaken(R2, RecoveryBranch.MATCHING_QUORUM);

        settleCluster();
        assertNop(y);
        assertCommittedUnchanged(x);
    }

    @Test
    void skipsValidationWithMatchingVotesOfQuorum() {
        Proposed y = propose(R4, "y", KEY);
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1, R2);
        deliverPreAccept(y, R3);
        crashReplicas(R0);

        collectPromises(R1, x, R2, R3);
        assertBranchTaken(R1, RecoveryBranch.MATCHING_QUORUM);
        assertThat(listSent(Validate.class, R1)).isEmpty();
        // The concurrent instance needs a vote of R1 or R2, or of R0, which knows x too.
        collectVotes(y, R2);
        assertVoteCovers(R2, y, x);
        collectAccepts(R1, R2, R3);
        assertCommittedUnchanged(x);
        settleCluster();
    }

    @Test
    void validatesWithOneMatchingVoteLessThanQuorum() {
        startCluster(new Settings().setReplicaCount(7));
        Proposed y = propose(R6, "y", KEY);
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1, R2);
        deliverPreAccept(y, R3, R4, R5);
        crashReplicas(R0);

        collectPromises(R1, x, R2, R3, R4);
        collectValidations(R1, R2, R3, R4);
        assertBranchTaken(R1, RecoveryBranch.SUSPECT_COORDINATOR_OUTSIDE_QUORUM);
        settleCluster();
    }

    @Test
    void endsValidationWhenLateReplyCompletesMatchingQuorum() {
        Proposed y = propose(R2, "y", KEY);
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1, R4);
        collectPromises(R1, x, R2, R3);
        collectValidations(R1, R2, R3);
        assertBranchTaken(R1, RecoveryBranch.WAITING);

        deliverMessages(Recover.class, R1, R4);
        deliverReplies(RecoverOk.class, R1, R4);
        assertBranchTaken(R1, RecoveryBranch.MATCHING_QUORUM);
        collectAccepts(R1, R2, R3);
        assertCommittedUnchanged(x);
        collectVotes(y, R3, R4);
        assertVoteCovers(R4, y, x);
        settleCluster();
    }

    @Test
    void doesNotYieldToWaitingSuspectWithFewestWitnesses() {
        Proposed x = propose(R0, "x", KEY);
        Proposed y = propose(R4, "y", KEY);
        commitFast(x, R1, R2);
        deliverPreAccept(y, R3);
        collectPromises(R2, x, R3, R4);
        collectValidations(R2, R3, R4);

        // Such a report is sent when the suspect's own validation has one witness and must wait.
        var waiting = new Waiting(y.getId(), 1);
        cluster.deliverPacket(new Packet(R3, R2, 0, 0, waiting));
        runTimers(R2);
        assertBranchTaken(R2, RecoveryBranch.WAITING);
        assertThat(getReplica(R2).getRecoveryBranches()).doesNotContain(RecoveryBranch.WAITING_SUSPECT_WAITING);
        crashReplicas(R0, R1);
        settleCluster();
    }

    @Test
    void endsThreeRecoveriesInRing() {
        Proposed x = propose(R0, "x", 1, 2);
        Proposed y = propose(R1, "y", 2, 3);
        Proposed z = propose(R2, "z", 3, 1);
        deliverPreAccept(x, R3);
        deliverPreAccept(y, R4);
        deliverPreAccept(z, R3, R4);
        crashReplicas(R0, R1);
        collectPromises(R3, x, R2, R4);
        collectPromises(R4, y, R2, R3);
        collectPromises(R2, z, R3, R4);

        settleCluster();
        assertNop(z);
        assertThat(z.attempt().outcome).as("outcome after the resubmission").isEqualTo(Outcome.EXECUTED);
    }

    @Test
    void choosesNopWhenSuspectCommitsWithoutCovering() {
        Proposed x = propose(R0, "x", KEY);
        Proposed y = startWaitingValidation(x);

        deliverReplies(Vote.class, R2, R3, R4);
        assertCommittedUnchanged(y);
        deliverPreAccept(y, R1);
        deliverMessages(Commit.class, R2, R1);
        runTimers(R1);
        assertBranchTaken(R1, RecoveryBranch.WAITING_SUSPECT_COMMITTED);
        collectNopAccepts(R1, R2, R3);
        assertNop(x);
        settleCluster();
    }

    @Test
    void choosesNopAfterLateReplyOfCoordinator() {
        Proposed x = propose(R0, "x", KEY);
        startWaitingValidation(x);

        deliverMessages(Recover.class, R1, R0);
        deliverReplies(RecoverOk.class, R1, R0);
        assertBranchTaken(R1, RecoveryBranch.LATE_COORDINATOR);
        collectNopAccepts(R1, R2, R3);
        assertNop(x);
        settleCluster();
    }

    @Test
    void choosesAcceptedValueOfLateReply() {
        Proposed x = propose(R0, "x", KEY);
        Proposed y = startWaitingValidation(x);
        deliverReplies(Vote.class, R0, R1);
        collectVotes(x, R4);
        deliverMessages(Accept.class, R0, R4);

        deliverMessages(Recover.class, R1, R4);
        deliverReplies(RecoverOk.class, R1, R4);
        assertBranchTaken(R1, RecoveryBranch.LATE_ACCEPTED);
        collectAccepts(R1, R2, R3);
        assertCommittedCovering(x, y);
        settleCluster();
    }

    @Test
    void keepsFastCommitWhenInstanceBetweenItAndLaterOneIsNop() {
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        crashReplicas(R0, R1);

        // y must depend on x directly: w, which also covers x, drops out.
        Proposed w = propose(R2, "w", KEY);
        Proposed y = propose(R2, "y", KEY);
        commitFast(y, R3, R4);
        deliverMessages(Commit.class, R2, R3, R4);
        collectPromises(R2, w, R3, R4);
        collectNopAccepts(R2, R3, R4);
        assertNop(w);

        collectPromises(R3, x, R2, R4);
        collectValidations(R3, R2, R4);
        assertBranchTaken(R3, RecoveryBranch.NO_SUSPECTS);
        settleCluster();
        assertThat(getReplica(R4).stateMachine.listNames(KEY)).startsWith("x", "y");
    }

    /** R1, the only witness of {@code x}, waits for the returned instance of R2, for which R3 and R4 have voted. */
    private Proposed startWaitingValidation(Proposed x) {
        Proposed y = propose(R2, "y", KEY);
        deliverPreAccept(x, R1);
        deliverPreAccept(y, R3, R4);
        collectPromises(R1, x, R2, R3);
        collectValidations(R1, R2, R3);
        assertThat(getReplica(R1).getRecoveryBranches()).containsExactly(RecoveryBranch.WAITING);
        return y;
    }
}
