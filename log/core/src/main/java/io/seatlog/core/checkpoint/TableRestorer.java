package io.seatlog.core.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import io.seatlog.applier.TableBuilder;
import io.seatlog.command.Batch;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkContents;
import io.seatlog.command.chunk.ChunkReader;
import io.seatlog.core.execution.ResultRecorder;
import io.seatlog.core.execution.ResultRecorder.RecordedBatch;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Proposal;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Completes the deduplication table of a checkpoint from its {@link ResultLog} and the proposals, while the log is replayed. */
public final class TableRestorer {
    /** Each task leaves the last chunk of a few buckets partly unused. */
    private static final int TASK_BYTES = 8 << 20;

    private static final int MAX_RUNNING_TASK_COUNT = 6;

    private record Key(long epochNumber, InstanceId id) {}

    private record Match(Batch commands, List<RecordedBatch> results) {}

    private final CheckpointEvent.Saved saved;
    private final List<byte[]> storedParts;
    private final List<byte[]> restoredParts = new ArrayList<>();
    private final Map<Key, List<RecordedBatch>> pendingBatches = new HashMap<>();
    private final ChunkReader reader;

    /** By their oldest instance. All of them together can be larger than the table, so each is read when the log reaches it. */
    private final Queue<ResultLog.Segment> unreadSegments =
            new PriorityQueue<>(Comparator.comparingLong(ResultLog.Segment::oldestTimestamp));

    private final Queue<CompletableFuture<List<byte[]>>> tasks = new ArrayDeque<>();
    private List<Match> matches = new ArrayList<>();
    private long matchedBytes;
    private long restoredBytes;
    private boolean isComplete;

    TableRestorer(Checkpoint checkpoint, ChunkReader reader) {
        Snapshot snapshot = checkpoint.loadSnapshot(reader);
        storedParts = snapshot.applierParts();
        saved = new CheckpointEvent.Saved(
                checkpoint, checkpoint.isSelfContained() ? snapshot : snapshot.withParts(new CompletedParts()));
        this.reader = reader;
        unreadSegments.addAll(checkpoint.results().segments());
    }

    /** The parts of its snapshot can be read after {@link #finishTable}. */
    public CheckpointEvent.Saved getSaved() {
        return saved;
    }

    /** Returns the size of most entries that have been restored so far. */
    public long getRestoredBytes() {
        return restoredBytes;
    }

    /** Takes each record of the log. */
    public void addProposals(Envelope record) {
        for (Message message : record.messages()) {
            if (message instanceof Message.Payload(Proposal proposal)) {
                readSegmentsThrough(proposal.id().timestamp());
                List<RecordedBatch> results =
                        pendingBatches.remove(new Key(record.epoch().number(), proposal.id()));
                if (results != null) {
                    addMatch(new Match(proposal.batch(), results));
                }
            }
        }
    }

    private void readSegmentsThrough(long timestamp) {
        while (!unreadSegments.isEmpty() && unreadSegments.element().oldestTimestamp() <= timestamp) {
            List<Chunk> chunks = List.of(unreadSegments.remove().chunk());
            ResultRecorder.readBatches(new ChunkContents(chunks, reader).getFirst())
                    .forEach(this::addBatch);
        }
    }

    private void addMatch(Match match) {
        matches.add(match);
        matchedBytes += match.commands.getByteCount();
        for (RecordedBatch results : match.results) {
            matchedBytes += results.end() - results.start();
        }
        if (matchedBytes >= TASK_BYTES) {
            awaitTasks(MAX_RUNNING_TASK_COUNT - 1);
            var table = new TableBuilder(storedParts);
            List<Match> taskMatches = matches;
            tasks.add(CompletableFuture.supplyAsync(() -> buildChunks(table, taskMatches)));
            matches = new ArrayList<>();
            matchedBytes = 0;
        }
    }

    /** Returns false if the log lacks a proposal that the checkpoint needs. */
    public boolean finishTable() {
        awaitTasks(0);
        if (!matches.isEmpty()) {
            restoredParts.addAll(buildChunks(new TableBuilder(storedParts), matches));
            matches.clear();
        }
        isComplete = pendingBatches.isEmpty() && unreadSegments.isEmpty();
        return isComplete;
    }

    private void addBatch(RecordedBatch batch) {
        pendingBatches
                .computeIfAbsent(new Key(batch.epochNumber(), batch.id()), _ -> new ArrayList<>(2))
                .add(batch);
    }

    private void awaitTasks(int maxRunningCount) {
        while (tasks.size() > maxRunningCount) {
            for (byte[] chunk : tasks.remove().join()) {
                restoredParts.add(chunk);
                restoredBytes += chunk.length;
            }
        }
    }

    private static List<byte[]> buildChunks(TableBuilder table, List<Match> matches) {
        for (Match match : matches) {
            table.loadBatch(match.commands);
            match.results.forEach(results -> results.addEntries(table));
        }
        return table.buildChunks();
    }

    private final class CompletedParts extends AbstractList<byte[]> {
        @Override
        public byte[] get(int index) {
            return index < storedParts.size() ? storedParts.get(index) : restoredParts.get(index - storedParts.size());
        }

        @Override
        public int size() {
            checkState(isComplete, "the deduplication table is incomplete");
            return storedParts.size() + restoredParts.size();
        }

        @Override
        public List<byte[]> subList(int start, int end) {
            return end <= storedParts.size() ? storedParts.subList(start, end) : super.subList(start, end);
        }
    }
}
