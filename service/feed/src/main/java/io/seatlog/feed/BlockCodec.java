package io.seatlog.feed;

import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The form of a {@link ChangeBlock} in files and between replicas: one {@linkplain Frames frame}. Its content is the
 * range, and then 0 for an empty block, or else the change count plus 1 and each column's length, stored length and bytes. A column is compressed
 * with Zstandard if the lengths differ.
 */
public final class BlockCodec {
    private static final int COMPRESSION_LEVEL = 1;
    private static final int MIN_COMPRESSED_BYTES = 64;

    private BlockCodec() {}

    public static byte[] encodeBlock(ChangeBlock block) {
        var output = new ByteWriter(block.countBytes() + 128);
        writeContent(block, true, output);
        return Frames.createFrame(output);
    }

    static void writeContent(ChangeBlock block, boolean isCompressed, ByteWriter output) {
        output.writeVarint(block.afterMicros());
        output.writeVarint(block.throughMicros() - block.afterMicros());
        output.writeVarint(block.isEmpty() ? 0 : block.changeCount() + 1L);
        for (int column = 0; column < ChangeBlock.COLUMN_COUNT && !block.isEmpty(); column++) {
            byte[] bytes = block.columns()[column];
            byte[] storedBytes = isCompressed && isCompressible(column) ? compressIfSmaller(bytes) : bytes;
            output.writeVarint(bytes.length);
            output.writeVarint(storedBytes.length);
            output.writeBytes(storedBytes, 0, storedBytes.length);
        }
    }

    /** Keys would shrink by a byte per change, for a tenth of the feed's CPU time. */
    private static boolean isCompressible(int column) {
        return column != ChangeBlock.REQUEST_BITS && column != ChangeBlock.KEYS;
    }

    private static byte[] compressIfSmaller(byte[] bytes) {
        if (bytes.length < MIN_COMPRESSED_BYTES) {
            return bytes;
        }
        var compressor = ZstdCompressor.create(COMPRESSION_LEVEL);
        byte[] target = new byte[compressor.maxCompressedLength(bytes.length)];
        int length = compressor.compress(bytes, 0, bytes.length, target, 0, target.length);
        return length < bytes.length ? Arrays.copyOf(target, length) : bytes;
    }

    /** Decodes the block at the position of {@code input}, which must have an array, and advances past it. */
    public static ChangeBlock decodeBlock(ByteBuffer input) throws DamagedFeedException {
        return readContent(Frames.readFrame(input));
    }

    static ChangeBlock readContent(ByteReader content) {
        long afterMicros = content.readVarint();
        long throughMicros = afterMicros + content.readVarint();
        int changeCount = (int) content.readVarint() - 1;
        if (changeCount < 0) {
            return ChangeBlock.createEmpty(afterMicros, throughMicros);
        }
        byte[][] columns = new byte[ChangeBlock.COLUMN_COUNT][];
        for (int column = 0; column < columns.length; column++) {
            int length = (int) content.readVarint();
            int storedLength = content.readCount();
            if (storedLength == length) {
                columns[column] = content.readBytes(length);
            } else {
                columns[column] = new byte[length];
                ZstdDecompressor.create()
                        .decompress(content.readBytes(storedLength), 0, storedLength, columns[column], 0, length);
            }
        }
        return new ChangeBlock(afterMicros, throughMicros, changeCount, columns);
    }
}
