package io.seatlog.bench.report;

import org.HdrHistogram.Histogram;

/** Milliseconds, rounded up by at most 0.1%. All are 0 without samples. */
public record LatencySummary(double mean, double p50, double p99, double p999, double max) {
    static LatencySummary summarizeMicros(Histogram micros) {
        return new LatencySummary(
                Math.round(micros.getMean()) / 1e3,
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
