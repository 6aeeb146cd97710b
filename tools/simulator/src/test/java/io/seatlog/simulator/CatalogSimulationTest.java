package io.seatlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogOperation;
import io.seatlog.core.model.Lookahead;
import io.seatlog.model.CatalogBug;
import io.seatlog.model.CatalogBug.Kind;
import io.seatlog.simulator.Violation.Property;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The random faults of the simulator under catalog commands. The planted bugs are searched for, so they depend on no seed. */
@Tag("slow")
class CatalogSimulationTest {
    private static final int MAX_SEED_COUNT = 10_000;

    @Test
    void seedsPassWithLookaheadOnAndOff() {
        Sweep sweep = Sweep.runSeeds(1, 30, seed -> Simulation.runCatalogSeed(seed, CatalogBug.NONE, null), 2, 1);
        assertThat(sweep.getFailures())
                .extracting(Simulation.Result::describeOutcome)
                .isEmpty();
        assertThat(sweep.getCoverage().getCounts()).containsKeys(CatalogOperation.PURCHASE, CatalogOperation.EXCHANGE);
        assertThat(LongStream.rangeClosed(1, 30)
                        .mapToObj(seed -> drawScenario(seed).lookaheads()))
                .contains(List.of(Lookahead.ON), List.of(Lookahead.OFF));
    }

    @ParameterizedTest
    @EnumSource
    void aLostEffectOfAnyOperationIsFound(CatalogOperation operation) {
        assertThat(findViolation(new CatalogBug(Kind.LOST_EFFECT, operation)))
                .get()
                .extracting(Violation::getProperty)
                .isIn(Property.SEQUENTIAL_REPLAY, Property.CATALOG_INVARIANT);
    }

    @Test
    void anAccessWithoutItsKeyIsFound() {
        assertThat(findViolation(new CatalogBug(Kind.ACCESS_WITHOUT_KEY, CatalogOperation.HOLD)))
                .get()
                .extracting(Violation::getProperty)
                .isEqualTo(Property.KEY_ACCESS);
    }

    @ParameterizedTest
    @EnumSource(names = {"PARTIAL_CART", "RAISED_LIMIT", "RAISED_CAPACITY"})
    void aBugThatTheModelSharesBreaksAnInvariant(Kind kind) {
        assertThat(findViolation(new CatalogBug(kind, CatalogOperation.HOLD)))
                .get()
                .extracting(Violation::getProperty)
                .isEqualTo(Property.CATALOG_INVARIANT);
    }

    @ParameterizedTest
    @EnumSource(names = {"HOLD", "EXTEND"})
    void aShortenedHoldIsFound(CatalogOperation operation) {
        assertThat(findViolation(new CatalogBug(Kind.SHORTENED_HOLD, operation)))
                .get()
                .extracting(Violation::getProperty)
                .isEqualTo(Property.HOLD_DURATION);
    }

    private static Scenario drawScenario(long seed) {
        return Scenario.drawScenario(new SeededRandom(seed), Scenario.drawRelaying(seed));
    }

    private static boolean isCheapAndBusy(Scenario scenario) {
        return scenario.getReplicaCount() <= 3
                && !scenario.hasSoak()
                && scenario.maxSubmissionCommands() > 2
                && scenario.meanSubmissionGapMicros() < 30_000
                && scenario.faultKinds().size() <= 4;
    }

    private static Optional<Violation> findViolation(CatalogBug bug) {
        return LongStream.rangeClosed(1, MAX_SEED_COUNT)
                .filter(seed -> isCheapAndBusy(drawScenario(seed)))
                .mapToObj(seed -> Simulation.runCatalogSeed(seed, bug, null).violation())
                .filter(Objects::nonNull)
                .findFirst();
    }
}
