package io.seatlog.server.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What the limits know about one gRPC or HTTP connection. It precedes the protocol's handlers in the pipeline. */
public final class ClientConnection extends ChannelInboundHandlerAdapter {
    /** A client that has read nothing for this long is the first to lose what another one needs. */
    static final long STALL_TIMEOUT_MILLIS = 5000;

    // By default the kernel takes megabytes at once, which hides for seconds that a slow client reads.
    private static final long MAX_UNSENT_KERNEL_BYTES = 64 << 10;
    // States in Linux's tcp_info.
    private static final int TCP_CLOSE = 7;
    private static final int TCP_CLOSE_WAIT = 8;
    private static final AttributeKey<ClientConnection> KEY = AttributeKey.valueOf(ClientConnection.class, "instance");

    public final Channel channel;
    public final MemoryBudget.Account requestMemory;
    public final MemoryBudget.Account responseMemory;
    public final ResponseStream socketOutput = new ResponseStream(this, this::getSocketProgress, this::evictConnection);
    public final AtomicInteger callsWithoutTokenCount = new AtomicInteger();

    final boolean requiresToken;

    private final MemoryBudget.Account unauthenticatedMemory;
    private volatile boolean isAuthenticated;
    private volatile boolean isEvicted;
    private volatile @Nullable StallDetector stallDetector;
    private long outboundBufferBytes;
    private boolean hasReadBytes;

    private ClientConnection(Channel channel, boolean requiresToken) {
        this.channel = channel;
        this.requiresToken = requiresToken;
        unauthenticatedMemory = MemoryBudget.UNAUTHENTICATED.createAccount(this, null);
        MemoryBudget.Account parent = requiresToken ? unauthenticatedMemory : null;
        requestMemory = MemoryBudget.REQUESTS.createAccount(this, parent);
        responseMemory = MemoryBudget.RESPONSES.createAccount(this, parent);
    }

    static ClientConnection installHandler(Channel channel, boolean requiresToken) {
        var connection = new ClientConnection(channel, requiresToken);
        channel.attr(KEY).set(connection);
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES);
        channel.pipeline().addFirst(connection, connection.new HandshakeObserver());
        return connection;
    }

    public static ClientConnection getConnection(Channel channel) {
        return channel.attr(KEY).get();
    }

    /** Whether a request other than a health check was accepted, which takes a token if the cluster has tokens. */
    public boolean isAuthenticated() {
        return isAuthenticated;
    }

    public void markAuthenticated() {
        if (!isAuthenticated) {
            isAuthenticated = true;
            unauthenticatedMemory.closeAccount();
            ConnectionLimiter.INSTANCE.protectConnection(this);
        }
    }

    /** Whether any budget that counts this connection is above its limit. */
    public boolean isBudgetExceeded() {
        return MemoryBudget.REQUESTS.isExceeded()
                || MemoryBudget.RESPONSES.isExceeded()
                || (requiresToken && !isAuthenticated && MemoryBudget.UNAUTHENTICATED.isExceeded());
    }

    public boolean isEvicted() {
        return isEvicted;
    }

    /** See {@link ResponseStream#progress}. */
    public long getSocketProgress() {
        ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
        return buffer == null || buffer.isEmpty()
                ? ResponseStream.DRAINED
                : ((long) System.identityHashCode(buffer.current()) << Integer.SIZE) + buffer.currentProgress();
    }

    boolean isStalled() {
        StallDetector detector = stallDetector;
        return detector != null && detector.getStallMillis() >= STALL_TIMEOUT_MILLIS;
    }

    private void setStallDetector(@Nullable StallDetector detector) {
        StallDetector previous = stallDetector;
        if (previous != null) {
            previous.stopSampling();
        }
        stallDetector = detector;
    }

    /** Discards further input, and closes the connection in a task, since the caller may be a decoder. Thread-safe. */
    void evictConnection() {
        isEvicted = true;
        if (channel.isRegistered()) {
            try {
                channel.eventLoop().execute(this::closeIfEvicted);
            } catch (RejectedExecutionException _) {
                // A stopped event loop has closed its connections.
            }
        }
    }

    /** Bypasses the pipeline's handlers, because HTTP/2 would wait for the blocked streams to finish. */
    private void closeIfEvicted() {
        if (isEvicted && channel.isOpen()) {
            var _ = channel.pipeline().firstContext().close();
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.fireChannelActive();
        closeIfEvicted();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        // A handshake takes milliseconds. Those whose client has timed out would make all later ones time out too.
        if (!hasReadBytes && requiresToken && isClosedByPeer()) {
            isEvicted = true;
        }
        hasReadBytes = true;
        if (isEvicted) {
            ReferenceCountUtil.release(bytes);
        } else {
            ReadTurn.getCurrentTurn().recordRead(context.executor());
            context.fireChannelRead(bytes);
            countOutboundBuffer();
        }
        closeIfEvicted();
    }

    /** Netty reports that only after the preceding bytes. */
    private boolean isClosedByPeer() {
        if (!(channel instanceof EpollSocketChannel socket)) {
            return false;
        }
        int state = socket.tcpInfo().state();
        return state == TCP_CLOSE || state == TCP_CLOSE_WAIT;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        countOutboundBuffer();
        setStallDetector(channel.isActive() && !channel.isWritable() ? new StallDetector(socketOutput) : null);
        context.fireChannelWritabilityChanged();
    }

    /** It also holds what the libraries answer by themselves, such as HTTP/2 pings. */
    private void countOutboundBuffer() {
        // Once the output is shut down there is no buffer, and the channel itself would report Long.MAX_VALUE.
        ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
        long byteCount = buffer != null && channel.isActive() ? buffer.bytesBeforeWritable() : 0;
        responseMemory.addBytes(byteCount - outboundBufferBytes);
        outboundBufferBytes = byteCount;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        unauthenticatedMemory.closeAccount();
        requestMemory.closeAccount();
        responseMemory.closeAccount();
        setStallDetector(null);
    }

    /** With TLS, the first bytes that the server writes answer a complete ClientHello. */
    private final class HandshakeObserver extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            if (message instanceof ByteBuf bytes && bytes.isReadable()) {
                context.pipeline().remove(this);
                ConnectionLimiter.INSTANCE.recordHandshakeStart(ClientConnection.this);
            }
            var _ = context.write(message, promise);
        }
    }
}
