package io.seatlog.bench.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.seatlog.bench.check.CheckReport;
import io.seatlog.bench.load.ScheduledCounters;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The result of a run. The component names are the JSON keys, which docs/bench.md defines and scripts rely on. */
public record BenchReport(
        String workload,
        long seed,
        @Nullable String drawnFaults,
        double durationSeconds,
        long offered,
        long executed,
        long refused,
        long unknown,
        long invalid,
        long retried,
        long attempts,
        long violations,
        double executedPerSecond,
        double successfulHoldsPerSecond,
        double successfulPurchasesPerSecond,
        double fastPathRatio,
        LatencySummary latencyMs,
        LatencySummary successfulHoldLatencyMs,
        @Nullable LatencySummary outsideHotEventLatencyMs,
        double worstSecondP99Ms,
        double slowestAnswerMs,
        double slowestRefusalMs,
        double disturbanceEndSeconds,
        int openConnections,
        int disconnectedReaders,
        LatencySummary submitDelayMs,
        Map<String, Long> statusCounts,
        Map<String, Region> regions,
        List<String> faultedRegions,
        @Nullable Region otherRegions,
        Window firstFiveSeconds,
        @Nullable Window afterHeal,
        @Nullable Outage outage,
        long peakRssMib,
        double replicaCpuSeconds,
        double generatorCpuSeconds,
        Map<String, Replica> replicas,
        CheckReport check,
        List<TimelineSecond> timeline,
        List<ScheduledCounters.Second> scheduledTimeline) {

    /** The requests of one region, or of several together. */
    public record Region(
            long offered,
            long executed,
            long refused,
            long unknown,
            long retried,
            LatencySummary latencyMs,
            double slowestAnswerMs) {}

    /** The requests that were scheduled in a part of the run, whenever they were answered. */
    public record Window(Region allRegions, @Nullable Region otherRegions, Map<String, Region> regions) {}

    /** From the first kill until a majority has been ready after the last fault, in seconds from the end of the warm-up. */
    public record Outage(double startSeconds, double endSeconds) {}

    /**
     * @param state null if the replica did not answer at the end; its metrics are then the last that it sent
     * @param servingAgainMs from the end of the disturbance until it was ready for good; null if it was not at the end
     * @param decidedAfterKillMs from the first kill until every earlier instance was decided here; null if never
     */
    public record Replica(
            @Nullable String state,
            long peakRssMib,
            long peakRetainedMib,
            double cpuSeconds,
            @Nullable Long servingAgainMs,
            @Nullable Long decidedAfterKillMs,
            Map<String, Long> metrics) {}

    @JsonIgnore
    public boolean isClean() {
        return check.verdict() == CheckReport.Verdict.CLEAN;
    }

    public String formatJson() {
        return formatJson(List.of());
    }

    public String formatJson(List<RequirementResult> requirements) {
        ObjectNode json = JsonMapper.shared().valueToTree(this);
        return json.set("requirements", JsonMapper.shared().valueToTree(requirements))
                .toString();
    }
}
