package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;

/**
 * What a stream's sender transmits after the stream ID. The connection's hello carries the format's version.
 *
 * @param sendNanos the sender's clock
 * @param sentBytes the size of all datagrams of the stream so far, including this one
 * @param sequence the number of a source symbol, or of the first one that a repair symbol covers
 * @param coveredCount 0 for a source symbol, otherwise how many source symbols the repair symbol covers
 * @param symbol a source symbol (a 2-byte length and stream bytes), a repair symbol, or nothing to request an
 *     acknowledgment
 */
record Datagram(long sendNanos, long sentBytes, long sequence, int coveredCount, byte[] symbol) {
    /** Fits common tunnels on a path with an MTU of 1500. */
    static final int MAX_BYTES = 1350;

    /** Includes the stream ID. */
    static final int HEADER_BYTES = 33;

    static final int MAX_SYMBOL_BYTES = MAX_BYTES - HEADER_BYTES;
    static final int MAX_STREAM_BYTES = MAX_SYMBOL_BYTES - Short.BYTES;
    static final int MAX_COVERED_COUNT = 255;

    /** The most source symbols that may be unacknowledged. */
    static final int WINDOW_SYMBOLS = 16_384;

    /** The part of the window whose bits fit an acknowledgment. It is the whole window of release 0.1.0. */
    static final int REPORTED_SYMBOLS = 8192;

    int getWireBytes() {
        return HEADER_BYTES + symbol.length;
    }

    ByteBuf encode(ByteBuf output) {
        return output.writeLong(sendNanos)
                .writeLong(sentBytes)
                .writeLong(sequence)
                .writeByte(coveredCount)
                .writeBytes(symbol);
    }

    static Datagram decode(ByteBuf input) throws ProtocolException {
        int wireBytes = Long.BYTES + input.readableBytes();
        if (wireBytes < HEADER_BYTES || wireBytes > MAX_BYTES) {
            throw new ProtocolException(
                    "datagram has " + wireBytes + " bytes, expected " + HEADER_BYTES + " to " + MAX_BYTES);
        }
        Datagram datagram = new Datagram(
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readUnsignedByte(),
                new byte[wireBytes - HEADER_BYTES]);
        input.readBytes(datagram.symbol);
        return datagram;
    }
}
