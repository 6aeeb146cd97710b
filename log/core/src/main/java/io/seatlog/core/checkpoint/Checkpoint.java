package io.seatlog.core.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.applier.CommandApplier;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkContents;
import io.seatlog.command.chunk.ChunkReader;
import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.model.Proposal;
import java.util.ArrayList;
import java.util.List;

/**
 * A snapshot whose content is in stored chunks.
 *
 * @param header a snapshot without parts
 * @param parts the applier's: its header, the parts of a state machine that is not incremental, and the deduplication table
 * @param results stand for the entries that the table lacks
 * @param discardedThrough if not 0, the replica had dropped the instances up to here without executing them, and so may its log
 */
public record Checkpoint(
        Snapshot header, RecordLog records, List<Chunk> parts, ResultLog results, long discardedThrough) {
    /** No header of a {@link Snapshot} starts with this byte. */
    private static final int MANIFEST_TAG = 0;

    private static final int FORMAT_VERSION = 2;

    public Checkpoint {
        header = header.withParts(List.of());
    }

    /** Creates a self-contained checkpoint. */
    public Checkpoint(Snapshot header, RecordLog records, List<Chunk> parts) {
        this(header, records, parts, ResultLog.EMPTY, 0);
    }

    /**
     * Reads what {@link CheckpointStore} has committed, or what {@link Snapshot#encodeParts} returns, as in earlier releases.
     *
     * @throws IllegalArgumentException if the first chunk is malformed or has an unknown version
     */
    public static Checkpoint readRoot(List<Chunk> root, ChunkReader reader) {
        checkArgument(!root.isEmpty(), "snapshot has no header");
        byte[] first = new ChunkContents(root.subList(0, 1), reader).getFirst();
        return first.length > 0 && first[0] == MANIFEST_TAG
                ? decodeManifest(first)
                : new Checkpoint(
                        Snapshot.decodeParts(List.of(first)),
                        RecordLog.EMPTY,
                        List.copyOf(root.subList(1, root.size())));
    }

    public long getWatermark() {
        return header.watermark();
    }

    public Checkpoint withHeader(Snapshot newHeader) {
        return new Checkpoint(newHeader, records, parts, results, discardedThrough);
    }

    public Checkpoint withDiscardedThrough(long timestamp) {
        return new Checkpoint(header, records, parts, results, timestamp);
    }

    /** Returns the watermark that the log continues. */
    public long getLogWatermark() {
        return discardedThrough == 0
                ? getWatermark()
                : Math.max(getWatermark(), discardedThrough + Proposal.STALENESS_BOUND_MICROS);
    }

    /** Whether a restore needs no log, as that of a peer or a backup. */
    public boolean isSelfContained() {
        return results.isEmpty();
    }

    /** Returns the timestamp through which the log can be truncated once this checkpoint is saved. */
    public long computeTruncationLimit() {
        return Math.min(getLogWatermark() - Proposal.STALENESS_BOUND_MICROS, results.findOldestTimestamp() - 1);
    }

    /** The deduplication table comes last, since it expires soonest. */
    public List<Chunk> listChunks() {
        List<Chunk> chunks = records.listChunks();
        chunks.addAll(parts);
        chunks.addAll(results.listChunks());
        return chunks;
    }

    /** Returns the chunk of each part of {@link #loadSnapshot}. Only the first part can differ from its chunk. */
    public List<Chunk> listSnapshotChunks() {
        List<Chunk> chunks = new ArrayList<>(parts);
        chunks.addAll(1, records.listChunksForRestore());
        return chunks;
    }

    /**
     * Returns a snapshot whose parts one thread can read on demand, as long as the chunks are stored. Reads nothing yet. Its table is
     * incomplete unless this checkpoint {@link #isSelfContained}.
     */
    public Snapshot loadSnapshot(ChunkReader reader) {
        var applierParts = new ChunkContents(parts, reader);
        return header.withParts(
                records.partitionCount() == 0
                        ? applierParts
                        : CommandApplier.joinParts(applierParts, records.loadParts(reader)));
    }

    public byte[] encodeManifest() {
        byte[] headerBytes = header.encodeParts().getFirst();
        var output = new ByteWriter(headerBytes.length + 256);
        output.writeByte(MANIFEST_TAG);
        output.writeVarint(FORMAT_VERSION);
        output.writeVarint(headerBytes.length);
        output.writeBytes(headerBytes, 0, headerBytes.length);
        records.encodeLog(output);
        Chunk.encodeChunks(parts, output);
        results.encodeLog(output);
        if (discardedThrough > 0) {
            output.writeVarint(discardedThrough);
        }
        return output.toByteArray();
    }

    /** @throws IllegalArgumentException if {@code manifest} is malformed or has an unknown version */
    public static Checkpoint decodeManifest(byte[] manifest) {
        var input = ByteReader.wrap(manifest);
        input.expectVarint("the first byte of a checkpoint manifest", MANIFEST_TAG);
        input.expectVarint("checkpoint manifest format version", FORMAT_VERSION);
        Snapshot header = Snapshot.decodeParts(List.of(input.readBytes(input.readCount())));
        return new Checkpoint(
                header,
                RecordLog.decodeLog(input),
                Chunk.decodeChunks(input),
                ResultLog.decodeLog(input),
                input.getRemaining() > 0 ? input.readVarint() : 0);
    }
}
