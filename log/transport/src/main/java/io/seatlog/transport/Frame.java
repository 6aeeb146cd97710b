package io.seatlog.transport;

import io.netty.buffer.ByteBuf;

/**
 * A message on its way to a peer.
 *
 * @param sendNanos the sender's {@link System#nanoTime} at {@link Transport#send}
 */
record Frame(long sendNanos, byte[] message) {
    /** The message length (4 bytes) and {@code sendNanos} (8 bytes), big-endian. */
    static final int HEADER_BYTES = 12;

    ByteBuf encode(ByteBuf output) {
        return output.writeInt(message.length).writeLong(sendNanos).writeBytes(message);
    }

    /** What the frame counts toward a queue's bound, so that empty messages are bounded too. */
    int getHeapBytes() {
        return message.length + 96;
    }
}
