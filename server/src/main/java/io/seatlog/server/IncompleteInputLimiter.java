package io.seatlog.server;

import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.concurrent.FastThreadLocal;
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
    private static final ServerStreamTracer NO_OP_TRACER = new ServerStreamTracer() {};
    // gRPC does not tell a tracer factory the connection of a call.
    private static final FastThreadLocal<@Nullable ConnectionUsage> READING_CONNECTION = new FastThreadLocal<>();
    // Four messages of 4 MiB, in frames of 16 KiB.
    private static final long MIN_LIMIT_BYTES = 64 << 20;

    private final long limitBytes = Math.max(MIN_LIMIT_BYTES, PlatformDependent.maxDirectMemory() / 4);
    // This object's lock guards the next three fields.
    private final Set<ConnectionUsage> evictionCandidates = new HashSet<>();
    private long candidateBytes;
    // Includes evicted connections, until their event loops have released the buffers.
    private long totalBytes;

    /** Call it before gRPC adds its handlers to {@code channel}. */
    void installHandler(Channel channel) {
        channel.pipeline().addFirst(new ConnectionUsage(channel));
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
        ConnectionUsage connection = READING_CONNECTION.get();
        // Outside a read, only a connection that is closing decodes a call.
        return connection == null ? NO_OP_TRACER : connection.createCallUsage();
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
        private boolean isCheckPending;
        private @Nullable DataFrameListener frameListener;
        // Written by the event loop, under the limiter's lock.
        private long publishedBytes;
        // Guarded by the limiter's lock.
        private boolean evicted;

        ConnectionUsage(Channel channel) {
            this.channel = channel;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            isCheckPending = true;
            READING_CONNECTION.set(this);
            context.fireChannelRead(bytes);
            READING_CONNECTION.set(null);
            checkLimit();
        }

        private void checkLimit() {
            isCheckPending = false;
            if (currentBytes > publishedBytes && publishUsage(this)) {
                evictConnections();
                // Closed connections release their buffers in a task, which runs only after all pending reads.
                channel.config().setAutoRead(false);
                channel.eventLoop().execute(() -> channel.config().setAutoRead(true));
            }
        }

        CallUsage createCallUsage() {
            if (frameListener == null) {
                // With TLS, the handler exists only after the handshake.
                frameListener =
                        DataFrameListener.installListener(channel.pipeline().get(Http2ConnectionHandler.class));
            }
            var call = new CallUsage(this::addBytes);
            frameListener.attachToNewestStream(call);
            return call;
        }

        private void addBytes(long deltaBytes) {
            currentBytes += deltaBytes;
            if (currentBytes < publishedBytes) {
                publishUsage(this);
            } else if (currentBytes > publishedBytes && !isCheckPending) {
                // An unblocked stream decodes its buffered input without a read.
                isCheckPending = true;
                channel.eventLoop().execute(this::checkLimit);
            }
        }
    }

    /** Reports each DATA frame to the usage of its call, before gRPC receives it. */
    private static final class DataFrameListener extends Http2FrameListenerDecorator {
        private final Http2Connection connection;
        private final Http2Connection.PropertyKey usageKey;

        private DataFrameListener(Http2ConnectionHandler handler) {
            super(handler.decoder().frameListener());
            connection = handler.connection();
            usageKey = connection.newKey();
        }

        static DataFrameListener installListener(Http2ConnectionHandler handler) {
            var listener = new DataFrameListener(handler);
            handler.decoder().frameListener(listener);
            return listener;
        }

        void attachToNewestStream(CallUsage call) {
            Http2Stream stream = connection.stream(connection.remote().lastStreamCreated());
            // Repeated headers of an older stream must not replace the usage of the newest one.
            if (stream != null && stream.getProperty(usageKey) == null) {
                stream.setProperty(usageKey, call);
            }
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream)
                throws Http2Exception {
            if (!data.isReadable() && !endOfStream) {
                // gRPC would queue the empty slice, and thus retain its receive buffer.
                return padding;
            }
            CallUsage call = connection.stream(streamId).getProperty(usageKey);
            if (call != null) {
                call.addFrame(data.readableBytes());
            }
            int processedBytes = super.onDataRead(context, streamId, data, padding, endOfStream);
            if (call != null && endOfStream) {
                call.recordHalfClose();
            }
            return processedBytes;
        }
    }
}
