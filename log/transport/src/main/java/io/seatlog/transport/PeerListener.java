package io.seatlog.transport;

import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.seatlog.transport.datagram.DatagramListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Accepts connections, and keeps the newest one of each peer and lane. */
final class PeerListener {
    private record UdpSocket(DatagramListener listener, ChannelFuture binding) {}

    private final Endpoint endpoint;
    private final Transport.Receiver receiver;
    private final Map<InetSocketAddress, UdpSocket> udpSockets = new ConcurrentHashMap<>();
    private final HandshakeLimiter handshakes = new HandshakeLimiter();
    private final Map<LinkKey, Channel> connections = new ConcurrentHashMap<>();
    private boolean isWildcard;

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
            ChannelFuture udpBinding = bindUdpSocket(address).binding();
            requireBound("UDP", address, udpBinding);
            if (address.getAddress().isAnyLocalAddress()) {
                // The port is free. This socket would reply from an address that the kernel chooses, which senders
                // and firewalls drop, so each address that peers connect to gets its own.
                isWildcard = true;
                udpBinding.channel().close().awaitUninterruptibly();
            }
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

    private UdpSocket bindUdpSocket(InetSocketAddress address) {
        UdpSocket socket = udpSockets.get(address);
        if (socket == null || socket.binding().cause() != null) {
            EventLoops loops = endpoint.loops();
            var listener = new DatagramListener();
            socket = new UdpSocket(
                    listener,
                    listener.bind(loops.createUdpSocket(loops.getDatagramLoop(), endpoint.network()), address));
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
        channel.pipeline().addLast(new InboundConnection(endpoint, this, receiver));
        InetAddress host = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        handshakes.addHandshake(channel, host, endpoint.peerAddresses().isPeerHost(host));
    }

    /** Moves {@code channel} to the thread that will read it, and runs {@code onReady} there. */
    void finishHandshake(Channel channel, Hello hello, Runnable onReady) {
        handshakes.removeHandshake(channel);
        Channel abandoned = connections.put(new LinkKey(hello.sender(), hello.lane()), channel);
        if (abandoned != null) {
            var _ = abandoned.close();
        }
        boolean usesDatagrams = hello.streamId() != Hello.NO_STREAM;
        // Catch-up traffic is decoded and decrypted apart from the thread that reads the UDP socket.
        EventLoop loop = usesDatagrams && hello.lane() == Transport.Lane.CONSENSUS
                ? endpoint.loops().getDatagramLoop()
                : endpoint.loops().getLaneLoop(hello.lane());
        var localAddress = (InetSocketAddress) channel.localAddress();
        UdpSocket socket = usesDatagrams && isWildcard ? bindUdpSocket(localAddress) : udpSockets.get(localAddress);
        channel.deregister()
                .addListener(_ -> loop.register(channel).addListener(registration -> {
                    if (registration.isSuccess() && usesDatagrams && socket != null) {
                        addStream(socket, hello.streamId(), channel, onReady);
                    } else if (registration.isSuccess()) {
                        onReady.run();
                    }
                }));
    }

    private void addStream(UdpSocket socket, long streamId, Channel channel, Runnable onReady) {
        socket.binding().addListener(binding -> {
            if (binding.isSuccess()) {
                socket.listener().addStream(streamId, channel);
                channel.eventLoop().execute(onReady);
            } else {
                endpoint.failureLog()
                        .logOnce("Cannot listen for peers on UDP " + channel.localAddress() + ": " + binding.cause());
                var _ = channel.close();
            }
        });
    }
}
