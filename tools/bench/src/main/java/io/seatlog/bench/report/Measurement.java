package io.seatlog.bench.report;

import io.seatlog.api.Status;
import io.seatlog.api.timing.PhaseTimesResponse;
import io.seatlog.bench.check.CheckReport;
import io.seatlog.bench.load.RegionCounters;
import io.seatlog.bench.load.RegionCounters.Counter;
import io.seatlog.bench.load.RegionLoad;
import io.seatlog.bench.load.ScheduledCounters;
import io.seatlog.bench.load.TimeWindow;
import io.seatlog.bench.workload.PlatformWorkload;
import io.seatlog.client.Statuses;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.command.Metric;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Collects the measurements of a run from the end of its warm-up, second by second. One thread uses it. */
public final class Measurement implements AutoCloseable {
    /** A drain up to this long is ordinary latency. A longer one counts as time that the commands took. */
    private static final long DRAIN_ALLOWANCE_MICROS = 1_000_000;

    private final LocalCluster cluster;
    private final List<String> names;
    private final List<RegionLoad> loads;
    private final Breakdown breakdown;
    private final List<ReplicaMonitor> monitors;
    private final List<Histogram> regionLatencies;
    private final List<TimelineSecond> timeline = new ArrayList<>();
    private final Map<String, BenchReport.Replica> replicas = new LinkedHashMap<>();
    private final Map<String, PhaseReport> phases = new LinkedHashMap<>();
    private final Duration initialCpuTime = readCpuTime();
    private Disturbance disturbance = new Disturbance(0, 0, 0);
    private int disconnectedReaderCount;
    private Duration cpuTime = Duration.ZERO;
    private long previousRefusedCount;
    private long previousUnknownCount;

    public Measurement(LocalCluster cluster, List<RegionLoad> loads, Breakdown breakdown) {
        this.cluster = cluster;
        this.loads = loads;
        this.breakdown = breakdown;
        List<String> replicaNames = cluster.getConfig().getReplicaNames();
        names = loads.stream().map(load -> replicaNames.get(load.getRegion())).toList();
        monitors = replicaNames.stream()
                .map(name -> new ReplicaMonitor(cluster, name))
                .toList();
        regionLatencies =
                loads.stream().map(_ -> RegionCounters.createHistogram()).toList();
    }

    /** Ends the current second of the timeline, and returns it. */
    public TimelineSecond recordSecond(long checkedCount, long violationCount, List<String> faults) {
        Histogram latencies = RegionCounters.createHistogram();
        Map<String, Double> regionMaximums = new LinkedHashMap<>();
        for (int region = 0; region < loads.size(); region++) {
            Histogram interval = loads.get(region).getCounters().takeLatencies();
            latencies.add(interval);
            regionLatencies.get(region).add(interval);
            regionMaximums.put(names.get(region), interval.getMaxValue() / 1e3);
        }
        long refusedCount = countResults(Statuses::isRefused);
        long unknownCount = countResults(Status.OUTCOME_UNKNOWN::equals);
        LatencySummary summary = LatencySummary.summarizeMicros(latencies);
        timeline.add(new TimelineSecond(
                timeline.size() + 1,
                latencies.getTotalCount(),
                refusedCount - previousRefusedCount,
                unknownCount - previousUnknownCount,
                summary.p50(),
                summary.p99(),
                summary.max(),
                regionMaximums,
                findMaximum(monitor -> monitor.takeMaximum(Metric.EXECUTION_LAG_MICROS)) / 1_000,
                findMaximum(monitor -> monitor.takeMaximum(Metric.GRAPH_INSTANCES)),
                findMaximum(monitor -> cluster.getRssMib(monitor.name)),
                findMaximum(monitor -> cluster.getDiskBytes(monitor.name)) >> 20,
                checkedCount,
                violationCount,
                faults));
        previousRefusedCount = refusedCount;
        previousUnknownCount = unknownCount;
        return timeline.getLast();
    }

    /** Takes the final CPU times, memory sizes and metrics. Call after the last reply, before the final check. */
    public void finishMeasurement(Disturbance newDisturbance) {
        disturbance = newDisturbance;
        cpuTime = readCpuTime().minus(initialCpuTime);
        monitors.forEach(monitor -> replicas.put(monitor.name, monitor.finishMonitoring(disturbance)));
        List<PhaseTimesResponse> responses = new ArrayList<>();
        for (ReplicaMonitor monitor : monitors) {
            responses.add(monitor.fetchPhaseTimes());
            phases.compute(monitor.name, (_, _) -> PhaseReport.summarizeTimes(List.of(responses.getLast())));
        }
        phases.compute(BenchReport.ALL_REPLICAS, (_, _) -> PhaseReport.summarizeTimes(responses));
    }

    public void setDisconnectedReaderCount(int count) {
        disconnectedReaderCount = count;
    }

