package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.core.testing.Request;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * The cases in which cluster time stays behind correct clocks. Each has a second history with the same clock readings, in
 * which a later cluster time would expire holds early.
 */
class AmbiguousClocksTest extends ClockScenario {
    private static final long ERROR = 20 * SECOND;

    @Test
    void uncountedSuspendOfAllMachinesEqualsStepOfAllClocks() {
        assertIndistinguishable(_ -> suspendMachines(ERROR, ALL), _ -> setClockOffsets(ERROR, ALL), ALL);
    }

    @Test
    void uncountedSuspendOfOnlyRunningMachineEqualsStepOfAllClocks() {
        assertIndistinguishable(
                _ -> {
                    crashReplicas(R1, R2, R3, R4);
                    suspendMachines(ERROR, R0);
                    startProcesses(R1, R2, R3, R4);
                },
                _ -> {
                    crashReplicas(R1, R2, R3, R4);
                    setClockOffsets(ERROR, ALL);
                    startProcesses(R1, R2, R3, R4);
                },
                ALL);
    }

    @Test
    void oneSlowClockAmongThreeEqualsTwoFastClocks() {
        assertIndistinguishable(
                live -> {
                    setClockOffsets(-ERROR, R0);
                    restartAfterDowntime(5 * SECOND + ERROR, live);
                },
                live -> {
                    setClockOffsets(ERROR, R1, R2);
                    restartAfterDowntime(5 * SECOND, live);
                },
                R0,
                R1,
                R2);
    }

    /** The slow clock is after the stored time, since the outage was longer than its error. */
    @Test
    void slowClockAtStartEqualsJumpOfTwoRunningReplicas() {
        assertIndistinguishable(
                _ -> {
                    crashReplicas(R2, R3, R4);
                    runFor(5 * SECOND + ERROR);
                    setClockOffsets(-ERROR, R2);
                    startProcesses(R2);
                },
                _ -> {
                    crashReplicas(R2, R3, R4);
                    runFor(5 * SECOND);
                    getReplica(R0).monotonicOffsetMicros = ERROR;
                    getReplica(R1).monotonicOffsetMicros = ERROR;
                    setClockOffsets(ERROR, R0, R1);
                    startProcesses(R2);
                },
                R0,
                R1,
                R2);
    }

    @Test
    void slowClockAtStartEqualsJumpOfRunningReplicaBesideFastClock() {
        long error = 1500 * MILLISECOND;
        assertThat(startBesideRunningReplica(0, error)).isBetween(-MAX_ERROR, MAX_ERROR);
        checkInvariants();

        assertThat(startBesideRunningReplica(-error, 0)).isBetween(-error - MAX_ERROR, -error + MAX_ERROR);
    }

    /** Holds must last longer by the error beside two slow clocks, so they do beside one fast clock too. */
    @Test
    void oneFastClockAmongThreeEqualsTwoSlowClocks() {
        int[] live = {R0, R1, R2};
        List<List<Long>> readings = runHistory(
                _ -> {
                    setClockOffsets(-ERROR, R0, R1);
                    restartAfterDowntime(5 * SECOND + ERROR, live);
                },
                live);
        assertExecutionFromSubmission(R0, new Request("retry", cluster.getTime() - 2 * ERROR, 0, KEY));
        checkInvariants();

        Consumer<int[]> fastHistory = _ -> {
            setClockOffsets(ERROR, R2);
            restartAfterDowntime(5 * SECOND, live);
        };
        assertThat(runHistory(fastHistory, live)).isEqualTo(readings);
    }

    /** Here the later time must win, or no three replicas could serve after a downtime. */
    @Test
    void startAfterDowntimeEqualsStartAfterStepWhileRunningReplicasArePaused() {
        int[] live = {R0, R1, R2};
        List<List<Long>> readings = runHistory(_ -> restartAfterDowntime(5 * SECOND + ERROR, live), live);
        assertThat(getTimeError(R1)).isBetween(-MAX_ERROR, MAX_ERROR);
        checkInvariants();

        Consumer<int[]> stepHistory = _ -> {
            crashReplicas(live);
            getReplica(R3).pauseProcess();
            getReplica(R4).pauseProcess();
            runFor(5 * SECOND);
            setClockOffsets(ERROR, ALL);
            startProcesses(live);
        };
        assertThat(runHistory(stepHistory, live)).isEqualTo(readings);
    }

    /** Starts R1 and R2 beside R0, 5 s after the stored time by the clock of R2. Returns the time error of R2. */
    private long startBesideRunningReplica(long ownErrorMicros, long peerErrorMicros) {
        startWideAreaCluster();
        crashReplicas(R1, R2, R3, R4);
        runFor(5 * SECOND - ownErrorMicros);
        getReplica(R0).monotonicOffsetMicros = peerErrorMicros;
        setClockOffsets(peerErrorMicros, R0, R1);
        setClockOffsets(ownErrorMicros, R2);
        startProcesses(R1, R2);
        runFor(3 * SECOND);
        return getTimeError(R2);
    }

    /** Cluster time is correct after {@code fastHistory}, so it must be behind after {@code slowHistory}. */
    private void assertIndistinguishable(Consumer<int[]> slowHistory, Consumer<int[]> fastHistory, int... live) {
        List<List<Long>> readings = runHistory(fastHistory, live);
        assertThat(getTimeError(R1)).isBetween(-MAX_ERROR, MAX_ERROR);
        checkInvariants();

        assertThat(runHistory(slowHistory, live)).isEqualTo(readings);
        assertThat(getTimeError(R1)).isBetween(-ERROR - MAX_ERROR, -ERROR + MAX_ERROR);
        assertThat(getNotices(R1)).containsAnyOf("behind a majority", "provisional");
    }

    /** Returns the wall clock and cluster time of each live replica, in seconds since the start of the history. */
    private List<List<Long>> runHistory(Consumer<int[]> history, int[] live) {
        startWideAreaCluster();
        long startedAt = cluster.getTime();
        history.accept(live);
        runFor(3 * SECOND);
        return Arrays.stream(live)
                .mapToObj(this::getReplica)
                .map(replica -> {
                    long wall = cluster.getTime() + replica.clockOffsetMicros - startedAt;
                    long time = wall - replica.getMetric(Metric.CLOCK_OFFSET_MICROS);
                    return List.of(Math.round((double) wall / SECOND), Math.round((double) time / SECOND));
                })
                .toList();
    }
}
