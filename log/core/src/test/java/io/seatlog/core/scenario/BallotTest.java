package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.message.Message.Commit;
import io.seatlog.core.message.Message.Promise;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.MessageSizes;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promises, accepted values and decisions under competing recovery ballots. */
class BallotTest extends Scenario {
    @ParameterizedTest(name = "all restart after step {0}")
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void choosesValueByAcceptedBallotRatherThanPromise(int restartStep) {
        startCluster(new Settings().setReplicaCount(3));
        propose(R2, "a", KEY);
        Proposed b = propose(R0, "b", KEY);
        List<Runnable> steps = List.of(
                // R0 alone accepts dependencies, in ballot 0.
                () -> collectVotes(b, R2),
                // R1 and R2 accept Nop in a higher ballot. Only R1 learns that it is chosen.
                () -> {
                    collectPromises(R1, b, R2);
                    collectNopAccepts(R1, R2);
                    assertNop(b);
                },
                // R0 promises a still higher ballot, which must not make its accepted value look newer.
                () -> startBallot(R0, R0, b.getTimestamp()),
                () -> {
                    collectPromises(R0, b, R2);
                    assertThat(getReplica(R0).getRecoveryBranches()).containsExactly(RecoveryBranch.ACCEPTED_NOP);
                    collectNopAccepts(R0, R2);
                });

        for (int step = 1; step <= steps.size(); step++) {
            steps.get(step - 1).run();
            if (step == restartStep) {
                restartReplicas(R0, R1, R2);
            }
        }
        settleCluster();
    }

