package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.simulator.Bottleneck.Resource;
import io.seatlog.simulator.LatencySimulation.Options;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A step from idle while every sync takes 300 ms. The rates are a hundredth of the real ones. */
@Tag("slow")
class SlowDiskBurstTest {
    @Test
    void refusesNothingBelowTheCapacity() {
        LatencyReport report = runStep(2_500, 8_000);

        assertThat(report.getExecutedCount()).isEqualTo(report.getRequestCount());
    }

    /** A step that is large enough for {@link #refusesNothingBelowTheCapacity} fails this test. */
    @Test
    void answersWithinFiveSecondsAtSixTimesTheCapacity() {
        assertThat(runStep(4_000, 700).getOverallPercentiles().maxMillis()).isLessThan(5_000);
    }

    @Test
    void answersWithinFiveSecondsAtTwelveTimesTheCapacity() {
        assertThat(runStep(5_000, 400).getOverallPercentiles().maxMillis()).isLessThan(5_000);
    }

    private static LatencyReport runStep(int rate, int capacity) {
        var report = new LatencyReport();
        var bottleneck = new Bottleneck(Resource.EXECUTOR, capacity);
        var options = new Options(FaultSchedule.NONE, rate, PlantedBug.NONE, bottleneck, 300 * MILLISECOND);
        Violation violation =
                LatencySimulation.runSeed(1, options, report, null).violation();
        if (violation != null) {
            throw new IllegalStateException("the run violates " + violation.getProperty(), violation);
        }
        return report;
    }
}
