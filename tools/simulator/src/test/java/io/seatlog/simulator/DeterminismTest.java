package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class DeterminismTest {
    private static final long RELAYING_SEED = 582;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, RELAYING_SEED})
    void sameSeedGivesSameTraceHashWithAndWithoutPrinting(long seed) {
        var lineCount = new AtomicLong();
        Simulation.Result printed = Simulation.runSeed(seed, PlantedBug.NONE, _ -> lineCount.incrementAndGet());
        Simulation.Result silent = Simulation.runSeed(seed, PlantedBug.NONE, null);
        Simulation.Result other = Simulation.runSeed(-seed, PlantedBug.NONE, null);

        assertThat(silent.scenario().isRelaying()).isEqualTo(seed == RELAYING_SEED);
        assertThat(lineCount.get()).isPositive();
        assertThat(silent.traceHash()).isEqualTo(printed.traceHash()).isNotEqualTo(other.traceHash());
        assertThat(silent.coverage().getCounts()).isEqualTo(printed.coverage().getCounts());
    }
}
