package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.testing.Request;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three replicas are up, and the clocks of R2 set cluster time back. */
@Tag("slow")
class SlowClockTest extends ClockScenario {
    private static final int[] LIVE = {R0, R1, R2};

    @ParameterizedTest(name = "frozen for {0} ms, a fourth replica starts: {1}")
    @CsvSource({"1000, false", "1000, true", "5000, false", "5000, true", "20000, false", "20000, true"})
    void timeReturnsOnceMajorityOfClocksConfirmsIt(long frozenMillis, boolean startsFourthReplica) {
        startThreeReplicas();
        freezeReplica(frozenMillis * MILLISECOND);
        runFor(6 * SECOND);

        if (startsFourthReplica) {
            startProcesses(R3);
        } else {
            setClockOffsets(0, R2);
        }
        runFor(3 * SECOND);
        requireProgressAtTrueTime(LIVE);
        assertThat(getNotices(R0)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "journal/frozen-replica-sets-cluster-time-back.md", withExceptions = AssertionError.class)
    void timeReturnsAfterBothCorrectReplicasHaveRestarted() {
        startThreeReplicas();
        freezeReplica(20 * SECOND);
        runFor(6 * SECOND);
        startProcesses(R0, R1);
        runFor(3 * SECOND);

        setClockOffsets(0, R2);
        startProcesses(R3, R4);
        runFor(6 * SECOND);

        requireProgressAtTrueTime(ALL);
    }

    @Test
    void stepOfAllClocksRestoresNoJumpedTime() {
        startThreeReplicas();
        for (int replica : new int[] {R0, R1}) {
            getReplica(replica).monotonicOffsetMicros = 20 * SECOND;
            setClockOffsets(20 * SECOND, replica);
        }
        runFor(3 * SECOND);
        for (int replica : new int[] {R2, R0, R1}) {
            getReplica(replica).clockOffsetMicros += HOUR;
            runFor(SECOND);
        }

        requireProgressAtTrueTime(LIVE);
    }

    @Test
    void stepOfAllClocksRestoresNoPartOfJumpedTimeWhileTimeIsBehind() {
        startWideAreaCluster();
        suspendMachines(3 * SECOND, ALL);
        setClockOffsets(-3 * SECOND, R2);
        runFor(2 * SECOND);
        getReplica(R4).monotonicOffsetMicros += DAY;
        runFor(3 * SECOND);
        crashReplicas(R1);
        setClockOffsets(3 * SECOND, R0, R1, R3, R4);

        for (int step = 0; step < 100; step++) {
            runFor(30 * MILLISECOND);
            assertThat(getTimeError(R4)).isLessThanOrEqualTo(MAX_ERROR);
        }
    }

    /** An earlier start would shorten the hold when cluster time steps forward. */
    @ParameterizedTest(name = "slow by {0} ms, frozen: {1}")
    @CsvSource({"1000, false", "3000, false", "9000, false", "1000, true", "3000, true", "9000, true"})
    void noHoldStartsBeforeItsRequest(long errorMillis, boolean isFrozen) {
        startThreeReplicas();
        if (isFrozen) {
            freezeReplica(errorMillis * MILLISECOND);
        } else {
            crashReplicas(R2);
            runFor(10 * SECOND);
            setClockOffsets(-errorMillis * MILLISECOND, R2);
            startProcesses(R2);
        }
        assertNoEarlyStarts();
    }

    @ParameterizedTest(name = "another clock is fast by {0} s")
    @ValueSource(longs = {0, 120})
    void oldRequestIdStartsNoHoldBeforeItsSubmission(long leadSeconds) {
        startThreeReplicas();
        setClockOffsets(leadSeconds * SECOND, R1);
        crashReplicas(R2);
        runFor(10 * SECOND);
        setClockOffsets(-9 * SECOND, R2);
        startProcesses(R2);
        runFor(5 * SECOND);

        assertExecutionFromSubmission(R0, new Request("retry", cluster.getTime() - 4 * SECOND, 0, KEY));
        assertExecutionFromSubmission(R0, new Request("late retry", cluster.getTime() - 20 * SECOND, 0, KEY));
    }

    @ParameterizedTest(name = "frozen for {0} ms, the others crash: {1}")
    @CsvSource({"500, false", "3000, false", "500, true", "3000, true"})
    void replicaFrozenAmongFiveStartsNoHoldBeforeItsRequest(long frozenMillis, boolean crashesOthers) {
        startWideAreaCluster();
        if (crashesOthers) {
            crashReplicas(R3, R4);
        }
        freezeReplica(frozenMillis * MILLISECOND);
        assertNoEarlyStarts();
    }

    @Test
    void servesFastClientBesideFastClock() {
        startThreeReplicas();
        setClockOffsets(HOUR, R2);
        runFor(SECOND);
        List<Attempt> attempts = cluster.submitRequests(
                R0,
                List.of(
                        createRequest("first", KEY),
                        new Request("ahead", cluster.getTime() + 2 * SECOND, 0, KEY),
                        new Request("invalid", cluster.getTime() + HOUR, 0, KEY),
                        createRequest("last", KEY)));
        runFor(2 * SECOND);
        assertThat(attempts)
                .extracting(attempt -> attempt.outcome)
                .containsExactly(Outcome.EXECUTED, Outcome.EXECUTED, Outcome.REQUEST_ID_IN_FUTURE, Outcome.EXECUTED);
    }

    @ParameterizedTest(name = "all clocks have stepped by {0} s")
    @ValueSource(longs = {0, 5})
    void servesFastClientWhileTimeCannotStepForward(long stepSeconds) {
        startThreeReplicas();
        setClockOffsets(stepSeconds * SECOND, ALL);
        runFor(3 * SECOND);

        Attempt attempt = submitRequest(R0, new Request("ahead", cluster.getTime() + 5 * SECOND, 0, KEY));
        runUntil(attempt::isAcknowledged);
    }

    @ParameterizedTest(name = "by {0} ms")
    @ValueSource(longs = {150, 240, 260})
    void smallStepOfAllClocksRefusesNothingOverShortRoundTrips(long stepMillis) {
        startCluster();
        runFor(2 * SECOND);
        setClockOffsets(stepMillis * MILLISECOND, ALL);

        for (int second = 0; second < 20; second++) {
            var request = new Request("at" + second, cluster.getTime() + stepMillis * MILLISECOND, 0, KEY);
            Attempt attempt = submitRequest(R0, request);
            runFor(SECOND);
            assertThat(attempt.outcome).isEqualTo(Outcome.EXECUTED);
        }
    }

    @Test
    void replicasThatStartBesideFrozenOneStartNoHoldBeforeItsRequest() {
        startThreeReplicas();
        partitionReplicas(R0, R1);
        freezeReplica(8 * SECOND);
        setClockOffsets(0, R2);
        startProcesses(R3, R4);
        runFor(6 * SECOND);

        assertExecutionFromSubmission(R3, createRequest("new", KEY));
        assertExecutionFromSubmission(R3, new Request("retry", cluster.getTime() - 20 * SECOND, 0, KEY));
    }

    @Test
    void replicaThatResumesFromFreezeStartsNoRetryBeforeItsSubmission() {
        startThreeReplicas();
        freezeReplica(8 * SECOND);

        assertExecutionFromSubmission(R2, new Request("retry", cluster.getTime() - 20 * SECOND, 0, KEY));
    }

    @Test
    void threeReplicasExecuteCommandsBesideOneSlowClock() {
        startThreeReplicas();
        crashReplicas(R2);
        runFor(10 * SECOND);
        setClockOffsets(-3 * SECOND, R2);
        startProcesses(R2);
        runFor(5 * SECOND);

        assertExecutionFromSubmission(R0, createRequest("new", KEY));
        assertExecutionFromSubmission(R0, new Request("retry", cluster.getTime() - 20 * SECOND, 0, KEY));
    }

    /** A clock before the stored time is wrong, so at most one of the other two is ahead. */
    @ParameterizedTest(name = "{0} keep running, outage of {1} ms, slow by {2} ms")
    @CsvSource({"2, 1500, 4000", "2, 2000, 5000", "2, 5000, 9000", "2, 20000, 40000", "1, 1500, 4000", "1, 5000, 9000"})
    void startWithClockBeforeStoredTimeSetsNoRunningTimeBack(int runningCount, long outageMillis, long errorMillis) {
        startThreeReplicas();
        int[] starting = Arrays.copyOfRange(LIVE, runningCount, LIVE.length);
        crashReplicas(starting);
        runFor(outageMillis * MILLISECOND);
        setClockOffsets(-errorMillis * MILLISECOND, R2);
        startProcesses(starting);

        for (int step = 0; step < 100; step++) {
            runFor(30 * MILLISECOND);
            assertThat(getTimeError(R0)).isBetween(-MAX_ERROR, MAX_ERROR);
        }
        requireProgressAtTrueTime(LIVE);
    }

    /** No wall clock is near cluster time, so only the stored time shows which of the running times is wrong. */
    @ParameterizedTest(name = "suspended for {0} ms")
    @ValueSource(longs = {1000, 1500, 1900})
    void resumedReplicaSetsNoTimeBackBeforeStoredTime(long suspendedMillis) {
        startWideAreaCluster();
        setClockOffsets(-HOUR, ALL);
        runFor(2 * SECOND);
        suspendMachines(suspendedMillis * MILLISECOND, R2);
        crashReplicas(R3, R4);
        cluster.addDropRule(packet -> packet.sender() == R2);
        runFor(100 * MILLISECOND);
        cluster.clearDropRules();

        for (int step = 0; step < 100; step++) {
            runFor(30 * MILLISECOND);
            assertThat(getTimeError(R0)).isBetween(-2 * MAX_ERROR, MAX_ERROR);
        }
        requireProgress(LIVE);
    }

    /** Time continues from the stored time, so the timestamps that R0 has given up since then must pass again. */
    @ParameterizedTest(name = "R0 restarts: {0}, slow by {1} s")
    @CsvSource({"false, 6", "true, 9"})
    void quorumServesAfterStepBackToStoredTime(boolean restartsAll, long errorSeconds) {
        startThreeReplicas();
        crashReplicas(R1);
        // R2 stores the limits that R0 requests until its time is no longer synchronized.
        runFor(2 * SECOND);
        crashReplicas(R2);
        runFor(SECOND);
        // R1 confirms them, but no majority is in contact that could advance the stored time.
        setClockOffsets(-errorSeconds * SECOND, R1);
        startProcesses(R1);
        runFor(3 * SECOND);
        startProcesses(restartsAll ? LIVE : new int[] {R1, R2});

        requireProgress(LIVE);
        assertThat(getTimeError(R0)).isLessThan(-4 * SECOND);
    }

    /** The slowest of the schedules in journal/used-timestamps-ahead-of-cluster-time.md. */
    @Test
    void quorumServesAfterRestartWithOpenInstanceAndSlowClock() {
        startThreeReplicas();
        cluster.addDropRule(ALL_BUT_LIVENESS);
        partitionReplicas(R2);
        submitRequest(R0, createRequest("open", KEY));
        runFor(1300 * MILLISECOND);
        crashReplicas(LIVE);
        cluster.clearDropRules();

        setClockOffsets(-6 * SECOND, R1);
        startProcesses(LIVE);

        requireProgress(LIVE);
    }

    @ParameterizedTest(name = "the running replica crashes: {0}")
    @ValueSource(booleans = {false, true})
    void replicaThatStartsWithSlowClockTakesRunningTimeOnceMajorityConfirmsIt(boolean crashesRunningReplica) {
        startThreeReplicas();
        crashReplicas(R1, R2);
        runFor(5 * SECOND);
        setClockOffsets(-1500 * MILLISECOND, R2);
        cluster.addDropRule(packet -> packet.sender() != R2 && packet.receiver() != R2);
        startProcesses(R1, R2);
        runFor(3 * SECOND);
        assertThat(listSent(Heartbeat.class, R2).getLast().clock().isEstablished())
                .isTrue();
        assertThat(getTimeError(R2)).isLessThan(-SECOND);

        if (crashesRunningReplica) {
            crashReplicas(R0);
            runFor(SECOND);
        }
        cluster.clearDropRules();
        startProcesses(R3, R4);
        runFor(3 * SECOND);
        assertThat(getTimeError(R2)).isBetween(-MAX_ERROR, MAX_ERROR);
        requireProgressAtTrueTime(R1, R2, R3, R4);
    }

    /** Submits requests before and after the wall clock of R2 is corrected. */
    private void assertNoEarlyStarts() {
        Map<Request, Long> submissionTimes = submitRequestsFor(5 * SECOND);
        setClockOffsets(0, R2);
        submissionTimes.putAll(submitRequestsFor(2 * SECOND));
        requireProgress(LIVE);

        submissionTimes.keySet().removeIf(request -> !hasExecuted(R0, request));
        assertThat(submissionTimes).as("executed requests").hasSizeGreaterThan(100);
        submissionTimes.forEach((request, submittedAt) -> assertNoStartBeforeSubmission(R0, request, submittedAt));
        requireProgressAtTrueTime(LIVE);
    }

    /**
     * Submits a request with its own key to each live replica every 50 ms, and returns the submission times. The IDs are old,
     * since a current one is a lower bound of the start whatever the clocks show.
     */
    private Map<Request, Long> submitRequestsFor(long durationMicros) {
        Map<Request, Long> submissionTimes = new LinkedHashMap<>();
        for (long elapsedMicros = 0; elapsedMicros < durationMicros; elapsedMicros += 50 * MILLISECOND) {
            for (int replica : LIVE) {
                long now = cluster.getTime();
                var request = new Request(replica + "@" + now, now - 20 * SECOND, 0, now + replica);
                submitRequest(replica, request);
                submissionTimes.put(request, now);
            }
            runFor(50 * MILLISECOND);
        }
        return submissionTimes;
    }
}
