package io.seatlog.bench.report;

import org.HdrHistogram.Histogram;

/**
 * The reads of section maps after the warm-up.
 *
 * @param offered the sum of answered, refused and failed
 * @param refused with 429 or 503
 * @param failed without a response
 * @param compared the maps that were compared with the history, also in the warm-up; every age is checked
 * @param ageMs from a map's {@code asOfMs} until its arrival
 */
public record ReadReport(
        long offered,
        long answered,
        long refused,
        long failed,
        long compared,
        double answeredPerSecond,
        LatencySummary latencyMs,
        LatencySummary ageMs) {
    public static ReadReport summarizeReads(
            long offered, long refused, long compared, double seconds, Histogram latencyMicros, Histogram ageMicros) {
        long answered = latencyMicros.getTotalCount();
        return new ReadReport(
                offered,
                answered,
                refused,
                offered - answered - refused,
                compared,
                answered / seconds,
                LatencySummary.summarizeMicros(latencyMicros),
                LatencySummary.summarizeMicros(ageMicros));
    }
}
