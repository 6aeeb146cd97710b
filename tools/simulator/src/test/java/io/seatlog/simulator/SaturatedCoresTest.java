package io.seatlog.simulator;

import static com.google.common.base.Preconditions.checkState;
import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.simulator.Bottleneck.Resource;
import io.seatlog.simulator.LatencySimulation.FaultScript;
import io.seatlog.simulator.LatencySimulation.Options;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Library clients send 1,000 commands/s to replicas whose threads wait for a core before each step. */
@Tag("slow")
class SaturatedCoresTest {
    private static final String JOURNAL = "journal/saturated-cores-delay-answers.md";
    private static final int RATE = 1_000;
    private static final int CAPACITY = 1_500;
    private static final long FAULT_START = 4 * SECOND;
    private static final int SEED_COUNT = 4;

    @Test
    void restartOfTwoDelaysNoAnswerBeyondFiveSecondsOnBusyCores() {
        checkSeed(1, CAPACITY, 30 * MILLISECOND, SaturatedCoresTest::restartTwoReplicas);
    }

    @Test
    void twoSlowDisksDelayNoAnswerBeyondFiveSecondsOnBusyCores() {
        checkSeed(1, CAPACITY, 30 * MILLISECOND, SaturatedCoresTest::slowDownTwoDisks);
    }

    /** As after a start, when the compilers take the cores and the executors are still slower than the load. */
    @Test
    @ExpectedToFail(value = JOURNAL, withExceptions = AssertionError.class)
    void startDelaysNoAnswerBeyondFiveSecondsOnSaturatedCores() {
        checkSeeds(
                RATE / 2,
                400 * MILLISECOND,
                (cluster, _) -> cluster.context
                        .scheduler()
                        .schedule(8 * SECOND, () -> cluster.hosts.forEach(host -> host.maxSchedulingMicros = 0)));
    }

    @Test
    @ExpectedToFail(value = JOURNAL, withExceptions = AssertionError.class)
    void restartOfTwoDelaysNoAnswerBeyondFiveSecondsOnSaturatedCores() {
        checkSeeds(CAPACITY, 120 * MILLISECOND, SaturatedCoresTest::restartTwoReplicas);
    }

    @Test
    @ExpectedToFail(value = JOURNAL, withExceptions = AssertionError.class)
    void twoSlowDisksDelayNoAnswerBeyondFiveSecondsOnSaturatedCores() {
        checkSeeds(CAPACITY, 60 * MILLISECOND, SaturatedCoresTest::slowDownTwoDisks);
    }

    private static void restartTwoReplicas(Cluster cluster, List<SimulatedServer> servers) {
        for (SimulatedServer server : servers.subList(0, 2)) {
            cluster.context.scheduler().schedule(FAULT_START, server::killProcess);
            cluster.context.scheduler().schedule(FAULT_START + 5 * SECOND, server::startProcess);
        }
    }

    private static void slowDownTwoDisks(Cluster cluster, List<SimulatedServer> servers) {
        cluster.context.scheduler().schedule(FAULT_START, () -> {
            cluster.hosts.get(0).extraSyncMicros = 300 * MILLISECOND;
            cluster.hosts.get(1).extraSyncMicros = SECOND;
        });
    }

    private static void checkSeeds(int capacity, long maxSchedulingMicros, FaultScript script) {
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            checkSeed(seed, capacity, maxSchedulingMicros, script);
        }
    }

    private static void checkSeed(long seed, int capacity, long maxSchedulingMicros, FaultScript script) {
        var options =
                new Options(FaultSchedule.NONE, RATE, PlantedBug.NONE, new Bottleneck(Resource.EXECUTOR, capacity));
        var report = new LatencyReport();
        FaultScript saturatedScript = (cluster, servers) -> {
            cluster.hosts.forEach(host -> host.maxSchedulingMicros = maxSchedulingMicros);
            script.scheduleFaults(cluster, servers);
            cluster.context
                    .scheduler()
                    .schedule(
                            LatencySimulation.LOAD_MICROS,
                            () -> cluster.hosts.forEach(host -> {
                                host.maxSchedulingMicros = 0;
                                host.extraSyncMicros = 0;
                            }));
        };

        Simulation.Result result = LatencySimulation.runSeed(seed, options, saturatedScript, report, null);

        // This is no AssertionError, so it never counts as the expected failure.
        checkState(result.violation() == null, "%s", result.describeOutcome());
        assertThat(report.getOverallPercentiles().maxMillis())
                .as(report::formatText)
                .isLessThan(5_000);
    }
}
