package io.seatlog.server.metrics;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.seatlog.command.Results;
import java.util.Arrays;
import java.util.List;

/** Request latency by outcome. The library's histogram takes one call per command; this takes one per batch. */
public final class LatencyHistogram implements Collector {
    // Dense where the round trips between regions lie.
    private static final double[] UPPER_BOUNDS_SECONDS = {
        0.001,
        0.0025,
        0.005,
        0.01,
        0.025,
        0.05,
        0.1,
        0.125,
        0.15,
        0.175,
        0.2,
        0.215,
        0.23,
        0.25,
        0.3,
        0.4,
        0.5,
        0.75,
        1,
        2,
        3,
        5,
        Double.POSITIVE_INFINITY
    };
    private static final List<String> OUTCOME_LABELS = List.of("executed", "refused", "unknown");

    private final long[][] bucketCounts = new long[OUTCOME_LABELS.size()][UPPER_BOUNDS_SECONDS.length];
    private final double[] sumsSeconds = new double[OUTCOME_LABELS.size()];

    public void recordResults(Results results, long latencyNanos) {
        int refusedCount = 0;
        int unknownCount = 0;
        for (int entry = 0; entry < results.getCount(); entry++) {
            switch (results.getOutcome(entry)) {
                case OVERLOADED, NO_QUORUM, REQUEST_ID_IN_FUTURE -> refusedCount++;
                case OUTCOME_UNKNOWN -> unknownCount++;
                case EXECUTED, DUPLICATE, REQUEST_ID_CONFLICT, REQUEST_EXPIRED -> {}
            }
        }
        addCounts(latencyNanos / 1e9, results.getCount() - refusedCount - unknownCount, refusedCount, unknownCount);
    }

    public void recordImmediateRefusals(int commandCount) {
        addCounts(0, 0, commandCount, 0);
    }

    private synchronized void addCounts(double latencySeconds, int... countsByOutcome) {
        int searchResult = Arrays.binarySearch(UPPER_BOUNDS_SECONDS, latencySeconds);
        int bucket = searchResult >= 0 ? searchResult : -searchResult - 1;
        for (int outcome = 0; outcome < countsByOutcome.length; outcome++) {
            bucketCounts[outcome][bucket] += countsByOutcome[outcome];
            sumsSeconds[outcome] += countsByOutcome[outcome] * latencySeconds;
        }
    }

    public synchronized ClassicHistogramBuckets collectExecutedBuckets() {
        return ClassicHistogramBuckets.of(UPPER_BOUNDS_SECONDS, bucketCounts[OUTCOME_LABELS.indexOf("executed")]);
    }

    @Override
    public MetricSnapshot collect() {
        var snapshot = HistogramSnapshot.builder()
                .name("seatlog_request_duration_seconds")
                .help("Time from the submission of a command or read to its response");
        for (int outcome = 0; outcome < OUTCOME_LABELS.size(); outcome++) {
            long[] counts;
            double sumSeconds;
            synchronized (this) {
                counts = bucketCounts[outcome].clone();
                sumSeconds = sumsSeconds[outcome];
            }
            snapshot.dataPoint(HistogramDataPointSnapshot.builder()
                    .labels(Labels.of("outcome", OUTCOME_LABELS.get(outcome)))
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(UPPER_BOUNDS_SECONDS, counts))
                    .sum(sumSeconds)
                    .build());
        }
        return snapshot.build();
    }
}
