package io.seatlog.client;

import java.time.Duration;
import java.util.List;

/** Reads a replica's successful changes from the oldest to the present, three times. Argument: its gRPC port on the loopback address. */
public final class CatchUpBenchmark {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private CatchUpBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        long endMicros = System.currentTimeMillis() * 1000;
        var options = new ClientOptions(List.of(new Endpoint("127.0.0.1", Integer.parseInt(arguments[0]))));
        FeedQuery query = FeedQuery.startAtOldest().withoutFailedCommands().withCartColumns();
        for (int pass = 0; pass < 3; pass++) {
            try (var feed = new FeedSubscription(options, query)) {
                Changes changes = feed.pollChanges(TIMEOUT).orElseThrow();
                long startNanos = System.nanoTime();
                long changeCount = 0;
                while (changes.batches().get(changes.batches().size() - 1).getCursorMicros() < endMicros) {
                    changes = feed.pollChanges(TIMEOUT).orElseThrow();
                    changeCount += changes.getCommandCount();
                }
                System.out.printf(
                        "%,d changes at %,.0f per second%n",
                        changeCount, changeCount * 1e9 / (System.nanoTime() - startNanos));
            }
        }
    }
}
