package io.seatlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.seatlog.bench.Scenario;
import io.seatlog.bench.check.CheckReport;
import io.seatlog.bench.load.ScheduledCounters;
import io.seatlog.bench.report.Requirement.Bound;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RequirementTest {
    private static final LatencySummary LATENCY = new LatencySummary(0, 0, 0, 0, 0);

    /** Nine seconds with a disturbance until second 2, refusals until second 4, and gauges that rise every second. */
    private static BenchReport createReport(BenchReport.Replica tokyo, int lastRefusalSecond) {
        return createReport(tokyo, lastRefusalSecond, 900, new BenchReport.Outage(6, 7.5), 9);
    }

    /** The slowest answer and the unknown outcomes belong to requests that were scheduled in {@code slowestSecond}. */
    private static BenchReport createReport(
            BenchReport.Replica tokyo,
            int lastRefusalSecond,
            double slowestAnswerMs,
            BenchReport.@Nullable Outage outage,
            int slowestSecond) {
        List<TimelineSecond> timeline = IntStream.rangeClosed(1, 9)
                .mapToObj(second -> new TimelineSecond(
                        second,
                        second <= 5 ? 10 : 20,
                        second <= lastRefusalSecond ? 1 : 0,
                        0,
                        0,
                        0,
                        0,
                        Map.of(),
                        10L * second,
                        20L * second,
                        30L * second,
                        40L * second,
                        0,
                        0,
                        List.of()))
                .toList();
        Map<String, BenchReport.Region> regions = Map.of(
                "sydney", new BenchReport.Region(100, 100, 0, 0, 0, new LatencySummary(0, 0, 214, 0, 0), 300),
                "tokyo", new BenchReport.Region(100, 90, 6, 4, 20, LATENCY, slowestAnswerMs));
        var sydney =
                new BenchReport.Replica("SERVING", 2_000, 200, 0, 0L, 700L, Map.of("recovered_commands_total", 55L));
        var check = new CheckReport(CheckReport.Verdict.CLEAN, 0, List.of(), Map.of(), List.of(), List.of(), List.of());
        var windowRegion = new BenchReport.Region(50, 50, 0, 0, 0, LATENCY, 250);
        var window = new BenchReport.Window(windowRegion, null, Map.of("tokyo", windowRegion));
        return new BenchReport(
                "onsale",
                1,
                null,
                9,
                200,
                190,
                6,
                4,
                0,
                0,
                200,
                0,
                21,
                0,
                0,
                1,
                new LatencySummary(0, 0, 210, 0, 0),
                new LatencySummary(0, 0, 211, 0, 0),
                new LatencySummary(0, 0, 212, 0, 0),
                new LatencySummary(0, 0, 215, 0, 0),
                213,
                900,
                150,
                2,
                12,
                3,
                LATENCY,
                Map.of(),
                regions,
                List.of("tokyo"),
                regions.get("sydney"),
                window,
                window,
                outage,
                0,
                0,
                0,
                Map.of("sydney", sydney, "tokyo", tokyo),
                Map.of(),
                null,
                null,
                check,
                timeline,
                IntStream.rangeClosed(1, 9)
                        .mapToObj(second -> second == slowestSecond
                                ? new ScheduledCounters.Second(second, 0, 4, slowestAnswerMs)
                                : new ScheduledCounters.Second(second, 0, 0, 300))
                        .toList());
    }

    private static BenchReport createReport() {
        return createReport(new BenchReport.Replica("SERVING", 2_500, 225, 0, 1_500L, 1_200L, Map.of()), 4);
    }

    private static RequirementResult evaluateLimit(
            BenchReport report, Measure measure, Bound bound, long limit, String... exceptedRegions) {
        return new Requirement(measure, bound, limit, List.of(exceptedRegions)).evaluateReport(report);
    }

    @Test
    void baselineAllowsATenthMoreInTheOtherRegions(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("baseline.json"), createReport().formatJson());

        assertThat(Requirement.loadBaseline(file)).hasToString("other_regions_p99_ms at most 235");
        for (String content : List.of("{}", "Commands 100")) {
            Files.writeString(file, content);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> Requirement.loadBaseline(file))
                    .withMessageContaining("baseline.json");
        }
    }

    @ParameterizedTest
    @EnumSource
    void eachMeasurePassesAtItsValueAndFailsBeyondIt(Measure measure) {
        long expectedValue = switch (measure) {
            case P99_MS -> 210;
            case HOLD_P99_MS -> 211;
            case OUTSIDE_HOT_EVENT_P99_MS -> 212;
            case FIRST_ATTEMPT_P99_MS -> 215;
            case WORST_SECOND_P99_MS -> 213;
            case OTHER_REGIONS_P99_MS -> 214;
            case SLOWEST_ANSWER_MS, SLOWEST_ANSWER_WITH_QUORUM_MS -> 900;
            case SLOWEST_ANSWER_AFTER_HEAL_MS -> 250;
            case SLOWEST_REFUSAL_MS -> 150;
            case UNEXECUTED_COMMANDS -> 10;
            case UNKNOWN_COMMANDS, UNKNOWN_COMMANDS_WITH_QUORUM -> 4;
            case EXECUTED_WITHOUT_RETRY -> 170;
            case EXECUTED_PER_SECOND -> 21;
            case ATTEMPTS -> 200;
            case SETTLING_MS -> 2_000;
            case EXECUTING_AGAIN_MS -> 3_000;
            case SERVING_AGAIN_MS -> 1_500;
            case DECIDED_AFTER_KILL_MS -> 1_200;
            case RECOVERED_COMMANDS -> 55;
            case PEAK_RSS_MIB -> 2_500;
            case RSS_GROWTH_MIB -> 90;
            case DISK_GROWTH_MIB -> 120;
            case LAG_GROWTH_MS -> 30;
            case GRAPH_GROWTH_INSTANCES -> 60;
            case PEAK_RETAINED_MIB -> 225;
            case LATE_FAULTS -> 0;
            case OPEN_CONNECTIONS -> 12;
            case DISCONNECTED_READERS -> 3;
        };
        BenchReport report = createReport();

        assertThat(evaluateLimit(report, measure, Bound.AT_MOST, expectedValue).passed())
                .isTrue();
        assertThat(evaluateLimit(report, measure, Bound.AT_LEAST, expectedValue).passed())
                .isTrue();
        assertThat(evaluateLimit(report, measure, Bound.AT_MOST, expectedValue - 1)
                        .passed())
                .isFalse();
        assertThat(evaluateLimit(report, measure, Bound.AT_LEAST, expectedValue + 1)
                        .passed())
                .isFalse();
    }

    private static long countMissedAnswerRequirements(
            String scenario, BenchReport.@Nullable Outage outage, int slowestSecond) throws IOException {
        BenchReport report = createReport(
                new BenchReport.Replica("SERVING", 1, 1, 0, 0L, 0L, Map.of()), 4, 5_001, outage, slowestSecond);
        return Scenario.findScenario(scenario).loadRequirements().stream()
                .filter(requirement -> requirement.toString().matches("(slowest_answer|unknown_commands).*"))
                .filter(requirement -> !requirement.evaluateReport(report).passed())
                .count();
    }

    @Test
    void soakRejectsLateAnswersAndUnknownOutcomes() throws IOException {
        assertThat(countMissedAnswerRequirements("soak", new BenchReport.Outage(6, 7.5), 7))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill-all", "power-loss-all"})
    void restartOfAllReplicasExemptsOnlyRequestsWithoutQuorum(String scenario) throws IOException {
        for (int second = 1; second <= 9; second++) {
            assertThat(countMissedAnswerRequirements(scenario, new BenchReport.Outage(6, 7.5), second))
                    .as("second %d", second)
                    .isEqualTo(second == 1 || second == 9 ? 2 : 0);
        }
    }

    @Test
    void outageUntilTheEndOfTheLoadFailsBothRequirements() throws IOException {
        assertThat(countMissedAnswerRequirements("kill-all", null, 7)).isEqualTo(2);
        assertThat(countMissedAnswerRequirements("kill-all", new BenchReport.Outage(6, 8.5), 7))
                .isEqualTo(2);
    }

    @Test
    void omitsExceptedRegions() {
        assertThat(evaluateLimit(createReport(), Measure.SLOWEST_ANSWER_MS, Bound.AT_MOST, 800, "tokyo"))
                .isEqualTo(new RequirementResult("slowest_answer_ms at most 800, except in tokyo", 300.0, true));
        assertThat(evaluateLimit(createReport(), Measure.DECIDED_AFTER_KILL_MS, Bound.AT_MOST, 800, "tokyo")
                        .measured())
                .isEqualTo(700);
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVING_AGAIN_MS", "DECIDED_AFTER_KILL_MS", "PEAK_RSS_MIB", "SETTLING_MS"})
    void missingValueFailsAnyLimit(Measure measure) {
        BenchReport report = createReport(new BenchReport.Replica(null, 0, 0, 0, null, null, Map.of()), 9);
        RequirementResult result = evaluateLimit(report, measure, Bound.AT_MOST, Long.MAX_VALUE);

        assertThat(TextReport.formatRequirements(List.of(result)))
                .startsWith("FAILED")
                .contains("not reached");
        JsonNode json =
                JsonMapper.shared().readTree(report.formatJson(List.of(result))).at("/requirements/0");
        assertThat(json.get("measured").isNull()).isTrue();
        assertThat(json.get("passed").booleanValue()).isFalse();
    }
}
