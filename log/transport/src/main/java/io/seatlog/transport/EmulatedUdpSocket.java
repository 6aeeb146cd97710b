package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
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
    record Stream(EmulatedLink link, SendTimeField sendTime) {}

    private final Map<Long, Stream> streamsById;
    private final ArrivalQueue<DatagramPacket> arrivals = new ArrivalQueue<>(ChannelHandlerContext::fireChannelRead);

    EmulatedUdpSocket(Map<Long, Stream> streamsById) {
        this.streamsById = streamsById;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
        ByteBuf content = packet.content();
        Stream stream = content.isReadable(Long.BYTES) ? streamsById.get(content.getLong(content.readerIndex())) : null;
        if (stream == null) {
            return;
        }
        long sendNanos = stream.sendTime.getSendNanos(content, System.nanoTime());
        long arrivalNanos = stream.link.transmitDatagram(sendNanos, content.readableBytes());
        if (arrivalNanos != EmulatedLink.DROPPED) {
            // The content is a slice, which would keep a whole receive buffer allocated.
            arrivals.addPacket(arrivalNanos, packet.replace(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(content))));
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
