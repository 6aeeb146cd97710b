package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames, copying each byte once, straight into the array that the receiver gets. */
final class FrameDecoder {
    private final ByteBuffer header = ByteBuffer.allocate(FrameWriter.HEADER_BYTES);
    private byte @Nullable [] message;
    private int filledBytes;

    /** Returns the next message, or null once {@code input} is consumed. */
    byte @Nullable [] decode(ByteBuf input) throws ProtocolException {
        if (message == null) {
            filledBytes += fillArray(header.array(), input);
            if (filledBytes < FrameWriter.HEADER_BYTES) {
                return null;
            }
            int length = header.getInt(0);
            if (length < 0 || length > Transport.MAX_MESSAGE_BYTES) {
                throw new ProtocolException(
                        "frame length is " + length + ", expected 0 to " + Transport.MAX_MESSAGE_BYTES);
            }
            message = new byte[length];
            filledBytes = 0;
        }
        filledBytes += fillArray(message, input);
        if (filledBytes < message.length) {
            return null;
        }
        byte[] completeMessage = message;
        message = null;
        filledBytes = 0;
        return completeMessage;
    }

    private int fillArray(byte[] target, ByteBuf input) {
        int length = Math.min(target.length - filledBytes, input.readableBytes());
        input.readBytes(target, filledBytes, length);
        return length;
    }
}
