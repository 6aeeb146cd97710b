package io.seatlog.simulator;

import static io.seatlog.simulator.LoadedCluster.ALL;
import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every quorum has a disk with slow syncs. */
class SlowDiskTest {
    @ParameterizedTest
    @CsvSource({"450, 100, 5", "700, 5, 5", "700, 100, 8"})
    void lightLoadKeepsExecutingWithFiveSlowDisks(int syncMillis, int rate, int timeoutSeconds) {
        assertExecution(ALL, ALL, syncMillis, rate, timeoutSeconds);
    }

    @ParameterizedTest
    @CsvSource({"1, 4, 5", "3, 100, 8"})
    void lightLoadKeepsExecutingWithTwoReplicasDown(int slowCount, int rate, int timeoutSeconds) {
        assertExecution(0b00111, (1 << slowCount) - 1, 700, rate, timeoutSeconds);
    }

    /** No replica has measured the first slow sync yet, and the ballots after a false suspicion would take many more. */
    @Test
    void noReplicaIsSuspectedWhenAllDisksBecomeSlow() {
        LoadedCluster.runScript(script -> {
            script.runLoad(ALL, 100, 20, 3 * SECOND);
            script.setSyncDelay(ALL, 700 * MILLISECOND);
            script.runLoad(ALL, 100, 20, 5 * SECOND);

            assertThat(script.cluster.allProcessesMatch(
                            ALL, process -> process.getMetric(Metric.SUSPICIONS_TOTAL) == 0))
                    .isTrue();
        });
    }

    @Test
    @ExpectedToFail("the timestamp limit lapses before a quorum has stored the next one")
    void lightLoadKeepsExecutingWithSyncsOfTwoSeconds() {
        assertExecution(ALL, ALL, 2_000, 5, 20);
    }

    @Test
    @ExpectedToFail("the timestamp limit lapses before a quorum has stored the next one")
    void lightLoadKeepsExecutingOnThreeReplicasWithSyncsOfOneSecond() {
        assertExecution(0b00111, 0b00111, 1_000, 5, 20);
    }

    /** Once the timeouts have adapted, every request must execute within {@code timeoutSeconds}. */
    private static void assertExecution(int runningMask, int slowMask, int syncMillis, int rate, int timeoutSeconds) {
        LoadedCluster.runScript(script -> {
            script.cluster.listHosts(ALL & ~runningMask).forEach(Host::stopProcess);
            script.runLoad(runningMask, rate, 20, 3 * SECOND);
            script.setSyncDelay(slowMask, syncMillis * MILLISECOND);
            script.runLoad(runningMask, rate, 20, 2L * timeoutSeconds * SECOND);
            long startMicros = script.scheduler.getTime();
            script.runLoad(runningMask, rate, 20, 15 * SECOND);
            script.scheduler.advanceTime(timeoutSeconds * SECOND);

            assertThat(script.computeExecutedRatio(startMicros, LoadedCluster.FOREVER, timeoutSeconds * SECOND))
                    .isEqualTo(1);
        });
    }
}
