package io.seatlog.server.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.RejectedExecutionException;

/** What the limits know about one gRPC or HTTP connection. It precedes the protocol's handlers in the pipeline. */
public final class ClientConnection extends ChannelInboundHandlerAdapter {
    private static final AttributeKey<ClientConnection> KEY = AttributeKey.valueOf(ClientConnection.class, "instance");

    public final Channel channel;
    public final MemoryBudget.Account requestMemory;
    public final MemoryBudget.Account responseMemory;

    private volatile boolean isAuthenticated;
    private volatile boolean isEvicted;
    private long outboundBufferBytes;

    private ClientConnection(Channel channel) {
        this.channel = channel;
        requestMemory = MemoryBudget.REQUESTS.createAccount(this);
        responseMemory = MemoryBudget.RESPONSES.createAccount(this);
    }

    static ClientConnection installHandler(Channel channel) {
        var connection = new ClientConnection(channel);
        channel.attr(KEY).set(connection);
        channel.pipeline().addFirst(connection);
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
            ConnectionLimiter.INSTANCE.protectConnection(this);
        }
    }

    public boolean isEvicted() {
        return isEvicted;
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
        if (isEvicted) {
            ReferenceCountUtil.release(bytes);
        } else {
            context.fireChannelRead(bytes);
            countOutboundBuffer();
        }
        closeIfEvicted();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        countOutboundBuffer();
        context.fireChannelWritabilityChanged();
    }

    /** It also holds what the libraries answer by themselves, such as HTTP/2 pings. */
    private void countOutboundBuffer() {
        long byteCount = channel.isActive() ? channel.bytesBeforeWritable() : 0;
        responseMemory.addBytes(byteCount - outboundBufferBytes);
        outboundBufferBytes = byteCount;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        requestMemory.closeAccount();
        responseMemory.closeAccount();
    }
}
