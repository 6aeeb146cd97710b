package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StateBoundsCheckerTest {
    private final ScriptedCluster scripted = new ScriptedCluster(3);
    private final long maxBytes = scripted.cluster.context.scenario().getMaxStoreBytes();

    /** Between the limit plus the exempt instances, and that plus the executed ones that a replay restores. */
    private final long replayedBytes = maxBytes + 70_000;

    private final long[] storeBytes = new long[3];

    @BeforeEach
    void restartWithReplayedInstances() {
        StateBoundsChecker.startSampling(scripted.cluster, host -> storeBytes[host.index]);
        scripted.scheduler.advanceTime(10 * SECOND);
        scripted.restartReplica(0);
        storeBytes[0] = replayedBytes;
        scripted.scheduler.advanceTime(3 * SECOND);
    }

    @Test
    void rejectsProcessThatStartsWithItsWholeLog() {
        scripted.restartReplica(1);
        storeBytes[1] = 2 * replayedBytes;

        assertViolation("R1 retains");
    }

    @Test
    void rejectsExcessThatOnlyAnotherReplicaMayHave() {
        storeBytes[1] = replayedBytes;

        assertViolation("R1 retains");
    }

    @Test
    void rejectsExcessThatReturnsAfterItWasDropped() {
        storeBytes[0] = 0;
        scripted.scheduler.advanceTime(SECOND);
        storeBytes[0] = replayedBytes;

        assertViolation("R0 retains");
    }

    @Test
    void rejectsGrowthOfEarlierExcess() {
        storeBytes[0]++;

        assertViolation("R0 retains");
    }

    private void assertViolation(String expectedText) {
        assertThatThrownBy(() -> scripted.scheduler.advanceTime(SECOND))
                .isInstanceOf(Violation.class)
                .hasMessageContaining(expectedText);
    }
}
