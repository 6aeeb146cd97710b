package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.testing.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ballot 1, in which replicas that abstain from a suspect's timestamps commit them as Nop. */
class NopBallotTest extends Scenario {
    @Test
    void decidesFutureOfSilentReplicaInTwoMessageDelays() {
        startCluster();
        crashReplicas(R0);
        runUntilSuspected(R0, R1, R2, R3, R4);
        var future = new InstanceId(R0, cluster.getTime() + MILLISECOND);

        deliverAmong(Abstain.class, R1, R2);
        assertThat(listSent(AcceptNopOk.class, R1))
                .as("acceptances after two abstentions")
                .isEmpty();
        deliverMessages(Abstain.class, R3, R1, R2);
        deliverReplies(Abstain.class, R3, R1, R2);
        deliverReplies(AcceptNopOk.class, R1, R2);
        assertThat(cluster.checker.isNop(future)).isFalse();
        deliverReplies(AcceptNopOk.class, R1, R3);
        assertThat(cluster.checker.isNop(future)).isTrue();
        settleCluster();
    }

    @Test
    void abstainsOnlyBrieflyFromLastReplicaToReturnAfterPartition() {
        startCluster();
        cluster.addDropRule(_ -> true);
        runFor(3 * SECOND);
        cluster.clearDropRules();
        cluster.sentPackets.clear();
        partitionReplicas(R0);
        runFor(200 * MILLISECOND);

        assertThat(listSent(Abstain.class, R1))
                .isNotEmpty()
                .allMatch(abstain -> abstain.interval().through() < cluster.getTime() + 100 * MILLISECOND);
        settleCluster();
    }

    @ParameterizedTest(name = "a voter restarts: {0}")
    @ValueSource(booleans = {false, true})
    void excludesInstanceWithFastQuorum(boolean isRestarted) {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1, R2);
        if (isRestarted) {
            restartReplicas(R2);
        }
        runUntilSuspected(R0, R1, R2, R3, R4);
        deliverAmong(Abstain.class, R1, R2, R3, R4);
        deliverAmong(AcceptNopOk.class, R1, R2, R3, R4);

        deliverReplies(Vote.class, R0, R1, R2);
        assertCommittedUnchanged(x);
        crashReplicas(R0);
        settleCluster();
    }

    @ParameterizedTest(name = "an abstainer restarts: {0}")
    @ValueSource(booleans = {false, true})
    void deniesVoteAfterAbstaining(boolean isRestarted) {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        collectVotes(x, R1);
        runUntilSuspected(R0, R2, R3, R4);
        if (isRestarted) {
            restartReplicas(R2);
        }

        deliverPreAccept(x, R2);
        assertThat(findVote(R2, x)).isNull();
        deliverAmong(Abstain.class, R2, R3, R4);
        deliverMessages(Abstain.class, R2, R1);
        deliverReplies(Abstain.class, R1, R3, R4);
        deliverReplies(AcceptNopOk.class, R3, R1, R4);
        assertNop(x);
        settleCluster();
        assertThat(x.attempt().outcome).as("outcome after the resubmission").isEqualTo(Outcome.EXECUTED);
    }

    @Test
    void leavesSlowPathInstanceToRecoveryBallot() {
        startCluster();
        Proposed y = propose(R4, "y", KEY);
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(y, R1);
        collectVotes(x, R1, R2);
        deliverMessages(Accept.class, R0, R1);
        runUntilSuspected(R0, R2, R3, R4);
        deliverAmong(Abstain.class, R2, R3, R4);
        deliverAmong(AcceptNopOk.class, R2, R3, R4);

        deliverMessages(Accept.class, R0, R2);
        assertThat(listSent(AcceptOk.class, R2)).isEmpty();
        assertUndecided(x);
        crashReplicas(R0);
        collectPromises(R1, x, R2, R3);
        collectAccepts(R1, R2, R3);
        assertCommittedCovering(x, y);
        settleCluster();
    }

    @Test
    void excludesInstanceAcceptedWithoutVote() {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        Proposed x = propose(R0, "x", KEY);
        deliverMessages(Accept.class, R0, R1, R2);
        runUntilSuspected(R0, R2, R3, R4);
        deliverAmong(Abstain.class, R2, R3, R4);
        deliverAmong(AcceptNopOk.class, R2, R3, R4);

        deliverReplies(AcceptOk.class, R0, R1, R2);
        assertCommittedUnchanged(x);
        crashReplicas(R0, R1);
        settleCluster();
    }

    @Test
    void supersedesValueAcceptedInBallotZero() {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        Proposed x = propose(R0, "x", KEY);
        deliverMessages(Accept.class, R0, R1);
        runUntilSuspected(R0, R2, R3, R4);
        deliverAmong(Abstain.class, R2, R3, R4);
        deliverReplies(AcceptNopOk.class, R2, R3, R4);
        assertNop(x);

        collectPromises(R1, x, R0, R3);
        assertBranchTaken(R1, RecoveryBranch.ACCEPTED_NOP);
        settleCluster();
    }

    @Test
    void acceptsNothingWithinPromiseOfHigherBallot() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1);
        runUntilSuspected(R0, R2, R3, R4);
        collectPromises(R1, x, R2, R3);
        collectValidations(R1, R2, R3);

        // A quorum abstains from x, but the higher ballot has already chosen to commit it.
        deliverAmong(Abstain.class, R2, R3, R4);
        deliverReplies(AcceptNopOk.class, R4, R2, R3);
        assertUndecided(x);
        collectAccepts(R1, R2, R3);
        assertCommittedUnchanged(x);
        settleCluster();
    }

    @Test
    void resumesServiceOfWronglySuspectedReplica() {
        startCluster();
        runUntilSuspected(R0, R1, R2, R3, R4);
        deliverAmong(Abstain.class, R0, R1, R2, R3, R4);
        long abstainedThrough = listSent(Abstain.class, R1).getLast().interval().through();

        Proposed x = propose(R0, "x", KEY);
        assertThat(x.getTimestamp()).isGreaterThan(abstainedThrough);
        commitFast(x, R1, R2);
        settleCluster();
    }

    @Test
    void countsNoAbstentionOfReplicaThatLostItsVote() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        crashReplicas(R0);
        restartWithEmptyDisk(R2);

        // R2, R3 and R4 hold no vote for x. R1 only answers probes, so that R2 learns the limits.
        runFor(6 * SECOND, packet -> packet.sender() == R1 && !packet.isLivenessTraffic());
        assertThat(listSent(Abstain.class, R2)).isEmpty();
        assertThat(getReplica(R2).getState()).isEqualTo(LogStatus.State.REJOINING);
        dropHeldMessages();
        runUntil(() -> getReplica(R2).getState() == LogStatus.State.SERVING);
        settleCluster();
        assertThat(listSent(Abstain.class, R2))
                .isNotEmpty()
                .allMatch(abstain -> abstain.interval().after() > x.getTimestamp());
    }

    private void deliverAmong(Class<? extends Message> type, int... replicas) {
        cluster.deliverPackets(
                type.getSimpleName(),
                packet -> packet.hasType(type)
                        && Ints.contains(replicas, packet.sender())
                        && Ints.contains(replicas, packet.receiver()));
    }
}
