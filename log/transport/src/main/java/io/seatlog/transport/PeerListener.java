package io.seatlog.transport;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.seatlog.transport.datagram.DatagramListener;
import io.seatlog.transport.datagram.InboundStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Accepts connections, and keeps the newest ones of each peer and lane. */
final class PeerListener {
    private final Endpoint endpoint;
    private final Transport.Receiver receiver;
    private final Map<InetSocketAddress, DatagramListener> udpSockets = new ConcurrentHashMap<>();
    private final Map<Long, InboundStream> streams = new ConcurrentHashMap<>();
    private final HandshakeLimiter handshakes = new HandshakeLimiter();

    /** A datagram's source can be forged, so tunnels must not displace TCP connections. */
    private final HandshakeLimiter tunnelHandshakes = new HandshakeLimiter();

    private final Map<LinkKey, Queue<Channel>> connections = new HashMap<>();

    PeerListener(Endpoint endpoint, Transport.Receiver receiver) {
        this.endpoint = endpoint;
        this.receiver = receiver;
    }

    void bindSockets() {
        EventLoops loops = endpoint.loops();
        InetSocketAddress address =
                endpoint.options().resolveAddress(endpoint.options().self());
        if (address.isUnresolved()) {
            throw new UncheckedIOException(
                    "cannot listen for peers: the host " + address.getHostString() + " does not resolve",
                    new UnknownHostException(address.getHostString()));
        }
        if (endpoint.carrier() == Carrier.UDP || !TransportOptions.isLoopback(address)) {
            ChannelFuture udpBinding = bindUdpSocket(address).getBinding();
            requireBound("UDP", address, udpBinding);
            endpoint.tunnels()
                    .startRouting(udpBinding.channel(), address, loops.getHandshakeLoop(), this::startHandshake);
        }
        ChannelFuture binding = loops.createTcpServer()
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(16384, 65536, 262144))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        startHandshake(channel);
                    }
                })
                .bind(address);
        requireBound("TCP", address, binding);
    }

    /**
     * A wildcard socket replies from an address that the kernel chooses, which senders and firewalls drop. So each address that
     * peers connect to gets a socket of its own.
     */
    private DatagramListener bindUdpSocket(InetSocketAddress address) {
        DatagramListener socket = udpSockets.get(address);
        if (socket == null || socket.getBinding().cause() != null) {
            EventLoops loops = endpoint.loops();
            socket = new DatagramListener(
                    loop -> loops.createListeningUdpSocket(loop, endpoint.network()),
                    loops.getDatagramLoop(),
                    address,
                    streams,
                    endpoint.tunnels()::receivePacket);
            udpSockets.put(address, socket);
        }
        return socket;
    }

    private static void requireBound(String protocol, InetSocketAddress address, ChannelFuture binding) {
        if (!binding.awaitUninterruptibly().isSuccess()) {
            throw new UncheckedIOException(
                    "cannot listen for peers on " + protocol + " " + address + ": " + binding.cause(),
                    new IOException(binding.cause()));
        }
    }

    private void startHandshake(Channel channel) {
        PeerTls tls = endpoint.tls();
        if (tls != null) {
            channel.pipeline().addLast(tls.createServerHandler(channel));
        }
        channel.pipeline().addLast(new InboundConnection(endpoint, this::finishHandshake, receiver));
        InetAddress host = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        getLimiter(channel).addHandshake(channel, host, endpoint.peerAddresses().isPeerHost(host));
    }

    private HandshakeLimiter getLimiter(Channel channel) {
        return channel instanceof TunnelChannel ? tunnelHandshakes : handshakes;
    }

    private void finishHandshake(
            Channel channel, Hello hello, Supplier<InboundStream> streamFactory, Runnable onReady) {
        getLimiter(channel).removeHandshake(channel);
        boolean usesDatagrams = hello.streamId() != Hello.NO_STREAM;
        Queue<Channel> linkConnections = connections.computeIfAbsent(hello.getLinkKey(), _ -> new ArrayDeque<>());
        linkConnections.removeIf(connection -> !connection.isOpen());
        linkConnections.add(channel);
        // A peer sends on its previous stream until it learns that this one is accepted.
        while (linkConnections.size() > (usesDatagrams ? 2 : 1)) {
            var _ = linkConnections.remove().close();
        }
        EventLoop loop = endpoint.loops().getLinkLoop(hello.getLinkKey());
        var localAddress = (InetSocketAddress) channel.localAddress();
        // The sender's carrier decides, and it differs from this replica's during a rolling change.
        DatagramListener socket = usesDatagrams ? bindUdpSocket(localAddress) : null;
        channel.deregister()
                .addListener(_ -> loop.register(channel).addListener(registration -> {
                    if (registration.isSuccess() && socket != null) {
                        addStream(socket, streamFactory.get(), hello, channel, onReady);
                    } else if (registration.isSuccess()) {
                        onReady.run();
                    }
                }));
    }

    private void addStream(
            DatagramListener socket, InboundStream stream, Hello hello, Channel channel, Runnable onReady) {
        socket.getBinding().addListener(binding -> {
            if (binding.isSuccess()) {
                socket.addStream(stream);
                if (hello.lane() == Transport.Lane.CONSENSUS) {
                    socket.dedicateSocket(
                            stream, opened -> endpoint.loops().addConsensusSocket(hello.sender(), opened));
                }
                channel.eventLoop().execute(onReady);
            } else {
                endpoint.failureLog()
                        .logOnce("Cannot listen for peers on UDP " + channel.localAddress() + ": " + binding.cause());
                var _ = channel.close();
            }
        });
    }
}
