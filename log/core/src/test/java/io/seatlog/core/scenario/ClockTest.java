package io.seatlog.core.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.testing.Request;
import io.seatlog.core.testing.Settings;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The timestamps that commands execute with, while wall clocks are wrong. */
@Tag("slow")
class ClockTest extends ClockScenario {
    @ParameterizedTest(name = "R{0} and R{1} are off by {3} h, and R{2} restarts")
    @CsvSource({"2, 4, 3, 1", "2, 3, 3, 1", "1, 3, 0, 1", "0, 1, 0, 1", "3, 4, 4, 1", "2, 4, 3, -1"})
    void twoWrongClocksMoveNoLimitDuringRestart(int firstWrong, int secondWrong, int restarted, long offsetHours) {
        startWideAreaCluster();
        setClockOffsets(offsetHours * HOUR, firstWrong, secondWrong);
        runFor(SECOND);
        startProcesses(restarted);
        runFor(2 * SECOND);
        setClockOffsets(0, ALL);
        assertNoLimitAhead();

        restartWithEmptyDisk(R1);
        runFor(6 * SECOND);
        requireProgressAtTrueTime(ALL);
    }

    @ParameterizedTest(name = "offset {0} h")
    @ValueSource(longs = {1, -1})
    void restartedReplicasTakeTimeOfOnlyRunningOne(long offsetHours) {
        startWideAreaCluster();
        setClockOffsets(offsetHours * HOUR, R0, R1);
        crashReplicas(R1, R2, R3, R4);
        runFor(20 * SECOND);
        startProcesses(R1, R2);

        requireProgressAtTrueTime(R0, R1, R2);
    }

    @ParameterizedTest(name = "{0} clocks step by {1} days")
    @CsvSource({"3, 1", "3, -1", "5, 365", "5, -365"})
    void stepOfMajorityMovesNoTimestamp(int wrongCount, long offsetDays) {
        startWideAreaCluster();
        setClockOffsets(offsetDays * DAY, IntStream.range(0, wrongCount).toArray());
        runFor(SECOND);
        requireProgressAtTrueTime(ALL);
        startProcesses(R1);
        requireProgressAtTrueTime(ALL);

        setClockOffsets(0, ALL);
        requireProgressAtTrueTime(ALL);
        restartAfterDowntime(SECOND, ALL);
        requireProgressAtTrueTime(ALL);
    }

    @Test
    void restartedMajorityWithWrongClocksWaitsForDistantRunningReplicas() {
        startWideAreaCluster();
        setClockOffsets(DAY, ALL);
        crashReplicas(R2, R3, R4);
        runFor(3 * SECOND);
        startProcesses(R2, R3, R4);

        requireProgressAtTrueTime(ALL);
    }

    @ParameterizedTest(name = "offsets {0} h and {1} h")
    @CsvSource({"0, 0", "1, 0", "-1, 0", "1, 1", "-1, -1", "1, -1"})
    void threeReplicasServeAfterAllCrashedDespiteWrongMinority(long firstOffsetHours, long secondOffsetHours) {
        startWideAreaCluster();
        setClockOffsets(firstOffsetHours * HOUR, R0);
        setClockOffsets(secondOffsetHours * HOUR, R1);
        restartAfterDowntime(60 * SECOND, R0, R1, R2);
        requireProgressAtTrueTime(R0, R1, R2);

        startProcesses(R3, R4);
        requireProgressAtTrueTime(ALL);
    }

    @ParameterizedTest(name = "a fourth replica starts: {0}")
    @ValueSource(booleans = {true, false})
    void slowClockHoldsBackStartAfterLongerDowntimeUntilMajorityAgrees(boolean startsFourthReplica) {
        startWideAreaCluster();
        setClockOffsets(-HOUR, R0);
        restartAfterDowntime(2 * HOUR, R0, R1, R2);
        runFor(3 * SECOND);
        assertThat(getTimeError(R1)).isBetween(-HOUR - MAX_ERROR, -HOUR + MAX_ERROR);
        assertThat(getNotices(R1)).contains("provisional");

        if (startsFourthReplica) {
            startProcesses(R3);
        } else {
            setClockOffsets(0, R0);
        }
        runFor(2 * SECOND);
        requireProgressAtTrueTime(R0, R1, R2);
        assertThat(getNotices(R1)).isEmpty();
    }

