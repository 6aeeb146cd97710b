package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.function.IntFunction;

/**
 * What a stream's sender transmits after the stream ID. The connection's hello carries the format's version.
 *
 * @param sendNanos the sender's clock
 * @param sentBytes the size of all datagrams of the stream so far, including this one
 * @param firstSequence the first source symbol that the sender can still retransmit
 * @param sequence the number of a source symbol, or of the first one that a repair symbol covers
 * @param coveredCount 0 for a source symbol, otherwise how many source symbols the repair symbol covers
 * @param symbol a source symbol of {@link MessageSplitter}, a repair symbol, or nothing to request an
 *     acknowledgment
 */
record Datagram(long sendNanos, long sentBytes, long firstSequence, long sequence, int coveredCount, byte[] symbol) {
    static final int MAX_BYTES = PacketCipher.MAX_PACKET_BYTES;

    /** Everything but the symbol. */
    static final int HEADER_BYTES = PacketCipher.OVERHEAD_BYTES + 27;

    static final int MAX_SYMBOL_BYTES = MAX_BYTES - HEADER_BYTES;
    static final int MAX_COVERED_COUNT = 255;

    /** The most source symbols that may be unacknowledged. */
    static final int WINDOW_SYMBOLS = 16_384;

    /** The part of the window whose bits fit an acknowledgment. */
    static final int REPORTED_SYMBOLS = 8192;

    int getWireBytes() {
        return HEADER_BYTES + symbol.length;
    }

    ByteBuf encode(ByteBuf output) {
        return output.writeLong(sendNanos)
                .writeLong(sentBytes)
                .writeLong(firstSequence)
                .writeShort((int) (sequence - firstSequence))
                .writeByte(coveredCount)
                .writeBytes(symbol);
    }

    static Datagram decode(ByteBuf input) throws ProtocolException {
        return decode(input, byte[]::new);
    }

    static Datagram decode(ByteBuf input, IntFunction<byte[]> allocateSymbol) throws ProtocolException {
        int wireBytes = PacketCipher.OVERHEAD_BYTES + input.readableBytes();
        if (wireBytes < HEADER_BYTES || wireBytes > MAX_BYTES) {
            throw new ProtocolException(
                    "datagram has " + wireBytes + " bytes, expected " + HEADER_BYTES + " to " + MAX_BYTES);
        }
        long sendNanos = input.readLong();
        long sentBytes = input.readLong();
        long firstSequence = input.readLong();
        int offset = input.readUnsignedShort();
        int coveredCount = input.readUnsignedByte();
        if (firstSequence < 0 || offset + Math.max(1, coveredCount) > WINDOW_SYMBOLS) {
            throw new ProtocolException("datagram has firstSequence " + firstSequence + " and offset " + offset
                    + ", expected symbols within a window of " + WINDOW_SYMBOLS);
        }
        byte[] symbol = allocateSymbol.apply(input.readableBytes());
        input.readBytes(symbol);
        return new Datagram(sendNanos, sentBytes, firstSequence, firstSequence + offset, coveredCount, symbol);
    }
}
