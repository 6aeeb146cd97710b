package io.seatlog.client;

import io.seatlog.api.SeatState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Times each feature of {@link SeatClient} and {@link FeedSubscription} on a small and a large input. It needs a new
 * cluster of 3,000,000 seats, and leaves all of them held. {@code bin/bench-features} runs it. The argument is a gRPC
 * port on the loopback address.
 */
public final class FeatureBenchmark {
    private static final int SEAT_COUNT = 3_000_000;
    private static final int ROUND_COUNT = 5;
    private static final int MAP_READ_COUNT = 15;
    private static final Duration TTL = Duration.ofHours(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private FeatureBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        var options = new ClientOptions(List.of(new Endpoint("127.0.0.1", Integer.parseInt(arguments[0]))))
                .withRequestTimeout(TIMEOUT);
        try (var client = new SeatClient(options)) {
            client.getSeat(0).join();
            String cursor = waitForCurrentCursor(client);
            int commandCount = timeSingleCommands(client, 1) + timeSingleCommands(client, 64);
            timeFeed(options, cursor, commandCount);

            cursor = waitForCurrentCursor(client);
            timeBulkHolds(client);
            waitForCurrentCursor(client);
            timeFeed(options, cursor, SEAT_COUNT);
            timeSeatMap(client, 2_000);
            timeSeatMap(client, SEAT_COUNT);
        }
    }

    private static String waitForCurrentCursor(SeatClient client) throws InterruptedException {
        Instant now = Instant.now();
        while (true) {
            SeatMap seatMap = client.getSeatMap(0, 1).join();
            if (seatMap.getAsOf().isAfter(now)) {
                return seatMap.getCursor();
            }
            Thread.sleep(50);
        }
    }

    /** Returns the number of commands. */
    private static int timeSingleCommands(SeatClient client, int seatCount) {
        int[] seats = IntStream.range(0, seatCount).toArray();
        List<SeatCommand> commands = List.of(
                SeatCommand.hold(1, TTL, seats),
                SeatCommand.extend(1, TTL, seats),
                SeatCommand.purchase(1, seats),
                SeatCommand.refund(1, seats));
        Map<SeatCommand, double[]> millisByCommand = new LinkedHashMap<>();
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (SeatCommand command : commands) {
                millisByCommand.computeIfAbsent(command, unused -> new double[ROUND_COUNT])[round] =
                        measureMillis(() -> client.submit(command).thenAccept(FeatureBenchmark::requireSuccess));
            }
        }
        millisByCommand.forEach((command, millis) -> printMedian(command.operation() + " of " + seatCount, millis));
        return ROUND_COUNT * commands.size();
    }

    private static void timeBulkHolds(SeatClient client) {
        double millis = measureMillis(() -> {
            List<CompletableFuture<SeatResult>> results = new ArrayList<>();
            for (int seat = 0; seat < SEAT_COUNT; seat++) {
                results.add(client.hold(seat + 1L, TTL, seat));
                // Waiting for an earlier result keeps the load below the replica's admission limit.
                if (seat >= SEAT_COUNT / 30) {
                    requireSuccess(results.get(seat - SEAT_COUNT / 30).join());
                }
            }
            results.forEach(result -> requireSuccess(result.join()));
            return CompletableFuture.completedFuture(null);
        });
        System.out.printf(Locale.ROOT, "%,d holds, 100,000 at a time: %.0f ms%n", SEAT_COUNT, millis);
    }

    private static void timeFeed(ClientOptions options, String cursor, int expectedCount) throws Exception {
        long startNanos = System.nanoTime();
        int commandCount = 0;
        try (var feed = new FeedSubscription(options, cursor)) {
            while (commandCount < expectedCount) {
                commandCount +=
                        feed.pollChanges(TIMEOUT).orElseThrow().listChanges().size();
            }
        }
        if (commandCount != expectedCount) {
            throw new IllegalStateException("the feed has " + commandCount + " commands, expected " + expectedCount);
        }
        System.out.printf(
                Locale.ROOT, "feed of %,d commands: %.0f ms%n", commandCount, (System.nanoTime() - startNanos) / 1e6);
    }

    private static void timeSeatMap(SeatClient client, int seatCount) throws InterruptedException {
        double[] readMillis = new double[MAP_READ_COUNT];
        double[] countMillis = new double[MAP_READ_COUNT];
        for (int index = 0; index < MAP_READ_COUNT; index++) {
            // The replica reuses a scan for 100 ms.
            Thread.sleep(110);
            long startNanos = System.nanoTime();
            SeatMap seatMap = client.getSeatMap(0, seatCount).join();
            long readNanos = System.nanoTime();
            int heldCount = seatMap.countSeats(SeatState.HELD);
            countMillis[index] = (System.nanoTime() - readNanos) / 1e6;
            readMillis[index] = (readNanos - startNanos) / 1e6;
            if (heldCount != seatCount) {
                throw new IllegalStateException("the map has " + heldCount + " held seats, expected " + seatCount);
            }
        }
        printMedian("map of " + seatCount, readMillis);
        printMedian("countSeats of " + seatCount, countMillis);
    }

    private static void requireSuccess(SeatResult result) {
        if (!(result instanceof SeatResult.Executed executed && executed.isSuccessful())) {
            throw new IllegalStateException("the result is " + result + ", expected OK");
        }
    }

    private static double measureMillis(Supplier<CompletableFuture<?>> action) {
        long startNanos = System.nanoTime();
        action.get().join();
        return (System.nanoTime() - startNanos) / 1e6;
    }

    private static void printMedian(String label, double[] millis) {
        Arrays.sort(millis);
        System.out.printf(
                Locale.ROOT,
                "%s: median %.1f ms, maximum %.1f ms%n",
                label,
                millis[millis.length / 2],
                millis[millis.length - 1]);
    }
}
