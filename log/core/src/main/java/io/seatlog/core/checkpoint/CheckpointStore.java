package io.seatlog.core.checkpoint;

import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkReader;
import io.seatlog.command.chunk.ChunkStore;
import io.seatlog.command.chunk.ChunkStore.Roots;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.RecordLog.Delta;
import io.seatlog.core.checkpoint.RecordLog.Image;
import io.seatlog.core.execution.CapturedPart;
import io.seatlog.core.execution.ResultDelta;
import io.seatlog.core.execution.Snapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Assembles, saves, serves and downloads checkpoints, and decides which chunks are kept. Deterministic, and owned by one thread. */
public final class CheckpointStore {
    private final ChunkStore chunks;
    private final SharedTableChunks sharedChunks;
    private @Nullable List<Chunk> savedRoot;
    private @Nullable Checkpoint download;

    /** The chunks of the download that were stored before it was planned. They may have been unread for days. */
    private Set<Chunk> reusedChunks = new HashSet<>();

    private CheckpointEvent.@Nullable Sealed lastSealed;
    private List<Checkpoint> pinned = List.of();

    private long captureId;
    private long truncationLimit = Long.MIN_VALUE;
    private final List<Image> capturedImages = new ArrayList<>();
    private final List<Chunk> capturedChanges = new ArrayList<>();

    /** @param roots those that {@code chunks} was opened with */
    public CheckpointStore(ChunkStore chunks, Roots roots) {
        this.chunks = chunks;
        sharedChunks = new SharedTableChunks(chunks);
        savedRoot = roots.snapshot();
        if (!roots.download().isEmpty() && chunks.hasChunk(roots.download().getFirst())) {
            download = Checkpoint.readRoot(roots.download(), chunks);
        }
    }

    /** Returns a reader of the pinned checkpoints, whose deduplication table can be partly in memory. Any thread may use it. */
    public ChunkReader getSharedReader() {
        return sharedChunks;
    }

    /** Returns the checkpoint from which the replica restarts, or null if there is none. */
    public @Nullable Checkpoint readSavedManifest() {
        return savedRoot == null ? null : Checkpoint.readRoot(savedRoot, chunks);
    }

    /** Returns the snapshot of {@link #readSavedManifest}, whose deduplication table can be incomplete. */
    public @Nullable Snapshot readSnapshotWithoutLog() {
        Checkpoint checkpoint = readSavedManifest();
        return checkpoint == null ? null : checkpoint.loadSnapshot(chunks);
    }

    /** Like {@link #readSavedManifest}, for a restore that goes on to read the log. */
    public @Nullable TableRestorer openSavedCheckpoint() {
        Checkpoint checkpoint = readSavedManifest();
        return checkpoint == null ? null : new TableRestorer(checkpoint, chunks);
    }

    /**
     * Copies the intact chunks of a damaged directory as if they were downloaded, so that a peer supplies only the others.
     *
     * @param root the chunks of that directory's snapshot
     */
    public void salvageChunks(List<Chunk> root, ChunkReader reader) {
        if (root.isEmpty() || reader.readChunks(root.subList(0, 1)) == null) {
            return;
        }
        download = Checkpoint.readRoot(root, reader);
        for (Chunk chunk : download.listChunks()) {
            chunks.writeChunks(
                    Objects.requireNonNullElse(reader.readChunks(List.of(chunk)), List.of()), WritePace.URGENT);
        }
        commitRoots(WritePace.URGENT);
    }

