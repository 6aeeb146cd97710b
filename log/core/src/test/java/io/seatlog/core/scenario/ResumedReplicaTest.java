package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.model.Lookahead;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The monotonic clock of R2 has stood still, so its clock samples are older than they seem. */
class ResumedReplicaTest extends ClockScenario {
    private static final long FREEZE = 8 * SECOND;

    @ParameterizedTest(name = "first attempt {0} ms after the start of the freeze")
    @ValueSource(longs = {-300, 300, 4_000})
    void retryStartsAtItsSubmission(long offsetMillis) {
        startThreeReplicas();
        var request = new Request("retry", cluster.getTime() + offsetMillis * MILLISECOND, 0, KEY);
        freezeReplica(FREEZE);

        assertExecutionFromSubmission(R2, request);
    }

    @Test
    void retryAfterCurrentRequestInOneBatchStartsAtItsSubmission() {
        startThreeReplicas();
        Request current = createRequest("current", OTHER_KEY);
        var retry = new Request("retry", cluster.getTime() - SECOND, 0, KEY);
        freezeReplica(FREEZE);
        long submittedAt = cluster.getTime();
        cluster.submitRequests(R2, List.of(current, retry));
        runTimers(R2);
        runFor(2 * SECOND);

        assertNoStartBeforeSubmission(R2, retry, submittedAt);
    }

    /** After the short freeze the peers step back to the time of R2. */
    @ParameterizedTest(name = "frozen for {0} ms")
    @ValueSource(longs = {1500, 8000})
    void retryWithCurrentIdStartsNoHoldEarlyAfterQueuedHeartbeats(long frozenMillis) {
        startThreeReplicas();
        Request request = createRequest("retry", KEY);
        cluster.sentPackets.clear();
        freezeReplica(frozenMillis * MILLISECOND);
        listHeartbeatsToR2().forEach(cluster::transmitPacket);
        runFor(130 * MILLISECOND);
        long submittedAt = cluster.getTime();
        Attempt attempt = submitRequest(R2, request);
        runFor(2 * SECOND);

        assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);
        assertNoStartBeforeSubmission(R2, request, submittedAt);
    }

    /** Each peer's first heartbeat from the freeze arrives 110 ms after the retry, and shows no standstill. */
    @Test
    void delayedHeartbeatsFromFreezeReleaseNoRetry() {
        startThreeReplicas();
        var request = new Request("retry", cluster.getTime() - SECOND, 0, KEY);
        cluster.sentPackets.clear();
        cluster.addDropRule(packet -> packet.receiver() == R2);
        freezeReplica(FREEZE);
        List<Packet> delayedPackets = List.of(findFirstHeartbeatToR2(R0), findFirstHeartbeatToR2(R1));
        long submittedAt = cluster.getTime();
        Attempt attempt = submitRequest(R2, request);
        runFor(110 * MILLISECOND);
        cluster.clearDropRules();
        delayedPackets.forEach(cluster::deliverPacket);
        runTimers(R2);
        runFor(3 * SECOND);

        assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);
        assertNoStartBeforeSubmission(R2, request, submittedAt);
    }

    /** The first heartbeats of each peer echo a time that seems recent, after a delay that seems short. */
    @Test
    void lateHeartbeatsFromBeforeSuspensionMoveNoTimeBack() {
        startWideAreaCluster();
        runFor(SECOND);
        cluster.sentPackets.clear();
        suspendMachines(1700 * MILLISECOND, R2);
        List<Packet> latePackets = listHeartbeatsToR2().subList(0, 4);
        runTimers(R2);
        runUntil(() -> getTimeError(R2) > -2 * MAX_ERROR);
        cluster.addDropRule(packet -> packet.receiver() == R2);
        runFor(300 * MILLISECOND);
        latePackets.forEach(cluster::transmitPacket);
        runFor(200 * MILLISECOND);

        assertThat(getTimeError(R2)).isGreaterThan(-2 * MAX_ERROR);
    }

    @Test
    void retryIsRefusedIfNoMajorityIsHeard() {
        startThreeReplicas();
        crashReplicas(R1);
        runFor(MAX_ERROR);
        Attempt attempt = submitRequest(R2, new Request("retry", cluster.getTime() - SECOND, 0, KEY));
        runFor(2 * SECOND);

        assertThat(attempt.outcome).isEqualTo(Outcome.NO_QUORUM);
    }

    @Test
    void waitingRetryDelaysNoCurrentRequest() {
        startThreeReplicas();
        submitRequest(R2, new Request("retry", cluster.getTime() - SECOND, 0, KEY));

        propose(R2, "current", OTHER_KEY);
        settleCluster();
    }

    /** R2 cannot know of the freeze yet, so the request ID is the only bound on the start. It has no tolerance. */
    @ParameterizedTest(name = "first attempt {0} ms after the start of the freeze")
    @ValueSource(longs = {-240, 0, 120, 240})
    void retryBeforeAnyHeartbeatStartsNoEarlierThanItsRequestId(long offsetMillis) {
        startThreeReplicas();
        long requestMillis = cluster.getTime() / MILLISECOND + offsetMillis;
        var request = new Request("retry", requestMillis * MILLISECOND, 0, KEY);
        freezeReplica(FREEZE);
        Attempt attempt = submitRequest(R2, request);
        runTimers(R2);
        runFor(2 * SECOND);

        assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);
        Long startMicros = getReplica(R2).stateMachine.getStartMicros("retry");
        assertThat(startMicros).isGreaterThanOrEqualTo(requestMillis * MILLISECOND);
        assertThat(List.of(R0, R1))
                .extracting(replica -> getReplica(replica).stateMachine.getStartMicros("retry"))
                .containsOnly(startMicros);
    }

    /** Only a round trip before every proposal could tell them apart. The proposal is its own Accept, so no peer can veto it. */
    @Test
    void retryWithCurrentIdAfterFreezeEqualsFirstAttemptWithoutFreeze() {
        Proposal expected = proposeAfterFreeze(0);
        checkInvariants();

        assertThat(proposeAfterFreeze(FREEZE)).isEqualTo(expected);
    }

    private Proposal proposeAfterFreeze(long frozenMicros) {
        startCluster(new Settings().setLookahead(Lookahead.ON));
        crashReplicas(R3, R4);
        runFor(6 * SECOND);
        Request request = createRequest("x", KEY);
        freezeReplica(frozenMicros);
        Proposal proposal = propose(R2, request).proposal();
        assertThat(listSent(Accept.class, R2).getLast().proposal()).isEqualTo(proposal);
        return proposal;
    }

    private Packet findFirstHeartbeatToR2(int sender) {
        return listHeartbeatsToR2().stream()
                .filter(packet -> packet.sender() == sender)
                .findFirst()
                .orElseThrow();
    }

    private List<Packet> listHeartbeatsToR2() {
        return cluster.sentPackets.stream()
                .filter(packet -> packet.hasType(Heartbeat.class) && packet.receiver() == R2)
                .toList();
    }
}
