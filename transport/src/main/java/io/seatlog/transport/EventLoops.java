package io.seatlog.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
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
import io.netty.util.concurrent.DefaultThreadFactory;
import io.seatlog.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One thread for each lane and one for incoming datagrams, on epoll where it is available and otherwise on NIO. */
final class EventLoops implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    private static final io.netty.channel.unix.RawUnixChannelOption TCP_CONGESTION = new io.netty.channel.unix.RawUnixChannelOption("TCP_CONGESTION", 6, 13, 16);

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
                .option(TCP_CONGESTION, System.getProperty("tcpCongestion") == null ? null : java.nio.ByteBuffer.allocateDirect(16).put(0, System.getProperty("tcpCongestion").getBytes(java.nio.charset.StandardCharsets.US_ASCII)))
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
    }

    Bootstrap createUdpSocket(EventLoop loop) {
        Bootstrap bootstrap = new Bootstrap().group(loop);
        // The option makes one system call receive many datagrams.
        return usesEpoll
                ? bootstrap
                        .channel(EpollDatagramChannel.class)
                        .option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, 2048)
                : bootstrap.channel(NioDatagramChannel.class);
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
