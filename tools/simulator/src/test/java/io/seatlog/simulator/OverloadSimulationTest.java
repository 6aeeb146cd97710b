package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.simulator.Bottleneck.Resource;
import io.seatlog.simulator.LatencySimulation.Options;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rates are a hundredth of the real ones. */
@Tag("slow")
class OverloadSimulationTest {
    private static final int RATE = 4_000;

    @ParameterizedTest
    @CsvSource({"EXECUTOR, KILL, 1", "DISK, PAUSE, 1", "LINK, PAUSE, 1", "LINK, PAUSE, 2"})
    void answersWithinFiveSecondsAtFourTimesTheCapacity(Resource resource, FaultSchedule faults, long seed) {
        LatencyReport report = runSeed(seed, RATE, faults, new Bottleneck(resource, RATE / 4));

        assertThat(report.getMinUtilization()).isBetween(0.8, 1.05);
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
        var report = new LatencyReport();
        var options = new Options(faults, rate, PlantedBug.NONE, bottleneck);

        assertThat(LatencySimulation.runSeed(seed, options, report, null).violation())
                .isNull();

        assertThat(report.getExecutedCount()).isPositive();
        assertThat(report.getUnknownCount()).isZero();
        assertThat(report.getOverallPercentiles().maxMillis()).isLessThan(5_000);
        return report;
    }
}
