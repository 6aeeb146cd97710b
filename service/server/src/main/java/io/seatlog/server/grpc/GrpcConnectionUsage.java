package io.seatlog.server.grpc;

import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.health.v1.HealthGrpc;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufHolder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.FastThreadLocal;
import io.seatlog.server.connection.ClientConnection;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.connection.MemoryBudget;
import io.seatlog.server.connection.ResponseStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports the streams, the input and the unsent output of a gRPC connection to its {@link MemoryBudget} accounts. Flow
 * control bounds none of them in total. See journal/incomplete-input.md. Confined to the connection's event loop.
 */
public final class GrpcConnectionUsage extends ChannelDuplexHandler {
    /** What the replica advertises. A client lets further calls wait. */
    public static final int MAX_CALLS_PER_CONNECTION = 32_768;

    // The heap objects of an HTTP/2 stream, of its gRPC call, and of a queued write.
    private static final long STREAM_BYTES = 512;
    private static final long CALL_BYTES = 1536;
    private static final long WRITE_BYTES = 256;
    // gRPC repeats these headers in its errors, and HPACK lets a client repeat a long value in one byte.
    private static final List<AsciiString> ECHOED_HEADERS = Stream.of(
                    ":path", ":method", "content-type", "grpc-encoding", "grpc-timeout")
            .map(AsciiString::of)
            .toList();
    private static final int MAX_ECHOED_HEADER_BYTES = 256;
    private static final ServerStreamTracer NO_OP_TRACER = new ServerStreamTracer() {};
    // gRPC does not tell a tracer factory the connection of a call.
    private static final FastThreadLocal<@Nullable GrpcConnectionUsage> READING_CONNECTION = new FastThreadLocal<>();

    private final ClientConnection connection;
    private final Channel channel;
    private final UnaryShedder.Options shedderOptions;
    private final Queue<Object> pendingReads = new ArrayDeque<>(1);
    private @Nullable DataFrameListener frameListener;
    // Responses that gRPC passes to the pipeline only after the pending reads.
    private long queuedResponseBytes;

    private GrpcConnectionUsage(ClientConnection connection, UnaryShedder.Options shedderOptions) {
        this.shedderOptions = shedderOptions;
        this.connection = connection;
        channel = connection.channel;
    }

    /**
     * Returns an initializer that must run before gRPC adds its handlers to a connection.
     *
     * @param onRefusal runs for each call that is refused before it reaches gRPC
     */
    public static Consumer<ClientConnection> createInitializer(
            List<GrpcService> services, @Nullable ClientSecurity security, Runnable onRefusal) {
        var options = new UnaryShedder.Options(UnaryShedder.listUnaryPaths(services), security, onRefusal);
        return connection -> connection.channel.pipeline().addLast(new GrpcConnectionUsage(connection, options));
    }

