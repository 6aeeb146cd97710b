package io.seatlog.command.chunk;

import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** The contents of stored chunks, which are read in batches when they are accessed in ascending order. Not thread-safe. */
public final class ChunkContents extends AbstractList<byte[]> implements RandomAccess {
    private static final long BATCH_BYTES = 16 << 20;

    private final List<Chunk> chunks;
    private final ChunkReader reader;
    private List<byte[]> batch = List.of();
    private int batchStart;

    public ChunkContents(List<Chunk> chunks, ChunkReader reader) {
        this.chunks = chunks;
        this.reader = reader;
    }

    /** @throws IllegalStateException if a chunk is absent or damaged */
    @Override
    public byte[] get(int index) {
        Objects.checkIndex(index, chunks.size());
        if (index < batchStart || index >= batchStart + batch.size()) {
            int end = index;
            for (long byteCount = 0; end < chunks.size() && byteCount < BATCH_BYTES; end++) {
                byteCount += chunks.get(end).byteCount();
            }
            List<byte[]> contents = reader.readChunks(chunks.subList(index, end));
            if (contents == null) {
                throw new IllegalStateException(
                        "one of the snapshot's chunks " + index + " to " + (end - 1) + " is absent or damaged");
            }
            batch = contents;
            batchStart = index;
        }
        return batch.get(index - batchStart);
    }

    @Override
    public int size() {
        return chunks.size();
    }

    @Override
    public String toString() {
        return chunks.size() + " stored chunks";
    }
}
