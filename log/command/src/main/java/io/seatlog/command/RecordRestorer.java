package io.seatlog.command;

import io.seatlog.command.RecordChunks.Block;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Restores the shards of {@link RecordChunks} on the calling thread's pool or else the common one, while that thread reads the next chunks. */
final class RecordRestorer {

    /** A prime, so that shards with any stride spread over all lanes. Many lanes per thread balance uneven shards. */
    private static final int LANE_COUNT = 127;

    private static final int CHUNKS_PER_BATCH = 64;

    /** With the next batch, this bounds the chunks on the heap to about 60 MiB. */
    private static final int MAX_PENDING_BATCH_COUNT = 4;

    /** The last task of each lane, which starts after the lane's previous one. */
    private final CompletableFuture<?>[] laneTasks = new CompletableFuture<?>[LANE_COUNT];

    private final Queue<CompletableFuture<?>> pendingBatches = new ArrayDeque<>();

    private final List<byte[]> chunks;
    private final List<RecordTable> tables;
    private final RecordParts.PartitionFilter filter;

    private RecordRestorer(List<byte[]> chunks, List<RecordTable> tables) {
        this.chunks = chunks;
        this.tables = tables;
        filter = RecordParts.createFilter(chunks, tables);
        Arrays.fill(laneTasks, CompletableFuture.completedFuture(true));
    }

    /** Accesses each chunk once, in order. No other thread uses the tables after the return, or after an exception. */
    static void restoreChunks(List<byte[]> chunks, List<RecordTable> tables) {
        var restorer = new RecordRestorer(chunks, tables);
        if (chunks.size() <= CHUNKS_PER_BATCH) {
            restorer.readBlocks(0, Block::restoreRecords);
            return;
        }
        try {
            for (int start = 0; start < chunks.size(); start += CHUNKS_PER_BATCH) {
                restorer.submitBatch(start);
                restorer.awaitBatches(MAX_PENDING_BATCH_COUNT);
            }
        } finally {
            restorer.awaitBatches(0);
        }
    }

    /** Reads the batch of chunks from {@code start}. */
    private void readBlocks(int start, Consumer<Block> onBlock) {
        for (int index = start; index < Math.min(chunks.size(), start + CHUNKS_PER_BATCH); index++) {
            int chunkIndex = index;
            RecordChunks.readBlocks(
                    chunks.get(index), tables, tableIndex -> filter.selectPartitions(chunkIndex, tableIndex), onBlock);
        }
    }

    private void submitBatch(int start) {
        List<List<Block>> lanes =
                Stream.<List<Block>>generate(ArrayList::new).limit(LANE_COUNT).toList();
        readBlocks(start, block -> lanes.get(block.shard() % LANE_COUNT).add(block));
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            List<Block> blocks = lanes.get(lane);
            if (!blocks.isEmpty()) {
                laneTasks[lane] = laneTasks[lane].thenRunAsync(
                        () -> blocks.forEach(Block::restoreRecords), RecordRestorer::forkTask);
            }
        }
        pendingBatches.add(CompletableFuture.allOf(laneTasks.clone()));
    }

    /** Selects the pool as a parallel stream does. */
    private static void forkTask(Runnable task) {
        // A thread of a pool that waits for a future runs such tasks meanwhile, but no wrapped ones.
        var _ = (task instanceof ForkJoinTask<?> completion ? completion : ForkJoinTask.adapt(task)).fork();
    }

    private void awaitBatches(int maxPendingCount) {
        try {
            if (maxPendingCount == 0) {
                CompletableFuture.allOf(laneTasks).join();
            }
            while (pendingBatches.size() > maxPendingCount) {
                pendingBatches.remove().join();
            }
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }
}
