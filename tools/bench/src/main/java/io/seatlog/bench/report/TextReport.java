package io.seatlog.bench.report;

import com.google.errorprone.annotations.FormatMethod;
import io.seatlog.bench.check.CheckReport;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The readable forms of the measurements. */
public final class TextReport {
    private final StringBuilder text = new StringBuilder();

    private TextReport() {}

    /** Returns one line of live progress. */
    public static String formatSecond(TimelineSecond second) {
        var line = new TextReport();
        line.appendText(
                "%4d s %,10d executed   p50 %5.0f  p99 %5.0f  max %5.0f ms   lag %5d ms   RSS %,5d MiB",
                second.second(),
                second.executed(),
                second.p50Ms(),
                second.p99Ms(),
                second.maxMs(),
                second.executionLagMs(),
                second.rssMib());
        line.appendCount(second.refused(), "refused");
        line.appendCount(second.unknown(), "unknown");
        line.appendCount(second.violations(), "VIOLATIONS");
        second.faults().forEach(fault -> line.appendText("   [%s]", fault));
        return line.text.toString();
    }

    public static String formatReport(BenchReport report) {
        var output = new TextReport();
        output.appendTotals(report);
        var allRegions = new BenchReport.Region(
                report.offered(),
                report.executed(),
                report.refused(),
                report.unknown(),
                report.retried(),
                report.latencyMs(),
                report.slowestAnswerMs());
        output.appendLatencyTable(
                "Latency, ms", new BenchReport.Window(allRegions, report.otherRegions(), report.regions()));
        if (report.afterHeal() != null) {
            output.appendLatencyTable("After heal", report.afterHeal());
        }
        if (report.otherRegions() != null) {
            output.appendText("The others are all regions except %s%n", String.join(", ", report.faultedRegions()));
        }
        output.appendText(
                "Worst second's p99 %.1f ms; p99 of the first 5 s %.1f ms; slowest answer %.1f ms; generator's p99 delay %.2f ms%n%n",
                report.worstSecondP99Ms(),
                report.firstFiveSeconds().allRegions().latencyMs().p99(),
                report.slowestAnswerMs(),
                report.submitDelayMs().p99());
        if (report.outsideHotEventLatencyMs() != null) {
            output.appendText(
                    "p99 outside the hot event %.1f ms, and of successful holds %.1f ms%n%n",
                    report.outsideHotEventLatencyMs().p99(),
                    report.successfulHoldLatencyMs().p99());
        }
        if (report.firstAttemptLatencyMs() != null) {
            output.appendText(
                    "p99 without the repeated request IDs %.1f ms%n%n",
                    report.firstAttemptLatencyMs().p99());
        }
        output.appendPhases(report.phases());
        ReadReport reads = report.reads();
        if (reads != null) {
            output.appendText(
                    "Reads: %,.0f/s answered, %,d refused, %,d failed, %,d compared; p99 latency %.1f ms; age p50 %.0f, p99 %.0f, max %.0f ms%n%n",
                    reads.answeredPerSecond(),
                    reads.refused(),
                    reads.failed(),
                    reads.compared(),
                    reads.latencyMs().p99(),
                    reads.ageMs().p50(),
                    reads.ageMs().p99(),
                    reads.ageMs().max());
        }
        FeedReport feed = report.feed();
        if (feed != null) {
            output.appendText(
                    "Feed: %,d changes; lag p50 %.0f, p99 %.0f, max %.0f ms%n%n",
                    feed.changes(),
                    feed.lagMs().p50(),
                    feed.lagMs().p99(),
                    feed.lagMs().max());
        }
        if (report.drawnFaults() != null) {
            output.appendText(
                    "Faults drawn from seed %d, as a file for --faults:%n%s%n", report.seed(), report.drawnFaults());
        }
        output.appendCheck(report.check());
        return output.text.toString();
    }

    /** Returns one line for each requirement. */
    public static String formatRequirements(List<RequirementResult> results) {
        var output = new TextReport();
        for (RequirementResult result : results) {
            output.appendText("%-12s %s: ", result.passed() ? "Passed" : "FAILED", result.requirement());
            if (result.measured() == null) {
                output.appendText("not reached or not measurable in this run%n");
            } else {
                output.appendText("measured %,.0f%n", result.measured());
            }
        }
        return output.text.toString();
    }