    @ParameterizedTest(name = "{0} machines are suspended, and the wall clocks of {1} stand still too")
    @CsvSource({"1, 0", "1, 1", "2, 2", "3, 0", "4, 2"})
    void resumedMachinesTakeTimeOfRunningReplicas(int suspendedCount, int wrongCount) {
        startWideAreaCluster();
        suspendMachines(20 * SECOND, IntStream.range(0, suspendedCount).toArray());
        setClockOffsets(-20 * SECOND, IntStream.range(0, wrongCount).toArray());
        runFor(SECOND);

        requireProgressAtTrueTime(ALL);
    }

    @ParameterizedTest(name = "suspended for {0} s")
    @ValueSource(longs = {1, 20})
    void resumedMachineMovesNoTimeBackWhileMajorityIsBehind(long durationSeconds) {
        startWideAreaCluster();
        setClockOffsets(-DAY, ALL);
        suspendMachines(durationSeconds * SECOND, R0);
        runFor(SECOND);

        requireProgressAtTrueTime(ALL);
    }

    @Test
    void pauseOfAllProcessesLosesNoTimeWhileMajorityIsAhead() {
        startWideAreaCluster();
        cluster.replicas.forEach(ScriptedReplica::pauseProcess);
        setClockOffsets(DAY, ALL);
        runFor(60 * SECOND);
        cluster.replicas.forEach(ScriptedReplica::resumeProcess);

        requireProgressAtTrueTime(ALL);
    }

    @ParameterizedTest(name = "{0} other replicas restart")
    @ValueSource(ints = {0, 4})
    void jumpOfOneMonotonicClockMovesNoLimit(int restartCount) {
        startWideAreaCluster();
        getReplica(R4).monotonicOffsetMicros = HOUR;
        setClockOffsets(HOUR, R4);
        startProcesses(IntStream.range(0, restartCount).toArray());
        runFor(3 * SECOND);

        requireProgressAtTrueTime(ALL);
    }

    @Test
    void replicaWithJumpedMonotonicClockTakesProvisionalTime() {
        startWideAreaCluster();
        crashReplicas(R1, R2, R3, R4);
        getReplica(R0).monotonicOffsetMicros = HOUR;
        setClockOffsets(SECOND, R0);
        runFor(SECOND);
        startProcesses(R1, R2);

        requireProgressAtTrueTime(R0, R1, R2);
    }

    @Test
    void quorumTakesStoredTimeThatOnlyOneMemberHas() {
        startWideAreaCluster();
        // R0 stores the limit of R3, but hears no majority, and so requests none itself.
        cluster.addDropRule(packet -> packet.sender() == R4 && packet.receiver() == R0);
        setClockOffsets(30 * SECOND, R0, R3, R4);
        restartAfterDowntime(SECOND, R0, R3, R4);
        runFor(2 * SECOND);
        cluster.clearDropRules();
        setClockOffsets(0, ALL);
        setClockOffsets(SECOND, R1);
        restartAfterDowntime(SECOND, R0, R1, R2);

        requireProgress(R0, R1, R2);
    }

    @Test
    void quorumAgreesAlthoughOnlyOneMemberHearsASecondWrongClock() {
        startWideAreaCluster();
        setClockOffsets(-DAY, R1);
        setClockOffsets(-20 * SECOND, R3);
        // The skew between the two correct clocks keeps the time provisional.
        setClockOffsets(300 * MILLISECOND, R2);
        crashReplicas(R4);
        restartAfterDowntime(40 * SECOND, R0, R1, R2, R3);
        runFor(2 * SECOND);
        cluster.addDropRule(packet -> packet.sender() == R3 && packet.receiver() != R2);
        runFor(SECOND);

        requireProgress(R0, R1, R2);
    }

