package io.seatlog.feed;

import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.seatlog.command.ByteWriter;
import java.util.List;

/** Compresses the columns of blocks in buffers that it reuses. Not thread-safe. */
final class ColumnCompressor {
    private static final int MIN_COMPRESSED_BYTES = 64;
    /** Changes with shorter payloads stay far below 40 bytes without their compression. */
    private static final int MIN_COMPRESSED_BYTES_PER_PAYLOAD = 12;

    private final ZstdCompressor compressor = Zstd.createCompressor();
    private final ByteWriter source = new ByteWriter(1024);
    private byte[] target = {};

    static boolean isWorthCompressing(int column, int byteCount, int changeCount) {
        return byteCount >= MIN_COMPRESSED_BYTES
                && switch (column) {
                    // Keys would shrink by a byte per change, for a tenth of the feed's CPU time.
                    case ChangeBlock.REQUEST_BITS, ChangeBlock.KEYS, BlockPacker.PACKED_CHANGES -> false;
                    case ChangeBlock.PAYLOADS -> byteCount >= (long) MIN_COMPRESSED_BYTES_PER_PAYLOAD * changeCount;
                    default -> true;
                };
    }

    /** Writes the compressed length and bytes of one column of {@code parts}, or returns false if they would not shrink. */
    boolean writeIfSmaller(List<ChangeBlock> parts, int column, ByteWriter output) {
        source.truncate(0);
        ChangeBlock.concatenateColumn(parts, column, source);
        if (target.length < compressor.maxCompressedLength(source.getLength())) {
            target = new byte[compressor.maxCompressedLength(source.getArray().length)];
        }
        int length = compressor.compress(source.getArray(), 0, source.getLength(), target, 0, target.length);
        if (length >= source.getLength()) {
            return false;
        }
        output.writeVarint(length);
        output.writeBytes(target, 0, length);
        return true;
    }
}
