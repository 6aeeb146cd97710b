package io.seatlog.bench.report;

import org.HdrHistogram.Histogram;

/**
 * What the consumer of the change feed received, also in the warm-up.
 *
 * @param lagMs per change, from the time of the cursor that follows it until the consumer has decoded it
 */
public record FeedReport(long changes, LatencySummary lagMs) {
    public static FeedReport summarizeChanges(Histogram lagMicros) {
        return new FeedReport(lagMicros.getTotalCount(), LatencySummary.summarizeMicros(lagMicros));
    }
}
