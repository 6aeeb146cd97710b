package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.AcceptNop;
import io.seatlog.core.message.Message.InstanceReport;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.message.Message.RecoverOk;
import io.seatlog.core.message.Message.Vote;
import io.seatlog.core.model.DiskState;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a replica sends again, and how much it leaves undecided. */
class RepairTrafficTest extends Scenario {
    private static final int PADDING_BYTES = 60_000;

    /** Own instances stay undecided, although the replicas are in contact. */
    private static boolean isVoteOrRecover(Packet packet) {
        return packet.hasType(Vote.class) || packet.hasType(Recover.class);
    }

    @Test
    void repeatsRequestsOnlyAfterALaterHeartbeatIsEchoed() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        startBallot(R0, R1, x.getTimestamp() + 100 * MILLISECOND);

        runFor(500 * MILLISECOND, packet -> packet.receiver() == R0);

        assertThat(listSent(PreAccept.class, R0)).hasSize(4);
        assertThat(listSent(Recover.class, R0)).hasSize(4);
        settleCluster();
    }

    /** On a link of 1 MB/s, a single batch of these commands would silence its sender for 200 ms. */
    @Test
    void burstAfterLowLoadIsProposedInSmallBatches() {
        startCluster();
        for (int index = 0; index < 50; index++) {
            submitRequest(R0, new Request("burst" + index, cluster.getTime(), 4_000, KEY));
        }
        runFor(100 * MILLISECOND);

        assertThat(listSent(PreAccept.class, R0))
                .isNotEmpty()
                .allMatch(request -> request.proposal().batch().getByteCount() <= 16 << 10);
        settleCluster();
    }

    @Test
    void answerToRecoverOmitsProposalsThatTheRecovererHas() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        Proposed y = propose(R0, "y", KEY);
        deliverPreAccept(x, R1, R2);
        deliverPreAccept(y, R2);

        collectPromises(R1, y, R2, R3);

        assertThat(listSent(RecoverOk.class, R2).getLast().instances())
                .extracting(InstanceReport::proposal)
                .containsExactly(null, y.proposal());
        settleCluster();
    }

    /** An earlier incarnation of R3 may have had the proposal, and used the same ballot. */
    @Test
    void ignoresAnswerThatOmitsAProposalThatTheRecovererLacks() {
        startCluster();
        Proposed x = propose(R0, "x", KEY);
        commitFast(x, R1, R2);
        dropHeldMessages();
        long ballot = startBallot(R3, R0, x.getTimestamp());
        deliverMessages(Recover.class, R3, R4);
        deliverReplies(RecoverOk.class, R3, R4);

        var report = new InstanceReport(x.getId(), null, true, 0, null, null);
        var reply = new RecoverOk(
                R0, ballot, x.getTimestamp(), List.of(report), List.of(), List.of(), null, DiskState.CURRENT);
        cluster.deliverPacket(new Packet(R1, R3, 0, 0, reply));

        assertThat(listSent(AcceptNop.class, R3)).isEmpty();
        settleCluster();
    }

    @Test
    void proposesBoundedBytesAndRefusesTheRestWhileNothingCommits() {
        startCluster();
        List<Attempt> attempts = submitLargeRequests(200, cluster.getTime());

        runFor(1_100 * MILLISECOND, RepairTrafficTest::isVoteOrRecover);

        long proposedCount = listSent(PreAccept.class, R0).stream()
                .distinct()
                .mapToLong(preAccept -> preAccept.proposal().batch().commandCount())
                .sum();
        assertThat(proposedCount * PADDING_BYTES).isBetween(1L << 20, 3L << 20);
        assertThat(attempts.subList((int) proposedCount, attempts.size()))
                .allMatch(attempt -> attempt.outcome == Outcome.OVERLOADED);
        settleCluster();
    }

    /** With the request deadline of 2.5 s, a retry is answered within 4 s. */
    @Test
    void refusesRetryThatHasWaitedForOneAndAHalfSeconds() {
        startCluster();
        Attempt retry = submitLargeRequests(100, cluster.getTime() - 2 * SECOND).getLast();

        runFor(1_400 * MILLISECOND, RepairTrafficTest::isVoteOrRecover);
        assertThat(retry.outcome).isNull();
        runFor(150 * MILLISECOND, RepairTrafficTest::isVoteOrRecover);
        assertThat(retry.outcome).isEqualTo(Outcome.OVERLOADED);
        settleCluster();
    }

    @Test
    void longRouteDeadlineIncludesTheWaitForAdmission() {
        startCluster(new Settings().setAdmissionHeadroom(10));
        cluster.setExtraDelayMicros(160 * MILLISECOND);
        runFor(5 * SECOND);
        List<Attempt> attempts = new ArrayList<>();
        // The first submission overdraws the token bucket, so the second waits.
        for (int commandCount : new int[] {24, 1}) {
            attempts.addAll(cluster.submitRequests(
                    R0,
                    IntStream.range(attempts.size(), attempts.size() + commandCount)
                            .mapToObj(index -> createRequest("x" + index, KEY))
                            .toList()));
        }

        runFor(4_600 * MILLISECOND, RepairTrafficTest::isVoteOrRecover);
        assertThat(attempts).allMatch(attempt -> attempt.outcome == null);
        runFor(250 * MILLISECOND, RepairTrafficTest::isVoteOrRecover);
        assertThat(attempts).allMatch(attempt -> attempt.outcome == Outcome.OUTCOME_UNKNOWN);
        cluster.setExtraDelayMicros(0);
        settleCluster();
    }

    private List<Attempt> submitLargeRequests(int count, long createdMicros) {
        List<Attempt> attempts = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            attempts.add(submitRequest(R0, new Request("x" + index, createdMicros, PADDING_BYTES, OTHER_KEY)));
        }
        return attempts;
    }
}
