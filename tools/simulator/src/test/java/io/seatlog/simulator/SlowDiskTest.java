package io.seatlog.simulator;

import static io.seatlog.simulator.LoadedCluster.ALL;
import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every quorum has a disk with slow syncs. */
@Tag("slow")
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
    void lightLoadKeepsExecutingWithSyncsOfTwoSeconds() {
        assertExecution(ALL, ALL, 2_000, 5, 20);
    }

    @Test
    void lightLoadKeepsExecutingOnThreeReplicasWithSyncsOfOneSecond() {
        assertExecution(0b00111, 0b00111, 1_000, 5, 20);
    }

    @ParameterizedTest
    @CsvSource({"5, 5, 5000", "3, 1, 2000", "3, 2, 2000", "3, 3, 5000", "5, 3, 3000", "4, 2, 2000"})
    void lightLoadKeepsExecutingWithSyncsOfSeconds(int runningCount, int slowCount, int syncMillis) {
        assertExecution((1 << runningCount) - 1, (1 << slowCount) - 1, syncMillis, 5, 10 * syncMillis / 1000);
    }

    @ParameterizedTest(name = "{0} replicas restart at {1} ms per sync; power loss: {2}")
    @CsvSource({
        "1, 700, false",
        "5, 700, false",
        "1, 2000, false",
        "5, 2000, false",
        "1, 700, true",
        "2, 2000, true",
        "5, 2000, true"
    })
    void restartedReplicasServe(int restartCount, int syncMillis, boolean isPowerLoss) {
        LoadedCluster.runScript(script -> {
            long syncMicros = syncMillis * MILLISECOND;
            script.setSyncDelay(ALL, syncMicros);
            script.runLoad(ALL, 5, 20, 20 * syncMicros);
            restartReplicas(script, (1 << restartCount) - 1, isPowerLoss);
            assertRecovery(script, ALL, syncMicros);
        });
    }

    /** The bound is that of the random runs for a restart without an operator. */
    @Test
    void quorumRejoinsInTimeAfterSlowSyncs() {
        LoadedCluster.runScript(script -> {
            script.setSyncDelay(ALL, 1_500 * MILLISECOND);
            script.runLoad(ALL, 5, 20, 15 * SECOND);
            script.setSyncDelay(ALL, 0);
            script.cluster.listHosts(0b00111).forEach(Host::cutPower);
            script.cluster.listHosts(0b00111).forEach(Host::startProcess);

            assertThat(script.scheduler.runUntil(
                            () -> Integer.bitCount(script.cluster.getServingMask()) >= 3,
                            Simulation.UNAIDED_RESTART_TIMEOUT))
                    .as(script.cluster::describeReplicas)
                    .isTrue();
        });
    }

    /** A later rejoin of that replica would wait for the extended limit. */
    @Test
    void replicaExtendsNoLimitForSlowSyncsThatEndedDuringItsPause() {
        var script = new ScriptedCluster(3);
        script.cluster.hosts.forEach(host -> host.extraSyncMicros = 800 * MILLISECOND);
        script.scheduler.advanceTime(6 * SECOND);
        script.getHost(1).getProcess().setPaused(true);
        script.cluster.hosts.forEach(host -> host.extraSyncMicros = 0);
        script.scheduler.advanceTime(12 * SECOND);

        script.getHost(1).getProcess().setPaused(false);

        script.assertProgress(0b101);
    }

    /** The limits still lead by over 20 s when the clock jumps. */
    @Test
    void replicaServesAfterMonotonicJumpWithinExtendedLimit() {
        LoadedCluster.runScript(script -> {
            script.setSyncDelay(ALL, 10 * SECOND);
            script.scheduler.advanceTime(50 * SECOND);
            script.setSyncDelay(ALL, 0);
            script.scheduler.advanceTime(12 * SECOND);
            script.runLoad(ALL, 20, 20, 3 * SECOND);
            requireNonNull(script.cluster.hosts.getFirst().getProcess()).advanceMonotonicClock(12 * SECOND);
            script.cluster.checkers.times.onMonotonicJump(0, 12 * SECOND);
            script.scheduler.advanceTime(SECOND);
            long startMicros = script.scheduler.getTime();
            script.runLoad(ALL, 20, 20, 2 * SECOND);
            script.scheduler.advanceTime(4 * SECOND);

            assertThat(script.computeExecutedRatio(startMicros, LoadedCluster.FOREVER, 4 * SECOND))
                    .isEqualTo(1);
        });
    }

    @Test
    void shortPauseCausesNoRefusal() {
        LoadedCluster.runScript(script -> {
            script.setSyncDelay(ALL, 2 * SECOND);
            script.runLoad(ALL, 20, 20, 50 * SECOND);
            ReplicaProcess process =
                    requireNonNull(script.cluster.hosts.getFirst().getProcess());
            long refusedCount = process.getMetric(Metric.REFUSED_COMMANDS_TOTAL);
            process.setPaused(true);
            script.scheduler.advanceTime(60 * MILLISECOND);
            process.setPaused(false);
            script.runLoad(ALL, 20, 20, 5 * SECOND);

            assertThat(process.getMetric(Metric.REFUSED_COMMANDS_TOTAL)).isEqualTo(refusedCount);
        });
    }

    @Test
    @ExpectedToFail(
            value = "the detection of the crash and the recovery ballot each wait for several syncs",
            withExceptions = AssertionError.class)
    void twoCrashesAmongSlowDisksDelayNoAnswerBeyondFiveSeconds() {
        LoadedCluster.runScript(script -> {
            script.setSyncDelay(ALL, 700 * MILLISECOND);
            script.runLoad(ALL, 100, 20, 12 * SECOND);
            script.cluster.listHosts(0b00011).forEach(Host::stopProcess);
            long startMicros = script.scheduler.getTime();
            script.runLoad(0b11100, 60, 20, 10 * SECOND);
            script.scheduler.advanceTime(10 * SECOND);

            assertThat(script.findSlowestAnswerMicros(startMicros)).isLessThan(5 * SECOND);
        });
    }

    @Test
    void slowDiskStopsDelayingHotSeatsOfOtherReplicas() {
        assertOtherReplicasAreFast(0);
    }

    @Test
    void slowDiskStopsDelayingHotSeatsOfOtherReplicasWhileOneIsDown() {
        assertOtherReplicasAreFast(0b10000);
    }

    /** R3 has a slow disk and proposes commands on the same seats as R0 to R2. */
    private static void assertOtherReplicasAreFast(int stoppedMask) {
        LoadedCluster.runScript(script -> {
            script.setSeatCount(3);
            script.cluster.listHosts(stoppedMask).forEach(Host::stopProcess);
            script.runLoad(0b01111, 100, 20, 3 * SECOND);
            script.setSyncDelay(0b01000, 350 * MILLISECOND);
            script.runLoad(0b01111, 100, 20, 10 * SECOND);
            long startMicros = script.scheduler.getTime();
            script.runLoad(0b00111, 100, 20, 200 * MILLISECOND);
            script.scheduler.advanceTime(3 * SECOND);

            assertThat(script.findSlowestAnswerMicros(startMicros)).isLessThan(480 * MILLISECOND);
        });
    }

    private static void restartReplicas(LoadedCluster script, int replicaMask, boolean isPowerLoss) {
        script.cluster.listHosts(replicaMask).forEach(isPowerLoss ? Host::cutPower : Host::stopProcess);
        script.scheduler.advanceTime(2 * SECOND);
        script.cluster.listHosts(replicaMask).forEach(Host::startProcess);
    }

    /** After 60 syncs, every request to {@code replicaMask} must execute within 12. */
    private static void assertRecovery(LoadedCluster script, int replicaMask, long syncMicros) {
        script.scheduler.advanceTime(60 * syncMicros);
        long startMicros = script.scheduler.getTime();
        script.runLoad(replicaMask, 5, 20, 10 * syncMicros);
        script.scheduler.advanceTime(12 * syncMicros);

        assertThat(script.computeExecutedRatio(startMicros, LoadedCluster.FOREVER, 12 * syncMicros))
                .as(script.cluster.describeReplicas())
                .isEqualTo(1);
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
