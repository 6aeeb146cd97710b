package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FeedSimulationTest {
    @Test
    void replicasKeepTheirLogsForTheFeedAndStillMakeProgress() {
        Sweep sweep = Sweep.runSeeds(1, 20, seed -> Simulation.runFeedSeed(seed, null), 2, 1);

        assertThat(sweep.getFailures())
                .extracting(Simulation.Result::describeOutcome)
                .isEmpty();
        assertThat(sweep.getCoverage().getCounts()).containsKey(SimulatedFeeds.Event.COPIED_HISTORY);
    }
}
