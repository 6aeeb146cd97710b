package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.BitSet;

/**
 * What a stream's receiver transmits after the stream ID.
 *
 * @param receiveNanos the receiver's clock
 * @param receivedBytes the size of all datagrams that have arrived
 * @param sendNanos copied from the newest datagram that has arrived
 * @param sentBytes copied from the same datagram
 * @param leastDelayNanos the least difference between the two clocks for any datagram since the last acknowledgment
 * @param nextSequence the first source symbol that the receiver lacks
 * @param received bit i is set if it has symbol {@code nextSequence + i}
 */
record Acknowledgment(
        long receiveNanos,
        long receivedBytes,
        long sendNanos,
        long sentBytes,
        long leastDelayNanos,
        long nextSequence,
        BitSet received) {
    /** The least time between two acknowledgments of a stream. */
    static final long INTERVAL_NANOS = 20_000_000;

    private static final int HEADER_BYTES = 6 * Long.BYTES;

    ByteBuf encode(ByteBuf output) {
        return output.writeLong(receiveNanos)
                .writeLong(receivedBytes)
                .writeLong(sendNanos)
                .writeLong(sentBytes)
                .writeLong(leastDelayNanos)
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
                input.readLong(),
                BitSet.valueOf(input.nioBuffer()));
    }
}
