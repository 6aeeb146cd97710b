package io.seatlog.client;

import io.seatlog.api.ChangeBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Reads the change feed and the seat map of running replicas, and reports their speed. {@code bin/bench-read-side} runs
 * it. Arguments: the seconds of warm-up and of timing, and the gRPC ports on the loopback address.
 *
 * <p>Each replica gets one feed subscriber, and readers of 3,000,000 seats and of 2,000 seats.
 */
public final class ReadSideBenchmark {
    private static final int SEAT_COUNT = 3_000_000;
    private static final int FULL_MAPS_PER_SECOND = 10;
    private static final int SMALL_MAPS_PER_SECOND = 200;

    private ReadSideBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        long warmNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[0]));
        long endNanos = warmNanos + TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[1]));
        List<Callable<String>> readers = new ArrayList<>();
        for (String port : List.of(arguments).subList(2, arguments.length)) {
            var options = new ClientOptions(List.of(new Endpoint("127.0.0.1", Integer.parseInt(port))));
            readers.add(() -> port + " " + readFeed(options, warmNanos, endNanos));
            readers.add(
                    () -> port + " " + readSeatMaps(options, SEAT_COUNT, FULL_MAPS_PER_SECOND, warmNanos, endNanos));
            readers.add(() -> port + " " + readSeatMaps(options, 2000, SMALL_MAPS_PER_SECOND, warmNanos, endNanos));
        }
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            for (Future<String> report : executor.invokeAll(readers)) {
                System.out.println(report.get());
            }
        } finally {
            executor.shutdown();
        }
    }

    private static String readFeed(ClientOptions options, long warmNanos, long endNanos) throws Exception {
        List<Double> delaysMillis = new ArrayList<>();
        long commandCount = 0;
        long byteCount = 0;
        try (var subscription = new FeedSubscription(options)) {
            while (System.nanoTime() - endNanos < 0) {
                for (ChangeBatch batch : subscription
                        .pollChanges(options.requestTimeout())
                        .orElseThrow()
                        .batches()) {
                    commandCount += batch.getOperationsCount();
                    byteCount += batch.getSerializedSize();
                    if (batch.getOperationsCount() > 0 && System.nanoTime() - warmNanos > 0) {
                        delaysMillis.add(System.currentTimeMillis() - batch.getTimestampsMicros(0) / 1e3);
                    }
                }
            }
        }
        return "feed: " + commandCount + " commands, " + byteCount + " bytes; age of a batch's first command "
                + formatQuantiles(delaysMillis);
    }

    private static String readSeatMaps(ClientOptions options, int seatCount, int rate, long warmNanos, long endNanos)
            throws Exception {
        List<Double> latenciesMillis = new ArrayList<>();
        List<Double> stalenessesMillis = new ArrayList<>();
        try (var client = new SeatClient(options)) {
            client.getSeatMap(0, 1).join();
            for (long dueNanos = System.nanoTime(); dueNanos - endNanos < 0; dueNanos += 1_000_000_000 / rate) {
                Thread.sleep(Math.max(0, (dueNanos - System.nanoTime()) / 1_000_000));
                long startNanos = System.nanoTime();
                int firstSeat = ThreadLocalRandom.current().nextInt(SEAT_COUNT - seatCount + 1);
                SeatMap seatMap = client.getSeatMap(firstSeat, seatCount).join();
                if (startNanos - warmNanos > 0) {
                    latenciesMillis.add((System.nanoTime() - startNanos) / 1e6);
                    stalenessesMillis.add((double) seatMap.getStaleness().toMillis());
                }
            }
        }
        return "map of " + seatCount + " seats: " + latenciesMillis.size() + " reads; latency "
                + formatQuantiles(latenciesMillis) + "; staleness " + formatQuantiles(stalenessesMillis);
    }

    private static String formatQuantiles(List<Double> millis) {
        Collections.sort(millis);
        return String.format(
                Locale.ROOT,
                "p50 %.1f ms, p99 %.1f ms",
                millis.get(millis.size() / 2),
                millis.get(millis.size() * 99 / 100));
    }
}
