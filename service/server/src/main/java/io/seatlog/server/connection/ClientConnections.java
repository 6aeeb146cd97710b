package io.seatlog.server.connection;

import com.google.common.util.concurrent.RateLimiter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.SocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections of one listening socket. It applies the {@link ConnectionLimiter}, and bounds
 * the number of slow readers: command streams whose client reads no results, and which can each buffer a flow control window. Thread-safe.
 */
public final class ClientConnections {
    public static final int MAX_SLOW_READERS = 32;
    private static final long SLOW_READER_GRACE_MILLIS = 1000;
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnections.class);

    private final RateLimiter warningLimiter = RateLimiter.create(1);
    private final Map<SocketAddress, Channel> channels = new ConcurrentHashMap<>();
    private final Map<ResponseStream, StallDetector> slowReaders = new ConcurrentHashMap<>();

    private final boolean requiresToken;

    public ClientConnections(boolean requiresToken) {
        this.requiresToken = requiresToken;
    }

    /** Returns a listening channel that registers what it accepts here, and closes what exceeds the limit. */
    public ServerChannel createServerChannel() {
        return createServerChannel(_ -> {});
    }

    /** @param initializer runs for each accepted connection, before the server adds its handlers */
    public ServerChannel createServerChannel(Consumer<ClientConnection> initializer) {
        ServerChannel serverChannel =
                Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        serverChannel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                var channel = (Channel) accepted;
                SocketAddress address = channel.remoteAddress();
                if (address == null) {
                    channel.unsafe().closeForcibly();
                    return;
                }
                ClientConnection connection = ClientConnection.installHandler(channel, requiresToken);
                ClientConnection excess = ConnectionLimiter.INSTANCE.addConnection(connection);
                if (connection.equals(excess)) {
                    channel.unsafe().closeForcibly();
                    return;
                }
                if (excess != null) {
                    // The descriptor stays open until its event loop, which may be busy, has closed it.
                    serverChannel.config().setAutoRead(false);
                    excess.channel
                            .closeFuture()
                            .addListener(_ -> context.executor()
                                    .execute(() -> serverChannel.config().setAutoRead(true)));
                    excess.evictConnection();
                }
                initializer.accept(connection);
                channels.put(address, channel);
                channel.closeFuture().addListener(_ -> {
                    channels.remove(address, channel);
                    ConnectionLimiter.INSTANCE.removeConnection(connection);
                });
                context.fireChannelRead(channel);
            }
        });
        return serverChannel;
    }

    public @Nullable Channel findChannel(@Nullable SocketAddress remoteAddress) {
        return remoteAddress == null ? null : channels.get(remoteAddress);
    }

    /** Returns the connections that have an event loop already. */
    public List<Channel> getChannels() {
        return channels.values().stream().filter(Channel::isRegistered).toList();
    }

    public void awaitClosure(long deadlineNanos) {
        for (Channel channel : getChannels()) {
            channel.closeFuture().awaitUninterruptibly(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    /** Keeps the earlier start time if {@code reader} is registered already. */
    public void addSlowReader(ResponseStream reader) {
        slowReaders.computeIfAbsent(reader, StallDetector::new);
    }

    public void removeSlowReader(ResponseStream reader) {
        StallDetector detector = slowReaders.remove(reader);
        if (detector != null) {
            detector.stopSampling();
        }
    }

    /** Ends the streams of the longest-stalled readers until at most {@link #MAX_SLOW_READERS} remain. */
    public void evictSlowReaders() {
        slowReaders.values().stream()
                .map(detector -> Map.entry(detector.stream, detector.getStallMillis()))
                .filter(stall -> stall.getValue() >= SLOW_READER_GRACE_MILLIS)
                .sorted(Map.Entry.comparingByValue())
                .skip(MAX_SLOW_READERS)
                .forEach(stall -> evictSlowReader(stall.getKey()));
    }

    private void evictSlowReader(ResponseStream reader) {
        if (warningLimiter.tryAcquire()) {
            LOGGER.warn(
                    "More than {} command streams read no results; ending one from {}",
                    MAX_SLOW_READERS,
                    reader.connection().channel.remoteAddress());
        }
        reader.abortStream();
    }
}
