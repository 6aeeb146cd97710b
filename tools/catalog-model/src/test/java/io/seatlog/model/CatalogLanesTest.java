package io.seatlog.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.catalog.state.LaneRunner;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.BatchProcessor;
import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.NewCommands;
import io.seatlog.command.RecordChunks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Executes batches in lanes on real threads, and compares them with the sequential model. {@code -Dcatalog.laneSeeds=N} runs more. */
@Tag("slow")
class CatalogLanesTest {
    private static final int SEED_COUNT = Integer.getInteger("catalog.laneSeeds", 4);
    private static final int STREAM_COUNT = 150;
    private static final int BATCH_COUNT = 100;
    private static final int BATCH_SIZE = 600;
    private static final int[] OMITTED_PERCENTS = {1, 3, 3, 10, 30, 0, 3, 3, 99, 100};

    private record Draw(RandomCommands stream, CatalogCommand command) {}

    /** Starts all lanes at the same moment, which a busy machine's helper threads would often miss. */
    private static final class SimultaneousLaneRunner implements LaneRunner {
        int concurrentWindowCount;

        @Override
        public void runLanes(int laneCount, IntConsumer lane) {
            concurrentWindowCount += laneCount > 1 ? 1 : 0;
            var startedCount = new AtomicInteger();
            CompletableFuture.allOf(IntStream.range(0, laneCount)
                            .mapToObj(index -> CompletableFuture.runAsync(
                                    () -> {
                                        startedCount.incrementAndGet();
                                        while (startedCount.get() < laneCount) {
                                            Thread.onSpinWait();
                                        }
                                        lane.accept(index);
                                    },
                                    laneCount > 1 ? task -> new Thread(task).start() : Runnable::run))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    @Test
    void threadsChangeNoResultAndNoCheckpointByte() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            runHistory(seed, false);
        }
    }

    @Test
    void commandsThatAreOmittedAfterThePreparationHaveNoEffect() {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            runHistory(seed, true);
        }
    }

