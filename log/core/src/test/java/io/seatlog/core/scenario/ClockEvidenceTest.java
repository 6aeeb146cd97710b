package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.core.model.Lookahead;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cluster time moves forward only to a time that a correct clock has reached. */
@Tag("slow")
class ClockEvidenceTest extends ClockScenario {
    @ParameterizedTest(name = "lead {0} s, {1} fast clocks, corrected before the stop: {2}")
    @CsvSource({"25, 1, true", "25, 2, true", "25, 1, false", "25, 2, false", "600, 1, true", "600, 2, true"})
    void fastMinorityAddsNothingToLeadOfStoredTime(long leadSeconds, int fastCount, boolean isCorrectedBeforeStop) {
        long lead = leadSeconds * SECOND;
        startCluster(new Settings(), lead, lead, lead, lead, lead);
        cluster.enableLatency();
        setClockOffsets(isCorrectedBeforeStop ? 0 : lead, ALL);
        runFor(2 * SECOND);

        // The second start must still know the lead, although no majority of the clocks has shown it since the first.
        for (int start = 0; start < 2; start++) {
            crashReplicas(ALL);
            setClockOffsets(0, ALL);
            setClockOffsets(HOUR, IntStream.range(0, fastCount).toArray());
            restartAfterDowntime(SECOND, R0, R1, R2);
            runFor(3 * SECOND);
            assertTimeErrors(lead - 6 * SECOND, lead, R0, R1, R2);
        }
    }

    /** The two corrected clocks are so far before the stored time that they count as reset. */
    @Test
    @ExpectedToFail(value = "journal/minority-of-clocks-sets-cluster-time.md", withExceptions = AssertionError.class)
    void fastClockAddsNothingToLongLeadThatIsCorrectedDuringTheDowntime() {
        fastMinorityAddsNothingToLeadOfStoredTime(600, 1, /* isCorrectedBeforeStop= */ false);
    }

    @Test
    void replicaThatMissedCorrectionOfClocksFollowsNoFastClock() {
        long lead = 600 * SECOND;
        startCluster(new Settings(), lead, lead, lead, lead, lead);
        cluster.enableLatency();
        runFor(SECOND);
        crashReplicas(R0);
        setClockOffsets(0, ALL);
        runFor(2 * SECOND);

        setClockOffsets(HOUR, R0);
        restartAfterDowntime(SECOND, R0, R1, R2);
        runFor(3 * SECOND);
        assertTimeErrors(lead - 3 * SECOND, lead, R0, R1, R2);
    }

    @ParameterizedTest(name = "{0} run with both clocks {2} ms ahead, and {1} start")
    @CsvSource({"1, 2, 3600000", "2, 1, 3600000", "2, 2, 3600000", "1, 2, 1500", "1, 4, 1500", "2, 3, 1500"})
    void runningMinorityWithBothClocksAheadSetsNoTime(int runningCount, int startingCount, long errorMillis) {
        startWideAreaCluster();
        crashReplicas(IntStream.range(runningCount, ALL.length).toArray());
        runFor(5 * SECOND);
        for (int replica = 0; replica < runningCount; replica++) {
            getReplica(replica).monotonicOffsetMicros = errorMillis * MILLISECOND;
            setClockOffsets(errorMillis * MILLISECOND, replica);
        }
        int[] live = IntStream.range(0, runningCount + startingCount).toArray();
        startProcesses(Arrays.copyOfRange(live, runningCount, live.length));
        runFor(2 * SECOND);

        assertTimeErrors(-2 * MAX_ERROR, MAX_ERROR, live);
        requireProgress(live);
    }

    @ParameterizedTest(name = "the third clock starts {0} ms ahead")
    @ValueSource(longs = {400, 3_600_000})
    void stepOfAllClocksMovesNoProvisionalTime(long errorMillis) {
        startWideAreaCluster();
        setClockOffsets(errorMillis * MILLISECOND, R2);
        restartAfterDowntime(10 * SECOND, R0, R1, R2);
        runFor(2 * SECOND);
        assertThat(getNotices(R0)).contains("provisional");

        for (int replica : new int[] {R0, R1, R2}) {
            getReplica(replica).clockOffsetMicros += DAY;
            runFor(SECOND);
        }
        requireProgressAtTrueTime(R0, R1, R2);
    }

    @Test
    void fourReplicasServeWithOneResetAndOneSlowClock() {
        startWideAreaCluster();
        setClockOffsets(-365 * DAY, R0);
        setClockOffsets(-HOUR, R1);
        restartAfterDowntime(2 * HOUR, R0, R1, R2, R3);

        requireProgressAtTrueTime(R0, R1, R2, R3);
    }

