package io.seatlog.feed;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A frame is the CRC-32C of the rest (4 bytes), the length of its content (4 bytes), and the content. */
final class Frames {
    static final int HEADER_BYTES = 2 * Integer.BYTES;

    private Frames() {}

    static byte[] createFrame(ByteWriter content) {
        byte[] frame = new byte[HEADER_BYTES + content.getLength()];
        System.arraycopy(content.getArray(), 0, frame, HEADER_BYTES, content.getLength());
        writeHeader(frame, 0, content.getLength());
        return frame;
    }

    /** Completes a frame whose content is already in {@code bytes}. */
    static void writeHeader(byte[] bytes, int frameStart, int contentLength) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).putInt(frameStart + Integer.BYTES, contentLength);
        buffer.putInt(frameStart, computeChecksum(buffer, frameStart, contentLength));
    }

    /** Returns the content of the frame at the position of {@code input}, as a view of its array, and advances past it. */
    static ByteReader readFrame(ByteBuffer input) throws DamagedFeedException {
        int start = input.position();
        int length = input.remaining() < HEADER_BYTES ? -1 : input.getInt(start + Integer.BYTES);
        if (length < 0 || length > input.remaining() - HEADER_BYTES) {
            throw new DamagedFeedException("a frame exceeds the remaining " + input.remaining() + " bytes");
        }
        if (input.getInt(start) != computeChecksum(input, start, length)) {
            throw new DamagedFeedException("a frame of " + length + " bytes fails its checksum");
        }
        input.position(start + HEADER_BYTES + length);
        return new ByteReader()
                .reset(
                        input.array(),
                        input.arrayOffset() + start + HEADER_BYTES,
                        input.arrayOffset() + input.position());
    }

    private static int computeChecksum(ByteBuffer bytes, int frameStart, int contentLength) {
        var checksum = new CRC32C();
        checksum.update(bytes.slice(frameStart + Integer.BYTES, Integer.BYTES + contentLength));
        return (int) checksum.getValue();
    }
}
