package io.seatlog.core.checkpoint;

import com.google.common.collect.MapMaker;
import io.seatlog.applier.CommandApplier;
import io.seatlog.command.CheckedParts;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkReader;
import io.seatlog.command.chunk.ChunkStore;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of the deduplication table that a peer or a backup reads from the heap, since no saved checkpoint needs them. Only
 * those that outlive the table cost memory, so only they are written. Any thread may read; one thread calls the other methods.
 */
final class SharedTableChunks implements ChunkReader {
    private record Entry(byte[] content, long checksum, long requestEndMicros) {}

    private final ChunkStore store;
    private final Map<Chunk, Entry> entries = new ConcurrentHashMap<>();
    /** Weak keys compare by identity. Each round of a transfer thus hashes only the new chunks. */
    private final Map<byte[], Chunk> chunksByArray =
            new MapMaker().concurrencyLevel(1).weakKeys().makeMap();

    SharedTableChunks(ChunkStore store) {
        this.store = store;
    }

    /** Makes {@code contents} readable until the first {@link #retainChunks} that omits them. */
    List<Chunk> addChunks(List<byte[]> contents) {
        List<Chunk> chunks = new ArrayList<>();
        for (byte[] content : contents) {
            Chunk chunk = chunksByArray.get(content);
            if (chunk == null || !entries.containsKey(chunk)) {
                chunk = store.identifyContent(content);
                long checksum = computeChecksum(content);
                CheckedParts.getVerifier(contents).verifyPart(chunks.size());
                chunksByArray.put(content, chunk);
                entries.put(chunk, new Entry(content, checksum, CommandApplier.readRequestEndMicros(content)));
            }
            chunks.add(chunk);
        }
        return chunks;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    void retainChunks(Set<Chunk> chunks) {
        entries.keySet().retainAll(chunks);
    }

    /** Moves chunks with request IDs before {@code requestStartMicros} to the disk, until at most {@code maxBytes} of them remain. */
    void writeExpiredChunks(long requestStartMicros, long maxBytes, WritePace pace) {
        long expiredBytes = 0;
        List<Chunk> chunks = new ArrayList<>();
        List<byte[]> contents = new ArrayList<>();
        for (Map.Entry<Chunk, Entry> entry : entries.entrySet()) {
            if (entry.getValue().requestEndMicros <= requestStartMicros) {
                expiredBytes += entry.getKey().byteCount();
                if (expiredBytes > maxBytes) {
                    chunks.add(entry.getKey());
                    contents.add(entry.getValue().content);
                }
            }
        }
        // A chunk that was damaged in memory gets another name, so its readers find that it is absent.
        store.writeChunks(contents, pace);
        chunks.forEach(entries::remove);
    }

    /** Reads the other chunks from the store. */
    @Override
    public @Nullable List<byte[]> readChunks(List<Chunk> chunks) {
        List<byte[]> contents = new ArrayList<>();
        for (int index = 0; index <= chunks.size(); index++) {
            Entry entry = index < chunks.size() ? entries.get(chunks.get(index)) : null;
            if (index > contents.size() && (entry != null || index == chunks.size())) {
                List<byte[]> storedContents = store.readChunks(chunks.subList(contents.size(), index));
                if (storedContents == null) {
                    return null;
                }
                contents.addAll(storedContents);
            }
            if (entry != null) {
                // The reader may change or keep its array.
                byte[] copy = entry.content.clone();
                if (computeChecksum(copy) != entry.checksum) {
                    return null;
                }
                contents.add(copy);
            }
        }
        return contents;
    }

    private static long computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content);
        return checksum.getValue();
    }
}
