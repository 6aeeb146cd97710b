package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;
import static io.seatlog.simulator.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.core.message.Message.Accept;
import io.seatlog.core.message.Message.PreAccept;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.Recover;
import io.seatlog.core.model.Lookahead;
import io.seatlog.simulator.Violation.Property;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Shows that the checks find known protocol errors. Each test searches, so it depends on no particular seed. */
@Tag("slow")
class PlantedBugTest {
    private static final int MAX_SEED_COUNT = 500;

    @Test
    void oneBallotFieldBreaksAgreement() {
        assertFound(PlantedBug.ONE_BALLOT_FIELD, Property.AGREEMENT, Scenario::isRecoveryStress);
    }

    @Test
    void unsyncedFastCommitBreaksAgreement() {
        assertFound(
                PlantedBug.UNSYNCED_FAST_COMMIT,
                Property.AGREEMENT,
                scenario -> scenario.faultKinds().contains(FaultKind.CLUSTER_CRASH)
                        && scenario.lookaheads().contains(Lookahead.OFF));
    }

    @Test
    void acknowledgmentAtCommitBreaksRealTimeOrder() {
        assertFound(PlantedBug.ACKNOWLEDGMENT_AT_COMMIT, Property.REAL_TIME_ORDER, _ -> true);
    }

    @Test
    void brokenLeaseBreaksVisibility() {
        assertFound(
                PlantedBug.BROKEN_LEASE,
                Property.VISIBILITY,
                scenario -> scenario.lookaheads().containsAll(List.of(Lookahead.ON, Lookahead.OFF)));
    }

    @Test
    void lostPartialSumsRaiseAlarm() {
        assertFound(PlantedBug.LOST_PARTIAL_SUMS, Property.RESULT_COMPARISON, _ -> true);
    }

    @Test
    void lostDeltaChangesResultsAfterARestart() {
        assertFound(PlantedBug.LOST_DELTA, Property.SEQUENTIAL_REPLAY, scenario -> scenario.seatCount() >= 30);
    }

    @Test
    void joinByIdAloneBreaksAcknowledgment() {
        assertFound(PlantedBug.JOIN_BY_ID_ALONE, Property.ACKNOWLEDGMENT, _ -> true);
    }

    @Test
    void ttlFromTimestampBreaksHoldDuration() {
        assertFound(PlantedBug.TTL_FROM_TIMESTAMP, Property.HOLD_DURATION, _ -> true);
    }

    @Test
    void earlyExpiryContradictsReportedExpiry() {
        assertFound(PlantedBug.EARLY_EXPIRY, Property.HOLD_EXPIRY, _ -> true);
    }

    @Test
    void lateExpiryContradictsReportedExpiry() {
        assertFound(PlantedBug.LATE_EXPIRY, Property.HOLD_EXPIRY, _ -> true);
    }

    /** Random seeds need several hundred runs for this bug, so its schedule is scripted. */
    @Test
    void skippedValidationBreaksVisibility() {
        recoverUnseenConflicts(PlantedBug.NONE);

        assertThatThrownBy(() -> recoverUnseenConflicts(PlantedBug.SKIPPED_VALIDATION))
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.getProperty()).isEqualTo(Property.VISIBILITY));
    }

    /** Only R1 votes on R0's proposals while R2 to R4 commit without them. R1 then recovers R0 with R2 and R3. */
    private static void recoverUnseenConflicts(PlantedBug bug) {
        var script = new ScriptedCluster(5, Lookahead.OFF, bug);
        for (Class<?> type : List.of(PreAccept.class, Accept.class, Pull.class)) {
            script.dropMessages(0b00011, 0b11100, type, 800 * MILLISECOND);
            script.dropMessages(0b11100, 0b00011, type, 800 * MILLISECOND);
        }
        script.dropMessages(0b00010, 0b10001, Recover.class, SECOND);
        script.scheduler.advanceTime(700 * MILLISECOND);
        script.getHost(1).getProcess().startRecovery(0, script.cluster.getClusterMicros());
        script.scheduler.advanceTime(SECOND);
    }

    private static void assertFound(PlantedBug bug, Property expected, Predicate<Scenario> isRelevant) {
        Stream<Property> violated = LongStream.iterate(1, seed -> seed + 1)
                .filter(seed ->
                        isRelevant.test(Scenario.drawScenario(new SeededRandom(seed), Scenario.drawRelaying(seed))))
                .limit(MAX_SEED_COUNT)
                .mapToObj(seed -> Simulation.runSeed(seed, bug, null).violation())
                .filter(Objects::nonNull)
                .map(Violation::getProperty);

        assertThat(violated.anyMatch(expected::equals))
                .as("%s violates %s", bug, expected)
                .isTrue();
    }
}
