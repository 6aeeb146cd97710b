package io.seatlog.core.execution;

import io.seatlog.command.Batch;
import io.seatlog.command.BatchReader;
import io.seatlog.command.Command;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reports the results of own instances once they are final. Until the watermark reaches the end of a request's retry
 * window, an attempt with a lower timestamp can still execute a request that was found expired.
 */
final class OwnResults {
    private final long retryWindowMicros;
    private final Consumer<ExecutorOutput> output;
    private final BatchReader reader = new BatchReader();
    private final NavigableMap<Long, List<ExecutorOutput>> delayedByWatermark = new TreeMap<>();

    OwnResults(long retryWindowMicros, Consumer<ExecutorOutput> output) {
        this.retryWindowMicros = retryWindowMicros;
        this.output = output;
    }

    void reportResults(long timestamp, Batch batch, Results results, long watermark) {
        var executed = new ExecutorOutput.Executed(timestamp, results);
        // After a rewind, a request can be expired long before the end of its window.
        long finalAt = timestamp <= watermark ? 0 : Math.min(timestamp, findLatestExpiry(batch, results));
        if (finalAt <= watermark) {
            output.accept(executed);
        } else {
            delayedByWatermark.computeIfAbsent(finalAt, _ -> new ArrayList<>()).add(executed);
        }
    }

    void reportDelayedResults(long watermark) {
        while (!delayedByWatermark.isEmpty() && delayedByWatermark.firstKey() <= watermark) {
            delayedByWatermark.pollFirstEntry().getValue().forEach(output);
        }
    }

    /** Returns the latest end of the retry window of an expired request, or 0. */
    private long findLatestExpiry(Batch batch, Results results) {
        long latestExpiry = 0;
        for (int entry = 0; entry < results.getCount(); entry++) {
            if (results.getOutcome(entry) == Outcome.REQUEST_EXPIRED) {
                if (latestExpiry == 0) {
                    reader.load(batch);
                }
                long idHigh = reader.getRequestIdHigh(results.getCommandIndex(entry));
                latestExpiry = Math.max(latestExpiry, Command.decodeRequestMillis(idHigh) * 1000 + retryWindowMicros);
            }
        }
        return latestExpiry;
    }
}