    /** Without lookahead, no other replica's timestamps hold the command back. */
    @ParameterizedTest(name = "jump of {0} ms")
    @ValueSource(longs = {500, 2_000})
    void commandOfReplicaWithJumpedMonotonicClockWaitsForItsTimestamp(long jumpMillis) {
        startCluster(new Settings().setLookahead(Lookahead.OFF));
        runFor(4 * SECOND);
        getReplica(R0).monotonicOffsetMicros = jumpMillis * MILLISECOND;
        setClockOffsets(jumpMillis * MILLISECOND, R0);
        // The jump looks like a pause, after which the peers are heard before their clocks are sampled.
        Request request = createRequestAtTimeOfR0();
        for (int step = 0; step < 1_000 && !hasExecuted(R0, request); step++) {
            submitRequest(R0, request);
            runFor(5 * MILLISECOND);
        }

        assertNoEarlyExecution(R0);
    }

    @ParameterizedTest(name = "jump of {0} ms")
    @ValueSource(longs = {500, 1_500, 2_500})
    void twoJumpedMonotonicClocksAmongThreeMoveNoTime(long jumpMillis) {
        startWideAreaCluster();
        crashReplicas(R3, R4);
        runFor(3 * SECOND);
        for (int replica : new int[] {R0, R1}) {
            getReplica(replica).monotonicOffsetMicros = jumpMillis * MILLISECOND;
            setClockOffsets(jumpMillis * MILLISECOND, replica);
        }
        runFor(3 * SECOND);

        assertTimeErrors(-2 * MAX_ERROR, 2 * MAX_ERROR, R0, R1, R2);
        requireProgress(R0, R1, R2);
    }

    @Test
    void restartedReplicaWithFastClockExecutesNothingBeforeItsTimestamp() {
        startCluster(new Settings().setLookahead(Lookahead.OFF));
        runFor(4 * SECOND);
        getReplica(R0).monotonicOffsetMicros = 500 * MILLISECOND;
        Request request = createRequestAtTimeOfR0();
        submitRequest(R0, request);
        runFor(100 * MILLISECOND);
        setClockOffsets(HOUR, R1);
        startProcesses(R1);
        runUntil(() -> hasExecuted(R1, request));

        assertNoEarlyExecution(R1);
    }

    @Test
    void jumpAfterRestartWithoutPeersExecutesNothingBeforeItsTimestamp() {
        startCluster(new Settings().setLookahead(Lookahead.OFF));
        runFor(4 * SECOND);
        getReplica(R0).monotonicOffsetMicros = 500 * MILLISECOND;
        Request request = createRequestAtTimeOfR0();
        submitRequest(R0, request);
        runFor(100 * MILLISECOND);
        partitionReplicas(R1);
        startProcesses(R1);
        runFor(50 * MILLISECOND);
        getReplica(R1).monotonicOffsetMicros = HOUR;
        setClockOffsets(HOUR, R1);

        runUntil(() -> hasExecuted(R1, request));
        assertNoEarlyExecution(R1);
    }

    @Test
    void restartedMajorityWithWrongClocksWaitsForHandshakesOfRunningReplicas() {
        startWideAreaCluster();
        setClockOffsets(HOUR, ALL);
        crashReplicas(R2, R3, R4);
        runFor(3 * SECOND);
        cluster.replicas.forEach(replica -> replica.connectMicros = Timeouts.CONNECT);
        cluster.addDropRule(packet -> (packet.sender() <= R1) != (packet.receiver() <= R1));
        startProcesses(R2, R3, R4);
        runFor(1200 * MILLISECOND);
        cluster.clearDropRules();

        requireProgressAtTrueTime(ALL);
    }

    /** Until the running replicas are heard, the heartbeats of the others carry only their wall clocks. */
    @Test
    void restartedMajorityWithFastClocksExecutesNothingBeforeItHasClusterTime() {
        startCluster(new Settings().setLookahead(Lookahead.OFF));
        runFor(4 * SECOND);
        getReplica(R0).monotonicOffsetMicros = 500 * MILLISECOND;
        Request request = createRequestAtTimeOfR0();
        submitRequest(R0, request);
        runFor(100 * MILLISECOND);
        setClockOffsets(HOUR, ALL);
        cluster.replicas.forEach(replica -> replica.connectMicros = Timeouts.CONNECT);
        partitionReplicas(R0, R1);
        startProcesses(R2, R3, R4);
        runFor(150 * MILLISECOND);
        cluster.clearDropRules();
        runUntil(() -> hasExecuted(R2, request));

        assertNoEarlyExecution(R2);
    }

    /** R0 proposes it at once, before it has corrected its time. */
    private Request createRequestAtTimeOfR0() {
        return new Request("x", cluster.getTime() + getReplica(R0).monotonicOffsetMicros, 0, KEY);
    }

    private void assertNoEarlyExecution(int replica) {
        var executions = getReplica(replica).stateMachine.getHistories().get(KEY);
        assertThat(executions.getFirst().timestamp()).isLessThan(cluster.getTime() + MAX_ERROR);
    }

    private void assertTimeErrors(long minError, long maxError, int... replicas) {
        assertThat(Arrays.stream(replicas).mapToLong(this::getTimeError))
                .allSatisfy(error -> assertThat(error).isBetween(minError, maxError));
    }
}
