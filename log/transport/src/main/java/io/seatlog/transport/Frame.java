package io.seatlog.transport;

import io.netty.buffer.ByteBuf;

/**
 * A message on its way to a peer.
 *
 * @param sendNanos the sender's {@link System#nanoTime} at {@link Transport#send}; not transmitted
 */
record Frame(long sendNanos, byte[] message) {
    /** The message length, big-endian. */
    static final int HEADER_BYTES = Integer.BYTES;

    ByteBuf encode(ByteBuf output) {
        return output.writeInt(message.length).writeBytes(message);
    }

    /** What the frame counts toward a queue's bound, so that empty messages are bounded too. */
    int getHeapBytes() {
        return message.length + 96;
    }
}
