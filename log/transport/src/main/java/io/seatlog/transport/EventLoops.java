package io.seatlog.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.seatlog.transport.Transport.Lane;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One thread for each lane and one for incoming datagrams, on epoll where it is available and otherwise on NIO. */
final class EventLoops implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
    private static final RawUnixChannelOption TCP_CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", /* level= */ 6, /* optname= */ 13, /* length= */ 16);

    private final boolean usesEpoll = Epoll.isAvailable();
    private final EventLoopGroup group;
    private final List<EventLoop> loops = new ArrayList<>();

    EventLoops(String threadName) {
        group = new MultiThreadIoEventLoopGroup(
                Lane.values().length + 1,
                new DefaultThreadFactory(threadName, true),
                usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        group.forEach(executor -> loops.add((EventLoop) executor));
    }

    EventLoop getLaneLoop(Lane lane) {
        return loops.get(lane.ordinal());
    }

    EventLoop getDatagramLoop() {
        return loops.getLast();
    }

    /** Handshakes run on the BULK thread, where they do not delay consensus. */
    ServerBootstrap createTcpServer() {
        return new ServerBootstrap()
                .group(getLaneLoop(Lane.BULK))
                .channel(usesEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true);
    }

    Bootstrap createTcpClient(EventLoop loop) {
        return new Bootstrap()
                .group(loop)
                .channel(usesEpoll ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
    }

    /** Returns false if the kernel lacks BBR or does not allow it for this process. */
    boolean trySelectBbr(Channel tcpChannel) {
        ByteBuffer name =
                ByteBuffer.allocateDirect(TCP_CONGESTION.length()).put(0, "bbr".getBytes(StandardCharsets.US_ASCII));
        try {
            return usesEpoll && tcpChannel.config().setOption(TCP_CONGESTION, name);
        } catch (ChannelException e) {
            return false;
        }
    }

    Bootstrap createUdpSocket(EventLoop loop, Network network) {
        ChannelFactory<Channel> factory = () -> {
            Channel socket = usesEpoll ? new EpollDatagramChannel() : new NioDatagramChannel();
            network.addUdpSocket(socket);
            return socket;
        };
        Bootstrap bootstrap = new Bootstrap().group(loop).channelFactory(factory);
        // The option makes one system call receive many datagrams.
        return usesEpoll ? bootstrap.option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, 2048) : bootstrap;
    }

    /** Runs the writes that are already scheduled, then closes all channels. */
    @Override
    public void close() {
        boolean mayBlock = loops.stream().noneMatch(EventLoop::inEventLoop);
        if (mayBlock && !group.isShuttingDown()) {
            loops.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
        }
        Future<?> termination = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        if (mayBlock) {
            termination.awaitUninterruptibly();
        }
    }
}
