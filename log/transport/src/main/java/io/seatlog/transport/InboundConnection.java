package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.security.cert.CertificateException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads a peer's hello and then its frames, and sends keepalive bytes back. */
final class InboundConnection extends SimpleChannelInboundHandler<ByteBuf> {
    static final long KEEPALIVE_MILLIS = 250;

    /** The keepalive's value. Release 0.1.0 sends 0, ignores the value, and accepts only half the datagram window. */
    static final byte LARGE_WINDOW_KEEPALIVE = 1;

    private final Endpoint endpoint;
    private final PeerListener listener;
    private final Delivery delivery;
    private final ByteBuf helloBytes =
            Unpooled.wrappedBuffer(new byte[Hello.BYTES]).clear();
    private final FrameDecoder decoder = new FrameDecoder();
    private Delivery.@Nullable Source source;

    InboundConnection(Endpoint endpoint, PeerListener listener, Delivery delivery) {
        this.endpoint = endpoint;
        this.listener = listener;
        this.delivery = delivery;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) throws IOException, CertificateException {
        if (source == null) {
            readHello(context.channel(), input);
            return;
        }
        Frame frame;
        while (context.channel().isActive() && (frame = decoder.decode(input)) != null) {
            delivery.deliver(source, frame);
        }
    }

    private void readHello(Channel channel, ByteBuf input) throws IOException, CertificateException {
        if (!channel.isActive()) {
            return;
        }
        if (!helloBytes.isWritable()) {
            throw new ProtocolException("received data before the hello was accepted");
        }
        helloBytes.writeBytes(input, Math.min(input.readableBytes(), helloBytes.writableBytes()));
        if (helloBytes.isWritable()) {
            return;
        }
        Hello hello = Hello.decode(helloBytes, endpoint.options());
        PeerTls tls = endpoint.tls();
        if (tls != null) {
            tls.requirePeer(channel, hello.sender());
        }
        // The peer sends nothing until the first keepalive, so no frame is read while the channel changes threads.
        listener.finishHandshake(channel, hello, () -> {
            source = new Delivery.Source(hello.sender(), hello.lane(), channel);
            sendKeepalive(channel);
        });
    }

    private static void sendKeepalive(Channel channel) {
        if (channel.isActive()) {
            if (channel.isWritable()) {
                var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {LARGE_WINDOW_KEEPALIVE}));
            }
            var _ = channel.eventLoop().schedule(() -> sendKeepalive(channel), KEEPALIVE_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        String host = context.channel().remoteAddress() instanceof InetSocketAddress address
                ? address.getHostString()
                : "an unknown host";
        endpoint.failureLog().closeConnection(context.channel(), "from " + host, cause);
    }
}
