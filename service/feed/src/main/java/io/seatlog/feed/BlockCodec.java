package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The form of a {@link ChangeBlock} in files and between replicas: one {@linkplain Frames frame}. Its content is the
 * range, and then 0 for an empty block, or else the change count plus 1 and each column's length, stored length and bytes. A column is compressed
 * with Zstandard if the lengths differ. A segment can have {@linkplain BlockPacker packed} blocks in this form.
 */
public final class BlockCodec {
    private BlockCodec() {}

    /** Does not compress, which would take several times as long. */
    public static byte[] encodeBlock(ChangeBlock block) {
        return createFrame(block, null);
    }

    public static byte[] compressBlock(ChangeBlock block) {
        return createFrame(block, new ColumnCompressor());
    }

    private static byte[] createFrame(ChangeBlock block, @Nullable ColumnCompressor compressor) {
        var output = new ByteWriter(block.countBytes() + 128);
        writeContent(List.of(block), compressor, output);
        return Frames.createFrame(output);
    }

    /** Writes the adjacent {@code parts} as one block. */
    static void writeContent(List<ChangeBlock> parts, @Nullable ColumnCompressor compressor, ByteWriter output) {
        int changeCount = 0;
        boolean isEmpty = true;
        for (ChangeBlock part : parts) {
            changeCount += part.changeCount();
            isEmpty &= part.isEmpty();
        }
        output.writeVarint(parts.getFirst().afterMicros());
        output.writeVarint(parts.getLast().throughMicros() - parts.getFirst().afterMicros());
        output.writeVarint(isEmpty ? 0 : changeCount + 1L);
        for (int column = 0; column < ChangeBlock.COLUMN_COUNT && !isEmpty; column++) {
            int length = 0;
            for (ChangeBlock part : parts) {
                length += part.columns()[column].length;
            }
            output.writeVarint(length);
            if (compressor == null
                    || !ColumnCompressor.isWorthCompressing(column, length, changeCount)
                    || !compressor.writeIfSmaller(parts, column, output)) {
                output.writeVarint(length);
                ChangeBlock.concatenateColumn(parts, column, output);
            }
        }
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
                Zstd.createDecompressor()
                        .decompress(content.readBytes(storedLength), 0, storedLength, columns[column], 0, length);
            }
        }
        return new ChangeBlock(afterMicros, throughMicros, changeCount, columns);
    }
}
