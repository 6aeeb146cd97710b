package io.seatlog.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection for each direction, peer and lane, and one thread for each lane. */
final class TcpTransport implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(TcpTransport.class);
    private static final int MAX_LOGGED_REJECTIONS = 256;

    private record LinkKey(int peer, Lane lane) {}

    private final TransportOptions options;
    private final Function<Receiver, Delivery> deliveryFactory;
    private final List<EventLoop> eventLoops = new ArrayList<>();
    private final Map<LinkKey, OutboundLink> outbound = new ConcurrentHashMap<>();
    private final Map<LinkKey, Channel> inbound = new ConcurrentHashMap<>();
    private final Set<String> loggedRejections = ConcurrentHashMap.newKeySet();
    private @Nullable EventLoopGroup group;
    private @Nullable Delivery delivery;

    TcpTransport(TransportOptions options, Function<Receiver, Delivery> deliveryFactory) {
        this.options = options;
        this.deliveryFactory = deliveryFactory;
    }

    @Override
    public synchronized void start(Receiver receiver) {
        if (group != null) {
            throw new IllegalStateException("the transport was already started");
        }
        boolean epoll = Epoll.isAvailable();
        group = new MultiThreadIoEventLoopGroup(
                Lane.values().length,
                new DefaultThreadFactory("transport-" + options.self(), true),
                epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        group.forEach(executor -> eventLoops.add((EventLoop) executor));
        Delivery started = deliveryFactory.apply(receiver);
        delivery = started;
        InetSocketAddress address = options.addresses().get(options.self());
        ChannelFuture binding = new ServerBootstrap()
                .group(getEventLoop(Lane.BULK))
                .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(16384, 65536, 262144))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline().addLast(new InboundConnection(TcpTransport.this, started));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new UncheckedIOException(
                    "cannot listen for peers on " + address + ": " + binding.cause(), new IOException(binding.cause()));
        }
        Bootstrap bootstrap = new Bootstrap()
                .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 1_000);
        for (int peer = 0; peer < options.addresses().size(); peer++) {
            for (Lane lane : Lane.values()) {
                if (peer != options.self()) {
                    OutboundLink link = new OutboundLink(options, peer, lane, bootstrap, getEventLoop(lane));
                    outbound.put(new LinkKey(peer, lane), link);
                    getEventLoop(lane).execute(link::connect);
                }
            }
        }
    }

    @Override
    public void send(int peer, Lane lane, byte[] message) {
        if (peer < 0 || peer >= options.addresses().size() || peer == options.self()) {
            throw new IllegalArgumentException("peer is " + peer + ", expected the index of another replica");
        }
        if (message.length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException(
                    "message has " + message.length + " bytes, expected at most " + MAX_MESSAGE_BYTES);
        }
        OutboundLink link = outbound.get(new LinkKey(peer, lane));
        if (link != null) {
            link.send(message);
        }
    }

    @Override
    public synchronized void close() {
        outbound.clear();
        if (group != null) {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
        if (delivery != null) {
            delivery.close();
        }
    }

    TransportOptions getOptions() {
        return options;
    }

    EventLoop getEventLoop(Lane lane) {
        return eventLoops.get(lane.ordinal());
    }

    /** Closes the previous connection of the same peer and lane, which the peer has abandoned. */
    void replaceInbound(Delivery.Source source) {
        Channel previous = inbound.put(new LinkKey(source.peer(), source.lane()), source.channel());
        if (previous != null) {
            var _ = previous.close();
        }
    }

    /** Logs each host and reason once, because a rejected peer reconnects many times a second. */
    void logRejection(Channel channel, Throwable cause) {
        String line = ((InetSocketAddress) channel.remoteAddress()).getHostString() + ": " + cause.getMessage();
        if (loggedRejections.size() < MAX_LOGGED_REJECTIONS && loggedRejections.add(line)) {
            LOG.warn("Rejected a peer connection from {}", line);
        }
    }
}
