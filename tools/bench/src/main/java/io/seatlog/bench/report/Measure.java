package io.seatlog.bench.report;

import io.seatlog.bench.load.ScheduledCounters;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What a {@link Requirement} can limit. Those without a comment are as in {@link BenchReport}. */
public enum Measure {
    P99_MS,
    HOLD_P99_MS,
    OUTSIDE_HOT_EVENT_P99_MS,
    FIRST_ATTEMPT_P99_MS,
    OTHER_REGIONS_P99_MS,
    WORST_SECOND_P99_MS,
    SLOWEST_ANSWER_MS,
    SLOWEST_ANSWER_AFTER_HEAL_MS,
    /** Omits the requests that were scheduled during the outage or in the 5 s before it. */
    SLOWEST_ANSWER_WITH_QUORUM_MS,
    SLOWEST_REFUSAL_MS,
    /** Refused, unknown or invalid. */
    UNEXECUTED_COMMANDS,
    /** Neither executed nor refused. */
    UNKNOWN_COMMANDS,
    UNKNOWN_COMMANDS_WITH_QUORUM,
    /** In a burst that ends before a kill, these are the requests that the killed replica has acknowledged. */
    EXECUTED_WITHOUT_RETRY,
    EXECUTED_PER_SECOND,
    ATTEMPTS,
    /** From the disturbance's end to that of the last second with a refusal, an unknown outcome or a high p99. */
    SETTLING_MS,
    /** From the disturbance's end to that of the last second that executed less than half of the offered rate. */
    EXECUTING_AGAIN_MS,
    SERVING_AGAIN_MS,
    DECIDED_AFTER_KILL_MS,
    /** The most commands that one replica has learned from recovery ballots. */
    RECOVERED_COMMANDS,
    PEAK_RSS_MIB,
    /** The most memory that any replica used for instances. */
    PEAK_RETAINED_MIB,
    /** Like the other growths: the median of the run's last third, less that of its middle third. */
    RSS_GROWTH_MIB,
    DISK_GROWTH_MIB,
    LAG_GROWTH_MS,
    GRAPH_GROWTH_INSTANCES,
    /** Rows of the schedule that began after the load, because earlier ones took too long. */
    LATE_FAULTS,
    OPEN_CONNECTIONS,
    DISCONNECTED_READERS;

    /** A second with a higher p99 is not normal service. */
    private static final int MAX_SETTLED_P99_MILLIS = 500;

    /** A report, with those of its regions and replicas that count. */
    record Scope(
            BenchReport report,
            List<BenchReport.Region> regions,
            List<BenchReport.Region> regionsAfterHeal,
            List<BenchReport.Replica> replicas) {}

    /** Returns NaN if the run gave no value. */
    double computeValue(Scope scope) {
        BenchReport report = scope.report;
        return switch (this) {
            case P99_MS -> report.latencyMs().p99();
            case HOLD_P99_MS -> report.successfulHoldLatencyMs().p99();
            case OUTSIDE_HOT_EVENT_P99_MS ->
                report.outsideHotEventLatencyMs() == null
                        ? Double.NaN
                        : report.outsideHotEventLatencyMs().p99();
            case FIRST_ATTEMPT_P99_MS ->
                report.firstAttemptLatencyMs() == null
                        ? Double.NaN
                        : report.firstAttemptLatencyMs().p99();
            case OTHER_REGIONS_P99_MS ->
                report.otherRegions() == null
                        ? Double.NaN
                        : report.otherRegions().latencyMs().p99();

            case WORST_SECOND_P99_MS -> report.worstSecondP99Ms();
            case SLOWEST_ANSWER_MS -> findMaximum(scope.regions, BenchReport.Region::slowestAnswerMs);
            case SLOWEST_ANSWER_AFTER_HEAL_MS ->
                findMaximum(scope.regionsAfterHeal, region -> region.offered() == 0 ? null : region.slowestAnswerMs());
            case SLOWEST_ANSWER_WITH_QUORUM_MS ->
                findMaximum(listSecondsWithQuorum(report), ScheduledCounters.Second::slowestAnswerMs);
            case SLOWEST_REFUSAL_MS -> report.slowestRefusalMs();
            case UNEXECUTED_COMMANDS -> sumValues(scope.regions, region -> region.offered() - region.executed());
            case UNKNOWN_COMMANDS ->
                sumValues(scope.regions, region -> region.offered() - region.executed() - region.refused());
            case UNKNOWN_COMMANDS_WITH_QUORUM ->
                listSecondsWithQuorum(report).stream()
                        .mapToDouble(ScheduledCounters.Second::unknown)
                        .reduce(Double::sum)
                        .orElse(Double.NaN);
            case EXECUTED_WITHOUT_RETRY ->
                sumValues(scope.regions, region -> Math.max(0, region.executed() - region.retried()));
            case EXECUTED_PER_SECOND -> report.executedPerSecond();
            case ATTEMPTS -> report.attempts();
            case SETTLING_MS -> measureSettlingMillis(report);
            case EXECUTING_AGAIN_MS -> measureExecutingAgainMillis(report);
            case SERVING_AGAIN_MS -> findMaximum(scope.replicas, BenchReport.Replica::servingAgainMs);
            case DECIDED_AFTER_KILL_MS -> findMaximum(scope.replicas, BenchReport.Replica::decidedAfterKillMs);
            case RECOVERED_COMMANDS ->
                findMaximum(scope.replicas, replica -> replica.metrics().getOrDefault("recovered_commands_total", 0L));
            // 0 stands for a replica on another machine.
            case PEAK_RSS_MIB ->
                findMaximum(scope.replicas, replica -> replica.peakRssMib() == 0 ? null : replica.peakRssMib());
            case PEAK_RETAINED_MIB -> findMaximum(scope.replicas, BenchReport.Replica::peakRetainedMib);
            case RSS_GROWTH_MIB -> measureGrowth(report.timeline(), TimelineSecond::rssMib);
            case DISK_GROWTH_MIB -> measureGrowth(report.timeline(), TimelineSecond::diskMib);
            case LAG_GROWTH_MS -> measureGrowth(report.timeline(), TimelineSecond::executionLagMs);
            case GRAPH_GROWTH_INSTANCES -> measureGrowth(report.timeline(), TimelineSecond::graphInstances);
            case LATE_FAULTS ->
                sumValues(
                        report.timeline(),
                        second -> second.second() > report.durationSeconds()
                                ? second.faults().size()
                                : 0);
            case OPEN_CONNECTIONS -> report.openConnections();
            case DISCONNECTED_READERS -> report.disconnectedReaders();
        };
    }

