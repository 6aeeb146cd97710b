package io.seatlog.applier;

import io.seatlog.applier.OnSaleGenerator.IdPattern;
import io.seatlog.command.Batch;
import io.seatlog.command.Outcome;
import io.seatlog.command.Results;
import io.seatlog.seats.SeatInventory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * Times decoding, deduplication and seats on one thread, in simulated time. The last quarter of the run is measured.
 *
 * <p>Arguments: commands per simulated second, simulated seconds, and an {@link IdPattern}.
 */
final class ApplierBenchmark {
    private static final long START_MICROS = 1_800_000_000_000_000L;
    private static final long WINDOW_MICROS = 60_000_000;
    private static final int BATCH_SIZE = 400;
    private static final int GENERATED_BATCH_COUNT = 500;
    private static final long SNAPSHOT_INTERVAL_MICROS = 10_000_000;

    private ApplierBenchmark() {}

    public static void main(String[] arguments) {
        long batchMicros = BATCH_SIZE * 1_000_000L / Long.parseLong(arguments[0]);
        int batchCount = (int) (Long.parseLong(arguments[1]) * 1_000_000 / batchMicros);
        var generator = new OnSaleGenerator(IdPattern.valueOf(arguments[2]), START_MICROS / 1000);
        CommandApplier applier = createApplier();
        var pendingBatches = new ArrayDeque<Batch>();
        var captureMicros = new LongSummaryStatistics();
        long[] batchNanos = new long[batchCount];
        for (int index = 0; index < batchCount; index++) {
            long nowMicros = START_MICROS + index * batchMicros;
            // Generating ahead keeps the generator from evicting the applier's cache lines between batches.
            while (index % GENERATED_BATCH_COUNT == 0 && pendingBatches.size() < GENERATED_BATCH_COUNT) {
                long batchTimeMicros = nowMicros + pendingBatches.size() * batchMicros;
                pendingBatches.add(generator.generateBatch(BATCH_SIZE, batchTimeMicros / 1000));
            }
            Batch batch = pendingBatches.remove();
            long startNanos = System.nanoTime();
            Results results = applier.applyBatch(batch, nowMicros, null);
            applier.expireResults(nowMicros - 1);
            batchNanos[index] = System.nanoTime() - startNanos;
            checkOutcomes(results, Outcome.EXECUTED);
            if (nowMicros % SNAPSHOT_INTERVAL_MICROS < batchMicros && index > 0) {
                startNanos = System.nanoTime();
                applier.captureSnapshot();
                captureMicros.accept((System.nanoTime() - startNanos) / 1000);
            }
        }
        long[] measured = Arrays.stream(batchNanos, batchCount / 4 * 3, batchCount)
                .sorted()
                .toArray();
        System.out.printf(
                "ns/command mean %.1f median %.1f; batch us p99.9 %d max %d; table MB %d; capture us mean %.0f max %d; ",
                Arrays.stream(measured).average().orElseThrow() / BATCH_SIZE,
                (double) measured[measured.length / 2] / BATCH_SIZE,
                measured[(int) (measured.length * 0.999)] / 1000,
                measured[measured.length - 1] / 1000,
                applier.getTableBytes() / 1_000_000,
                captureMicros.getAverage(),
                captureMicros.getMax());
        measureRestore(applier, generator, START_MICROS + batchCount * batchMicros);
    }

    private static void measureRestore(CommandApplier applier, OnSaleGenerator generator, long nowMicros) {
        Batch lastBatch = generator.generateBatch(BATCH_SIZE, nowMicros / 1000);
        applier.applyBatch(lastBatch, nowMicros, null);
        List<byte[]> parts = applier.captureSnapshot();
        CommandApplier restored = createApplier();
        long startNanos = System.nanoTime();
        restored.restoreSnapshot(parts);
        System.out.printf("parts %d; restore ms %d%n", parts.size(), (System.nanoTime() - startNanos) / 1_000_000);
        checkOutcomes(restored.applyBatch(lastBatch, nowMicros, null), Outcome.DUPLICATE);
    }

    private static CommandApplier createApplier() {
        return new CommandApplier(new SeatInventory(OnSaleGenerator.SEAT_COUNT), WINDOW_MICROS);
    }

    private static void checkOutcomes(Results results, Outcome expected) {
        if (!IntStream.range(0, BATCH_SIZE).allMatch(entry -> results.getOutcome(entry) == expected)) {
            throw new IllegalStateException("expected only " + expected + ", but got " + Reply.listReplies(results));
        }
    }
}
