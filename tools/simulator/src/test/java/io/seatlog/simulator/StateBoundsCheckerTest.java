package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateBoundsCheckerTest {
    private static final long REPLAYED_BYTES = 100 << 20;

    private final ScriptedCluster scripted = new ScriptedCluster(3);

    /** R0 starts far above its limit, as after the replay of a long log. */
    private final long[] storeBytes = {REPLAYED_BYTES, 0, 0};

    @BeforeEach
    void startSampling() {
        StateBoundsChecker.startSampling(scripted.cluster, host -> storeBytes[host.index]);
        scripted.scheduler.advanceTime(SECOND);
    }

    @Test
    void rejectsExcessThatOnlyAnotherReplicaMayHave() {
        storeBytes[1] = REPLAYED_BYTES / 2;

        assertViolation("R1 retains");
    }

    @Test
    void rejectsExcessThatReturnsAfterItWasDropped() {
        storeBytes[0] = 0;
        scripted.scheduler.advanceTime(SECOND);
        storeBytes[0] = REPLAYED_BYTES / 2;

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
