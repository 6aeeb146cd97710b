package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.message.Message.*;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.scenario.ScriptedReplica.DiskImage;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Further disk losses and late messages while more than f replicas rejoin. R1 coordinates the open instance. */
@Tag("slow")
class UnanimousBallotTest extends Scenario {
    private static final int[] ALL = {R0, R1, R2, R3, R4};

    /** Long enough for both probe rounds and a confirmed limit, and shorter than the timeout of a ballot. */
    private static final long PROBING_MICROS = 400 * MILLISECOND;

    @BeforeEach
    void startFiveReplicas() {
        startCluster();
    }

    @ParameterizedTest(name = "acceptor {0}")
    @ValueSource(ints = {R1, R2, R3})
    void acceptorIgnoresRecoverAfterAnIncarnationChanges(int acceptor) {
        proposeWithVotes(R2, R3);
        rebootReplicas(R0, R1, R2);
        long ballot = getLatestBallot(R0);

        restartWithEmptyDisk(R2);
        runFor(PROBING_MICROS, ALL_BUT_LIVENESS);
        deliverMessages(Recover.class, R0, acceptor);

        assertThat(listAnsweredBallots(acceptor)).isNotEmpty().doesNotContain(ballot);
        finishRejoins();
    }

    @Test
    void ownerIgnoresRepliesAfterAnIncarnationChanges() {
        proposeWithVotes(R2, R3);
        rebootReplicas(ALL);
        deliverMessages(Recover.class, R0, R1, R2, R3, R4);
        deliverReplies(RecoverOk.class, R0, R1, R2, R3);

        restartWithEmptyDisk(R2);
        runFor(PROBING_MICROS, ALL_BUT_LIVENESS.or(packet -> packet.receiver() == R0));
        // No timer of R0 runs between the new incarnation and the last reply.
        deliverMessages(Probe.class, R2, R0);
        deliverReplies(RecoverOk.class, R0, R4);

        assertThat(listSent(Accept.class, R0)).isEmpty();
        finishRejoins();
    }

    @Test
    void rejoiningAcceptorIgnoresAcceptAfterAnIncarnationChanges() {
        proposeWithVotes(R2, R3);
        rebootReplicas(ALL);
        deliverMessages(Recover.class, R0, R1, R2, R3, R4);
        deliverReplies(RecoverOk.class, R0, R1, R2, R3, R4);
        deliverMessages(Accept.class, R0, R3);
        assertThat(listSent(AcceptOk.class, R3)).isNotEmpty();

        restartWithEmptyDisk(R2);
        runFor(PROBING_MICROS, ALL_BUT_LIVENESS);
        deliverMessages(Accept.class, R0, R4);

        assertThat(listSent(AcceptOk.class, R4)).isEmpty();
        finishRejoins();
    }

    @Test
    void probeRoundOfAllReplicasNeedsEqualIncarnations() {
        cluster.replicas.forEach(ScriptedReplica::cutPower);
        cluster.replicas.forEach(ScriptedReplica::startProcess);
        runFor(PROBING_MICROS, packet -> isProbeReplyToIncarnation(packet, 1));
        deliverReplies(ProbeReply.class, R0, R1, R2, R3);
        dropHeldMessages();

        restartWithEmptyDisk(R4);
        runFor(PROBING_MICROS, packet -> isProbeReplyToIncarnation(packet, packet.receiver() == R4 ? 2 : 1));
        deliverReplies(ProbeReply.class, R0, R4);
        assertThat(getReplica(R0).marker)
                .as("marker, written when the round ends")
                .isNull();

        deliverReplies(ProbeReply.class, R0, R1, R2, R3);
        assertThat(getReplica(R0).marker).isNotNull();
        finishRejoins();
    }

    /** Until R4 has a new incarnation, nothing shows whether its disk loss preceded the other replies. */
    @Test
    void probeRoundOfAllReplicasNeedsEveryNewIncarnation() {
        Predicate<Packet> isReplyToR4 = packet -> packet.hasType(ProbeReply.class) && packet.receiver() == R4;
        cluster.addDropRule(isReplyToR4);

        rebootReplicas(ALL);

        assertThat(cluster.replicas).allMatch(replica -> replica.marker == null, "has no marker");
        cluster.clearDropRules();
        finishRejoins();
    }

    @Test
    void rolledBackOwnerCannotUseABallotNumberTwice() {
        proposeWithVotes(R2, R3);
        DiskImage image = getReplica(R0).captureDisk();
        rebootReplicas(ALL);
        long ballot = getLatestBallot(R0);
        deliverMessages(Recover.class, R0, R4);
        assertThat(listAnsweredBallots(R4)).containsOnly(ballot);
        dropHeldMessages();
        cluster.sentPackets.clear();

        getReplica(R0).restoreDisk(image);
        rebootReplicas(R0);
        assertThat(getLatestBallot(R0)).isEqualTo(ballot);
        deliverMessages(Recover.class, R0, R4);
        assertThat(listAnsweredBallots(R4)).isEmpty();

        deliverReplies(Promise.class, R0, R4);
        runTimers(R0);
        assertThat(getLatestBallot(R0)).as("ballot after the rejection").isGreaterThan(ballot);
        finishRejoins();
    }

