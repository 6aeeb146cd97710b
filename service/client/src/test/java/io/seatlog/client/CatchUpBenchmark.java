package io.seatlog.client;

import java.time.Duration;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Reads a replica's successful changes up to the present, three times for each form in which a consumer can use them.
 * Argument: its gRPC port on the loopback address. The initial import, of which one change has many carts, is timed apart.
 */
public final class CatchUpBenchmark {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final ClientOptions options;
    private final long endMicros = System.currentTimeMillis() * 1000;

    private CatchUpBenchmark(ClientOptions options) {
        this.options = options;
    }

    public static void main(String[] arguments) throws Exception {
        var benchmark = new CatchUpBenchmark(
                new ClientOptions(List.of(new Endpoint("127.0.0.1", Integer.parseInt(arguments[0])))));
        String cursor = benchmark.readImports();
        for (int pass = 0; pass < 3; pass++) {
            benchmark.readChanges(cursor, "columns", Changes::getCommandCount);
            benchmark.readChanges(
                    cursor,
                    "objects",
                    changes -> changes.listChanges().size()
                            + changes.listCartChanges().size());
            benchmark.readChanges(
                    cursor,
                    "messages",
                    changes -> changes.listChanges().size()
                            + changes.listCatalogChanges().size());
        }
    }

    private boolean isAtEnd(Changes changes) {
        return changes.batches().get(changes.batches().size() - 1).getCursorMicros() >= endMicros;
    }

    /** Returns the last cursor before any command on seats or on one cart. */
    private String readImports() throws Exception {
        try (var feed = new FeedSubscription(options, FeedQuery.startAtOldest().withoutFailedCommands())) {
            String cursor = feed.pollChanges(TIMEOUT).orElseThrow().cursor();
            long startNanos = System.nanoTime();
            long cartCount = 0;
            while (true) {
                Changes changes = feed.pollChanges(TIMEOUT).orElseThrow();
                if (isAtEnd(changes)
                        || !changes.listCartChanges().isEmpty()) {
                    System.out.printf(
                            "%,d imported carts in %.1f s%n", cartCount, (System.nanoTime() - startNanos) / 1e9);
                    return cursor;
                }
                cartCount += changes.listCatalogChanges().stream()
                        .mapToInt(change -> change.getResponse().getCartStatusesCount())
                        .sum();
                cursor = changes.cursor();
            }
        }
    }

    private void readChanges(String cursor, String form, ToIntFunction<Changes> countChanges) throws Exception {
        try (var feed =
                new FeedSubscription(options, FeedQuery.startAfter(cursor).withoutFailedCommands())) {
            long startNanos = System.nanoTime();
            long changeCount = 0;
            Changes changes;
            do {
                changes = feed.pollChanges(TIMEOUT).orElseThrow();
                changeCount += countChanges.applyAsInt(changes);
            } while (!isAtEnd(changes));
            System.out.printf(
                    "%,d changes as %s at %,.0f per second%n",
                    changeCount, form, changeCount * 1e9 / (System.nanoTime() - startNanos));
        }
    }
}
