package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.util.concurrent.Future;
import io.seatlog.transport.Transport.Lane;
import java.net.InetSocketAddress;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One lane to one peer: queues frames, writes them to the current connection, and replaces a closed connection. */
final class OutboundLink {
    private static final Logger LOG = LoggerFactory.getLogger(OutboundLink.class);
    private static final long MIN_RECONNECT_MILLIS = 50;
    private static final long MAX_RECONNECT_MILLIS = 1_000;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(32 << 10, 256 << 10);

    private final Endpoint endpoint;
    private final LinkKey key;
    private final EventLoop eventLoop;
    private final SendQueue queue;
    private final long maxAgeNanos;
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private @Nullable Channel established;
    private long reconnectMillis = MIN_RECONNECT_MILLIS;

    /** Replaced for each connection, so that every outage logs its causes. */
    private FailureLog outageLog = new FailureLog();

    OutboundLink(Endpoint endpoint, LinkKey key) {
        this.endpoint = endpoint;
        this.key = key;
        eventLoop = endpoint.loops().getLaneLoop(key.lane());
        queue = new SendQueue(key.lane() == Lane.BULK ? 80 << 20 : 32 << 20);
        maxAgeNanos = TimeUnit.SECONDS.toNanos(key.lane() == Lane.BULK ? 5 : 1);
    }

    void send(byte[] message) {
        queue.addFrame(new Frame(System.nanoTime(), message));
        scheduleDrain();
    }

    void scheduleDrain() {
        if (drainScheduled.compareAndSet(false, true)) {
            runOnEventLoop(this::drainQueue);
        }
    }

    /** Connects to the peer's last known address. If that fails, a later attempt uses the result of this lookup. */
    void connectPeer() {
        endpoint.peerAddresses().startLookup(key.peer());
        InetSocketAddress address = endpoint.peerAddresses().findAddress(key.peer());
        runOnEventLoop(address == null ? () -> onClosed(System.nanoTime(), false) : () -> connectAddress(address));
    }

    void onEstablished(Channel channel) {
        established = channel;
        outageLog = new FailureLog();
        drainQueue();
    }

    private void connectAddress(InetSocketAddress address) {
        long startNanos = System.nanoTime();
        OutboundConnection connection = new OutboundConnection(endpoint, key, address, this);
        endpoint.loops()
                .createTcpClient(eventLoop)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
                .handler(connection)
                .connect(address)
                .addListener((ChannelFutureListener) attempt -> {
                    if (attempt.isSuccess()) {
                        attempt.channel().closeFuture().addListener(_ -> {
                            logUnreachable(address, connection.describeClose());
                            onClosed(startNanos, connection.isRejected());
                        });
                    } else {
                        logUnreachable(address, attempt.cause().toString());
                        onClosed(startNanos, false);
                    }
                });
    }

    private void logUnreachable(InetSocketAddress address, String reason) {
        // The other lane would repeat each line.
        if (key.lane() == Lane.CONSENSUS && !eventLoop.isShuttingDown()) {
            outageLog.logOnce("Cannot reach replica " + key.peer() + " at " + address + ": " + reason);
        }
    }

    private void onClosed(long startNanos, boolean isRejected) {
        if (eventLoop.isShuttingDown()) {
            return;
        }
        if (established != null) {
            LOG.info("Lost the {} connection to replica {}", key.lane(), key.peer());
        }
        established = null;
        queue.dropFramesBefore(startNanos);
        // A refused TCP connection is cheap to retry, but a rejected TLS handshake is not.
        reconnectMillis = isRejected ? Math.min(2 * reconnectMillis, MAX_RECONNECT_MILLIS) : MIN_RECONNECT_MILLIS;
        scheduleConnect(reconnectMillis);
    }

    private void scheduleConnect(long delayMillis) {
        var _ = eventLoop.schedule(this::connectPeer, delayMillis, TimeUnit.MILLISECONDS);
    }

    private void runOnEventLoop(Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException e) {
            LOG.debug("The transport is closed", e);
        }
    }

    private static void reportWriteFailure(Future<? super Void> write) {
        Channel channel = ((ChannelFuture) write).channel();
        if (!write.isSuccess() && channel.isActive()) {
            channel.pipeline().fireExceptionCaught(write.cause());
        }
    }

    private void drainQueue() {
        drainScheduled.set(false);
        queue.dropFramesBefore(System.nanoTime() - maxAgeNanos);
        Channel channel = established;
        if (channel == null) {
            return;
        }
        try {
            Frame frame;
            while (channel.isWritable() && (frame = queue.pollFrame()) != null) {
                ByteBuf output = channel.alloc().directBuffer(Frame.HEADER_BYTES + frame.message().length);
                channel.write(frame.encode(output)).addListener(OutboundLink::reportWriteFailure);
            }
            channel.flush();
        } catch (OutOfMemoryError e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }
}
