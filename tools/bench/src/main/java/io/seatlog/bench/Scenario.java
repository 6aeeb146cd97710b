package io.seatlog.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.seatlog.bench.client.ClientSetup;
import io.seatlog.bench.fault.FaultSource;
import io.seatlog.bench.fault.PartialPartition;
import io.seatlog.bench.fault.Stutter;
import io.seatlog.bench.report.Measure;
import io.seatlog.bench.report.Requirement;
import io.seatlog.bench.workload.PlatformTraffic;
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
 * file in the resource directory {@code faults}, {@code traffic.csv} can add a peak, bundles or retries, and
 * {@code requirements.csv} has the limits that it must meet.
 *
 * @param batchLimit null for the cluster's default
 * @param lookahead null for the cluster's default
 * @param heapMib the maximum heap of each replica; null for the default
 * @param faultsName a file name, the name of a random schedule, or empty for a scenario without faults
 */
public record Scenario(
        String name,
        LoadSource.Generated load,
        @Nullable Long batchLimit,
        @Nullable String lookahead,
        @Nullable Long heapMib,
        ClientSetup.Stress stress,
        String faultsName,
        String description) {
    /** Five replicas of such a catalog fit on one machine. */
    private static final int EVENT_COUNT = 2_500;

    private static final String INDEX_NAME = "scenarios.csv";
    private static final List<String> COLUMNS = List.of(
            "name",
            "workload",
            "rate",
            "duration_s",
            "recovery_s",
            "batch_limit",
            "lookahead",
            "heap_mib",
            "clients",
            "faults",
            "description");
    private static final String REQUIREMENTS_NAME = "requirements.csv";
    private static final List<String> REQUIREMENT_COLUMNS = List.of("scenarios", "measure", "bound", "limit", "except");
    private static final String TRAFFIC_NAME = "traffic.csv";
    private static final List<String> TRAFFIC_COLUMNS =
            List.of("scenarios", "peak_factor", "peak_start_s", "peak_duration_s", "bundle_percent", "retry_percent");

    private static final Splitter NAME_SPLITTER = Splitter.on(';').omitEmptyStrings();

    public static List<Scenario> listScenarios() throws IOException {
        List<Scenario> scenarios = new ArrayList<>();
        try (CsvRowReader row = CsvRowReader.fromText(INDEX_NAME, readResource(INDEX_NAME), COLUMNS)) {
            while (row.readNextRow()) {
                var load = new LoadSource.Generated(
                        WorkloadProfile.parseName(row.getText(1)),
                        row.getDouble(2, 1, Integer.MAX_VALUE),
                        Duration.ofMillis(Math.round(1000 * row.getDouble(3, 0, Integer.MAX_VALUE))),
                        Duration.ofSeconds(row.getText(4).isEmpty() ? 0 : row.getLong(4, 0, Integer.MAX_VALUE)),
                        EVENT_COUNT,
                        loadTraffic(row.getText(0)));
                scenarios.add(new Scenario(
                        row.getText(0),
                        load,
                        row.getText(5).isEmpty() ? null : row.getLong(5, 1, Integer.MAX_VALUE),
                        row.getText(6).isEmpty() ? null : row.getText(6),
                        row.getText(7).isEmpty() ? null : row.getLong(7, 1, Integer.MAX_VALUE),
                        row.getText(8).isEmpty()
                                ? ClientSetup.Stress.NONE
                                : row.getEnum(8, ClientSetup.Stress.values()),
                        row.getText(9),
                        row.getText(10)));
            }
        }
        return scenarios;
    }

    private static PlatformTraffic loadTraffic(String name) throws IOException {
        try (CsvRowReader row = CsvRowReader.fromText(TRAFFIC_NAME, readResource(TRAFFIC_NAME), TRAFFIC_COLUMNS)) {
            while (row.readNextRow()) {
                if (NAME_SPLITTER.splitToList(row.getText(0)).contains(name)) {
                    return new PlatformTraffic(
                            false,
                            row.getDouble(1, 1, 100),
                            Duration.ofSeconds(row.getLong(2, 0, Integer.MAX_VALUE)),
                            Duration.ofSeconds(row.getLong(3, 0, Integer.MAX_VALUE)),
                            (int) row.getLong(4, 0, 100),
                            (int) row.getLong(5, 0, 100));
                }
            }
        }
        return PlatformTraffic.STEADY;
    }

    public static Scenario findScenario(String name) throws IOException {
        List<Scenario> scenarios = listScenarios();
        return scenarios.stream()
                .filter(scenario -> scenario.name.equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("scenario is '" + name + "'; expected one of "
                        + scenarios.stream().map(Scenario::name).toList()));
    }

    public FaultSource loadFaults() throws IOException {
        return switch (faultsName) {
            case "" -> FaultSource.Fixed.NONE;
            case "stutter" -> new Stutter();
            case "star" -> PartialPartition.STAR;
            case "chain" -> PartialPartition.CHAIN;
            case "triangle-tail" -> PartialPartition.TRIANGLE_TAIL;
            default -> new FaultSource.Fixed(FaultSchedule.parse(readResource("faults/" + faultsName)));
        };
    }

    public List<Requirement> loadRequirements() throws IOException {
        List<Requirement> requirements = new ArrayList<>();
        List<String> knownNames = listScenarios().stream().map(Scenario::name).toList();
        try (CsvRowReader row =
                CsvRowReader.fromText(REQUIREMENTS_NAME, readResource(REQUIREMENTS_NAME), REQUIREMENT_COLUMNS)) {
            while (row.readNextRow()) {
                List<String> names = NAME_SPLITTER.splitToList(row.getText(0));
                if (!knownNames.containsAll(names)) {
                    throw row.createFieldError(0, "names from " + INDEX_NAME);
                }
                if (names.contains(name)) {
                    requirements.add(new Requirement(
                            row.getEnum(1, Measure.values()),
                            row.getEnum(2, Requirement.Bound.values()),
                            row.getLong(3, 0, Long.MAX_VALUE),
                            NAME_SPLITTER.splitToList(row.getText(4))));
                }
            }
        }
        return requirements;
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(Scenario.class, name), UTF_8);
    }
}
