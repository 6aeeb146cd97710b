package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.LimitReport;
import io.seatlog.core.message.Message.MembershipState;
import io.seatlog.core.message.Message.ProbeReply;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.ReplicaCore;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas whose disks are empty, rolled back or foreign. */
@Tag("slow")
class RejoinTest extends Scenario {
    @Test
    void takesNoPartInRecoveryWithEmptyDisk() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        dropHeldMessages();
        partitionReplicas(R0, R1);
        restartWithEmptyDisk(R2);

        startBallot(R3, R0, x.getTimestamp());
        deliverMessages(Recover.class, R3, R2, R4);
        deliverReplies(RecoverOk.class, R3, R4);
        runFor(6 * SECOND);
        assertThat(listSent(RecoverOk.class, R2)).isEmpty();
        assertThat(getReplica(R2).getState()).isEqualTo(LogStatus.State.REJOINING);

        cluster.clearDropRules();
        runUntilServing(R2);
        settleCluster();
        assertThat(hasExecuted(R2, x.attempt().request)).isTrue();
    }

    @ParameterizedTest(name = "restart while rejoining: {0}")
    @ValueSource(booleans = {false, true})
    void votesOnlyOneStalenessBoundAboveItsOldLimit(boolean isRestarted) {
        startCluster(new Settings().enableEagerCompaction());
        runFor(100 * MILLISECOND);
        long firstSafeTimestamp = findRequestedLimit(R2) + Proposal.STALENESS_BOUND_MICROS;
        restartWithEmptyDisk(R2);
        cluster.sentPackets.clear();

        for (int round = 0; round < 120; round++) {
            submitRequest(R0, createRequest("x" + round, KEY));
            runFor(50 * MILLISECOND);
            if (isRestarted && round == 20) {
                getReplica(R2).startProcess();
            }
        }
        assertThat(listSent(Vote.class, R2))
                .isNotEmpty()
                .allMatch(vote -> vote.id().timestamp() > firstSafeTimestamp);
        settleCluster();
    }

    @Test
    void rejectsLateAcceptNopAfterForgettingHigherPromise() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        dropHeldMessages();
        long oldBallot = startBallot(R1, R0, x.getTimestamp());
        deliverMessages(Recover.class, R1, R2, R3);
        deliverReplies(RecoverOk.class, R1, R2, R3);
        Packet lateAccept = cluster.heldPackets.stream()
                .filter(packet -> packet.receiver() == R3 && packet.hasType(AcceptNop.class))
                .findFirst()
                .orElseThrow();
        dropHeldMessages();
        // The higher ballot may choose another value, so R3 must never accept in the old one.
        collectPromises(R4, x, R0, R3);
        restartWithEmptyDisk(R3);
        runUntilServing(R3);
        cluster.sentPackets.clear();

        cluster.heldPackets.add(lateAccept);
        deliverMessages(AcceptNop.class, R1, R3);

        assertThat(listSent(AcceptNopOk.class, R3))
                .noneMatch(ok -> ok.ballot() == oldBallot && !ok.intervals().isEmpty());
        settleCluster();
    }

    @Test
    void takesNoLimitFromAnotherReplicaWithEmptyDisk() {
        startCluster();
        partitionReplicas(R2);
        restartWithEmptyDisk(R0);
        restartWithEmptyDisk(R1);

        // R3 and R4 may both have missed R0's last limit.
        runFor(SECOND);
        assertThat(getReplica(R0).listRecords(MembershipState.class))
                .allMatch(state ->
                        state.incarnations().get(R0) == 0 && state.limits().get(R0) == 0);
        cluster.clearDropRules();
        runUntilServing(R0, R1);
        settleCluster();
    }

    @Test
    void announcesNothingBelowItsRejoinPoint() {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        runFor(100 * MILLISECOND);
        Proposed x = propose(R0, "x", KEY);
        collectAccepts(R0, R1, R2);
        dropHeldMessages();
        long rejoinPoint = findRequestedLimit(R0) + Proposal.STALENESS_BOUND_MICROS;
        restartWithEmptyDisk(R0);
        cluster.sentPackets.clear();

        runUntilServing(R0);
        settleCluster();
        assertThat(listSent(Heartbeat.class, R0).stream()
                        .map(Heartbeat::announcement)
                        .filter(Objects::nonNull))
                .isNotEmpty()
                .allMatch(announcement ->
                        announcement.unused().after() >= rejoinPoint && announcement.leaseFrom() >= rejoinPoint);
        assertThat(hasExecuted(R3, x.attempt().request)).isTrue();
    }

    @Test
    void ignoresMessagesOfSupersededIncarnation() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        collectVotes(x, R1);
        deliverPreAccept(x, R2);
        restartWithEmptyDisk(R2);
        runUntil(
                () -> getReplica(R0)
                                .listRecords(MembershipState.class)
                                .getLast()
                                .incarnations()
                                .get(R2)
                        > 0,
                ALL_BUT_LIVENESS);

        deliverReplies(Vote.class, R0, R2);
        assertUndecided(x);
        runUntilServing(R2);
        settleCluster();
    }

    @Test
    void rejoinsWhenPeerHasSeenLaterLogPosition() {
        startCluster();
        ScriptedReplica.DiskImage image = getReplica(R2).captureDisk();
        LogPosition marker = getReplica(R2).marker;
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        dropHeldMessages();
        getReplica(R2).restoreDisk(image);
        // The machine is restored with its memory, so only a peer can expose the rollback.
        getReplica(R2).marker = marker;

        restartReplicas(R2);
        assertThat(getReplica(R2).getState()).isEqualTo(LogStatus.State.REJOINING);
        Proposed y = propose(R4, "y", KEY);
        deliverPreAccept(y, R2);
        assertThat(findVote(R2, y)).isNull();
        runUntilServing(R2);
        settleCluster();
    }

    @Test
    void rejectsLogOfAnotherReplicaOrConfiguration() {
        startCluster();
        var core = new ReplicaCore(getReplica(R1).config, null, 1);

        assertThatIllegalStateException()
                .isThrownBy(
                        () -> core.replayRecord(getReplica(R0).log.getFirst().envelope()))
                .withMessageContaining("its identity is 1000, expected 1001");
    }

    @Test
    void acknowledgesNothingInMinorityEvenAfterRestart() {
        startCluster();
        partitionReplicas(R0, R1);
        List<Attempt> attempts = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            attempts.add(submitRequest(R0, createRequest("x" + round, KEY)));
            runFor(100 * MILLISECOND);
            if (round == 35) {
                getReplica(R0).startProcess();
            }
        }

        assertThat(attempts)
                .extracting(attempt -> attempt.outcome)
                .containsOnly(Outcome.OUTCOME_UNKNOWN, Outcome.NO_QUORUM);
        settleCluster();
    }

    /** Only R1 and R2 store the last limit of R0, and all three lose their disks, at most two at a time. */
    @Test
    void limitSurvivesSuccessiveDiskLossesOfAllReplicasThatStoredIt() {
        startCluster();
        cluster.addDropRule(packet -> packet.sender() == R0 && packet.receiver() >= R3);
        runFor(5 * SECOND);
        long limit = findRequestedLimit(R0);
        runFor(10 * MILLISECOND);
        crashReplicas(R0);
        cluster.clearDropRules();
        for (int replica : new int[] {R1, R2}) {
            restartWithEmptyDisk(replica);
            runUntilServing(replica);
        }
        cluster.sentPackets.clear();

        restartWithEmptyDisk(R0);
        runUntilServing(R0);

        assertThat(listSent(ProbeReply.class, R2))
                .isNotEmpty()
                .allMatch(reply -> reply.limits().limits().get(R0) >= limit);
        settleCluster();
    }

    /** The replies report a limit that slow syncs have extended. */
    @Test
    void waitsForItsOwnExtendedLimit() {
        startCluster();
        runFor(100 * MILLISECOND);
        long limit = findRequestedLimit(R2) + 4 * SECOND;
        var limits = TimestampVector.create(cluster.replicas.size(), replica -> replica == R2 ? limit : 0);
        cluster.setRewriteRule(packet -> {
            if (!(packet.message() instanceof ProbeReply reply)) {
                return packet;
            }
            LimitReport report = reply.limits();
            var extendedReport = new LimitReport(
                    report.limits().union(limits),
                    report.inheritedLimit(),
                    report.usedThrough(),
                    report.receiverDecidedThrough(),
                    report.storedTime());
            var extendedReply = new ProbeReply(
                    reply.nonce(),
                    reply.diskState(),
                    reply.hasIncarnation(),
                    reply.isVerified(),
                    reply.position(),
                    extendedReport,
                    reply.incarnations());
            return new Packet(
                    packet.sender(), packet.receiver(), packet.incarnation(), packet.position(), extendedReply);
        });

        restartWithEmptyDisk(R2);
        runFor(5 * SECOND);
        runUntilServing(R2);

        assertThat(getReplica(R2).listRecords(MembershipState.class).getLast().rejoinThrough())
                .isGreaterThanOrEqualTo(limit + Proposal.STALENESS_BOUND_MICROS);
    }

    private long findRequestedLimit(int replica) {
        return listSent(Heartbeat.class, replica).getLast().requestedLimit();
    }
}
