package io.seatlog.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import io.seatlog.bench.report.Measure;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.FaultSchedule;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks the definitions of the scenarios. A fault that affects no open command would meet every requirement. */
class ScenarioTest {
    private static final List<String> REGIONS = List.of("sydney", "tokyo", "frankfurt", "virginia", "sao-paulo");
    private static final String ACKNOWLEDGED_STORM = "recovery-storm-acknowledged";
    private static final long MAX_RECOVERY_MILLIS = 2_000;

    private static FaultSchedule createSchedule(Scenario scenario) throws IOException {
        return scenario.loadFaults().createSchedule(REGIONS, scenario.load().duration(), 1);
    }

    @Test
    void everyScenarioLoadsAndHasItsFaultsDuringTheLoad() throws IOException {
        assertThat(Scenario.listScenarios())
                .extracting(Scenario::name)
                .contains("soak")
                .doesNotHaveDuplicates();
        for (Scenario scenario : Scenario.listScenarios()) {
            assertThat(scenario.loadRequirements()).as(scenario.name()).isNotEmpty();
            FaultSchedule faults = createSchedule(scenario);
            if (!scenario.faultsName().isEmpty()) {
                faults.checkTargets(REGIONS);
                if (!scenario.name().equals(ACKNOWLEDGED_STORM)) {
                    assertThat(faults.getFaults().getLast().offsetMs())
                            .as(scenario.name())
                            .isLessThan(scenario.load().duration().toMillis());
                }
            }
        }
    }

    /** The kill follows the load, but for its peers the replica fails when its outbound links are cut. */
    @Test
    void acknowledgedStormCutsTheReplicaOffAtItsLastCommandAndCountsRecoveryFromThen() throws IOException {
        Scenario scenario = Scenario.listScenarios().stream()
                .filter(candidate -> candidate.name().equals(ACKNOWLEDGED_STORM))
                .collect(MoreCollectors.onlyElement());
        long loadEndMillis = scenario.load().duration().toMillis();
        List<Fault> faults = createSchedule(scenario).getFaults();
        Fault kill = faults.getLast();

        assertThat(kill.action()).isEqualTo(Fault.Action.KILL);
        assertThat(kill.targets()).containsExactly("sydney");
        assertThat(faults.subList(0, faults.size() - 1))
                .filteredOn(fault -> fault.offsetMs() >= loadEndMillis)
                .containsExactlyInAnyOrderElementsOf(REGIONS.stream()
                        .filter(peer -> !peer.equals("sydney"))
                        .map(peer -> new Fault(loadEndMillis, Fault.Action.CUT, List.of("sydney", peer), 0))
                        .toList());
        long killDelayMillis = kill.offsetMs() - loadEndMillis;
        assertThat(killDelayMillis).isBetween(0L, 200L);
        assertThat(scenario.loadRequirements())
                .filteredOn(requirement -> requirement.measure() == Measure.DECIDED_AFTER_KILL_MS)
                .singleElement()
                .satisfies(requirement ->
                        assertThat(killDelayMillis + requirement.limit()).isLessThanOrEqualTo(MAX_RECOVERY_MILLIS));
    }
}
