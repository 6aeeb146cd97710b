package io.seatlog.command.chunk;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores each distinct chunk once. Only one thread may call the methods that {@link ChunkReader} lacks. */
public interface ChunkStore extends ChunkReader {
    /**
     * The chunks that outlast a restart.
     *
     * @param snapshot null if none has been saved
     * @param download the received part of a peer's snapshot; damage to it loses no data
     */
    record Roots(@Nullable List<Chunk> snapshot, List<Chunk> download) {}

    /**
     * @param isUrgent whether to write in larger steps, which finish sooner but delay log syncs on the same disk for longer
     * @param throttle runs before each write, and may block to delay it
     */
    record WritePace(boolean isUrgent, Runnable throttle) {
        public static final WritePace UNTHROTTLED = new WritePace(false, () -> {});
        public static final WritePace URGENT = new WritePace(true, () -> {});
    }

    /** Returns the name that {@link #writeChunks} would give to {@code content}. */
    default Chunk identifyContent(byte[] content) {
        return Chunk.identifyContent(content);
    }

    /** Whether {@code chunk} is stored, and not known to be damaged. */
    boolean hasChunk(Chunk chunk);

    /**
     * Makes the contents readable until the first {@link #commitRoots} that omits them. An array must never be modified: it
     * is recognized by identity, except in an urgent call, which may be the last and so also saves the effect of a memory fault.
     * The verifier of {@link io.seatlog.command.CheckedParts} sees each other array after it has been copied.
     */
    List<Chunk> writeChunks(List<byte[]> contents, WritePace pace);

    /** Replaces the roots atomically and durably, and deletes all chunks that are neither in them nor in {@code pinned}. */
    void commitRoots(Roots roots, Collection<Chunk> pinned, WritePace pace);
}
