package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads a peer's hello and then its frames, and sends keepalive bytes back. */
final class InboundConnection extends SimpleChannelInboundHandler<ByteBuf> {
    static final long KEEPALIVE_MILLIS = 250;
    private static final long HELLO_TIMEOUT_MILLIS = 5_000;

    private final TcpTransport transport;
    private final Delivery delivery;
    private final ByteBuf helloBytes =
            Unpooled.wrappedBuffer(new byte[Hello.BYTES]).clear();
    private final FrameDecoder decoder = new FrameDecoder();
    private volatile Delivery.@Nullable Source source;

    InboundConnection(TcpTransport transport, Delivery delivery) {
        this.transport = transport;
        this.delivery = delivery;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Runnable closeIfSilent = () -> {
            if (source == null) {
                var _ = context.close();
            }
        };
        var _ = context.executor().schedule(closeIfSilent, HELLO_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) throws ProtocolException {
        Delivery.Source current = source;
        if (current == null) {
            readHello(context.channel(), input);
            return;
        }
        Frame frame;
        while (context.channel().isActive() && (frame = decoder.decode(input)) != null) {
            delivery.deliver(current, frame);
        }
    }

    private void readHello(Channel channel, ByteBuf input) throws ProtocolException {
        helloBytes.writeBytes(input, Math.min(input.readableBytes(), helloBytes.writableBytes()));
        if (helloBytes.isWritable()) {
            return;
        }
        Hello hello = Hello.decode(helloBytes, transport.getOptions());
        Delivery.Source accepted = new Delivery.Source(hello.sender(), hello.lane(), channel);
        source = accepted;
        transport.replaceInbound(accepted);
        // The peer sends nothing until the first keepalive, so no frame is read while the channel changes threads.
        channel.deregister()
                .addListener(_ -> transport
                        .getEventLoop(hello.lane())
                        .register(channel)
                        .addListener(_ -> sendKeepalive(channel)));
    }

    private static void sendKeepalive(Channel channel) {
        if (channel.isActive()) {
            if (channel.isWritable()) {
                var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
            }
            var _ = channel.eventLoop().schedule(() -> sendKeepalive(channel), KEEPALIVE_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (context.channel().isActive() && (cause instanceof ProtocolException || !(cause instanceof IOException))) {
            transport.logRejection(context.channel(), cause);
        }
        var _ = context.close();
    }
}
