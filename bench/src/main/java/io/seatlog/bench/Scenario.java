package io.seatlog.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.seatlog.bench.workload.WorkloadProfile;
import io.seatlog.cluster.CsvRowReader;
import io.seatlog.cluster.FaultSchedule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named workload with a fault schedule. The resource {@code scenarios.csv} has a row for each, which names its fault
 * file in the resource directory {@code faults}.
 *
 * @param batchLimit null for the cluster's default
 * @param lookahead null for the cluster's default
 * @param faultsName empty for a scenario without faults
 */
public record Scenario(
        String name,
        LoadSource.Generated load,
        @Nullable Long batchLimit,
        @Nullable String lookahead,
        String faultsName,
        String description) {
    private static final String INDEX_NAME = "scenarios.csv";
    private static final List<String> COLUMNS =
            List.of("name", "workload", "rate", "duration_s", "batch_limit", "lookahead", "faults", "description");

    public static List<Scenario> listScenarios() throws IOException {
        List<Scenario> scenarios = new ArrayList<>();
        try (CsvRowReader row = CsvRowReader.fromText(INDEX_NAME, readResource(INDEX_NAME), COLUMNS)) {
            while (row.readNextRow()) {
                var load = new LoadSource.Generated(
                        WorkloadProfile.parseName(row.getText(1)),
                        row.getDouble(2, 1, Integer.MAX_VALUE),
                        Duration.ofMillis(Math.round(1000 * row.getDouble(3, 0, Integer.MAX_VALUE))));
                Long batchLimit = row.getText(4).isEmpty() ? null : row.getLong(4, 1, Integer.MAX_VALUE);
                String lookahead = row.getText(5).isEmpty() ? null : row.getText(5);
                scenarios.add(
                        new Scenario(row.getText(0), load, batchLimit, lookahead, row.getText(6), row.getText(7)));
            }
        }
        return scenarios;
    }

    public static Scenario findScenario(String name) throws IOException {
        List<Scenario> scenarios = listScenarios();
        return scenarios.stream()
                .filter(scenario -> scenario.name.equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("scenario is '" + name + "'; expected one of "
                        + scenarios.stream().map(Scenario::name).toList()));
    }

    public @Nullable FaultSchedule loadFaults() throws IOException {
        return faultsName.isEmpty() ? null : FaultSchedule.parse(readResource("faults/" + faultsName));
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(Scenario.class, name), UTF_8);
    }
}