    private static void runHistory(long seed, boolean omitsCommands) {
        var random = new SplittableRandom(seed);
        long stepMs = seed % 2 == 0 ? 300 : 5_000;
        long capacity = STREAM_COUNT * RandomCommands.CATALOG_SEATS;
        List<RandomCommands> streams = IntStream.range(0, STREAM_COUNT)
                .mapToObj(index -> new RandomCommands(random, 15 * stepMs, index, STREAM_COUNT))
                .toList();
        var model = new CatalogModel(capacity);
        var simultaneousRunner = new SimultaneousLaneRunner();
        List<Catalog> catalogs = List.of(new Catalog(capacity), new Catalog(capacity), new Catalog(capacity));
        catalogs.get(0)
                .setLaneRunner((laneCount, lane) ->
                        IntStream.range(0, laneCount).forEach(index -> lane.accept(laneCount - 1 - index)));
        catalogs.get(1).setLaneRunner(simultaneousRunner);
        var reader = new Catalog(capacity);
        for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
            long clockMs = 1_800_000_000_000L + batchIndex * stepMs;
            long timestampMs = clockMs + random.nextLong(4 * stepMs);
            List<CatalogCommand> commands = new ArrayList<>();
            List<CatalogResult> expected = new ArrayList<>();
            List<CatalogCommand> prepared = new ArrayList<>();
            var omitted = new BitSet();
            for (Draw draw : drawBatch(streams, timestampMs, random)) {
                prepared.add(draw.command);
                // Some batches lose whole lanes and windows.
                if (omitsCommands && random.nextInt(100) < OMITTED_PERCENTS[batchIndex % OMITTED_PERCENTS.length]) {
                    omitted.set(prepared.size() - 1);
                    continue;
                }
                commands.add(draw.command);
                expected.add(model.executeCommand(draw.command, timestampMs, timestampMs));
                draw.stream.recordResult(draw.command, expected.getLast());
            }
            for (Catalog catalog : catalogs) {
                List<CatalogResult> results = executeBatch(catalog, prepared, omitted, timestampMs);
                for (int position = 0; position < commands.size(); position++) {
                    assertThat(results.get(position))
                            .as(
                                    "seed %d, batch %d, catalog %d: %s",
                                    seed, batchIndex, catalogs.indexOf(catalog), commands.get(position))
                            .isEqualTo(expected.get(position));
                }
                catalog.onWatermarkAdvanced(clockMs * 1000);
            }
            replaySuccesses(reader, commands, expected);
            if (batchIndex % 10 == 9) {
                byte[][] expectedChunks = takeCheckpoint(catalogs.getFirst());
                for (Catalog catalog : catalogs.subList(1, catalogs.size())) {
                    assertThat(takeCheckpoint(catalog)).as("seed %d", seed).isDeepEqualTo(expectedChunks);
                }
            }
        }
        assertThat(simultaneousRunner.concurrentWindowCount).isGreaterThan(BATCH_COUNT / 2);
    }

    /** The commands that end a window come first, so that the others form long ones. */
    private static List<Draw> drawBatch(List<RandomCommands> streams, long timestampMs, SplittableRandom random) {
        var keys = new CatalogKeys();
        return IntStream.range(0, BATCH_SIZE)
                .mapToObj(_ -> streams.get(random.nextInt(streams.size())))
                .map(stream -> new Draw(stream, stream.drawCommand(timestampMs)))
                .sorted(Comparator.comparing(draw -> !(draw.command instanceof ImportCarts)
                        && keys.load(draw.command).getArray()[0] != CatalogKeys.CATALOG_KEY))
                .toList();
    }

    private static List<CatalogResult> executeBatch(
            Catalog catalog, List<CatalogCommand> commands, BitSet omitted, long timestampMs) {
        var builder = new BatchBuilder();
        var keys = new CatalogKeys();
        var payload = new ByteWriter(64);
        for (CatalogCommand command : commands) {
            CommandCodec.writePayload(payload, command);
            builder.addCommand(0, 0, keys.load(command).getArray(), keys.getCount(), payload);
        }
        var batch = new NewCommands(new BatchReader().load(builder.build()));
        batch.selectCommands(IntStream.range(0, commands.size()).toArray(), commands.size(), timestampMs * 1000);
        BatchProcessor processor = catalog.createBatchProcessor();
        processor.prepareCommands(batch);
        if (!omitted.isEmpty()) {
            int[] indexes = IntStream.range(0, commands.size())
                    .filter(index -> !omitted.get(index))
                    .toArray();
            batch.selectCommands(indexes, indexes.length, timestampMs * 1000);
            assertThat(processor.omitCommands(omitted)).isTrue();
        }
        processor.executeCommands(batch);
        processor.encodeResults(batch);
        int[] offsets = batch.getResultOffsets();
        return IntStream.range(0, batch.getCount())
                .mapToObj(position -> ResultCodec.readResult(new ByteReader()
                        .reset(batch.getResultWriter().getArray(), offsets[position], offsets[position + 1])))
                .toList();
    }

    /** The reader throws if it gets another result. */
    private static void replaySuccesses(Catalog reader, List<CatalogCommand> commands, List<CatalogResult> results) {
        List<CatalogCommand> changes = new ArrayList<>();
        List<CatalogResult.Success> successes = new ArrayList<>();
        for (int position = 0; position < commands.size(); position++) {
            if (results.get(position) instanceof CatalogResult.Success success
                    && !commands.get(position).getOperation().isRead()) {
                changes.add(commands.get(position));
                successes.add(success);
            }
        }
        reader.prepareReplay(changes, successes).run();
    }

    /** Returns the changes, followed by all partitions. */
    private static byte[][] takeCheckpoint(Catalog catalog) {
        var chunks = new RecordChunks(catalog.getRecordTables());
        boolean isComplete = false;
        while (!isComplete) {
            isComplete = chunks.writeChanges();
        }
        IntStream.range(0, chunks.getPartitionCount()).forEach(chunks::writePartition);
        return chunks.takeChunks().toArray(byte[][]::new);
    }
}