    @Test
    void repeatsNoTimestampsOfOnlyRunningReplicaWhileMajorityIsBehind() {
        startWideAreaCluster();
        setClockOffsets(-DAY, ALL);
        crashReplicas(R1, R2, R3, R4);
        runFor(4 * SECOND);
        long announcedThrough = requireNonNull(
                        listSent(Heartbeat.class, R0).getLast().announcement())
                .unused()
                .through();
        startProcesses(R1, R2);
        runFor(1500 * MILLISECOND);

        assertThat(cluster.getTime() + getTimeError(R1)).isBetween(announcedThrough, cluster.getTime());
        requireProgress(R0, R1, R2);
    }

    @Test
    void lateHeartbeatsDoNotDisplaceThoseOfProcessWithLowerMonotonicTime() {
        startWideAreaCluster();
        crashReplicas(R3, R4);
        runFor(3 * SECOND);
        List<Packet> latePackets = cluster.sentPackets.reversed().stream()
                .filter(packet -> packet.sender() == R0 && packet.receiver() <= R2 && packet.hasType(Heartbeat.class))
                .limit(2)
                .toList();
        getReplica(R0).monotonicOffsetMicros = -HOUR;
        startProcesses(R0);
        Request request = createRequest("x", KEY);
        for (int step = 0; step < 1_000 && !hasExecuted(R0, request); step++) {
            latePackets.forEach(cluster::deliverPacket);
            submitRequest(R0, request);
            runFor(5 * MILLISECOND);
        }

        assertThat(hasExecuted(R0, request)).isTrue();
    }

    @Test
    void ignoresHeartbeatsThatAnswerPreviousProcess() {
        startWideAreaCluster();
        List<Packet> latePackets = cluster.sentPackets.stream()
                .filter(packet -> packet.receiver() == R0 && packet.hasType(Heartbeat.class))
                .toList()
                .reversed();
        partitionReplicas(R0);
        runFor(SECOND);
        getReplica(R0).monotonicOffsetMicros = -1500 * MILLISECOND;
        startProcesses(R0);
        runFor(650 * MILLISECOND);
        latePackets.forEach(cluster::deliverPacket);
        runFor(100 * MILLISECOND);

        assertThat(getTimeError(R0)).isZero();
    }

    /** A time daemon that corrects a large error changes the rate of both clocks. */
    @Test
    void twoFastClocksMoveNoOtherReplica() {
        startWideAreaCluster();
        for (int step = 0; step < 400; step++) {
            for (int replica : new int[] {R0, R1}) {
                getReplica(replica).monotonicOffsetMicros += 4 * MILLISECOND;
                getReplica(replica).clockOffsetMicros += 4 * MILLISECOND;
            }
            runFor(50 * MILLISECOND);
        }
        assertThat(getTimeError(R0)).isBetween(-2 * MAX_ERROR, 2 * MAX_ERROR);
        assertThat(getTimeError(R3)).isBetween(-MILLISECOND, MILLISECOND);
    }

    @Test
    void correctClocksAgreeWithinMillisecondAfterRestartAndSuspension() {
        startWideAreaCluster();
        startProcesses(R0);
        suspendMachines(SECOND, R1);
        requireProgress(ALL);

        assertThat(Arrays.stream(ALL).mapToLong(this::getTimeError))
                .allSatisfy(error -> assertThat(error).isBetween(-MILLISECOND / 2, MILLISECOND / 2));
    }

    @Test
    void reportsWrongClockAndBriefStepOfMajority() {
        startWideAreaCluster();
        setClockOffsets(DAY, R0, R1);
        runFor(500 * MILLISECOND);
        assertThat(getReplica(R0).getMetric(Metric.CLOCK_OFFSET_MICROS))
                .isBetween(DAY - MILLISECOND, DAY + MILLISECOND);
        assertThat(getNotices(R0)).contains("This machine's clock is more than 1 s ahead of cluster time");
        assertThat(getNotices(R4)).isEmpty();

        setClockOffsets(DAY, R2);
        runFor(500 * MILLISECOND);
        assertThat(getReplica(R4).getMetric(Metric.CLUSTER_TIME_OFFSET_MICROS))
                .isBetween(-DAY - MAX_ERROR, -DAY + MAX_ERROR);
        assertThat(getNotices(R4)).contains("behind a majority");

        setClockOffsets(0, ALL);
        runFor(500 * MILLISECOND);
        assertThat(getNotices(R4)).isEmpty();
        assertThat(getReplica(R4).getMetric(Metric.CLUSTER_TIME_DISAGREEMENTS_TOTAL))
                .isOne();
    }

