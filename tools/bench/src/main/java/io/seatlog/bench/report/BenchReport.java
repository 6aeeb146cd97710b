package io.seatlog.bench.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.seatlog.bench.check.CheckReport;
import io.seatlog.bench.load.ScheduledCounters;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The result of a run. The component names are the JSON keys, on which scripts rely.
 *
 * @param drawnFaults the random schedule, as the text of a fault file
 * @param durationSeconds the scheduled duration, or up to 1 s before the last execution if that is later
 * @param offered the requests after the warm-up: the sum of executed, refused, unknown and invalid
 * @param retried the requests that were sent more than once
 * @param attempts all transmissions
 * @param fastPathRatio from the replicas' counters, summed across restarts
 * @param latencyMs of the executed requests, rounded up by at most 0.1%
 * @param outsideHotEventLatencyMs only for the workload {@code platform}
 * @param firstAttemptLatencyMs without the repeated request IDs; only if the workload {@code platform} has some
 * @param worstSecondP99Ms the highest p99 in the timeline
 * @param slowestAnswerMs the longest time to any final status, including refused and unknown
 * @param disturbanceEndSeconds the last row of the fault file, or the end of the overload
 * @param openConnections the direct connections that are open at the end
 * @param disconnectedReaders the connections and calls of the non-reading client that the replica has ended
 * @param submitDelayMs the generator's share of the latency: per batch, from its first scheduled time to its flush
 * @param faultedRegions the replicas that a fault other than {@code cut} names
 * @param otherRegions all other regions together; null if a fault names none or all
 * @param afterHeal the requests that were scheduled after the last {@code heal}
 * @param peakRssMib of the largest replica; like {@code replicaCpuSeconds}, 0 for replicas on other machines
 * @param generatorCpuSeconds during the load, checker included
 * @param phases by replica, and under {@link #ALL_REPLICAS}; without the time in the client, the network and the front end
 * @param reads only with a read rate
 * @param feed only with a consumer of the change feed
 * @param timeline by the second in which replies arrived
 * @param scheduledTimeline by the second in which requests were scheduled
 */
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
        @Nullable LatencySummary firstAttemptLatencyMs,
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
        Map<String, PhaseReport> phases,
        @Nullable ReadReport reads,
        @Nullable FeedReport feed,
        CheckReport check,
        List<TimelineSecond> timeline,
        List<ScheduledCounters.Second> scheduledTimeline) {

    /** No replica can have this name. */
    public static final String ALL_REPLICAS = "(all)";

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
