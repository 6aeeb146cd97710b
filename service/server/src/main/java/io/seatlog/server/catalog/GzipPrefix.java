package io.seatlog.server.catalog;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * The start of a gzip stream (RFC 1952), which each response completes with a short, uncompressed suffix. Immutable.
 *
 * @param inputByteCount of the text that it has compressed, whose CRC-32 is {@code checksum}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record GzipPrefix(byte[] bytes, int inputByteCount, int checksum) {
    /** The header of the last block, and the trailer. */
    static final int SUFFIX_OVERHEAD_BYTES = 5 + 8;

    private static final byte[] HEADER = {0x1F, (byte) 0x8B, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, (byte) 0xFF};
    private static final int FINAL_STORED_BLOCK = 1;
    private static final int MIN_INPUT_BYTES = 400;

    /** A new one allocates and clears 256 KiB. */
    private static final ThreadLocal<Deflater> DEFLATERS =
            ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED, /* nowrap= */ true));

    static boolean isWorthwhile(int inputByteCount) {
        return inputByteCount >= MIN_INPUT_BYTES;
    }

    static GzipPrefix compressBytes(byte[] input, int byteCount) {
        Deflater deflater = DEFLATERS.get();
        deflater.reset();
        deflater.setInput(input, 0, byteCount);
        // Above zlib's bound, so that one call suffices. The flush ends at a byte boundary.
        byte[] output = Arrays.copyOf(HEADER, byteCount + byteCount / 4 + 64);
        int length = deflater.deflate(output, HEADER.length, output.length - HEADER.length, Deflater.SYNC_FLUSH);
        var checksum = new CRC32();
        checksum.update(input, 0, byteCount);
        return new GzipPrefix(Arrays.copyOf(output, HEADER.length + length), byteCount, (int) checksum.getValue());
    }

    /** Writes what follows {@link #bytes}. The suffix has 4 to 65,535 bytes, and is overwritten. */
    void writeSuffix(ByteBuf output, byte[] suffix, int byteCount) {
        output.writeByte(FINAL_STORED_BLOCK).writeShortLE(byteCount).writeShortLE(~byteCount);
        output.writeBytes(suffix, 0, byteCount);
        // CRC32 takes no initial value, but a CRC is linear: adding one to the first four bytes has the same effect.
        for (int index = 0; index < Integer.BYTES; index++) {
            suffix[index] ^= (byte) (checksum >>> (Byte.SIZE * index));
        }
        var total = new CRC32();
        total.update(suffix, 0, byteCount);
        output.writeIntLE((int) total.getValue()).writeIntLE(inputByteCount + byteCount);
    }
}