    /** Returns null for a task without an outcome. */
    public @Nullable CheckpointEvent runTask(CheckpointTask task, WritePace pace) {
        return switch (task) {
            case CheckpointTask.Append append -> appendPart(append.part(), append.base(), pace);
            case CheckpointTask.Save save -> {
                if (save.condition() == CheckpointTask.Save.Condition.WAIT_WITH_TIMEOUT) {
                    verifyReusedChunks();
                }
                yield saveCheckpoint(save.checkpoint(), pace);
            }
            case CheckpointTask.Pin(List<Checkpoint> checkpoints) -> {
                pinned = checkpoints;
                if (!sharedChunks.isEmpty()) {
                    sharedChunks.retainChunks(collectKeptChunks());
                }
                yield null;
            }
            case CheckpointTask.WriteExpired(long requestStartMicros, long maxBytes) -> {
                sharedChunks.writeExpiredChunks(requestStartMicros, maxBytes, pace);
                yield null;
            }
            case CheckpointTask.ReadPack read -> {
                List<byte[]> contents = sharedChunks.readChunks(read.chunks());
                yield new CheckpointEvent.PackRead(
                        read.peer(),
                        read.snapshotId(),
                        read.partIndex(),
                        contents == null ? null : ChunkPacks.encodePack(contents));
            }
            case CheckpointTask.PlanDownload plan -> planDownload(plan);
            case CheckpointTask.StorePack store -> {
                // A chunk that was corrupted on its way gets another name, so the save finds that it is absent.
                chunks.writeChunks(ChunkPacks.decodePack(store.pack()), pace);
                if (store.commitsDownload()) {
                    commitRoots(pace);
                }
                yield new CheckpointEvent.PackStored(store.pack().length);
            }
        };
    }

    private CheckpointEvent appendPart(CapturedPart part, @Nullable Checkpoint base, WritePace pace) {
        if (part.captureId() != captureId) {
            captureId = part.captureId();
            clearCapture();
        }
        List<Chunk> written = chunks.writeChunks(part.chunks(), pace);
        switch (part) {
            case CapturedPart.Image image ->
                capturedImages.add(new Image(
                        image.firstPartition(), image.endPartition(), image.watermark(), image.horizon(), written));
            case CapturedPart.Changes _ -> capturedChanges.addAll(written);
            case CapturedPart.Cut cut -> {
                ResultLog results = cut.results() == null
                        ? ResultLog.EMPTY
                        : ResultLog.appendDelta(base, cut.results(), contents -> chunks.writeChunks(contents, pace));
                var checkpoint = new Checkpoint(cut.snapshot(), assembleRecords(cut, base), written, results, 0);
                lastSealed =
                        new CheckpointEvent.Sealed(captureId, checkpoint, shareCheckpoint(checkpoint, cut.results()));
                clearCapture();
                return lastSealed;
            }
        }
        return new CheckpointEvent.Appended(captureId, Chunk.sumBytes(written));
    }

    private @Nullable Checkpoint shareCheckpoint(Checkpoint checkpoint, @Nullable ResultDelta results) {
        if (results == null) {
            return checkpoint;
        }
        if (results.sharedChunks() == null) {
            return null;
        }
        List<Chunk> parts = new ArrayList<>(checkpoint.parts());
        parts.addAll(sharedChunks.addChunks(results.sharedChunks()));
        return new Checkpoint(checkpoint.header(), checkpoint.records(), List.copyOf(parts));
    }

    private RecordLog assembleRecords(CapturedPart.Cut cut, @Nullable Checkpoint base) {
        if (cut.partitionCount() == 0) {
            return RecordLog.EMPTY;
        }
        List<Image> images = new ArrayList<>();
        List<Delta> deltas = new ArrayList<>();
        long startHorizon = cut.startHorizon();
        if (!cut.isFull()) {
            images.addAll(Objects.requireNonNull(base).records().images());
            deltas.addAll(base.records().deltas());
            startHorizon = base.header().getHorizon();
        }
        Snapshot snapshot = cut.snapshot();
        images.addAll(capturedImages);
        deltas.add(new Delta(startHorizon, snapshot.watermark(), snapshot.getHorizon(), List.copyOf(capturedChanges)));
        return RecordLog.createPruned(cut.partitionCount(), images, deltas);
    }

    private void clearCapture() {
        capturedImages.clear();
        capturedChanges.clear();
    }

