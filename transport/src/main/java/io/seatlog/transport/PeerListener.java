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
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Accepts connections, and keeps the newest one of each peer and lane. */
final class PeerListener {
    /** Beyond this many unfinished handshakes, the oldest is closed. */
    private static final int MAX_HANDSHAKES = 256;

    private static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;

    private final Endpoint endpoint;
    private final Delivery delivery;
    private final DatagramListener datagrams = new DatagramListener();
    private final SequencedSet<Channel> handshakes = new LinkedHashSet<>();
    private final Map<LinkKey, Channel> connections = new ConcurrentHashMap<>();

    PeerListener(Endpoint endpoint, Delivery delivery) {
        this.endpoint = endpoint;
        this.delivery = delivery;
    }

    void bindSockets() {
        EventLoops loops = endpoint.loops();
        InetSocketAddress address =
                endpoint.options().resolveAddress(endpoint.options().self());
        if (endpoint.carrier() == Carrier.UDP || !TransportOptions.isLoopback(address)) {
            requireBound("UDP", address, datagrams.bind(loops.createUdpSocket(loops.getDatagramLoop()), address));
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
        channel.pipeline().addLast(new InboundConnection(endpoint, this, delivery));
        handshakes.add(channel);
        if (handshakes.size() > MAX_HANDSHAKES) {
            var _ = handshakes.removeFirst().close();
        }
        Runnable closeIfUnfinished = () -> {
            if (handshakes.remove(channel)) {
                var _ = channel.close();
            }
        };
        var _ = channel.eventLoop().schedule(closeIfUnfinished, HANDSHAKE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Moves {@code channel} to the thread that will read it, and runs {@code onReady} there. */
    void finishHandshake(Channel channel, Hello hello, Runnable onReady) {
        handshakes.remove(channel);
        Channel abandoned = connections.put(new LinkKey(hello.sender(), hello.lane()), channel);
        if (abandoned != null) {
            var _ = abandoned.close();
        }
        boolean usesDatagrams = hello.streamId() != Hello.NO_STREAM;
        // Catch-up traffic is decoded and decrypted apart from the thread that reads the UDP socket.
        EventLoop loop = usesDatagrams && hello.lane() == Transport.Lane.CONSENSUS
                ? endpoint.loops().getDatagramLoop()
                : endpoint.loops().getLaneLoop(hello.lane());
        channel.deregister()
                .addListener(_ -> loop.register(channel).addListener(registration -> {
                    if (registration.isSuccess()) {
                        if (usesDatagrams) {
                            datagrams.addStream(hello.streamId(), channel);
                        }
                        onReady.run();
                    }
                }));
    }
}
