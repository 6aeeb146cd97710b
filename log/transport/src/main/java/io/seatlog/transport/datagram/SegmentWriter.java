package io.seatlog.transport.datagram;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.unix.SegmentedDatagramPacket;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Passes consecutive packets of one size to the kernel as one buffer, which it or the network card splits again (UDP
 * GSO). The last may be shorter. The packets on the wire are the same.
 */
final class SegmentWriter {
    private static final int MAX_SEGMENT_COUNT = 24;

    private final Channel socket;
    private boolean canSegment;
    private @Nullable ByteBuf segments;
    private int segmentBytes;

    /** @param socket connected to the peer */
    SegmentWriter(Channel socket) {
        this.socket = socket;
        canSegment =
                socket instanceof EpollDatagramChannel && EpollDatagramChannel.isSegmentedDatagramPacketSupported();
    }

    /** Returns the buffer to which the caller must append a packet of {@code packetBytes}. */
    ByteBuf reservePacket(int packetBytes) {
        if (segments != null
                && (packetBytes > segmentBytes
                        || segments.readableBytes() % segmentBytes != 0
                        || segments.readableBytes() == segments.maxCapacity())) {
            writeSegments();
        }
        if (segments == null) {
            // A packet that is not full is usually the last of its burst.
            boolean startsRun = canSegment && packetBytes == Datagram.MAX_BYTES;
            int capacity = startsRun ? MAX_SEGMENT_COUNT * packetBytes : packetBytes;
            segments = socket.alloc().directBuffer(capacity, capacity);
            segmentBytes = packetBytes;
        }
        return segments;
    }

    void flushPackets() {
        writeSegments();
        socket.flush();
    }

    private void writeSegments() {
        ByteBuf content = segments;
        segments = null;
        if (content == null) {
            return;
        }
        if (content.readableBytes() <= segmentBytes) {
            var _ = socket.write(content);
            return;
        }
        // A route without checksum offload, or with a smaller MTU, rejects the buffer. The stream retransmits it.
        socket.write(new SegmentedDatagramPacket(content, segmentBytes, (InetSocketAddress) socket.remoteAddress()))
                .addListener(write -> canSegment &= write.isSuccess());
    }
}