    /** Returns NaN if there is no element, or if one has no value. */
    private static <T> double findMaximum(List<T> elements, Function<T, @Nullable Number> getValue) {
        double maximum = elements.isEmpty() ? Double.NaN : 0;
        for (T element : elements) {
            Number value = getValue.apply(element);
            maximum = Math.max(maximum, value == null ? Double.NaN : value.doubleValue());
        }
        return maximum;
    }

    private static <T> double sumValues(List<T> elements, ToDoubleFunction<T> getValue) {
        return elements.stream().mapToDouble(getValue).sum();
    }

    /** Returns the seconds whose requests had a quorum for their whole time limit, or none if no second follows the outage. */
    private static List<ScheduledCounters.Second> listSecondsWithQuorum(BenchReport report) {
        BenchReport.Outage outage = report.outage();
        if (outage == null || outage.endSeconds() > report.scheduledTimeline().size() - 1) {
            return List.of();
        }
        return report.scheduledTimeline().stream()
                .filter(second -> second.second() + Requirement.MAX_ANSWER_MILLIS / 1e3 <= outage.startSeconds()
                        || second.second() - 1 >= outage.endSeconds())
                .toList();
    }

    private static double measureSettlingMillis(BenchReport report) {
        return measureDisturbedMillis(
                report, second -> second.refused() + second.unknown() > 0 || second.p99Ms() > MAX_SETTLED_P99_MILLIS);
    }

    /** Refusals are answers too, so the limits on answers alone would pass a cluster that executes nothing. */
    private static double measureExecutingAgainMillis(BenchReport report) {
        double minExecutedCount = report.offered() / report.durationSeconds() / 2;
        return measureDisturbedMillis(
                report, second -> second.second() <= report.durationSeconds() && second.executed() < minExecutedCount);
    }

    private static double measureDisturbedMillis(BenchReport report, Predicate<TimelineSecond> isDisturbed) {
        int lastDisturbedSecond = report.timeline().stream()
                .filter(isDisturbed)
                .mapToInt(TimelineSecond::second)
                .max()
                .orElse(0);
        return lastDisturbedSecond >= report.durationSeconds()
                ? Double.NaN
                : Math.max(0, 1_000 * (lastDisturbedSecond - report.disturbanceEndSeconds()));
    }

    /** Returns the median of the last third less that of the middle third. Medians ignore the faults themselves. */
    private static double measureGrowth(List<TimelineSecond> timeline, ToLongFunction<TimelineSecond> gauge) {
        int third = timeline.size() / 3;
        int end = timeline.size();
        return third == 0
                ? Double.NaN
                : findMedian(timeline.subList(end - third, end), gauge)
                        - findMedian(timeline.subList(end - 2 * third, end - third), gauge);
    }

    private static double findMedian(List<TimelineSecond> seconds, ToLongFunction<TimelineSecond> gauge) {
        return (double) seconds.stream().mapToLong(gauge).sorted().toArray()[seconds.size() / 2];
    }
}