    @Test
    void prefersDependenciesAcceptedAfterNop() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1);
        collectPromises(R4, x, R2, R3);
        dropHeldMessages();

        // R4 alone has accepted Nop. A higher ballot without it commits x.
        collectPromises(R1, x, R2, R3);
        collectValidations(R1, R2, R3);
        collectAccepts(R1, R2, R3);
        assertCommittedUnchanged(x);

        collectPromises(R0, x, R2, R4);
        assertBranchTaken(R0, RecoveryBranch.ACCEPTED_DEPS);
        collectAccepts(R0, R2, R4);
        settleCluster();
    }

    @Test
    void rejectsAcceptBelowPromise() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1);
        collectPromises(R1, x, R2, R3);
        collectValidations(R1, R2, R3);
        collectPromises(R4, x, R2, R3);

        deliverMessages(Accept.class, R1, R2, R3);
        assertThat(listSent(AcceptOk.class, R2)).isEmpty();
        assertThat(listSent(Promise.class, R2)).isNotEmpty();
        collectNopAccepts(R4, R2, R3);
        assertNop(x);
        settleCluster();
    }

    @Test
    void neverReusesBallot() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        startBallot(R4, R0, x.getTimestamp());
        deliverMessages(Recover.class, R4, R1, R2);

        Consumer<ReplicaCore> startRecovery = core -> core.startRecovery(R0, x.getTimestamp());
        getReplica(R1).runStep(startRecovery);
        getReplica(R2).runStep(startRecovery);
        restartReplicas(R1);
        getReplica(R1).runStep(startRecovery);

        assertThat(Stream.of(R1, R2, R4)
                        .flatMap(sender -> listSent(Recover.class, sender).stream())
                        .filter(recover -> recover.coordinator() == R0)
                        .map(Recover::ballot)
                        .distinct())
                .hasSize(4);
        settleCluster();
    }

    /** Seed 1012177: each round of rival ballots left such a range, which then waited until its prefix was stuck. */
    @Test
    void winnerAlsoDecidesRangeOfPreemptedBallot() {
        startCluster();
        crashReplicas(R0);
        var farther = new InstanceId(R0, cluster.getTime() + 200 * MILLISECOND);
        startBallot(R1, R0, farther.timestamp());
        startBallot(R2, R0, cluster.getTime() + 100 * MILLISECOND);
        deliverMessages(Recover.class, R2, R1, R3, R4);
        cluster.heldPackets.forEach(cluster::transmitPacket);
        runFor(30 * MILLISECOND);

        assertThat(cluster.checker.isNop(farther)).isTrue();
        settleCluster();
    }

    @Test
    void countsNeitherOldNorRepeatedReplies() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        startBallot(R1, R0, x.getTimestamp());
        deliverMessages(Recover.class, R1, R2, R3);
        startBallot(R1, R0, x.getTimestamp());

        deliverReplies(RecoverOk.class, R1, R2, R3);
        deliverMessages(Recover.class, R1, R2);
        deliverReplies(RecoverOk.class, R1, R2);
        deliverDuplicate(RecoverOk.class, R2, R1);
        assertThat(listSent(AcceptNop.class, R1)).isEmpty();

        deliverMessages(Recover.class, R1, R3);
        deliverReplies(RecoverOk.class, R1, R3);
        assertThat(listSent(AcceptNop.class, R1)).isNotEmpty();
        settleCluster();
    }

    @Test
    void countsAcceptsOfDifferentBallotsSeparately() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1);
        collectPromises(R1, x, R2, R3);
        collectValidations(R1, R2, R3);
        collectAccepts(R1, R2);
        dropHeldMessages();

        // Three replicas have accepted, but only two in each ballot.
        collectPromises(R1, x, R3, R4);
        collectAccepts(R1, R3);
        assertUndecided(x);

        collectAccepts(R1, R4);
        assertCommittedUnchanged(x);
        settleCluster();
    }

    @Test
    void countsNopAcceptsOfDifferentBallotsSeparately() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        collectPromises(R1, x, R2, R3);
        collectNopAccepts(R1, R2);
        dropHeldMessages();

        collectPromises(R1, x, R3, R4);
        collectNopAccepts(R1, R3);
        assertUndecided(x);

        collectNopAccepts(R1, R4);
        assertNop(x);
        settleCluster();
    }

    @Test
    void answersHigherAcceptWithDecision() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        crashReplicas(R0, R1);
        collectPromises(R3, x, R2, R4);
        collectValidations(R3, R2, R4);

        // R2 is needed for the quorum, and learns the decision before the Accept arrives.
        deliverMessages(Commit.class, R0, R2);
        deliverMessages(Accept.class, R3, R2);
        deliverReplies(Commit.class, R3, R2);
        assertThat(hasExecuted(R3, x.attempt().request)).isTrue();
        assertThat(getReplica(R2).listRecords(AcceptOk.class)).isEmpty();
        settleCluster();
    }

    @Test
    void learnsCommitBelowPromise() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        startBallot(R4, R0, x.getTimestamp());
        deliverMessages(Recover.class, R4, R3);
        crashReplicas(R4);

        // The Commit also overtakes the batch.
        deliverMessages(Commit.class, R0, R3);
        deliverPreAccept(x, R3);
        assertThat(hasExecuted(R3, x.attempt().request)).isTrue();
        settleCluster();
    }

    @Test
    void remembersPromiseForUnknownInstanceAcrossRestart() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        collectPromises(R4, x, R2, R3);
        restartReplicas(R3);

        deliverPreAccept(x, R3);
        assertThat(findVote(R3, x)).isNull();
        collectVotes(x, R1);
        collectNopAccepts(R4, R2, R3);
        assertNop(x);
        settleCluster();
    }

    @ParameterizedTest(name = "restart: {0}")
    @ValueSource(booleans = {false, true})
    void reportsAcceptedNopOverRangeWithoutKnownInstance(boolean isRestarted) {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1);
        collectPromises(R3, x, R2, R4);
        collectNopAccepts(R3, R2, R4);
        assertNop(x);
        if (isRestarted) {
            restartReplicas(R2, R4);
        }

        // Without the intervals, R1 would see one matching vote and no suspect.
        collectPromises(R1, x, R2, R4);
        assertBranchTaken(R1, RecoveryBranch.ACCEPTED_NOP);
        crashReplicas(R0, R3);
        settleCluster();
    }

    @Test
    void reportsCommittedNopOverRangeWithoutKnownInstance() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        deliverPreAccept(x, R1);
        collectPromises(R3, x, R2, R4);
        collectNopAccepts(R3, R2, R4);

        collectPromises(R1, x, R3);
        assertThat(getReplica(R1).getMetric(Metric.GRAPH_INSTANCES))
                .as("instances that wait at R1")
                .isZero();
        settleCluster();
        assertNop(x);
    }

    @Test
    void reportsDecidedInstancesInRangeReply() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        Proposed y = propose(R0, "y", KEY);
        commitFast(x, R1, R2);
        dropHeldMessages();

        collectPromises(R3, y, R0, R4);
        collectNopAccepts(R3, R0, R4);
        assertThat(hasExecuted(R3, x.attempt().request)).isTrue();
        assertNop(y);
        settleCluster();
    }

    @Test
    void proposesNothingBeyondEndOfPartialReply() {
        startCluster(new Settings().setMaxBatchCommands(1));
        int paddingBytes = 60_000;
        Proposed last = null;
        for (int index = 0; index < MessageSizes.MAX_ANSWER_BYTES / paddingBytes + 5; index++) {
            last = propose(R0, new Request("x" + index, cluster.getTime(), paddingBytes, OTHER_KEY));
            commitFast(last, R1, R2);
        }
        dropHeldMessages();

        collectPromises(R3, last, R0, R4);
        assertThat(listSent(RecoverOk.class, R0).getLast().through()).isLessThan(last.getTimestamp());
        assertThat(listSent(AcceptNop.class, R3)).isEmpty();
        crashReplicas(R0, R1);
        requireProgress(R2, R3, R4);
        assertThat(hasExecuted(R4, last.attempt().request)).isTrue();
    }
}
