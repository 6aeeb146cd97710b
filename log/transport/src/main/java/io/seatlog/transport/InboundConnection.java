package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.seatlog.transport.datagram.InboundStream;
import io.seatlog.transport.datagram.StreamKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.security.cert.CertificateException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a peer's hello and then its messages, and sends keepalive bytes back. */
final class InboundConnection extends SimpleChannelInboundHandler<ByteBuf> {
    static final long KEEPALIVE_MILLIS = 250;

    /** Takes over a connection whose hello is valid. */
    interface Acceptor {
        /**
         * Moves {@code channel} to the thread that will read it. There it calls {@code streamFactory} if {@code hello}
         * names a datagram stream, and then {@code onReady}.
         */
        void finishHandshake(Channel channel, Hello hello, Supplier<InboundStream> streamFactory, Runnable onReady);
    }

    private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);

    private final Endpoint endpoint;
    private final Acceptor acceptor;
    private final Transport.Receiver receiver;
    private final ByteBuf helloBytes =
            Unpooled.wrappedBuffer(new byte[Hello.BYTES]).clear();
    private final FrameDecoder decoder = new FrameDecoder();
    private @Nullable Hello acceptedHello;
    private boolean hasReadBytes;
    private int receivedFrameCount;

    InboundConnection(Endpoint endpoint, Acceptor acceptor, Transport.Receiver receiver) {
        this.endpoint = endpoint;
        this.acceptor = acceptor;
        this.receiver = receiver;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) throws IOException, CertificateException {
        if (acceptedHello == null) {
            readHello(context.channel(), input);
            return;
        }
        hasReadBytes = true;
        byte[] message;
        while (context.channel().isActive() && (message = decoder.decode(input)) != null) {
            receivedFrameCount++;
            deliverMessage(context.channel(), acceptedHello.sender(), message);
        }
    }

    /** Also follows a part of a TLS record, which can take seconds as a whole on a slow link. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        hasReadBytes = true;
    }

    private void deliverMessage(Channel channel, int peer, byte[] message) {
        try {
            if (channel.isActive()) {
                receiver.onMessage(peer, message);
            }
        } catch (IllegalArgumentException e) {
            LOG.warn("Closing the connection from replica {}: malformed message: {}", peer, e.getMessage());
            var _ = channel.close();
        } catch (RuntimeException e) {
            LOG.error("Closing the connection from replica {}: the receiver failed", peer, e);
            var _ = channel.close();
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
        Hello hello = Hello.decode(helloBytes, endpoint.peerAddresses());
        PeerTls tls = endpoint.tls();
        if (tls != null) {
            tls.requirePeer(channel, hello.sender());
        }
        StreamKey key = PeerTls.exportStreamKey(channel, hello.streamId());
        Supplier<InboundStream> streamFactory = () -> new InboundStream(
                key,
                hello.getLinkKey().getStreamPolicy(),
                channel,
                Transport.MAX_MESSAGE_BYTES,
                endpoint.budget(),
                message -> deliverMessage(channel, hello.sender(), message));
        // The peer sends nothing until the first keepalive, so no frame is read while the channel changes threads.
        acceptor.finishHandshake(channel, hello, streamFactory, () -> {
            acceptedHello = hello;
            hasReadBytes = false;
            endpoint.network().finishInboundHandshake(channel, hello);
            sendKeepalive(channel);
        });
    }

    private void sendKeepalive(Channel channel) {
        if (channel.isActive()) {
            if (channel.isWritable()) {
                var _ = channel.writeAndFlush(
                        Unpooled.wrappedBuffer(new byte[] {Keepalive.encodeByte(hasReadBytes, receivedFrameCount)}));
                hasReadBytes = false;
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
