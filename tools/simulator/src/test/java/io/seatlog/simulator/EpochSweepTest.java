package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.simulator.EpochObserver.Event;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class EpochSweepTest {
    @Test
    void firstSeedsPassAndReachEveryStep() {
        Sweep sweep =
                Sweep.runSeeds(1, 16, seed -> EpochSimulation.runSeed(seed, EpochBug.NONE, seed > 12, null), 2, 1);

        assertThat(sweep.getFailures()).map(Simulation.Result::describeOutcome).isEmpty();
        assertThat(List.of(
                        Event.FOUNDED,
                        Event.LEARNER_FOUNDED,
                        Event.STARTED_WITHOUT_FOUNDING,
                        Event.STARTED_WITHOUT_STATE,
                        EpochFaults.Sequence.CRASH_DURING_CHANGE,
                        EpochFaults.Sequence.ROLLBACK_AFTER_GROWTH))
                .allMatch(event -> sweep.getCoverage().getCounts().getOrDefault(event, 0L) > 0);
    }
}
