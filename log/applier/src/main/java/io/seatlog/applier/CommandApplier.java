package io.seatlog.applier;

import io.seatlog.command.Batch;
import io.seatlog.command.CheckedParts;
import io.seatlog.command.FutureRequestId;
import io.seatlog.command.IncrementalStateMachine;
import io.seatlog.command.Results;
import io.seatlog.command.StateMachine;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies ordered commands to a state machine, at most once per request ID. Deterministic, not thread-safe, and unusable after an exception.
 *
 * <p>An outcome depends only on the command, its timestamp and earlier commands with the same request ID, never on when
 * {@link #expireResults} ran. No result in the retry window is ever evicted: the caller bounds the memory by refusing
 * commands while {@link #getTableBytes} is too large.
 */
public final class CommandApplier {
    /** The part of {@link #estimateEntryBytes} that no snapshot has. */
    public static final int INDEX_BYTES_PER_ENTRY = EntryIndex.BYTES_PER_ENTRY;

    /** Results up to this size survive a rewind, since dropping them also expires new request IDs with their times. */
    private static final long MAX_FUTURE_CHUNK_BYTES = 1 << 20;

    private final StateMachine stateMachine;
    private final long retryWindowMicros;
    private final long hashSeed;
    private final Helpers helpers;
    private final BatchPreparer preparer;
    private final BatchTask firstTask;
    private final BatchScheduler scheduler;
    private final ResultFinder finder;
    private DeduplicationTable table;

    public CommandApplier(StateMachine stateMachine, long retryWindowMicros) {
        this(stateMachine, retryWindowMicros, 0, Helpers.NONE);
    }

    /**
     * @param hashSeed affects no outcome and no snapshot; a random value keeps clients from choosing request IDs that
     *     collide in the index
     */
    public CommandApplier(StateMachine stateMachine, long retryWindowMicros, long hashSeed, Helpers helpers) {
        if (retryWindowMicros <= 0) {
            throw new IllegalArgumentException("retryWindowMicros must be positive, but is " + retryWindowMicros);
        }
        this.stateMachine = stateMachine;
        this.retryWindowMicros = retryWindowMicros;
        this.hashSeed = hashSeed;
        this.helpers = helpers;
        var pendingCommands = new PendingCommands();
        Supplier<DecodedBatch> createDecoded = () -> new DecodedBatch(stateMachine.createBatchProcessor(), hashSeed);
        preparer = new BatchPreparer(helpers.executor(), createDecoded);
        List<BatchTask> tasks = IntStream.range(0, PendingCommands.BATCH_COUNT)
                .mapToObj(index ->
                        new BatchTask(pendingCommands, index, retryWindowMicros, preparer, createDecoded.get()))
                .toList();
        firstTask = tasks.getFirst();
        scheduler = new BatchScheduler(tasks, helpers.executor());
        finder = new ResultFinder(pendingCommands, retryWindowMicros);
        table = createEmptyTable();
    }

    /**
     * Announces a batch that will probably be applied with this timestamp, so that a helper can prepare it. Affects no outcome.
     *
     * @param isBusy see {@link #applyBatches}
     * @param maxBytes about the most memory that all prepared batches may take
     */
    public void announceBatch(Batch batch, long timestampMicros, boolean isBusy, long maxBytes) {
        if (helpers.isWorthPreparing(batch, isBusy)) {
            preparer.addBatch(batch, timestampMicros, maxBytes);
        }
    }

    /** Forgets all announced batches. */
    public void discardAnnouncedBatches() {
        preparer.discardBatches(Long.MAX_VALUE);
    }

    /**
     * Applies the batches in order. Only the calling thread uses the state of the state machine.
     *
     * @param isBusy whether the calling thread is near saturation, so that the helpers are worth their cost for a small backlog too
     */
    public void applyBatches(List<OrderedBatch> batches, boolean isBusy, BatchObserver observer) {
        if (helpers.isWorthHandoff(batches, isBusy)) {
            scheduler.applyBatches(batches, table, observer);
            return;
        }
        for (int index = 0; index < batches.size(); index++) {
            firstTask.startBatch(index, batches.get(index), table, observer);
            firstTask.runAllSteps();
        }
    }

    /** Applies one batch; see {@link OrderedBatch}. */
    public Results applyBatch(Batch batch, long timestampMicros, @Nullable BitSet selection) {
        List<Results> applied = new ArrayList<>(1);
        applyBatches(
                List.of(new OrderedBatch(batch, timestampMicros, selection)),
                false,
                (_, results, _) -> applied.add(results));
        return applied.getFirst();
    }

    /**
     * Returns the results of the commands that will be duplicates or conflicts whenever {@code batch} is applied, because
     * the table already has the first results of their IDs. Affects no outcome and no snapshot.
     */
    public FoundDuplicates findDuplicatesAndConflicts(OrderedBatch batch) {
        return finder.findDuplicates(batch, table);
    }

    /** See {@link StateMachine#onWatermarkAdvanced}. */
    public void reportWatermark(long watermarkMicros) {
        stateMachine.onWatermarkAdvanced(watermarkMicros);
    }

    /** Drops the results that no command can need, given that all later timestamps exceed {@code watermarkMicros}. */
    public void expireResults(long watermarkMicros) {
        preparer.discardBatches(watermarkMicros);
        if (watermarkMicros > retryWindowMicros) {
            table.expireBuckets(watermarkMicros - retryWindowMicros);
        }
    }

    /**
     * Allows timestamps below earlier watermarks, and returns the times of the request IDs that stay expired.
     *
     * @param maxExpiredMillis a later request ID that has expired becomes valid again, and could execute twice
     * @param maxRetainedMillis the results of later request IDs would take memory until the watermark has passed them.
     *     Unless they are few, they are dropped, and these IDs stay expired regardless of {@code maxExpiredMillis}.
     */
    public List<RequestTimeRange> resetWatermark(long maxExpiredMillis, long maxRetainedMillis) {
        List<byte[]> chunks = new ArrayList<>();
        table.captureChunks(chunks);
        BucketRanges expiredBuckets =
                table.getExpiredBuckets().selectBelow(maxExpiredMillis / (TimeBucket.DURATION_MICROS / 1000) + 1);
        long maxRetainedNumber = maxRetainedMillis / (TimeBucket.DURATION_MICROS / 1000);
        Predicate<byte[]> isFutureChunk = chunk -> EntryChunks.readBucketNumber(chunk) > maxRetainedNumber;
        List<byte[]> futureChunks = chunks.stream().filter(isFutureChunk).toList();
        if (futureChunks.stream().mapToLong(chunk -> chunk.length).sum() > MAX_FUTURE_CHUNK_BYTES) {
            chunks.removeIf(isFutureChunk);
            for (byte[] chunk : futureChunks) {
                expiredBuckets = expiredBuckets.addNumber(EntryChunks.readBucketNumber(chunk));
            }
        }
        table = new DeduplicationTable(hashSeed, 0, expiredBuckets, expiredBuckets, chunks);
        return expiredBuckets.listTimeRanges();
    }

    /** Undoes {@link #finishPartialReplay}, so that the same history can continue. */
    public void startPartialReplay() {
        table.setReplayedEndNumber(0);
    }

    /**
     * Ends a replay that has omitted some commands with timestamps in {@code (afterMicros, throughMicros]}. Each request ID that
     * such a command can have is expired from now on, unless it has a result.
     *
     * @return the time below which that applies, in Unix milliseconds
     */
    public long finishPartialReplay(long afterMicros, long throughMicros) {
        long endNumber = (throughMicros + FutureRequestId.MAX_LEAD_MICROS) / TimeBucket.DURATION_MICROS + 1;
        table.setReplayedEndNumber(endNumber);
        table.recordExpiredBuckets(
                Math.max(0, afterMicros - retryWindowMicros) / TimeBucket.DURATION_MICROS, endNumber);
        return endNumber * TimeBucket.DURATION_MICROS / 1000;
    }

    /** Returns what a command with a result of {@code resultBytes} adds to {@link #getTableBytes}. */
    public static int estimateEntryBytes(int resultBytes) {
        return EntryChunks.countEntryBytes(resultBytes) + INDEX_BYTES_PER_ENTRY;
    }

    /** Returns the size of the table's arrays, plus {@link StateMachine#getExcessBytes}. Takes one step per 256 ms of the window. */
    public long getTableBytes() {
        return table.getAllocatedBytes() + stateMachine.getExcessBytes();
    }

    /**
     * Returns a header, the state machine's parts and the table's chunks, under the contract of
     * {@link StateMachine#captureSnapshot}.
     */
    public List<byte[]> captureSnapshot() {
        return captureParts(stateMachine.captureSnapshot(), true);
    }

    /** Returns the time below which no request ID has an entry any longer. */
    public long getRetainedRequestStartMicros() {
        return table.getFirstRetainedNumber() * TimeBucket.DURATION_MICROS;
    }

    /** Returns a time above that of every request ID that has executed with a timestamp of at most {@code timestampMicros}. */
    public long computeRequestEndMicros(long timestampMicros) {
        long endNumber = (timestampMicros + FutureRequestId.MAX_LEAD_MICROS) / TimeBucket.DURATION_MICROS + 1;
        return Math.min(endNumber, table.getEndNumber()) * TimeBucket.DURATION_MICROS;
    }

    /** Returns a view of a whole snapshot, which reads each part only when it is accessed. */
    public static List<byte[]> joinParts(List<byte[]> tableParts, List<byte[]> stateMachineParts) {
        int firstChunkIndex = 1 + stateMachineParts.size();
        return new AbstractList<>() {
            @Override
            public byte[] get(int index) {
                if (index == 0) {
                    return SnapshotHeader.decodeHeader(tableParts)
                            .withFirstChunkIndex(firstChunkIndex)
                            .encodeHeader();
                }
                return index < firstChunkIndex
                        ? stateMachineParts.get(index - 1)
                        : tableParts.get(index - stateMachineParts.size());
            }

            @Override
            public int size() {
                return tableParts.size() + stateMachineParts.size();
            }

            // Keeps the class of the state machine's parts, which can shorten their restore.
            @Override
            public List<byte[]> subList(int start, int end) {
                return start == 1 && end == firstChunkIndex ? stateMachineParts : super.subList(start, end);
            }
        };
    }

    /**
     * Like {@link #captureSnapshot}, with the given parts of the state machine; see {@link #joinParts} for adding them later.
     *
     * @param isTableWhole if false, the entries since the last whole capture or restore are omitted; see {@link TableBuilder}
     */
    public List<byte[]> captureParts(List<byte[]> stateMachineParts, boolean isTableWhole) {
        var header = new SnapshotHeader(
                false,
                retryWindowMicros,
                table.getFirstRetainedNumber(),
                1 + stateMachineParts.size(),
                table.getExpiredBuckets(),
                table.getRewoundBuckets(),
                table.getReplayedEndNumber());
        List<byte[]> parts = new ArrayList<>();
        parts.add(header.encodeHeader());
        parts.addAll(stateMachineParts);
        if (isTableWhole) {
            table.captureChunks(parts);
        } else {
            table.listCapturedChunks(parts);
        }
        return new CheckedParts(parts, new LazyVerifier(stateMachine, parts));
    }

    /** Returns the chunks that {@link #captureParts} omits unless the table is whole. Later captures omit them too. */
    public List<byte[]> captureRecentChunks() {
        List<byte[]> chunks = new ArrayList<>();
        table.sealRecentChunks(chunks);
        return new CheckedParts(chunks, index -> EntryChunks.verifyChunk(chunks.get(index)));
    }

    /** Returns a time above that of every request ID in a chunk of the table. */
    public static long readRequestEndMicros(byte[] chunk) {
        return (EntryChunks.readBucketNumber(chunk) + 1) * TimeBucket.DURATION_MICROS;
    }

    /** Returns the state without the table, whose bytes differ between replicas. */
    public List<byte[]> captureStateMachineParts() {
        return stateMachine.captureSnapshot();
    }

    /**
     * Replaces the table and the state machine's state. Keeps the arrays of {@code parts}, and never modifies them.
     *
     * @throws IllegalArgumentException if the snapshot has another format version or retry window
     */
    public void restoreSnapshot(List<byte[]> parts) {
        SnapshotHeader header = SnapshotHeader.decodeHeader(parts);
        // Under a longer window, a request whose entry has expired would execute again.
        if (header.retryWindowMicros() != retryWindowMicros) {
            throw new IllegalArgumentException("applier snapshot retryWindowMicros is " + header.retryWindowMicros()
                    + "; expected " + retryWindowMicros);
        }
        List<byte[]> chunks = parts.subList(header.firstChunkIndex(), parts.size());
        List<byte[]> stateParts = parts.subList(1, header.firstChunkIndex());
        // Another state machine may keep the list, which can be a view of the disk.
        stateMachine.restoreSnapshot(
                stateMachine instanceof IncrementalStateMachine ? stateParts : List.copyOf(stateParts));
        // The heap need not hold both tables.
        table = createEmptyTable();
        table = new DeduplicationTable(
                hashSeed,
                header.firstRetainedNumber(),
                header.expiredBuckets(),
                header.rewoundBuckets(),
                header.isUnchecked() ? UncheckedChunks.convertChunks(chunks) : chunks);
        table.setReplayedEndNumber(header.replayedEndNumber());
    }

    private DeduplicationTable createEmptyTable() {
        return new DeduplicationTable(hashSeed, 0, BucketRanges.EMPTY, BucketRanges.EMPTY, List.of());
    }
}
