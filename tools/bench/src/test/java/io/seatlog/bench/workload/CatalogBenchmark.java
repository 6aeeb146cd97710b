package io.seatlog.bench.workload;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;

/**
 * Measures the catalog alone under the platform workload: its heap, and its CPU time per command with the cleanup.
 *
 * <p>Arguments: the number of events, and the seconds of load at 600,000 commands/s. See journal/catalog-state.md.
 */
final class CatalogBenchmark {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int BATCH_COMMANDS = 500;

    private CatalogBenchmark() {}

    public static void main(String[] arguments) {
        var platform = new PlatformCatalog(Integer.parseInt(arguments[0]), 1);
        long emptyBytes = measureHeap();
        var catalog = new Catalog(Math.max(10_000_000, PlatformCatalog.computeNeededSeats(platform.getEventCount())));
        long startNanos = readCpuNanos();
        for (int rank = 0; rank < platform.getEventCount(); rank++) {
            catalog.executeCommand(platform.createEvent(rank), START_MILLIS, 0);
            for (int index = 0; index < platform.countSoldCarts(rank); index++) {
                catalog.executeCommand(new ImportCarts(List.of(platform.createSoldCart(rank, index))), START_MILLIS, 0);
            }
            if (rank % 1_000 == 0 || rank == platform.getEventCount() - 1) {
                catalog.discardChanges();
            }
        }
        double loadSeconds = (readCpuNanos() - startNanos) / 1e9;
        double seatCount = catalog.getTotals().reservedSeats();
        System.out.printf(
                "loaded %s in %.1f s: %.1f bytes per seat%n",
                catalog.getTotals(), loadSeconds, (measureHeap() - emptyBytes) / seatCount);
        runLoad(
                catalog,
                new PlatformWorkload(
                        platform,
                        1,
                        PlatformWorkload.REFERENCE_RATE,
                        Duration.ZERO,
                        Duration.ofSeconds(Long.parseLong(arguments[1])),
                        1));
        System.out.printf(
                "after the load, %.1f bytes per seat: %s%n",
                (measureHeap() - emptyBytes) / seatCount, catalog.getTotals());
    }

    private static void runLoad(Catalog catalog, PlatformWorkload workload) {
        Workload.Arrivals arrivals = workload.openArrivals(0);
        var reader = new BatchReader();
        var results = new ByteWriter(64);
        long[] totals = new long[5];
        long reportMicros = 5_000_000;
        for (Batch batch = takeBatch(workload, arrivals);
                batch.commandCount() > 0;
                batch = takeBatch(workload, arrivals)) {
            long timestampMicros = START_MILLIS * 1000 + arrivals.getOffsetMicros();
            reader.load(batch);
            results.truncate(0);
            long startNanos = readCpuNanos();
            catalog.prefetchKeys(reader.getAllKeys(), reader.getTotalKeyCount());
            for (int index = 0; index < batch.commandCount(); index++) {
                int offset = results.getLength();
                catalog.execute(reader.moveTo(index), timestampMicros, results);
                totals[4] += ResultCodec.isSuccess(results.getArray()[offset]) ? 1 : 0;
            }
            catalog.onWatermarkAdvanced(timestampMicros);
            totals[0] += readCpuNanos() - startNanos;
            totals[1] += batch.commandCount();
            totals[2] += batch.getByteCount();
            totals[3] += results.getLength();
            if (arrivals.getOffsetMicros() >= reportMicros) {
                double count = (double) totals[1];
                System.out.printf(
                        "%3d s: %.0f ns, %.1f bytes and a result of %.1f bytes per command; %.1f%% succeeded%n",
                        reportMicros / 1_000_000,
                        totals[0] / count,
                        totals[2] / count,
                        totals[3] / count,
                        100 * totals[4] / count);
                totals = new long[5];
                reportMicros += 5_000_000;
                catalog.discardChanges();
            }
        }
    }

    private static Batch takeBatch(PlatformWorkload workload, Workload.Arrivals arrivals) {
        var builder = new BatchBuilder();
        var payload = new ByteWriter(64);
        var keys = new CatalogKeys();
        while (builder.getCommandCount() < BATCH_COMMANDS && arrivals.advanceCursor()) {
            CatalogCommand command =
                    workload.createCommand(arrivals.getIndex(), START_MILLIS + arrivals.getOffsetMicros() / 1000);
            CommandCodec.writePayload(payload, command);
            builder.addCommand(0, 0, keys.load(command).getArray(), keys.getCount(), payload);
        }
        return builder.build();
    }

    private static long readCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long measureHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
