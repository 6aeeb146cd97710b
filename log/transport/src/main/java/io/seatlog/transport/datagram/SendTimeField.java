package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;

/** For WAN emulation: where each kind of packet has the clock of the replica that sent it. */
public enum SendTimeField {
    /** {@link Datagram#sendNanos}. */
    DATAGRAM(Long.BYTES),
    /** {@link Acknowledgment#receiveNanos}. */
    ACKNOWLEDGMENT(3 * Long.BYTES);

    private final int offset;

    SendTimeField(int offset) {
        this.offset = offset;
    }

    /** Returns at most {@code nowNanos}, also if {@code packet}, which starts with the stream ID, is malformed. */
    public long getSendNanos(ByteBuf packet, long nowNanos) {
        return packet.isReadable(offset + Long.BYTES)
                ? Math.min(packet.getLong(packet.readerIndex() + offset), nowNanos)
                : nowNanos;
    }
}
