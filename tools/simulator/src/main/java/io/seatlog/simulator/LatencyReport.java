package io.seatlog.simulator;

import static io.seatlog.simulator.Scheduler.MILLISECOND;

import io.seatlog.api.Status;
import io.seatlog.client.Statuses;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.Locale;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The final statuses that clients got in one or more seeds. Thread-safe, and independent of the order of the seeds. */
final class LatencyReport {
    /** @param isOtherRegion whether the replica of {@code region} was not the failed one */
    record Sample(
            long seed,
            int requestIndex,
            int region,
            boolean isOtherRegion,
            long submittedMicros,
            long latencyMicros,
            Status status,
            int attemptCount) {}

    record Percentiles(long p50Millis, long p99Millis, long maxMillis) {}

    private static final Comparator<Sample> SAMPLE_ORDER =
            Comparator.comparingLong(Sample::latencyMicros).thenComparingLong(Sample::seed);

    private final Histogram allMicros = new Histogram(4);
    private final Histogram otherRegionMicros = new Histogram(4);
    private long refusedCount;
    private long otherRegionRefusedCount;
    private long unknownCount;
    private long retriedCount;
    private final DoubleSummaryStatistics utilizations = new DoubleSummaryStatistics();
    private @Nullable Sample slowest;

    synchronized void addSample(Sample sample) {
        retriedCount += sample.attemptCount > 1 ? 1 : 0;
        if (Statuses.isRefused(sample.status)) {
            refusedCount++;
            otherRegionRefusedCount += sample.isOtherRegion ? 1 : 0;
        } else if (!Statuses.isExecuted(sample.status)) {
            unknownCount++;
        }
        allMicros.recordValue(sample.latencyMicros);
        if (sample.isOtherRegion) {
            otherRegionMicros.recordValue(sample.latencyMicros);
        }
        if (slowest == null || SAMPLE_ORDER.compare(sample, slowest) > 0) {
            slowest = sample;
        }
    }

    /** @param utilization the executed requests of one seed, as a share of its bottleneck's capacity */
    synchronized void addUtilization(double utilization) {
        utilizations.accept(utilization);
    }

    synchronized double getMinUtilization() {
        return utilizations.getMin();
    }

    synchronized long getRequestCount() {
        return allMicros.getTotalCount();
    }

    synchronized long getExecutedCount() {
        return getRequestCount() - refusedCount - unknownCount;
    }

    synchronized long getUnknownCount() {
        return unknownCount;
    }

    synchronized long getOtherRegionRefusedCount() {
        return otherRegionRefusedCount;
    }

    synchronized long getRetriedCount() {
        return retriedCount;
    }

    synchronized Percentiles getOverallPercentiles() {
        return computePercentiles(allMicros);
    }

    synchronized Percentiles getOtherRegionPercentiles() {
        return computePercentiles(otherRegionMicros);
    }

    synchronized String formatText() {
        String text = String.format(
                        Locale.ROOT,
                        "%d requests: %d executed, %d refused, %d unknown; %d retried%n%-14s %7s %7s %7s%n",
                        getRequestCount(),
                        getExecutedCount(),
                        refusedCount,
                        unknownCount,
                        retriedCount,
                        "latency, ms",
                        "p50",
                        "p99",
                        "slowest")
                + formatRow("all regions", getOverallPercentiles())
                + formatRow("other regions", getOtherRegionPercentiles());
        if (utilizations.getCount() > 0) {
            text += String.format(
                    Locale.ROOT,
                    "executed per seed: %.0f to %.0f%% of the capacity%n",
                    100 * utilizations.getMin(),
                    100 * utilizations.getMax());
        }
        return slowest == null
                ? text
                : text
                        + String.format(
                                Locale.ROOT,
                                "slowest: request %d of seed %d, submitted in %s at %s s, %s after attempt %d%n",
                                slowest.requestIndex,
                                slowest.seed,
                                Regions.NAMES.get(slowest.region),
                                Trace.formatSeconds(slowest.submittedMicros),
                                slowest.status,
                                slowest.attemptCount);
    }

    private static String formatRow(String label, Percentiles row) {
        return String.format(Locale.ROOT, "%-14s %7d %7d %7d%n", label, row.p50Millis, row.p99Millis, row.maxMillis);
    }

    private static Percentiles computePercentiles(Histogram micros) {
        return new Percentiles(
                micros.getValueAtPercentile(50) / MILLISECOND,
                micros.getValueAtPercentile(99) / MILLISECOND,
                micros.getMaxValue() / MILLISECOND);
    }
}
