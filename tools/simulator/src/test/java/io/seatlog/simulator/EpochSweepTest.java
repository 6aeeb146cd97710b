package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.simulator.EpochObserver.Event;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class EpochSweepTest {
    private static final int SEEDS_PER_SWEEP = 16;

    /** Only about one seed in 40 rolls disks back after a growth, and any change of the protocol changes which. */
    private static final int MAX_SEED = 320;

    @Test
    void firstSeedsPassAndReachEveryStep() {
        Set<Enum<?>> unreachedEvents = new HashSet<>(List.of(
                Event.FOUNDED,
                Event.LEARNER_FOUNDED,
                Event.STARTED_WITHOUT_FOUNDING,
                Event.STARTED_WITHOUT_STATE,
                Event.STARTED_BEFORE_EXECUTION,
                EpochFaults.Sequence.CRASH_DURING_CHANGE,
                EpochFaults.Sequence.ROLLBACK_AFTER_GROWTH));
        for (long first = 1; first <= MAX_SEED && !unreachedEvents.isEmpty(); first += SEEDS_PER_SWEEP) {
            Sweep sweep = Sweep.runSeeds(
                    first,
                    SEEDS_PER_SWEEP,
                    seed -> EpochSimulation.runSeed(seed, EpochBug.NONE, seed > 12, null),
                    2,
                    1);

            assertThat(sweep.getFailures())
                    .map(Simulation.Result::describeOutcome)
                    .isEmpty();
            unreachedEvents.removeIf(event -> sweep.getCoverage().getCounts().getOrDefault(event, 0L) > 0);
        }

        assertThat(unreachedEvents).isEmpty();
    }
}