    public BenchReport createReport(
            String workloadName,
            long seed,
            @Nullable String drawnFaults,
            RegionLoad.Plan plan,
            @Nullable ReadReport reads,
            @Nullable FeedReport feed,
            CheckReport check) {
        Histogram submitDelays = RegionCounters.createHistogram();
        loads.forEach(load -> submitDelays.add(load.getSubmitDelays()));
        long endMicros = Math.max(
                plan.workload().getDurationMicros(),
                findLargestValue(Counter.LAST_EXECUTION_OFFSET_MICROS) - DRAIN_ALLOWANCE_MICROS);
        double seconds = (endMicros - plan.warmupMicros()) / 1e6;
        long executedCount = countResults(Statuses::isExecuted);
        long fastCount = sumIncreases(Metric.FAST_PATH_COMMANDS_TOTAL);
        BenchReport.Window wholeRun = new RegionResults(
                        names, loads.stream().map(RegionLoad::getCounters).toList(), regionLatencies)
                .summarizeWindow(breakdown.faultedRegions());
        return new BenchReport(
                workloadName,
                seed,
                drawnFaults,
                seconds,
                wholeRun.allRegions().offered(),
                executedCount,
                countResults(Statuses::isRefused),
                countResults(Status.OUTCOME_UNKNOWN::equals),
                countResults(Status.INVALID::equals),
                sumValues(Counter.RETRIED),
                sumValues(Counter.ATTEMPTS),
                check.countViolations(),
                executedCount / seconds,
                sumValues(Counter.SUCCESSFUL_HOLDS) / seconds,
                sumValues(Counter.SUCCESSFUL_PURCHASES) / seconds,
                (double) fastCount / Math.max(1, fastCount + sumIncreases(Metric.SLOW_PATH_COMMANDS_TOTAL)),
                wholeRun.allRegions().latencyMs(),
                summarizeSubset(RegionCounters.Subset.SUCCESSFUL_HOLDS),
                plan.workload() instanceof PlatformWorkload
                        ? summarizeSubset(RegionCounters.Subset.OUTSIDE_HOT_EVENT)
                        : null,
                plan.workload() instanceof PlatformWorkload platform && platform.hasRetries()
                        ? summarizeSubset(RegionCounters.Subset.FIRST_ATTEMPTS)
                        : null,
                timeline.stream().mapToDouble(TimelineSecond::p99Ms).max().orElse(0),
                findLargestValue(Counter.SLOWEST_ANSWER_MICROS) / 1e3,
                findLargestValue(Counter.SLOWEST_REFUSAL_MICROS) / 1e3,
                (disturbance.endUnixMillis() - disturbance.startUnixMillis()) / 1e3,
                loads.stream().mapToInt(RegionLoad::getOpenConnectionCount).sum(),
                disconnectedReaderCount,
                LatencySummary.summarizeMicros(submitDelays),
                countByStatus(),
                wholeRun.regions(),
                breakdown.faultedRegions(),
                wholeRun.otherRegions(),
                summarizeWindow(breakdown.firstFiveSeconds()),
                breakdown.afterHeal() == null ? null : summarizeWindow(breakdown.afterHeal()),
                findOutage(),
                replicas.values().stream()
                        .mapToLong(BenchReport.Replica::peakRssMib)
                        .max()
                        .orElse(0),
                replicas.values().stream()
                        .mapToDouble(BenchReport.Replica::cpuSeconds)
                        .sum(),
                cpuTime.toMillis() / 1e3,
                replicas,
                phases,
                reads,
                feed,
                check,
                List.copyOf(timeline),
                ScheduledCounters.mergeRegions(
                        loads.stream().map(RegionLoad::getScheduledCounters).toList()));
    }

    private LatencySummary summarizeSubset(RegionCounters.Subset subset) {
        Histogram latencies = RegionCounters.createHistogram();
        loads.forEach(load -> latencies.add(load.getCounters().getLatencies(subset)));
        return LatencySummary.summarizeMicros(latencies);
    }

    private BenchReport.@Nullable Outage findOutage() {
        if (disturbance.firstKillUnixMillis() == 0) {
            return null;
        }
        return monitors.stream()
                .flatMap(monitor -> monitor.findFirstReadyUnixMillis(disturbance.endUnixMillis()).stream())
                .sorted()
                .skip(monitors.size() / 2)
                .findFirst()
                .map(readyUnixMillis -> new BenchReport.Outage(
                        (disturbance.firstKillUnixMillis() - disturbance.startUnixMillis()) / 1e3,
                        (readyUnixMillis - disturbance.startUnixMillis()) / 1e3))
                .orElse(null);
    }

    private Map<String, Long> countByStatus() {
        Map<String, Long> counts = new LinkedHashMap<>();
        for (Status status : Status.values()) {
            if (status != Status.STATUS_UNSPECIFIED && status != Status.UNRECOGNIZED) {
                counts.put(status.name(), countResults(status::equals));
            }
        }
        return counts;
    }

    private BenchReport.Window summarizeWindow(TimeWindow window) {
        List<RegionCounters> counters =
                loads.stream().map(load -> load.getCounters(window)).toList();
        return new RegionResults(
                        names,
                        counters,
                        counters.stream().map(RegionCounters::takeLatencies).toList())
                .summarizeWindow(breakdown.faultedRegions());
    }

    private long countResults(Predicate<Status> filter) {
        return loads.stream()
                .mapToLong(load -> load.getCounters().countResults(filter))
                .sum();
    }

    private long sumValues(Counter counter) {
        return loads.stream()
                .mapToLong(load -> load.getCounters().getValue(counter))
                .sum();
    }

    private long findLargestValue(Counter counter) {
        return loads.stream()
                .mapToLong(load -> load.getCounters().getValue(counter))
                .max()
                .orElse(0);
    }

    private long sumIncreases(Metric counter) {
        return monitors.stream()
                .mapToLong(monitor -> monitor.getIncrease(counter))
                .sum();
    }

    private long findMaximum(ToLongFunction<ReplicaMonitor> gauge) {
        return monitors.stream().mapToLong(gauge).max().orElse(0);
    }

    private static Duration readCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }

    @Override
    public void close() {
        monitors.forEach(ReplicaMonitor::close);
    }
}
