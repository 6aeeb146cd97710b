package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A datagram of a {@link TunnelChannel}. Like a TCP segment, it is not authenticated.
 *
 * @param segmentId random, so that a forwarder recognizes copies
 * @param offset that of {@code payload} in its direction of the tunnel
 * @param receivedCount the bytes that have arrived in the other direction
 */
record TunnelSegment(long segmentId, long tunnelId, Kind kind, long offset, long receivedCount, byte[] payload) {
    static final int MAX_PAYLOAD_BYTES = 1200;
    private static final int HEADER_BYTES = 65;

    enum Kind {
        /** From the connecting replica, until it has a reply. */
        OPEN,
        REQUEST,
        /** From the accepting replica. Only this kind is forwarded. */
        REPLY
    }

    /** Returns what a hop's datagram has instead of a stream ID. Those are odd, so release 0.5.0 ignores it. */
    static long getHopId(int sender) {
        return 2 * (sender + 1L);
    }

    ByteBuf encode(UUID clusterId, int sender) {
        return Unpooled.buffer(HEADER_BYTES + payload.length)
                .writeLong(getHopId(sender))
                .writeLong(System.nanoTime())
                .writeLong(clusterId.getMostSignificantBits())
                .writeLong(clusterId.getLeastSignificantBits())
                .writeLong(segmentId)
                .writeLong(tunnelId)
                .writeByte(kind.ordinal())
                .writeLong(offset)
                .writeLong(receivedCount)
                .writeBytes(payload);
    }

    /** Returns null for any other datagram, such as a late one of a closed stream. */
    static @Nullable TunnelSegment decode(ByteBuf input, UUID clusterId) {
        if (!input.isReadable(HEADER_BYTES) || input.readableBytes() > HEADER_BYTES + MAX_PAYLOAD_BYTES) {
            return null;
        }
        input.skipBytes(2 * Long.BYTES);
        if (!clusterId.equals(new UUID(input.readLong(), input.readLong()))) {
            return null;
        }
        long segmentId = input.readLong();
        long tunnelId = input.readLong();
        int kind = input.readUnsignedByte();
        long offset = input.readLong();
        long receivedCount = input.readLong();
        return kind >= Kind.values().length || offset < 0
                ? null
                : new TunnelSegment(
                        segmentId, tunnelId, Kind.values()[kind], offset, receivedCount, ByteBufUtil.getBytes(input));
    }
}
