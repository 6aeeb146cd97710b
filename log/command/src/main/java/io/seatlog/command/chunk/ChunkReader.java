package io.seatlog.command.chunk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads stored chunks, on any thread. */
public interface ChunkReader {
    /** Returns the verified content of each chunk, or null if any is absent or damaged. */
    @Nullable
    List<byte[]> readChunks(List<Chunk> chunks);
}
