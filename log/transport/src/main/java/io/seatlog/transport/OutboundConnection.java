package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ByteProcessor;
import io.seatlog.transport.datagram.MessageSource;
import io.seatlog.transport.datagram.OutboundStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One outgoing connection: its handshake, its failure detection, and the carrier of its messages. */
final class OutboundConnection extends SimpleChannelInboundHandler<ByteBuf> {
    /** Counts checks rather than time, so that a pause of this process is not taken for the peer's silence. */
    private static final int MAX_SILENT_CHECKS = 12;

    /** Five minutes, after which datagrams no longer go to an address that may have another owner by now. */
    private static final int MAX_SILENT_STREAM_CHECKS = 1_200;

    private static final SecureRandom RANDOM = new SecureRandom();

    /** Called on the connection's event loop. */
    interface Owner extends MessageSource {
        void onEstablished(OutboundConnection connection);

        /** A datagram stream has become silent, or is no longer. It keeps sending in either state. */
        void onSilenceChanged(OutboundConnection connection);
    }

    private final Endpoint endpoint;
    private final LinkKey key;
    private final InetSocketAddress address;
    private final Owner owner;
    private long streamId = Hello.NO_STREAM;
    private @Nullable Channel connection;
    private @Nullable OutboundStream stream;
    private boolean isEstablished;
    private volatile boolean isSilent;
    private int silentChecks;
    private int checksWithoutKeepalive;
    private int writtenFrameCount;

    OutboundConnection(Endpoint endpoint, LinkKey key, InetSocketAddress address, Owner owner) {
        this.endpoint = endpoint;
        this.key = key;
        this.address = address;
        this.owner = owner;
    }

    /** Whether the connection, now closed, ended during the handshake for a reason other than a timeout. */
    boolean isRejected() {
        return !isEstablished && !isSilent();
    }

    boolean isSilent() {
        return isSilent;
    }

    /** Whether the peer answers through other replicas. Its stream then expects no acknowledgments. */
    boolean isTunneled() {
        return connection instanceof TunnelChannel;
    }

    InetSocketAddress getAddress() {
        return address;
    }

    void closeConnection() {
        if (connection != null) {
            var _ = connection.close();
        }
    }

    /** Takes as many of the owner's messages as an established connection can send now. */
    void sendMessages() {
        if (stream != null) {
            stream.sendDatagrams();
        } else if (connection != null) {
            writtenFrameCount += FrameWriter.writeMessages(owner, connection);
        }
    }

    String describeFailure() {
        if (isSilent()) {
            return "no answer for " + MAX_SILENT_CHECKS * InboundConnection.KEEPALIVE_MILLIS + " ms";
        }
        return isEstablished ? "the connection was closed" : "the handshake failed; see the logs of both replicas";
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        connection = context.channel();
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
        } else if (event == OutboundStream.Event.ACKNOWLEDGED) {
            silentChecks = 0;
            if (isSilent) {
                isSilent = false;
                owner.onSilenceChanged(this);
            }
        }
    }

    private void sendHello(Channel channel) {
        if (endpoint.carrier().usesDatagrams(address)) {
            streamId = RANDOM.nextLong() | 1;
        } else if (!TransportOptions.isLoopback(address) && !endpoint.loops().trySelectBbr(channel)) {
            endpoint.failureLog().logOnce("TCP BBR is not available, so packet loss will limit the peer throughput");
        }
        var _ = channel.writeAndFlush(Hello.encode(endpoint.options(), key.peer(), key.lane(), streamId));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf keepalives) throws IOException {
        checksWithoutKeepalive = 0;
        if (!isEstablished || isTunneled() || (stream == null && showsProgress(keepalives, context.channel()))) {
            silentChecks = 0;
        }
        if (isEstablished) {
            return;
        }
        isEstablished = true;
        Channel channel = context.channel();
        endpoint.network().finishOutboundHandshake(channel, key.peer(), streamId);
        if (streamId != Hello.NO_STREAM) {
            stream = new OutboundStream(
                    PeerTls.exportStreamKey(channel, streamId),
                    key.getStreamPolicy(),
                    channel,
                    owner,
                    endpoint.sentDatagramBytes(),
                    endpoint.budget());
            stream.openSocket(endpoint.loops().createUdpSocket(channel.eventLoop(), endpoint.network()));
        }
        owner.onEstablished(this);
    }

    /** Keepalives can pass while frames do not, and the kernel then delays its retransmissions by up to two minutes. */
    private boolean showsProgress(ByteBuf keepalives, Channel channel) {
        ByteProcessor isStalled = keepalive -> !Keepalive.hasReadBytes(keepalive)
                && !(channel.isWritable() && Keepalive.matchesFrameCount(keepalive, writtenFrameCount));
        return keepalives.forEachByte(isStalled) >= 0;
    }

    private void checkSilence(Channel channel) {
        if (!channel.isActive()) {
            return;
        }
        checksWithoutKeepalive++;
        isSilent = ++silentChecks > MAX_SILENT_CHECKS;
        if (silentChecks > (stream == null ? MAX_SILENT_CHECKS : MAX_SILENT_STREAM_CHECKS)) {
            // Skips the TLS handler, which would wait 3 s for room for its close_notify.
            var _ = channel.pipeline().firstContext().close();
            return;
        }
        var _ = channel.eventLoop()
                .schedule(() -> checkSilence(channel), InboundConnection.KEEPALIVE_MILLIS, TimeUnit.MILLISECONDS);
        if (silentChecks == MAX_SILENT_CHECKS + 1) {
            if (checksWithoutKeepalive < MAX_SILENT_CHECKS / 2) {
                endpoint.failureLog()
                        .logOnce("Replica " + key.peer() + " at " + address + " answers on TCP but not on UDP;"
                                + " either the path to it is down in one direction,"
                                + " or a firewall drops UDP payloads of up to 1350 bytes");
            }
            owner.onSilenceChanged(this);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (isEstablished && context.channel().isWritable()) {
            context.executor().execute(this::sendMessages);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (endpoint.peerAddresses().isRemoved(key.peer()) && cause instanceof Exception) {
            // Its address may have another owner.
            var _ = context.close();
        } else {
            endpoint.failureLog().closeConnection(context.channel(), "to replica " + key.peer(), cause);
        }
    }
}
