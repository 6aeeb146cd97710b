package io.seatlog.command.chunk;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Names an immutable byte array by its length and the first half of its SHA-256, since clients choose parts of the content. */
public record Chunk(long hashHigh, long hashLow, int byteCount) {
    public static Chunk identifyContent(byte[] content) {
        try {
            var digest = ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(content));
            return new Chunk(digest.getLong(), digest.getLong(), content.length);
        } catch (NoSuchAlgorithmException exception) {
            throw new LinkageError("the Java runtime lacks SHA-256", exception);
        }
    }

    public static long sumBytes(Collection<Chunk> chunks) {
        long byteCount = 0;
        for (Chunk chunk : chunks) {
            byteCount += chunk.byteCount;
        }
        return byteCount;
    }

    public static void encodeChunks(List<Chunk> chunks, ByteWriter output) {
        output.writeVarint(chunks.size());
        for (Chunk chunk : chunks) {
            output.writeLong(chunk.hashHigh);
            output.writeLong(chunk.hashLow);
            output.writeVarint(chunk.byteCount);
        }
    }

    /** @throws IllegalArgumentException if {@code input} is malformed */
    public static List<Chunk> decodeChunks(ByteReader input) {
        List<Chunk> chunks = new ArrayList<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            chunks.add(new Chunk(input.readLong(), input.readLong(), (int) input.readVarint()));
        }
        return List.copyOf(chunks);
    }
}
