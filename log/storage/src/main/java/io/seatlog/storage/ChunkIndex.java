package io.seatlog.storage;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.chunk.Chunk;
import io.seatlog.command.chunk.ChunkStore.Roots;
import io.seatlog.storage.StoredPart.Extent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The content of the snapshot manifest: the roots, and the location of each of their chunks. */
record ChunkIndex(Roots roots, Map<Chunk, StoredPart> locations) {
    static final ChunkIndex EMPTY = new ChunkIndex(new Roots(null, List.of()), Map.of());

    /** In earlier versions, the content is {@link StoredPart#decodeAll}. */
    static final int FIRST_FORMAT_VERSION = 3;

    byte[] encodeIndex() {
        if (roots.snapshot() == null && roots.download().isEmpty()) {
            return new byte[0];
        }
        var output = new ByteWriter(64 + 40 * locations.size());
        output.writeByte(roots.snapshot() == null ? 0 : 1);
        encodeRoot(Objects.requireNonNullElse(roots.snapshot(), List.of()), output);
        encodeRoot(roots.download(), output);
        return output.toByteArray();
    }

    static ChunkIndex decodeIndex(ByteBuffer content) {
        if (!content.hasRemaining()) {
            return EMPTY;
        }
        byte[] bytes = new byte[content.remaining()];
        content.get(bytes);
        var input = ByteReader.wrap(bytes);
        Map<Chunk, StoredPart> locations = new HashMap<>();
        boolean hasSnapshot = input.readByte() != 0;
        List<Chunk> snapshot = decodeRoot(input, locations);
        return new ChunkIndex(new Roots(hasSnapshot ? snapshot : null, decodeRoot(input, locations)), locations);
    }

    private void encodeRoot(List<Chunk> chunks, ByteWriter output) {
        Chunk.encodeChunks(chunks, output);
        for (Chunk chunk : chunks) {
            StoredPart location = Objects.requireNonNull(locations.get(chunk), "a root has a chunk that is not stored");
            output.writeUnsigned(location.checksum(), Integer.BYTES);
            output.writeVarint(location.extents().size());
            for (Extent extent : location.extents()) {
                output.writeVarint(extent.offset());
                output.writeVarint(extent.length());
            }
        }
    }

    private static List<Chunk> decodeRoot(ByteReader input, Map<Chunk, StoredPart> locations) {
        List<Chunk> chunks = Chunk.decodeChunks(input);
        for (Chunk chunk : chunks) {
            int checksum = (int) input.readUnsigned(Integer.BYTES);
            List<Extent> extents = new ArrayList<>(1);
            for (int remaining = input.readCount(); remaining > 0; remaining--) {
                extents.add(new Extent(input.readVarint(), (int) input.readVarint()));
            }
            locations.put(chunk, new StoredPart(checksum, extents));
        }
        return chunks;
    }
}
