package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.seatlog.transport.datagram.SendTimeField;
import java.util.Map;

/**
 * As the first handler of a UDP socket, drops or delays each datagram. The delay counts from the send time, so a
 * receiver that was paused gets the contents of its socket buffer at once.
 */
final class EmulatedUdpSocket extends SimpleChannelInboundHandler<DatagramPacket> {
    private final Map<Long, EmulatedLink> linksByStreamId;
    private final ArrivalQueue<DatagramPacket> arrivals = new ArrivalQueue<>(ChannelHandlerContext::fireChannelRead);

    EmulatedUdpSocket(Map<Long, EmulatedLink> linksByStreamId) {
        this.linksByStreamId = linksByStreamId;
    }

    long getArrivalDelayNanos() {
        return arrivals.getDelayNanos();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
        ByteBuf content = packet.content();
        EmulatedLink link =
                content.isReadable(Long.BYTES) ? linksByStreamId.get(content.getLong(content.readerIndex())) : null;
        if (link == null) {
            return;
        }
        long sendNanos = SendTimeField.getSendNanos(content, System.nanoTime());
        long arrivalNanos = link.transmitDatagram(sendNanos, content.readableBytes());
        if (arrivalNanos != EmulatedLink.DROPPED) {
            // The content is a slice, which would keep a whole receive buffer allocated.
            ByteBuf copy = context.alloc().heapBuffer(content.readableBytes()).writeBytes(content);
            arrivals.addPacket(arrivalNanos, packet.replace(copy));
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        arrivals.deliverPackets(context);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        arrivals.releasePackets();
    }
}
