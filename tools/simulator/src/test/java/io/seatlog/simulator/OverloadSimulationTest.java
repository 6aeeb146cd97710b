package io.seatlog.simulator;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.simulator.Bottleneck.Resource;
import io.seatlog.simulator.LatencySimulation.Options;
import io.seatlog.simulator.LatencySimulation.SlowMinority;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rates are a hundredth of the real ones. */
@Tag("slow")
class OverloadSimulationTest {
    private static final int RATE = 4_000;

    @ParameterizedTest
    @CsvSource({
        "EXECUTOR, KILL, 1",
        "DISK, PAUSE, 1",
        "LINK, PAUSE, 1",
        "LINK, PAUSE, 2",
        "LINK, PAUSE, 3",
        "LINK, PAUSE, 4",
        "LINK, PAUSE, 5",
        "LINK, PAUSE, 6"
    })
    void answersWithinFiveSecondsAtFourTimesTheCapacity(Resource resource, FaultSchedule faults, long seed) {
        LatencyReport report = runSeed(seed, RATE, faults, new Bottleneck(resource, RATE / 4));

        assertThat(report.getMinUtilization()).isBetween(0.8, 1.05);
    }

    /** These three of the seeds 1 to 12 miss the bound. One miss is enough to fail. */
    @Test
    @ExpectedToFail(value = "journal/saturated-cores-delay-answers.md", withExceptions = AssertionError.class)
    void answersWithinFiveSecondsOfAPauseWhileAllDisksAreOverloaded() {
        var options = new Options(FaultSchedule.PAUSE, 2_000, PlantedBug.NONE, new Bottleneck(Resource.DISK, 500));
        for (long seed : new long[] {4, 6, 10}) {
            var report = new LatencyReport();
            Simulation.Result result = LatencySimulation.runSeed(seed, options, report, null);

            // This is no AssertionError, so it never counts as the expected failure.
            checkState(result.violation() == null, "%s", result.describeOutcome());
            assertThat(report.getOverallPercentiles().maxMillis()).isLessThan(5_000);
        }
    }

    /** The headroom is 25 times the capacity, as if the replicas had far less CPU time than their cores suggest. */
    @Test
    void answersWithinFiveSecondsOfASuddenOverloadAndACrash() {
        checkSuddenOverload(400);
    }

    @Test
    void answersWithinFiveSecondsAtTwentyTimesTheCapacity() {
        checkSuddenOverload(250);
    }

    private static void checkSuddenOverload(int capacity) {
        runSeed(3, 5_000, FaultSchedule.KILL, new Bottleneck(Resource.EXECUTOR, capacity));
    }

    @ParameterizedTest
    @CsvSource({"NONE, 400", "KILL, 1000", "PAUSE, 1000"})
    void refusesNothingAfterAStepFromIdleToThePeakLoad(FaultSchedule faults, long maxLatencyMillis) {
        LatencyReport report = runSeed(faults, new Bottleneck(Resource.EXECUTOR, 2 * RATE));

        assertThat(report.getExecutedCount()).isEqualTo(report.getRequestCount());
        assertThat(report.getOverallPercentiles().maxMillis()).isLessThan(maxLatencyMillis);
    }

    @Test
    void refusesNothingNearTheCapacityOfExecutorsThatStall() {
        var bottleneck = new Bottleneck(Resource.EXECUTOR, 3_500, /* maxStallMicros= */ 200_000);
        LatencyReport report = runSeed(1, 3_240, FaultSchedule.NONE, bottleneck);

        assertThat(report.getExecutedCount()).isEqualTo(report.getRequestCount());
        assertThat(report.getOverallPercentiles().p50Millis()).isLessThan(300);
    }

    /** At times, three of them are stalled or have a backlog. */
    @Test
    void longStallsOfAllExecutorsCauseNoLastingOverload() {
        var bottleneck = new Bottleneck(Resource.EXECUTOR, 3_400, /* maxStallMicros= */ 1_000_000);
        var report = new LatencyReport();
        for (long seed = 1; seed <= 2; seed++) {
            runSeed(seed, new Options(FaultSchedule.NONE, 2_000, PlantedBug.NONE, bottleneck), report);
        }

        assertThat(report.getExecutedCount()).isGreaterThan(report.getRequestCount() * 98 / 100);
    }

    /** The other three are so busy that the two are no outliers. */
    @Test
    void twoExecutorsBelowTheLoadDelayNoOtherRegion() {
        var bottleneck = new Bottleneck(Resource.EXECUTOR, 2_500, /* maxStallMicros= */ 200_000);
        var minority = new SlowMinority(0b01001, new Bottleneck(Resource.EXECUTOR, 2_000, 200_000));
        var report = new LatencyReport();
        for (long seed = 1; seed <= 2; seed++) {
            runSeed(seed, new Options(FaultSchedule.NONE, 2_000, PlantedBug.NONE, bottleneck, 0, minority), report);
        }

        assertThat(report.getExecutedCount()).isEqualTo(report.getRequestCount());
        assertThat(report.getOtherRegionPercentiles().p99Millis()).isLessThan(550);
        assertThat(report.getOverallPercentiles().maxMillis()).isLessThan(1_200);
    }

    @Test
    void healthyRegionsStayFastAfterAHeal() {
        LatencyReport report = runSeed(FaultSchedule.ISOLATED_REGIONS, new Bottleneck(Resource.EXECUTOR, 30_000));

        assertThat(report.getOtherRegionRefusedCount()).isZero();
        assertThat(report.getOtherRegionPercentiles().maxMillis()).isLessThan(550);
    }

    private static LatencyReport runSeed(FaultSchedule faults, Bottleneck bottleneck) {
        return runSeed(1, RATE, faults, bottleneck);
    }

    private static LatencyReport runSeed(long seed, int rate, FaultSchedule faults, Bottleneck bottleneck) {
        return runSeed(seed, new Options(faults, rate, PlantedBug.NONE, bottleneck), new LatencyReport());
    }

    private static LatencyReport runSeed(long seed, Options options, LatencyReport report) {

        assertThat(LatencySimulation.runSeed(seed, options, report, null).violation())
                .isNull();

        assertThat(report.getExecutedCount()).isPositive();
        assertThat(report.getUnknownCount()).isZero();
        assertThat(report.getOverallPercentiles().maxMillis()).isLessThan(5_000);
        return report;
    }
}
