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
import java.net.ProtocolException;
import java.util.HashMap;
import java.util.Map;

/** Receives all datagram streams on one socket, and passes each stream's bytes to its TCP channel as reads. */
public final class DatagramListener extends SimpleChannelInboundHandler<DatagramPacket> {
    /** A request, which the kernel may reduce. */
    private static final int RECEIVE_BUFFER_BYTES = 8 << 20;

    private record Stream(StreamReceiver receiver, Channel connection) {}

    private final Map<Long, Stream> streams = new HashMap<>();

    public ChannelFuture bind(Bootstrap udpBootstrap, InetSocketAddress address) {
        return udpBootstrap
                .option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(64 << 10))
                .handler(this)
                .bind(address);
    }

    /** The caller and {@code connection} must be on the socket's event loop. The stream ends with the connection. */
    public void addStream(long streamId, Channel connection) {
        Stream stream = new Stream(new StreamReceiver(System.nanoTime()), connection);
        streams.putIfAbsent(streamId, stream);
        connection.closeFuture().addListener(_ -> streams.remove(streamId, stream));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
        ByteBuf input = packet.content();
        if (input.readableBytes() < Long.BYTES) {
            return;
        }
        long streamId = input.readLong();
        Stream stream = streams.get(streamId);
        if (stream == null) {
            return;
        }
        ByteBuf streamBytes = context.alloc().heapBuffer(Datagram.MAX_STREAM_BYTES);
        try {
            Acknowledgment reply =
                    stream.receiver.receiveDatagram(Datagram.decode(input), System.nanoTime(), streamBytes);
            if (reply != null && context.channel().isWritable()) {
                ByteBuf output = reply.encode(context.alloc().directBuffer().writeLong(streamId));
                var _ = context.writeAndFlush(new DatagramPacket(output, packet.sender()));
            }
            if (streamBytes.isReadable()) {
                stream.connection
                        .pipeline()
                        .fireChannelRead(streamBytes.retain())
                        .fireChannelReadComplete();
            }
        } catch (ProtocolException | RuntimeException | OutOfMemoryError e) {
            stream.connection.pipeline().fireExceptionCaught(e);
        } finally {
            streamBytes.release();
        }
    }
}
