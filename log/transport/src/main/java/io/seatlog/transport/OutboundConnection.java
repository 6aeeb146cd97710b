package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.seatlog.transport.Transport.Lane;
import io.seatlog.transport.datagram.DatagramWriter;
import io.seatlog.transport.datagram.RatePolicy;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.util.concurrent.TimeUnit;

/** The handshake and the failure detection of one outgoing connection. */
final class OutboundConnection extends SimpleChannelInboundHandler<ByteBuf> {
    /** Counts checks rather than time, so that a pause of this process is not taken for the peer's silence. */
    private static final int MAX_SILENT_CHECKS = 12;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Endpoint endpoint;
    private final LinkKey key;
    private final InetSocketAddress address;
    private final OutboundLink link;
    private long streamId = Hello.NO_STREAM;
    private boolean isEstablished;
    private int silentChecks;
    private int checksWithoutKeepalive;

    OutboundConnection(Endpoint endpoint, LinkKey key, InetSocketAddress address, OutboundLink link) {
        this.endpoint = endpoint;
        this.key = key;
        this.address = address;
        this.link = link;
    }

    /** Whether the connection, now closed, ended during the handshake for a reason other than a timeout. */
    boolean isRejected() {
        return !isEstablished && silentChecks <= MAX_SILENT_CHECKS;
    }

    String describeClose() {
        if (silentChecks > MAX_SILENT_CHECKS) {
            return "no answer for " + MAX_SILENT_CHECKS * InboundConnection.KEEPALIVE_MILLIS + " ms";
        }
        return isEstablished ? "the connection was closed" : "the handshake failed; see the logs of both replicas";
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        endpoint.network().addOutboundConnection(context.channel(), key.peer());
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Channel channel = context.channel();
        // TCP connects a socket to itself if the kernel picks the port of a stopped local peer as the source port.
        if (address.equals(channel.localAddress())) {
            var _ = channel.close();
            return;
        }
        PeerTls tls = endpoint.tls();
        if (tls == null) {
            sendHello(channel);
        } else {
            channel.pipeline().addBefore(context.name(), null, tls.createClientHandler(channel));
        }
        checkSilence(channel);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event)
            throws IOException, CertificateException {
        PeerTls tls = endpoint.tls();
        if (tls != null && event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            tls.requirePeer(context.channel(), key.peer());
            sendHello(context.channel());
        } else if (event == DatagramWriter.Event.ACKNOWLEDGED) {
            silentChecks = 0;
        }
    }

    private void sendHello(Channel channel) {
        boolean isRemote = !TransportOptions.isLoopback(address);
        if (endpoint.carrier() == Carrier.UDP || (endpoint.carrier() == Carrier.AUTO && isRemote)) {
            streamId = RANDOM.nextLong() | 1;
        } else if (isRemote && !endpoint.loops().trySelectBbr(channel)) {
            endpoint.failureLog().logOnce("TCP BBR is not available, so packet loss will limit the peer throughput");
        }
        var _ = channel.writeAndFlush(Hello.encode(endpoint.options(), key.peer(), key.lane(), streamId));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf keepalive) {
        checksWithoutKeepalive = 0;
        if (streamId == Hello.NO_STREAM || !isEstablished) {
            silentChecks = 0;
        }
        if (isEstablished) {
            return;
        }
        isEstablished = true;
        Channel channel = context.channel();
        endpoint.network().finishOutboundHandshake(channel, key.peer(), streamId);
        if (streamId != Hello.NO_STREAM) {
            RatePolicy policy = key.lane() == Lane.BULK ? RatePolicy.BACKGROUND : RatePolicy.URGENT;
            boolean hasLargeWindow = keepalive.readByte() >= InboundConnection.LARGE_WINDOW_KEEPALIVE;
            channel.pipeline()
                    .addFirst(new DatagramWriter(
                            endpoint.loops().createUdpSocket(channel.eventLoop(), endpoint.network()),
                            address,
                            streamId,
                            policy,
                            hasLargeWindow));
        }
        link.onEstablished(channel);
    }

    private void checkSilence(Channel channel) {
        if (!channel.isActive()) {
            return;
        }
        checksWithoutKeepalive++;
        if (++silentChecks <= MAX_SILENT_CHECKS) {
            var _ = channel.eventLoop()
                    .schedule(() -> checkSilence(channel), InboundConnection.KEEPALIVE_MILLIS, TimeUnit.MILLISECONDS);
            return;
        }
        if (checksWithoutKeepalive < MAX_SILENT_CHECKS / 2) {
            endpoint.failureLog()
                    .logOnce("Replica " + key.peer() + " at " + address + " answers on TCP but not on UDP; firewalls"
                            + " must pass both, with 1350 bytes of UDP payload");
        }
        var _ = channel.close();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            link.scheduleDrain();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        endpoint.failureLog().closeConnection(context.channel(), "to replica " + key.peer(), cause);
    }
}