    private void appendTotals(BenchReport report) {
        appendText("Workload     %s, seed %d, %.1f s%n", report.workload(), report.seed(), report.durationSeconds());
        appendText(
                "Commands     %,d offered, %,d executed, %,d refused, %,d unknown; %,d attempts%n",
                report.offered(), report.executed(), report.refused(), report.unknown(), report.attempts());
        appendText(
                "Per second   %,.0f executed; %,.0f successful holds, %,.0f successful purchases%n",
                report.executedPerSecond(), report.successfulHoldsPerSecond(), report.successfulPurchasesPerSecond());
        appendText(
                "Statuses     %s%n",
                report.statusCounts().entrySet().stream()
                        .filter(entry -> entry.getValue() > 0)
                        .map(entry -> String.format(Locale.ROOT, "%s %,d", entry.getKey(), entry.getValue()))
                        .collect(Collectors.joining(", ")));
        appendText("Fast path    %.1f%%%n", 100 * report.fastPathRatio());
        appendText(
                "Resources    largest replica %,d MiB; %.1f cores for the replicas, %.1f for the load and the checker%n",
                report.peakRssMib(),
                report.replicaCpuSeconds() / report.durationSeconds(),
                report.generatorCpuSeconds() / report.durationSeconds());
    }

    private void appendLatencyTable(String title, BenchReport.Window window) {
        appendText(
                "%n%-12s %8s %8s %8s %8s %8s %10s %10s %10s %15s%n",
                title, "mean", "p50", "p99", "p99.9", "max", "refused", "unknown", "retried", "slowest answer");
        window.regions().forEach(this::appendLatencyRow);
        if (window.otherRegions() != null) {
            appendLatencyRow("others", window.otherRegions());
        }
        appendLatencyRow("all", window.allRegions());
    }

    private void appendLatencyRow(String name, BenchReport.Region region) {
        LatencySummary latency = region.latencyMs();
        appendText(
                "%-12s %8.1f %8.1f %8.1f %8.1f %8.1f %,10d %,10d %,10d %15.1f%n",
                name,
                latency.mean(),
                latency.p50(),
                latency.p99(),
                latency.p999(),
                latency.max(),
                region.refused(),
                region.unknown(),
                region.retried(),
                region.slowestAnswerMs());
    }

    private void appendPhases(Map<String, PhaseReport> phases) {
        PhaseReport all = phases.get(BenchReport.ALL_REPLICAS);
        if (all == null) {
            return;
        }
        appendText("Phases in the replica, ms: a typical command, and the slowest 1%%%n%-14s", "");
        phases.keySet().forEach(name -> appendText(" %14s", name));
        for (String phase : all.typicalMs().keySet()) {
            appendPhaseRow(phase, phases, times -> times.getOrDefault(phase, 0.0));
        }
        appendPhaseRow(
                "total",
                phases,
                times -> times.values().stream().mapToDouble(ms -> ms).sum());
        appendText("%n%n");
    }

    private void appendPhaseRow(
            String title, Map<String, PhaseReport> phases, ToDoubleFunction<Map<String, Double>> selectMs) {
        appendText("%n%-14s", title);
        for (PhaseReport report : phases.values()) {
            appendText(
                    " %7.1f %6.1f",
                    selectMs.applyAsDouble(report.typicalMs()), selectMs.applyAsDouble(report.slowestMs()));
        }
    }

    private void appendCheck(CheckReport check) {
        appendText(
                "Check        %s: %,d violations in %,d replayed commands; final state compared on %s%n",
                check.verdict(),
                check.countViolations(),
                check.checkedCommands(),
                check.verifiedReplicas().isEmpty() ? "no replica" : String.join(", ", check.verifiedReplicas()));
        check.violationCounts().forEach((kind, count) -> appendText("Violations   %,d of the kind %s%n", count, kind));
        check.examples().forEach(example -> appendText("Example      %s%n", example));
        check.unchecked().forEach(message -> appendText("NOT CHECKED  %s%n", message));
        check.notes().forEach(message -> appendText("Note         %s%n", message));
    }

    private void appendCount(long count, String label) {
        if (count > 0) {
            appendText("   %,d %s", count, label);
        }
    }

    @FormatMethod
    private void appendText(String format, Object... arguments) {
        text.append(String.format(Locale.ROOT, format, arguments));
    }
}