    @ParameterizedTest(name = "lower unanimous ballot promised: {0}")
    @ValueSource(booleans = {false, true})
    void rejoiningAcceptorIgnoresLateAcceptBelowAForgottenPromise(boolean hasPromised) {
        Proposed x = proposeWithVotes(R3);
        collectPromises(R3, x, R0, R4);
        collectValidations(R3, R0, R4);
        long lateBallot = listSent(Accept.class, R3).getLast().ballot();
        collectPromises(R4, x, R0, R1);
        collectNopAccepts(R4, R0, R1);
        assertNop(x);

        getReplica(R0).eraseDisk();
        getReplica(R1).eraseDisk();
        rebootReplicas(R0, R1, R2);
        if (hasPromised) {
            deliverMessages(Recover.class, R2, R0, R1);
            assertThat(listAnsweredBallots(R0).getLast())
                    .isEqualTo(getLatestBallot(R2))
                    .isLessThan(lateBallot);
        }
        deliverMessages(Accept.class, R3, R0, R1);

        // With R3, these two would commit an instance that is Nop.
        assertThat(listSent(AcceptOk.class, R0)).isEmpty();
        assertThat(listSent(AcceptOk.class, R1)).isEmpty();
        finishRejoins();
    }

    /** The third replica gets its limit from peers that are still learning, so only the ballot can count the losses. */
    @Test
    void decidesNothingAfterThreeSuccessiveDiskLosses() {
        Proposed x = proposeWithVotes(R0, R2);
        for (int replica : new int[] {R0, R1, R2}) {
            restartWithEmptyDisk(replica);
            runFor(PROBING_MICROS, ALL_BUT_LIVENESS);
        }
        dropHeldMessages();

        runFor(8 * SECOND);

        assertThat(listAnsweredBallots(R2)).isNotEmpty();
        assertUndecided(x);
    }

    @Test
    void rebootedCoordinatorCountsAsCurrentIfTwoOtherDisksAreLost() {
        Proposed x = proposeWithVotes(R2);
        getReplica(R3).eraseDisk();
        getReplica(R4).eraseDisk();

        rebootReplicas(ALL);
        finishRejoins();

        assertBranchTaken(R0, RecoveryBranch.COORDINATOR_IN_QUORUM);
        assertNop(x);
    }

    /** Each empty disk belongs to the coordinator of one instance, which cannot have had a matching vote on the other. */
    @Test
    void servesIfBothConflictingCoordinatorsHaveEmptyDisks() {
        Proposed y = propose(R3, "y", KEY);
        deliverPreAccept(y, R4);
        proposeWithVotes(R2);
        getReplica(R1).eraseDisk();
        getReplica(R3).eraseDisk();

        rebootReplicas(ALL);
        finishRejoins();

        assertBranchTaken(R0, RecoveryBranch.TOO_FEW_FORGOTTEN_MATCHES);
    }

    /** Only R0 starts unanimous ballots, and the ordinary ballot of R3 has lost its quorum (seed 6011518). */
    @ParameterizedTest(name = "own ballot preempted: {0}")
    @ValueSource(booleans = {false, true})
    void finishedSlowSyncDoesNotDelayUnanimousBallot(boolean isPreempted) {
        getReplica(R0).isDiskStalled = true;
        Proposed x = proposeWithVotes(R0, R2);
        runFor(4 * SECOND, ALL_BUT_LIVENESS);
        if (isPreempted) {
            getReplica(R0).runStep(core -> core.startRecovery(R1, x.getTimestamp()));
        }
        startBallot(R3, R1, x.getTimestamp());
        startBallot(R3, R1, x.getTimestamp());
        deliverMessages(Recover.class, R3, R0);
        getReplica(R0).isDiskStalled = false;

        rebootReplicas(R1, R2, R4);

        finishRejoins();
    }

    /** The coordinator receives none of the votes. */
    private Proposed proposeWithVotes(int... acceptors) {
        Proposed instance = propose(R1, "x", KEY);
        deliverPreAccept(instance, acceptors);
        dropHeldMessages();
        return instance;
    }

    /** Runs until unanimous ballots have started, and holds their messages. */
    private void rebootReplicas(int... replicas) {
        for (int replica : replicas) {
            getReplica(replica).cutPower();
            getReplica(replica).startProcess();
        }
        runFor(PROBING_MICROS, ALL_BUT_LIVENESS);
    }

    private void finishRejoins() {
        dropHeldMessages();
        runUntilServing(ALL);
        settleCluster();
    }

    private long getLatestBallot(int owner) {
        return listSent(Recover.class, owner).stream()
                .filter(recover -> recover.coordinator() == R1 && recover.incarnations() != null)
                .toList()
                .getLast()
                .ballot();
    }

    private List<Long> listAnsweredBallots(int acceptor) {
        return listSent(RecoverOk.class, acceptor).stream()
                .filter(reply -> reply.coordinator() == R1)
                .map(RecoverOk::ballot)
                .toList();
    }

    private static boolean isProbeReplyToIncarnation(Packet packet, long incarnation) {
        return packet.message() instanceof ProbeReply reply
                && reply.incarnations().get(packet.receiver()) == incarnation;
    }
}
