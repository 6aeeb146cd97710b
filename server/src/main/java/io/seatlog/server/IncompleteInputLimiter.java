package io.seatlog.server;

import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import io.netty.util.internal.PlatformDependent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the memory of gRPC requests that have only partly arrived. Above the limit, it closes the connections
 * that hold the most. Flow control is no such bound, because gRPC returns the window for the bytes of an incomplete
 * message. See journal/incomplete-input.md. Thread-safe.
 */
final class IncompleteInputLimiter extends ServerStreamTracer.Factory {
    private static final Logger LOGGER = LoggerFactory.getLogger(IncompleteInputLimiter.class);
    private static final AttributeKey<ConnectionUsage> USAGE_KEY = AttributeKey.valueOf(ConnectionUsage.class, "usage");
    // A fragment of any size is a slice that retains its whole receive buffer.
    private static final long MIN_FRAGMENT_BYTES = 64 << 10;
    // Four messages of 4 MiB, in frames of 16 KiB.
    private static final long MIN_LIMIT_BYTES = 64 << 20;
    // Every valid command is smaller.
    private static final long MAX_UNCOUNTED_REQUEST_BYTES = 1 << 10;

    private final long limitBytes = Math.max(MIN_LIMIT_BYTES, PlatformDependent.maxDirectMemory() / 4);
    private final ClientConnections connections;
    // This object's lock guards the next three fields.
    private final Set<ConnectionUsage> evictionCandidates = new HashSet<>();
    private long candidateBytes;
    // Includes evicted connections, until their event loops have released the buffers.
    private long totalBytes;

    IncompleteInputLimiter(ClientConnections connections) {
        this.connections = connections;
    }

    /** Call it before gRPC adds its handlers to {@code channel}. */
    void installHandler(Channel channel) {
        var usage = new ConnectionUsage(channel);
        channel.attr(USAGE_KEY).set(usage);
        channel.pipeline().addFirst(usage);
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
        return new CallUsage();
    }

    /** Adds the change of {@code usage} to the totals, and returns whether {@code totalBytes} exceeds the limit. */
    private synchronized boolean publishUsage(ConnectionUsage usage) {
        long deltaBytes = usage.currentBytes - usage.publishedBytes;
        usage.publishedBytes = usage.currentBytes;
        totalBytes += deltaBytes;
        if (!usage.evicted) {
            candidateBytes += deltaBytes;
            if (usage.publishedBytes > 0) {
                evictionCandidates.add(usage);
            } else {
                evictionCandidates.remove(usage);
            }
        }
        return totalBytes > limitBytes;
    }

    private void evictConnections() {
        List<Channel> channels = selectEvictions();
        if (!channels.isEmpty()) {
            LOGGER.warn(
                    "Incomplete gRPC requests exceed the limit of {} MiB; closing {} connection(s), the largest from {}",
                    limitBytes >> 20,
                    channels.size(),
                    channels.getFirst().remoteAddress());
            channels.forEach(ClientConnections::abortConnection);
        }
    }

    /** Frees a quarter of the limit, so that the candidates are not sorted again on the next read. */
    private synchronized List<Channel> selectEvictions() {
        List<Channel> channels = new ArrayList<>();
        if (candidateBytes > limitBytes) {
            List<ConnectionUsage> candidates = new ArrayList<>(evictionCandidates);
            candidates.sort(Comparator.comparingLong(usage -> usage.publishedBytes));
            while (candidateBytes > limitBytes / 4 * 3) {
                ConnectionUsage largest = candidates.removeLast();
                largest.evicted = true;
                evictionCandidates.remove(largest);
                candidateBytes -= largest.publishedBytes;
                channels.add(largest.channel);
            }
        }
        return channels;
    }

    /** Publishes an increase only after a read, so that a message that arrives in one read takes no lock. */
    private final class ConnectionUsage extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        // Confined to the event loop.
        private long currentBytes;
        // Written by the event loop, under the limiter's lock.
        private long publishedBytes;
        // Guarded by the limiter's lock.
        private boolean evicted;

        ConnectionUsage(Channel channel) {
            this.channel = channel;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            context.fireChannelRead(bytes);
            if (currentBytes > publishedBytes && publishUsage(this)) {
                evictConnections();
                // Closed connections release their buffers in a task, which runs only after all pending reads.
                channel.config().setAutoRead(false);
                channel.eventLoop().execute(() -> channel.config().setAutoRead(true));
            }
        }

        void addBytes(long deltaBytes) {
            currentBytes += deltaBytes;
            if (currentBytes < publishedBytes) {
                publishUsage(this);
            }
        }
    }

    /** The current message of one call. gRPC calls these methods on the connection's event loop. */
    private final class CallUsage extends ServerStreamTracer {
        private @Nullable ConnectionUsage connection;
        private boolean clientSendsOneMessage;
        private long messageBytes;

        @Override
        public void serverCallStarted(ServerCallInfo<?, ?> call) {
            Channel channel = connections.findChannel(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
            connection = channel == null ? null : channel.attr(USAGE_KEY).get();
            clientSendsOneMessage = call.getMethodDescriptor().getType().clientSendsOneMessage();
        }

        @Override
        public void inboundWireSize(long fragmentBytes) {
            addBytes(Math.max(fragmentBytes, MIN_FRAGMENT_BYTES));
        }

        @Override
        public void inboundMessageRead(int sequence, long wireBytes, long uncompressedBytes) {
            // gRPC keeps the parsed request of such a call on the heap until the client half-closes.
            boolean isRetained = clientSendsOneMessage && wireBytes > MAX_UNCOUNTED_REQUEST_BYTES;
            addBytes((isRetained ? wireBytes : 0) - messageBytes);
        }

        @Override
        public void streamClosed(Status status) {
            addBytes(-messageBytes);
            connection = null;
        }

        private void addBytes(long deltaBytes) {
            if (connection != null) {
                messageBytes += deltaBytes;
                connection.addBytes(deltaBytes);
            }
        }
    }
}
