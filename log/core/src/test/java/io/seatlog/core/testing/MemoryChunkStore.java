package io.seatlog.core.testing;

import com.google.common.hash.Hashing;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkStore;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

public final class MemoryChunkStore implements ChunkStore {
    private final Map<Chunk, byte[]> contents = new HashMap<>();
    private final Set<Chunk> damagedChunks = new HashSet<>();
    private Roots roots = new Roots(null, List.of());
    private long writtenBytes;
    private final Set<Chunk> readChunks = new HashSet<>();

    public Roots getRoots() {
        return roots;
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    public boolean wasRead(Chunk chunk) {
        return readChunks.contains(chunk);
    }

    public long countStoredBytes() {
        return Chunk.sumBytes(contents.keySet());
    }

    /** The next read finds the damage. */
    public void damageChunk(Chunk chunk) {
        damagedChunks.add(chunk);
    }

    /** Returns what a restart would find. */
    public MemoryChunkStore copyCommitted() {
        var copy = new MemoryChunkStore();
        copy.contents.putAll(contents);
        copy.damagedChunks.addAll(damagedChunks);
        copy.commitRoots(roots, List.of(), WritePace.URGENT);
        return copy;
    }

    @Override
    public boolean hasChunk(Chunk chunk) {
        return contents.containsKey(chunk);
    }

    @Override
    public @Nullable List<byte[]> readChunks(List<Chunk> chunks) {
        readChunks.addAll(chunks);
        chunks.stream().filter(damagedChunks::remove).forEach(contents::remove);
        return chunks.stream().allMatch(this::hasChunk)
                ? chunks.stream().map(contents::get).toList()
                : null;
    }

    @Override
    public List<Chunk> writeChunks(List<byte[]> newContents, WritePace pace) {
        return newContents.stream()
                .map(content -> {
                    Chunk chunk = identifyContent(content);
                    writtenBytes += contents.putIfAbsent(chunk, content) == null ? content.length : 0;
                    return chunk;
                })
                .toList();
    }

    @Override
    public void commitRoots(Roots newRoots, Collection<Chunk> pinned, WritePace pace) {
        roots = newRoots;
        Set<Chunk> retained = new HashSet<>(pinned);
        retained.addAll(Objects.requireNonNullElse(roots.snapshot(), List.of()));
        retained.addAll(roots.download());
        contents.keySet().retainAll(retained);
        damagedChunks.retainAll(retained);
    }

    /** The tests' compiler has no intrinsic for SHA-256. */
    @Override
    public Chunk identifyContent(byte[] content) {
        var hash = ByteBuffer.wrap(Hashing.murmur3_128().hashBytes(content).asBytes());
        return new Chunk(hash.getLong(), hash.getLong(), content.length);
    }
}
