package io.seatlog.bench.report;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A limit on one measure of a run.
 *
 * @param exceptedRegions the measure omits the clients and replicas of these regions
 */
public record Requirement(Measure measure, Bound bound, long limit, List<String> exceptedRegions) {
    static final long MAX_ANSWER_MILLIS = 5_000;
    private static final double MAX_BASELINE_RATIO = 1.1;

    /** What the system promises while the clients reach a connected majority. */
    public static final List<Requirement> ANSWER_PROMISE = List.of(
            new Requirement(Measure.SLOWEST_ANSWER_MS, Bound.AT_MOST, MAX_ANSWER_MILLIS, List.of()),
            new Requirement(Measure.UNKNOWN_COMMANDS, Bound.AT_MOST, 0, List.of()));

    public enum Bound {
        AT_MOST,
        AT_LEAST
    }

    /**
     * Limits the p99 of the regions without a fault to 10% above that of an earlier run.
     *
     * @throws IllegalArgumentException if {@code reportFile} is not the JSON report of a run with such regions
     */
    public static Requirement loadBaseline(Path reportFile) throws IOException {
        JsonNode p99;
        try {
            p99 = JsonMapper.shared().readTree(Files.readAllBytes(reportFile)).at("/otherRegions/latencyMs/p99");
        } catch (JacksonException exception) {
            throw new IllegalArgumentException(reportFile + " is not the output of 'bench --json'", exception);
        }
        checkArgument(
                p99.isNumber(),
                "%s has no otherRegions.latencyMs.p99, expected the report of a run with faults",
                reportFile);
        return new Requirement(
                Measure.OTHER_REGIONS_P99_MS, Bound.AT_MOST, (long) (p99.asDouble() * MAX_BASELINE_RATIO), List.of());
    }

    public RequirementResult evaluateReport(BenchReport report) {
        double value = measure.computeValue(new Measure.Scope(
                report,
                selectValues(report.regions()),
                report.afterHeal() == null
                        ? List.of()
                        : selectValues(report.afterHeal().regions()),
                selectValues(report.replicas())));
        boolean isMet = bound == Bound.AT_MOST ? value <= limit : value >= limit;
        return new RequirementResult(toString(), Double.isNaN(value) ? null : value, isMet);
    }

    private <T> List<T> selectValues(Map<String, T> valuesByRegion) {
        return valuesByRegion.entrySet().stream()
                .filter(entry -> !exceptedRegions.contains(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Returns a text such as {@code slowest_answer_ms at most 2,000, except in virginia}. */
    @Override
    public String toString() {
        String text = String.format(
                        Locale.ROOT, "%s %s %,d", measure, bound.name().replace('_', ' '), limit)
                .toLowerCase(Locale.ROOT);
        return exceptedRegions.isEmpty() ? text : text + ", except in " + String.join(" and ", exceptedRegions);
    }
}