    /** A read removes a damaged chunk from the store, so the save fails before the executor clears its state. */
    private void verifyReusedChunks() {
        reusedChunks.forEach(chunk -> chunks.readChunks(List.of(chunk)));
        reusedChunks.clear();
    }

    private CheckpointEvent saveCheckpoint(Checkpoint checkpoint, WritePace pace) {
        // A peer's checkpoint truncates the log even if the replica catches up without restoring it.
        if (checkpoint.results().findOldestTimestamp() <= truncationLimit
                || !checkpoint.listChunks().stream().allMatch(chunks::hasChunk)) {
            return new CheckpointEvent.NotSaved(checkpoint);
        }
        if (download != null && download.getWatermark() <= checkpoint.getWatermark()) {
            download = null;
        }
        savedRoot = writeRoot(checkpoint, pace);
        commitRoots(pace);
        truncationLimit = Math.max(truncationLimit, checkpoint.computeTruncationLimit());
        return new CheckpointEvent.Saved(checkpoint, checkpoint.loadSnapshot(chunks));
    }

    private CheckpointEvent planDownload(CheckpointTask.PlanDownload task) {
        Checkpoint source = ChunkPacks.joinManifest(task.manifestPieces());
        var planner = new DownloadPlanner(source, task.self(), chunks::hasChunk);
        Checkpoint base = task.base();
        if (base != null) {
            // The executor's sums are later, but only once it has restored the base.
            planner.considerReuse(
                    base.records(),
                    task.ownSums().through() > base.header().resultSums().through()
                            ? task.ownSums()
                            : base.header().resultSums());
        }
        if (download != null) {
            planner.considerReuse(download.records(), download.header().resultSums());
        }
        Checkpoint plan = planner.getPlan();
        download = plan;
        Set<Chunk> missing = new HashSet<>(plan.listChunks());
        reusedChunks = missing.stream().filter(chunks::hasChunk).collect(Collectors.toCollection(HashSet::new));
        missing.removeAll(reusedChunks);
        long missingBytes = Chunk.sumBytes(missing);
        List<List<Chunk>> packs = ChunkPacks.groupChunks(source);
        var missingPacks = new BitSet();
        int recordPackCount = 0;
        int remainingRecordChunkCount = source.records().listChunks().size();
        for (int index = 0; index < packs.size(); index++) {
            recordPackCount += remainingRecordChunkCount > 0 ? 1 : 0;
            remainingRecordChunkCount -= packs.get(index).size();
            for (Chunk chunk : packs.get(index)) {
                if (missing.remove(chunk)) {
                    missingPacks.set(index);
                }
            }
        }
        return new CheckpointEvent.DownloadPlanned(
                task.snapshotId(), plan, missingPacks, missingBytes, recordPackCount);
    }

    /** Returns the manifest's chunk, and then those of the checkpoint that are stored. */
    private List<Chunk> writeRoot(Checkpoint checkpoint, WritePace pace) {
        List<Chunk> root = new ArrayList<>(chunks.writeChunks(List.of(checkpoint.encodeManifest()), pace));
        checkpoint.listChunks().stream().filter(chunks::hasChunk).forEach(root::add);
        return root;
    }

    private Set<Chunk> collectKeptChunks() {
        Set<Chunk> kept = new HashSet<>(capturedChanges);
        capturedImages.forEach(image -> kept.addAll(image.chunks()));
        if (lastSealed != null) {
            kept.addAll(lastSealed.checkpoint().listChunks());
            if (lastSealed.shared() != null) {
                kept.addAll(lastSealed.shared().parts());
            }
        }
        pinned.forEach(checkpoint -> kept.addAll(checkpoint.listChunks()));
        return kept;
    }

    private void commitRoots(WritePace pace) {
        chunks.commitRoots(
                new Roots(savedRoot, download == null ? List.of() : writeRoot(download, pace)),
                collectKeptChunks(),
                pace);
    }
}