    @Test
    void restartOfAllReplicasCorrectsTimeThatIsBehind() {
        startWideAreaCluster();
        suspendMachines(60 * SECOND, ALL);
        runFor(SECOND);
        assertThat(getNotices(R0)).contains("behind a majority");

        restartAfterDowntime(SECOND, ALL);
        requireProgressAtTrueTime(ALL);
        assertThat(getNotices(R0)).isEmpty();
    }

    @Test
    void continuesFromStoredTimeThatIsAheadAndSlewsBack() {
        startCluster(new Settings(), 30 * SECOND, 30 * SECOND, 30 * SECOND);
        setClockOffsets(0, ALL);
        restartAfterDowntime(SECOND, ALL);
        requireProgress(ALL);
        assertThat(getNotices(R0)).contains("stored cluster time is more than 1 s ahead");

        long error = getTimeError(R0);
        runFor(5 * SECOND);
        assertThat(getTimeError(R0)).isEqualTo(error - 5 * MILLISECOND);

        restartAfterDowntime(30 * SECOND, ALL);
        requireProgressAtTrueTime(ALL);
        assertThat(getNotices(R0)).isEmpty();
    }

    @ParameterizedTest(name = "offset {0} s, {1} crashed replicas")
    @CsvSource({"3600, 1", "3600, 2", "-3600, 1", "-3600, 2", "30, 2"})
    void keepsTimeOfMajorityWithTwoWrongClocksAfterCrashes(long offsetSeconds, int crashCount) {
        startCluster();
        getReplica(R0).clockOffsetMicros = offsetSeconds * SECOND;
        getReplica(R1).clockOffsetMicros = offsetSeconds * SECOND;
        runFor(SECOND);
        int liveCount = cluster.replicas.size() - crashCount;
        crashReplicas(IntStream.range(liveCount, cluster.replicas.size()).toArray());
        runFor(2 * SECOND);

        long submittedAt = cluster.getTime();
        List<Attempt> attempts = IntStream.range(0, liveCount)
                .mapToObj(replica -> submitRequest(replica, createRequest("x" + replica, KEY)))
                .toList();
        runUntil(() -> attempts.stream().allMatch(attempt -> attempt.outcome != null));
        assertThat(attempts).extracting(attempt -> attempt.outcome).containsOnly(Outcome.EXECUTED);
        assertThat(getReplica(R2).stateMachine.getHistories().get(KEY))
                .allSatisfy(execution -> assertThat(execution.timestamp()).isBetween(submittedAt, cluster.getTime()));
    }

    @ParameterizedTest(name = "offset {0} s")
    @ValueSource(longs = {0, 3600, -3600})
    void replaysLogAnHourLaterWithOriginalTimestamps(long offsetSeconds) {
        startCluster();
        Request request = createRequest("x", KEY);
        submitRequest(R1, request);
        runUntil(() -> hasExecuted(R0, request));
        var executions = List.copyOf(getReplica(R0).stateMachine.getHistories().get(KEY));

        crashReplicas(R0, R1, R2, R3, R4);
        dropHeldMessages();
        cluster.advanceTime(3600 * SECOND);
        getReplica(R0).clockOffsetMicros = offsetSeconds * SECOND;
        cluster.replicas.forEach(ScriptedReplica::startProcess);

        requireProgress(R0, R1, R2, R3, R4);
        for (ScriptedReplica replica : cluster.replicas) {
            assertThat(replica.stateMachine.getHistories().get(KEY)).startsWith(executions.getFirst());
        }
    }
}
