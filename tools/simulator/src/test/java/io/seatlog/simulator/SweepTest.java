package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.command.Metric;
import io.seatlog.command.Outcome;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class SweepTest {
    /** The other branches need hundreds to thousands of seeds. */
    private static final List<Enum<?>> COMMON_EVENTS = List.of(
            RecoveryBranch.ABSTENTION_QUORUM,
            RecoveryBranch.UNMENTIONED,
            RecoveryBranch.COMMITTED,
            RecoveryBranch.ACCEPTED_DEPS,
            RecoveryBranch.ACCEPTED_NOP,
            RecoveryBranch.COORDINATOR_IN_QUORUM,
            RecoveryBranch.TOO_FEW_MATCHES,
            RecoveryBranch.NO_SUSPECTS,
            RecoveryBranch.WAITING,
            RecoveryBranch.LATE_COORDINATOR,
            FaultKind.WIPED_DISK,
            Outcome.DUPLICATE,
            Outcome.OUTCOME_UNKNOWN,
            Metric.SNAPSHOTS_INSTALLED_TOTAL,
            Coverage.Event.RELAYED_ROUTE,
            Coverage.Event.PARTIAL_PARTITION,
            Coverage.Event.LEASED_PROPOSAL);

    /** Seeds that have failed. A change to the core can give them another schedule, so the others have scripts. */
    @ParameterizedTest
    @ValueSource(
            longs = {
                890,
                71_569,
                73_698,
                84_090,
                86_226,
                95_509,
                675_184,
                871_957,
                899_128,
                1_004_768,
                1_007_395,
                1_012_177,
                1_012_582,
                1_227_806,
                1_256_059,
                1_278_302,
                1_297_664,
                3_020_139,
                20_002_481,
                21_036_305,
                32_003_779,
                45_028_941
            })
    void formerlyFailingSeedPasses(long seed) {
        assertThat(Sweep.runSeeds(seed, 1, PlantedBug.NONE, 1, 1).getFailures())
                .map(Simulation.Result::describeOutcome)
                .isEmpty();
    }

    @Test
    void firstSeedsPassAndReachTheCommonBranches() {
        Sweep sweep = Sweep.runSeeds(1, 120, PlantedBug.NONE, 4, 5);

        assertThat(sweep.getFailures()).map(Simulation.Result::describeOutcome).isEmpty();
        assertThat(COMMON_EVENTS)
                .allMatch(event -> sweep.getCoverage().getCounts().get(event) > 0);
    }
}
