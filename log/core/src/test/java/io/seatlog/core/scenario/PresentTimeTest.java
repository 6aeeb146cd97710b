package io.seatlog.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The wall clock, less its confirmed lead, bounds the age of a stale read. */
class PresentTimeTest extends ClockScenario {
    private long getWallEstimateError(int replica) {
        var leadMicros = new AtomicLong();
        getReplica(replica).runStep(core -> leadMicros.set(core.getConfirmedWallLeadMicros()));
        return getReplica(replica).clockOffsetMicros - leadMicros.get();
    }

    @Test
    void wallClockShowsASuspensionUntilClusterTimeHasCaughtUp() {
        startWideAreaCluster();
        suspendMachines(15 * SECOND, R2);

        for (int step = 0; step < 300; step++) {
            assertThat(getWallEstimateError(R2)).isBetween(-2 * MAX_ERROR, 2 * MAX_ERROR);
            runFor(10 * MILLISECOND);
        }
    }

    private long getStoredTimeAge(int replica) {
        var storedMicros = new AtomicLong();
        getReplica(replica).runStep(core -> storedMicros.set(core.getStoredMicros()));
        return cluster.getTime() - storedMicros.get();
    }

    @Test
    void peersShowAPauseThatBothClocksOmit() {
        startWideAreaCluster();
        freezeReplica(10 * SECOND);

        runFor(2 * SECOND);
        assertThat(getStoredTimeAge(R2)).isLessThan(SECOND);
    }

    @Test
    @ExpectedToFail(value = "journal/stale-read-understates-age.md", withExceptions = AssertionError.class)
    void pauseThatBothClocksOmitIsKnownAtOnce() {
        startWideAreaCluster();
        freezeReplica(10 * SECOND);

        assertThat(Math.min(getStoredTimeAge(R2), -getWallEstimateError(R2))).isLessThan(SECOND);
    }

    @Test
    void peersExplainAStepOfTheWallClock() {
        startWideAreaCluster();
        setClockOffsets(HOUR, R2);
        assertThat(getWallEstimateError(R2)).isGreaterThan(HOUR - MAX_ERROR);

        runFor(SECOND);
        assertThat(getWallEstimateError(R2)).isBetween(-MAX_ERROR, MAX_ERROR);
    }
}
