package io.seatlog.server.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one listening socket. It applies the {@link ConnectionLimiter}, and bounds
 * the number of slow readers: streams or connections whose responses wait for the client to read. Thread-safe.
 */
public final class ClientConnections {
    public static final int MAX_SLOW_READERS = 32;
    // A healthy client drains a burst of results well within this time.
    private static final long SLOW_READER_GRACE_NANOS = Duration.ofSeconds(1).toNanos();

    private record SlowReader(Channel channel, long sinceNanos) {}

    private final Map<SocketAddress, Channel> channels = new ConcurrentHashMap<>();
    private final Map<Object, SlowReader> slowReaders = new ConcurrentHashMap<>();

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
                ClientConnection connection = ClientConnection.installHandler(channel);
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
    public void addSlowReader(Object reader, Channel channel) {
        slowReaders.computeIfAbsent(reader, _ -> new SlowReader(channel, System.nanoTime()));
    }

    public void removeSlowReader(Object reader) {
        slowReaders.remove(reader);
    }

    /** Closes the connections of the longest-blocked readers until at most {@link #MAX_SLOW_READERS} remain. */
    public void evictSlowReaders() {
        long nowNanos = System.nanoTime();
        slowReaders.values().stream()
                .filter(reader -> nowNanos - reader.sinceNanos() > SLOW_READER_GRACE_NANOS)
                .sorted(Comparator.comparingLong(reader -> nowNanos - reader.sinceNanos()))
                .skip(MAX_SLOW_READERS)
                .forEach(reader ->
                        ClientConnection.getConnection(reader.channel()).evictConnection());
    }
}
