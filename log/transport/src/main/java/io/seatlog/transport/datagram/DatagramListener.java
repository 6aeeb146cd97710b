package io.seatlog.transport.datagram;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Receives all datagram streams on one socket, and passes each stream's datagrams to its {@link InboundStream}. */
public final class DatagramListener extends SimpleChannelInboundHandler<DatagramPacket> {
    /** A request, which the kernel may reduce. */
    private static final int RECEIVE_BUFFER_BYTES = 8 << 20;

    private final Map<Long, InboundStream> streams = new ConcurrentHashMap<>();

    /** The streams that have received datagrams in the current read cycle. */
    private final Set<InboundStream> readStreams = new LinkedHashSet<>();

    public ChannelFuture bind(Bootstrap udpBootstrap, InetSocketAddress address) {
        return udpBootstrap
                .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(64 << 10))
                .handler(this)
                .bind(address);
    }

    /** The stream is decoded on the event loop of {@code connection}, and ends with the connection. */
    public void addStream(long streamId, Channel connection) {
        var stream = new InboundStream(streamId, connection);
        streams.putIfAbsent(streamId, stream);
        connection.closeFuture().addListener(_ -> streams.remove(streamId, stream));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
        ByteBuf input = packet.content();
        InboundStream stream = input.readableBytes() < Long.BYTES ? null : streams.get(input.readLong());
        if (stream != null) {
            stream.addDatagram(input, packet.sender());
            readStreams.add(stream);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        readStreams.forEach(stream -> stream.dispatchDatagrams(context.channel()));
        readStreams.clear();
    }
}
