package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.BitSet;

/**
 * What a stream's receiver transmits after the stream ID, in reply to one datagram.
 *
 * @param sendNanos copied from that datagram
 * @param sentBytes copied from that datagram
 * @param receiveNanos the receiver's clock at its arrival
 * @param receivedBytes the size of all datagrams that have arrived
 * @param nextSequence the first source symbol that the receiver lacks
 * @param received bit i is set if it has symbol {@code nextSequence + i}
 */
record Acknowledgment(
        long sendNanos, long sentBytes, long receiveNanos, long receivedBytes, long nextSequence, BitSet received) {
    private static final int HEADER_BYTES = 5 * Long.BYTES;

    ByteBuf encode(ByteBuf output) {
        return output.writeLong(sendNanos)
                .writeLong(sentBytes)
                .writeLong(receiveNanos)
                .writeLong(receivedBytes)
                .writeLong(nextSequence)
                .writeBytes(received.toByteArray());
    }

    static Acknowledgment decode(ByteBuf input) throws ProtocolException {
        if (input.readableBytes() < HEADER_BYTES) {
            throw new ProtocolException(
                    "acknowledgment has " + input.readableBytes() + " bytes, expected at least " + HEADER_BYTES);
        }
        return new Acknowledgment(
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                BitSet.valueOf(input.nioBuffer()));
    }
}
