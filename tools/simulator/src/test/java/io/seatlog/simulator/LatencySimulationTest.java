package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.simulator.LatencySimulation.Options;
import io.seatlog.simulator.Violation.Property;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each lower bound follows from the round trips or the fault, and shows that the simulation charges for them. */
@Tag("slow")
class LatencySimulationTest {
    private static final int RATE = 200;

    @Test
    void latencyIsNearTheQuorumRoundTripWithoutFaults() {
        LatencyReport report = runSeeds(FaultSchedule.NONE, 1);

        assertThat(report.getRequestCount()).isBetween(19L * RATE, 21L * RATE);
        assertThat(report.getOverallPercentiles().p99Millis()).isBetween(195L, 212L);
        assertThat(report.getOverallPercentiles().maxMillis()).isLessThan(220);
        assertThat(report.getRetriedCount()).isZero();
    }

    @Test
    void clientLeavesAKilledReplicaWithoutWaitingForATimeout() {
        LatencyReport report = runSeeds(FaultSchedule.KILL, 2);

        assertThat(report.getOverallPercentiles().maxMillis()).isBetween(290L, 450L);
        assertThat(report.getOtherRegionPercentiles().maxMillis()).isLessThan(380);
        assertThat(report.getRetriedCount()).isPositive();
    }

    @Test
    void clientHedgesWhenAReplicaPauses() {
        LatencyReport report = runSeeds(FaultSchedule.PAUSE, 2);

        assertThat(report.getOverallPercentiles().maxMillis()).isBetween(290L, 450L);
        assertThat(report.getOtherRegionPercentiles().maxMillis()).isLessThan(380);
        assertThat(report.getRetriedCount()).isPositive();
    }

    @Test
    void stutterKeepsLatencyBounded() {
        LatencyReport report = runSeeds(FaultSchedule.STUTTER, 2);

        assertThat(report.getOverallPercentiles().p99Millis()).isBetween(250L, 340L);
        assertThat(report.getOverallPercentiles().maxMillis()).isLessThan(500);
        assertThat(report.getOtherRegionPercentiles().maxMillis()).isLessThan(380);
    }

    @Test
    void clientLeavesAReplicaThatIsCutOffFromItsPeers() {
        assertThat(runSeeds(FaultSchedule.ONE_WAY_CUTS, 1)
                        .getOverallPercentiles()
                        .maxMillis())
                .isBetween(290L, 800L);
        assertThat(runSeeds(FaultSchedule.FLAPPING, 1).getOverallPercentiles().maxMillis())
                .isBetween(290L, 800L);
    }

    @Test
    void sameSeedGivesTheSameTraceAndFigures() {
        String first = describeRun(1);

        assertThat(describeRun(1)).isEqualTo(first);
        assertThat(describeRun(2)).isNotEqualTo(first);
    }

    @Test
    void checkersDetectAPlantedBug() {
        var options = new Options(FaultSchedule.KILL, RATE, PlantedBug.LOST_PARTIAL_SUMS);

        Sweep sweep = Sweep.runSeeds(
                1, 20, seed -> LatencySimulation.runSeed(seed, options, new LatencyReport(), null), 2, 1);

        assertThat(sweep.getFailures())
                .map(result -> result.violation().getProperty())
                .containsOnly(Property.RESULT_COMPARISON);
    }

    private static String describeRun(long seed) {
        var report = new LatencyReport();
        Simulation.Result result =
                LatencySimulation.runSeed(seed, new Options(FaultSchedule.KILL, RATE, PlantedBug.NONE), report, null);
        return result.traceHash() + " " + report.getOverallPercentiles() + " " + report.getOtherRegionPercentiles();
    }

    private static LatencyReport runSeeds(FaultSchedule faults, int seedCount) {
        var report = new LatencyReport();
        var options = new Options(faults, RATE, PlantedBug.NONE);
        Sweep sweep =
                Sweep.runSeeds(1, seedCount, seed -> LatencySimulation.runSeed(seed, options, report, null), 2, 1);
        assertThat(sweep.getFailures()).map(Simulation.Result::describeOutcome).isEmpty();
        assertThat(report.getExecutedCount()).isEqualTo(report.getRequestCount());
        return report;
    }
}
