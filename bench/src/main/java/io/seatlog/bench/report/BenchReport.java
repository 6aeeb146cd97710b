package io.seatlog.bench.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.seatlog.bench.check.CheckReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** The result of a run. The component names are the JSON keys, which docs/bench.md defines and scripts rely on. */
public record BenchReport(
        String workload,
        long seed,
        double durationSeconds,
        long offered,
        long executed,
        long refused,
        long unknown,
        long invalid,
        long retried,
        long violations,
        double executedPerSecond,
        double successfulHoldsPerSecond,
        double successfulPurchasesPerSecond,
        double fastPathRatio,
        LatencySummary latencyMs,
        double worstSecondP99Ms,
        double slowestAnswerMs,
        LatencySummary submitDelayMs,
        Map<String, Long> statusCounts,
        Map<String, Region> regions,
        long peakRssMib,
        double replicaCpuSeconds,
        double generatorCpuSeconds,
        Map<String, Replica> replicas,
        CheckReport check,
        List<TimelineSecond> timeline) {

    public record Region(
            long offered,
            long executed,
            long refused,
            long unknown,
            long retried,
            LatencySummary latencyMs,
            double slowestAnswerMs) {}

    /** @param state null if the replica did not answer at the end; its metrics are then the last that it sent */
    public record Replica(@Nullable String state, long peakRssMib, double cpuSeconds, Map<String, Long> metrics) {}

    @JsonIgnore
    public boolean isClean() {
        return check.verdict() == CheckReport.Verdict.CLEAN;
    }

    public String formatJson() {
        return JsonMapper.shared().writeValueAsString(this);
    }
}
