package io.seatlog.client;

import io.seatlog.api.ChangeBatch;
import java.time.Duration;
import java.util.List;

/**
 * Reads each replica's successful changes from the oldest to the present. It reports the rate, and a sum of the request
 * IDs that must be equal on all replicas of an idle cluster. Arguments: the gRPC ports on the loopback address.
 */
public final class CatchUpBenchmark {
    private CatchUpBenchmark() {}

    public static void main(String[] ports) throws Exception {
        long endMicros = System.currentTimeMillis() * 1000;
        for (String port : ports) {
            var options = new ClientOptions(List.of(new Endpoint("127.0.0.1", Integer.parseInt(port))));
            try (var feed =
                    new FeedSubscription(options, FeedQuery.startAtOldest().withoutFailedCommands())) {
                feed.pollChanges(Duration.ofMinutes(10)).orElseThrow();
                long startNanos = System.nanoTime();
                long changeCount = 0;
                long requestIdSum = 0;
                for (long cursorMicros = 0; cursorMicros < endMicros; ) {
                    Changes changes = feed.pollChanges(Duration.ofMinutes(10)).orElseThrow();
                    changeCount += changes.getCommandCount();
                    for (ChangeBatch batch : changes.batches()) {
                        var requestIds = batch.getRequestIds().asReadOnlyByteBuffer();
                        while (requestIds.hasRemaining()) {
                            requestIdSum += requestIds.getLong();
                        }
                        cursorMicros = batch.getCursorMicros();
                    }
                }
                System.out.printf(
                        "%s: %d changes, sum %x, %.0f per second%n",
                        port, changeCount, requestIdSum, changeCount * 1e9 / (System.nanoTime() - startNanos));
            }
        }
    }
}
