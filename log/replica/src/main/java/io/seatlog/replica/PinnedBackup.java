package io.seatlog.replica;

import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkReader;
import io.seatlog.core.checkpoint.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link Backup} whose parts the replica keeps until it is closed, on its disk or in its deduplication table. */
public final class PinnedBackup implements AutoCloseable {
    private final Checkpoint checkpoint;
    private final List<Chunk> chunks;
    private final ChunkReader reader;
    private final Runnable onDamage;
    private final Runnable onClose;

    PinnedBackup(Checkpoint checkpoint, ChunkReader reader, Runnable onDamage, Runnable onClose) {
        this.checkpoint = checkpoint;
        this.reader = reader;
        this.onDamage = onDamage;
        this.onClose = onClose;
        chunks = checkpoint.listSnapshotChunks();
    }

    /** The backup reflects every command up to this timestamp. */
    public long getWatermarkMicros() {
        return checkpoint.getWatermark();
    }

    /** The backup reflects no command above this timestamp. */
    public long getHorizonMicros() {
        return checkpoint.header().getHorizon();
    }

    /** See {@link Backup#capacity}. */
    public Map<String, Long> getCapacity() {
        return checkpoint.header().epochState().getCapacity();
    }

    public int getClusterVersion() {
        return checkpoint.header().epochState().getClusterVersion();
    }

    public int getPartCount() {
        return chunks.size();
    }

    /** Returns the name of a part without reading it, or null if it is unknown. An earlier backup may have that part. */
    public @Nullable Chunk getPartName(int index) {
        return index == 0 ? null : chunks.get(index);
    }

    /** @throws IllegalStateException if the part is damaged; the replica then repairs its checkpoint */
    public byte[] readPart(int index) {
        List<byte[]> contents = reader.readChunks(chunks.subList(index, index + 1));
        if (contents == null) {
            onDamage.run();
            throw new IllegalStateException("part " + index + " of the backup is damaged on this replica's disk");
        }
        return index == 0 ? checkpoint.loadSnapshot(reader).applierParts().getFirst() : contents.getFirst();
    }

    /** Reads all parts into the heap. */
    public Backup readBackup() {
        return new Backup(
                getWatermarkMicros(),
                IntStream.range(0, getPartCount()).mapToObj(this::readPart).toList(),
                getCapacity(),
                getClusterVersion());
    }

    @Override
    public void close() {
        onClose.run();
    }
}
