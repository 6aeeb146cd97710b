package io.seatlog.bench.workload;

import com.google.common.collect.Lists;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.SoldCart;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.command.Batch;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchProcessor;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.NewCommands;
import io.seatlog.command.RecordChunks;
import io.seatlog.server.catalog.ThreadLaneRunner;
import io.seatlog.server.heap.SoftHeapLimit;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the catalog alone under the platform workload: its heap, the time per command of each step, the cleanup and the checkpoints,
 * and the time of a restore.
 *
 * <p>Arguments: the number of events, the seconds of load at 600,000 commands/s, and any third to skip the restore.
 * {@code -Deven=true} spreads the commands evenly, and {@code -Dbundles=25} gives that percentage of the carts many events.
 * See journal/catalog-executor.md.
 */
final class CatalogBenchmark {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int BATCH_COMMANDS = 500;
    private static final long CHECKPOINT_MICROS = 5_000_000;
    private static final int PREPARED_BATCHES = 8;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Catalog catalog;
    private final RecordChunks chunks;

    /** Stands for the applier's helpers, so that commands and results cross between cores as they do in a replica. */
    private final ExecutorService helper = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("helper").factory());

    private long helperNanos;
    private long cleanupNanos;
    private int nextPartition;

    private record TimedBatch(Batch batch, long timestampMicros) {}

    private CatalogBenchmark(Catalog catalog) {
        this.catalog = catalog;
        catalog.setLaneRunner(new ThreadLaneRunner());

        chunks = new RecordChunks(catalog.getRecordTables());
    }

    public static void main(String[] arguments) {
        SoftHeapLimit.startAdjusting();
        var platform = new PlatformCatalog(Integer.parseInt(arguments[0]), 1);
        long emptyBytes = measureHeap();
        var catalog = new Catalog(Math.max(10_000_000, PlatformCatalog.computeNeededSeats(platform.getEventCount())));
        var benchmark = new CatalogBenchmark(catalog);
        double loadNanos = (double) benchmark.loadCatalog(platform);
        double seatCount = (double) catalog.getTotals().reservedSeats();
        System.out.printf(
                "loaded %s: %.0f ns per cart, %.1f bytes per seat%n",
                catalog.getTotals(),
                loadNanos / catalog.getTotals().cartCount(),
                (measureHeap() - emptyBytes) / seatCount);
        benchmark.runLoad(new PlatformWorkload(
                platform,
                PlatformTraffic.STEADY
                        .withEvenSpread(Boolean.getBoolean("even"))
                        .withBundles(Integer.getInteger("bundles", 0)),
                1,
                PlatformWorkload.REFERENCE_RATE,
                Duration.ZERO,
                Duration.ofSeconds(Long.parseLong(arguments[1])),
                1));
        if (arguments.length > 2) {
            return;
        }
        System.out.printf(
                "after the load, %.1f bytes per seat: %s%n",
                (measureHeap() - emptyBytes) / seatCount, catalog.getTotals());
        long startNanos = System.nanoTime();
        List<byte[]> parts = catalog.captureSnapshot();
        long capturedNanos = System.nanoTime();
        catalog.restoreSnapshot(parts);
        System.out.printf(
                "captured %d MB in %.1f s, restored in %.1f s%n",
                parts.stream().mapToLong(part -> part.length).sum() / 1_000_000,
                (capturedNanos - startNanos) / 1e9,
                (System.nanoTime() - capturedNanos) / 1e9);
    }

    /** Returns the time of the imports. */
    private long loadCatalog(PlatformCatalog platform) {
        long executionNanos = 0;
        for (int rank = 0; rank < platform.getEventCount(); rank++) {
            int eventRank = rank;
            catalog.executeCommand(platform.createEvent(rank), START_MILLIS, 0);
            List<SoldCart> carts = IntStream.range(0, platform.countSoldCarts(rank))
                    .mapToObj(index -> platform.createSoldCart(eventRank, index))
                    .toList();
            List<TimedBatch> batches = new ArrayList<>();
            for (List<SoldCart> part : Lists.partition(carts, CatalogLimits.MAX_IMPORT_CARTS)) {
                var builder = new BatchBuilder();
                addCommand(builder, new ImportCarts(part), new CatalogKeys(), new ByteWriter(64));
                batches.add(new TimedBatch(builder.build(), START_MILLIS * 1000));
            }
            executionNanos += executeBatches(batches);
            if (rank % 1_000 == 0 || rank == platform.getEventCount() - 1) {
                catalog.discardChanges();
            }
        }
        return executionNanos;
    }

    private void runLoad(PlatformWorkload workload) {
        Workload.Arrivals arrivals = workload.openArrivals(0);
        for (long endMicros = CHECKPOINT_MICROS;
                endMicros <= workload.getDurationMicros();
                endMicros += CHECKPOINT_MICROS) {
            List<TimedBatch> batches = new ArrayList<>();
            long commandCount = 0;
            while (arrivals.getOffsetMicros() < endMicros) {
                Batch batch = takeBatch(workload, arrivals);
                if (batch.commandCount() == 0) {
                    break;
                }
                batches.add(new TimedBatch(batch, START_MILLIS * 1000 + arrivals.getOffsetMicros()));
                commandCount += batch.commandCount();
            }
            helperNanos = 0;
            cleanupNanos = 0;
            long laneNanos = readLaneCpuNanos();
            long executionNanos = executeBatches(batches);
            long startNanos = System.nanoTime();
            long byteCount = writeCheckpoint();
            System.out.printf(
                    "%3d s, ns per command: execution %d, cleanup %d, checkpoints %d (%d bytes); other threads: lanes %d, codecs %d%n",
                    endMicros / 1_000_000,
                    executionNanos / commandCount,
                    cleanupNanos / commandCount,
                    (System.nanoTime() - startNanos) / commandCount,
                    byteCount / commandCount,
                    (readLaneCpuNanos() - laneNanos) / commandCount,
                    helperNanos / commandCount);
        }
    }

    /** Returns the duration of the execution. The helper works ahead, since a thread that sleeps loses its caches. */
    private long executeBatches(List<TimedBatch> batches) {
        List<BatchProcessor> processors = Stream.generate(catalog::createBatchProcessor)
                .limit(PREPARED_BATCHES)
                .toList();
        List<NewCommands> slots = Stream.generate(() -> new NewCommands(new BatchReader()))
                .limit(PREPARED_BATCHES)
                .toList();
        Queue<CompletableFuture<?>> steps = new ArrayDeque<>();
        long executionNanos = 0;
        for (int index = -PREPARED_BATCHES; index < batches.size(); index++) {
            BatchProcessor processor = processors.get(Math.floorMod(index, PREPARED_BATCHES));
            NewCommands commands = slots.get(Math.floorMod(index, PREPARED_BATCHES));
            if (index >= 0) {
                steps.remove().join();
                long startNanos = System.nanoTime();
                processor.executeCommands(commands);
                long executedNanos = System.nanoTime();
                catalog.onWatermarkAdvanced(commands.getTimestampMicros());
                executionNanos += executedNanos - startNanos;
                cleanupNanos += System.nanoTime() - executedNanos;
            }
            TimedBatch next = index + PREPARED_BATCHES < batches.size() ? batches.get(index + PREPARED_BATCHES) : null;
            steps.add(CompletableFuture.runAsync(() -> replaceBatch(processor, commands, next), helper));
        }
        steps.forEach(CompletableFuture::join);
        return executionNanos;
    }

    private void replaceBatch(BatchProcessor processor, NewCommands commands, @Nullable TimedBatch next) {
        long startNanos = System.nanoTime();
        if (commands.getCount() > 0) {
            processor.encodeResults(commands);
        }
        if (next != null) {
            int count = next.batch.commandCount();
            commands.getReader().load(next.batch);
            commands.selectCommands(IntStream.range(0, count).toArray(), count, next.timestampMicros);
            processor.prepareCommands(commands);
        }
        helperNanos += System.nanoTime() - startNanos;
    }

    /** Writes the changes, and as many bytes of partitions, like a replica. Returns the size of both. */
    private long writeCheckpoint() {
        long changeBytes = 0;
        for (boolean isComplete = false; !isComplete; ) {
            isComplete = chunks.writeChanges();
            changeBytes += discardChunks();
        }
        long imageBytes = 0;
        for (int count = 0; count < chunks.getPartitionCount() && imageBytes < changeBytes; count++) {
            chunks.writePartition(nextPartition++ % chunks.getPartitionCount());
            imageBytes += discardChunks();
        }
        return changeBytes + imageBytes;
    }

    private long discardChunks() {
        long byteCount = chunks.getByteCount();
        chunks.takeChunks();
        return byteCount;
    }

    private static void addCommand(BatchBuilder builder, CatalogCommand command, CatalogKeys keys, ByteWriter payload) {
        CommandCodec.writePayload(payload, command);
        builder.addCommand(0, 0, keys.load(command).getArray(), keys.getCount(), payload);
    }

    private static Batch takeBatch(PlatformWorkload workload, Workload.Arrivals arrivals) {
        var builder = new BatchBuilder();
        var payload = new ByteWriter(64);
        var keys = new CatalogKeys();
        while (builder.getCommandCount() < BATCH_COMMANDS && arrivals.advanceCursor()) {
            CatalogCommand command =
                    workload.createCommand(arrivals.getIndex(), START_MILLIS + arrivals.getOffsetMicros() / 1000);
            addCommand(builder, command, keys, payload);
        }
        return builder.build();
    }

    private static long readLaneCpuNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("catalog-lane"))
                .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
                .sum();
    }

    private static long measureHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