    public static ServerStreamTracer.Factory createTracerFactory(@Nullable ClientSecurity security) {
        return new ServerStreamTracer.Factory() {
            @Override
            public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
                GrpcConnectionUsage usage = READING_CONNECTION.get();
                // Outside a read, only a connection that is closing decodes a call.
                if (usage == null) {
                    return NO_OP_TRACER;
                }
                if (!usage.connection.isAuthenticated()
                        && !methodName.startsWith(HealthGrpc.SERVICE_NAME)
                        && (security == null
                                || !security.authenticateBearer(headers.get(ClientSecurity.AUTHORIZATION))
                                        .isAnonymous())) {
                    usage.connection.markAuthenticated();
                }
                return usage.createCallUsage(methodName);
            }
        };
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        pendingReads.add(bytes);
        if (pendingReads.size() == 1) {
            decodePendingReads(context);
        }
    }

    /** Evicted connections release their buffers in tasks, which run only after all reads. Decoding waits for that. */
    private void decodePendingReads(ChannelHandlerContext context) {
        while (!pendingReads.isEmpty()) {
            if (connection.isEvicted() || !channel.isActive()) {
                ReferenceCountUtil.release(pendingReads.remove());
            } else if (connection.isBudgetExceeded()) {
                channel.config().setAutoRead(false);
                var _ = channel.eventLoop().schedule(() -> resumeReading(context), 1, TimeUnit.MILLISECONDS);
                return;
            } else {
                READING_CONNECTION.set(this);
                context.fireChannelRead(pendingReads.remove());
                READING_CONNECTION.set(null);
            }
        }
    }

    private void resumeReading(ChannelHandlerContext context) {
        decodePendingReads(context);
        if (pendingReads.isEmpty() && channel.isActive()) {
            channel.config().setAutoRead(true);
            context.fireChannelReadComplete();
        }
    }

    /** Netty's decoders request a read themselves while autoRead is off. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (pendingReads.isEmpty()) {
            context.read();
        }
    }

    /** The HTTP/2 handler flushes its settings before it decodes the first frame. */
    @Override
    public void flush(ChannelHandlerContext context) {
        installListeners();
        context.flush();
    }

    private void installListeners() {
        // With TLS, the handler exists only after the handshake.
        Http2ConnectionHandler handler =
                frameListener == null ? channel.pipeline().get(Http2ConnectionHandler.class) : null;
        if (handler == null) {
            return;
        }
        var listener = new DataFrameListener(handler);
        frameListener = listener;
        handler.decoder().frameListener(frameListener);
        handler.decoder().frameListener(new UnaryShedder(handler, connection, shedderOptions));
        channel.pipeline().addLast(new WriteCounter());
        // A stream with invalid headers has no call, and stays open until the client reads the error.
        handler.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamActive(Http2Stream stream) {
                connection.requestMemory.addBytes(STREAM_BYTES);
            }

            @Override
            public void onStreamClosed(Http2Stream stream) {
                connection.requestMemory.addBytes(-STREAM_BYTES - (listener.hasCall(stream) ? CALL_BYTES : 0));
            }
        });
    }

    private CallUsage createCallUsage(String methodName) {
        return Objects.requireNonNull(frameListener).createUsageOfNewestStream(methodName);
    }

    private void addQueuedResponse(long byteCount) {
        // A service that responds from another thread does not delay the queue.
        if (channel.eventLoop().inEventLoop()) {
            queuedResponseBytes += byteCount;
            connection.responseMemory.addBytes(byteCount);
        }
    }

    /** Counts each write of any service until the socket has taken it. */
    private final class WriteCounter extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            long byteCount = WRITE_BYTES
                    + (message instanceof ByteBufHolder frame ? frame.content().capacity() : 0);
            connection.responseMemory.addBytes(byteCount - queuedResponseBytes);
            queuedResponseBytes = 0;
            context.write(message, promise.unvoid()).addListener(_ -> connection.responseMemory.addBytes(-byteCount));
        }
    }

    /** Passes each DATA frame through the usage of its call, before gRPC receives it. */
    private final class DataFrameListener extends Http2FrameListenerDecorator {
        private final Http2ConnectionHandler handler;
        private final Http2Connection streams;
        private final Http2Connection.PropertyKey usageKey;
        private final Http2Connection.PropertyKey windowUpdateCountKey;

        DataFrameListener(Http2ConnectionHandler handler) {
            super(handler.decoder().frameListener());
            this.handler = handler;
            streams = handler.connection();
            usageKey = streams.newKey();
            windowUpdateCountKey = streams.newKey();
        }

        CallUsage createUsageOfNewestStream(String methodName) {
            Http2Stream stream = streams.stream(streams.remote().lastStreamCreated());
            ResponseStream responses = stream == null
                    ? connection.socketOutput
                    : new ResponseStream(connection, () -> getProgress(stream), () -> resetStream(stream));
            var call = new CallUsage(methodName, responses, GrpcConnectionUsage.this::addQueuedResponse);
            // Repeated headers of an older stream must not replace the usage of the newest one.
            if (stream != null && !hasCall(stream)) {
                stream.setProperty(usageKey, call);
                connection.requestMemory.addBytes(CALL_BYTES);
            }
            return call;
        }

        boolean hasCall(Http2Stream stream) {
            return stream.getProperty(usageKey) != null;
        }

        /** Cancels the call and discards its unsent output. A status would wait behind that output. */
        private void resetStream(Http2Stream stream) {
            ChannelHandlerContext context = channel.pipeline().context(handler);
            if (context == null || stream.state() == Http2Stream.State.CLOSED) {
                return;
            }
            try {
                // gRPC notices only the client's resets.
                super.onRstStreamRead(context, stream.id(), Http2Error.CANCEL.code());
            } catch (Http2Exception exception) {
                handler.onError(context, false, exception);
            }
            var _ = handler.resetStream(context, stream.id(), Http2Error.CANCEL.code(), context.newPromise());
            stream.close();
            channel.flush();
        }

        /** Observes what the output of {@code stream} waits for: its window, the connection's window or the socket. */
        private long getProgress(Http2Stream stream) {
            Http2RemoteFlowController flowController = streams.remote().flowController();
            if (stream.state() != Http2Stream.State.CLOSED && flowController.hasFlowControlled(stream)) {
                for (Http2Stream level : List.of(stream, streams.connectionStream())) {
                    if (flowController.windowSize(level) <= 0) {
                        return ((long) level.id() << Integer.SIZE) + getWindowUpdateCount(level);
                    }
                }
            }
            return connection.getSocketProgress();
        }

        private int getWindowUpdateCount(Http2Stream stream) {
            return Objects.requireNonNullElse(stream.<Integer>getProperty(windowUpdateCountKey), 0);
        }

        /**
         * Netty has just begun to enforce the advertised limit, and would end the connection at the DATA frame of a stream
         * beyond it. A client can replace each of its streams before that has closed here.
         */
        @Override
        public void onSettingsAckRead(ChannelHandlerContext context) throws Http2Exception {
            streams.remote().maxActiveStreams(2 * MAX_CALLS_PER_CONNECTION);
            super.onSettingsAckRead(context);
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment)
                throws Http2Exception {
            Http2Stream stream = streams.stream(streamId);
            if (stream != null) {
                stream.setProperty(windowUpdateCountKey, getWindowUpdateCount(stream) + 1);
            }
            super.onWindowUpdateRead(context, streamId, increment);
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int streamDependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean endOfStream)
                throws Http2Exception {
            for (AsciiString name : ECHOED_HEADERS) {
                for (CharSequence value : headers.getAll(name)) {
                    if (value.length() > MAX_ECHOED_HEADER_BYTES) {
                        throw Http2Exception.streamError(streamId, Http2Error.PROTOCOL_ERROR, "%s is too long", name);
                    }
                }
            }
            super.onHeadersRead(context, streamId, headers, streamDependency, weight, exclusive, padding, endOfStream);
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream)
                throws Http2Exception {
            // gRPC would queue an empty slice, and thus retain its receive buffer.
            if (connection.isEvicted() || (!data.isReadable() && !endOfStream)) {
                return data.readableBytes() + padding;
            }
            CallUsage call = streams.stream(streamId).getProperty(usageKey);
            if (call == null) {
                return super.onDataRead(context, streamId, data, padding, endOfStream);
            }
            if (call.rejectOversizedMessage()) {
                return data.readableBytes() + padding;
            }
            ByteBuf frame = call.copyFrame(data);
            try {
                return super.onDataRead(context, streamId, frame, padding, endOfStream);
            } finally {
                frame.release();
                if (endOfStream) {
                    call.recordHalfClose();
                }
            }
        }
    }
}
