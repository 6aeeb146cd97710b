package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;

/** For WAN emulation: reads the clock of the replica that sent a datagram or an acknowledgment. */
public final class SendTimeField {
    private SendTimeField() {}

    /** Returns at most {@code nowNanos}, also if {@code packet}, which starts with the stream ID, is malformed. */
    public static long getSendNanos(ByteBuf packet, long nowNanos) {
        return packet.isReadable(PacketCipher.CLOCK_OFFSET + Long.BYTES)
                ? Math.min(packet.getLong(packet.readerIndex() + PacketCipher.CLOCK_OFFSET), nowNanos)
                : nowNanos;
    }
}
