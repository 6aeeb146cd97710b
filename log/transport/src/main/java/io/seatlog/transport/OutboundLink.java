package io.seatlog.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.seatlog.transport.Transport.Lane;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One lane to one peer: queues messages for the current connection, and replaces a closed or silent one. A silent
 * datagram stream stays in use until its replacement is ready, because after a cut or a pause it resumes at once.
 * While TCP times out, the link also tries a tunnel, which needs only the direction towards the peer.
 */
final class OutboundLink implements OutboundConnection.Owner {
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
    private volatile @Nullable OutboundConnection established;
    private @Nullable OutboundConnection connecting;

    /** The open tunnel, which may be established. */
    private @Nullable OutboundConnection tunnel;

    private volatile boolean isClosed;

    /** An attempt is running or scheduled. */
    private boolean isReconnecting = true;

    private long reconnectMillis = MIN_RECONNECT_MILLIS;

    /** Replaced for each connection, so that every outage logs its causes. */
    private FailureLog outageLog = new FailureLog();

    OutboundLink(Endpoint endpoint, LinkKey key, SendQueueBudget budget) {
        this.endpoint = endpoint;
        this.key = key;
        eventLoop = endpoint.loops().getLinkLoop(key);
        queue = new SendQueue(key.lane() == Lane.BULK ? 80 << 20 : 32 << 20, budget);
        maxAgeNanos = TimeUnit.SECONDS.toNanos(key.lane() == Lane.BULK ? 5 : 1);
    }

    void send(byte[] message) {
        queue.addFrame(new Frame(System.nanoTime(), message));
        if (drainScheduled.compareAndSet(false, true)) {
            runOnEventLoop(this::drainQueue);
        }
    }

    /** Connects to the peer's last known address. If that fails, a later attempt uses the result of this lookup. */
    void connectPeer() {
        // The handshakes with a removed replica's address never end, so they stay off the consensus thread.
        if (isClosed || (key.lane() == Lane.CONSENSUS && isPeerRemoved())) {
            return;
        }
        endpoint.peerAddresses().startLookup(key.peer());
        InetSocketAddress address = endpoint.peerAddresses().findAddress(key.peer());
        runOnEventLoop(() -> {
            if (isHealthy() || isClosed) {
                isReconnecting = false;
            } else if (address == null) {
                scheduleConnect(System.nanoTime(), false);
            } else {
                connectAddress(address);
            }
        });
    }

    /** Thread-safe. The caller must not send afterwards. */
    void closeLink() {
        isClosed = true;
        runOnEventLoop(() -> {
            queue.dropFramesBefore(System.nanoTime());
            Stream.of(connecting, tunnel, established)
                    .filter(Objects::nonNull)
                    .forEach(OutboundConnection::closeConnection);
        });
    }

    @Override
    public byte @Nullable [] pollMessage() {
        queue.dropFramesBefore(System.nanoTime() - maxAgeNanos);
        Frame frame = queue.pollFrame();
        return frame == null ? null : frame.message();
    }

    @Override
    public void onEstablished(OutboundConnection connection) {
        OutboundConnection replaced = established;
        established = connection;
        if (!connection.isTunneled()) {
            connecting = null;
            isReconnecting = false;
            outageLog = new FailureLog();
            closeTunnel();
        }
        if (replaced != null) {
            replaced.closeConnection();
        }
        if (isClosed) {
            connection.closeConnection();
        } else {
            connection.sendMessages();
        }
    }

    @Override
    public void onSilenceChanged(OutboundConnection connection) {
        if (isHealthy()) {
            outageLog = new FailureLog();
            if (connecting != null) {
                connecting.closeConnection();
            }
            closeTunnel();
        } else {
            replaceConnection(connection);
        }
    }

    private boolean isPeerRemoved() {
        return endpoint.peerAddresses().isRemoved(key.peer());
    }

    private boolean isHealthy() {
        OutboundConnection connection = established;
        return connection != null && !connection.isSilent() && !connection.isTunneled();
    }

    /** Thread-safe. Messages that wait for a connection do not count, because less load would not shorten their wait. */
    long getQueueDelayNanos() {
        return isHealthy() ? queue.getDelayNanos(System.nanoTime()) : 0;
    }

    private void replaceConnection(OutboundConnection connection) {
        logUnreachable(connection.getAddress(), connection.describeFailure());
        if (!isReconnecting) {
            isReconnecting = true;
            scheduleConnect(System.nanoTime() - maxAgeNanos, false);
        }
    }

    private void connectAddress(InetSocketAddress address) {
        long startNanos = System.nanoTime();
        OutboundConnection connection = new OutboundConnection(endpoint, key, address, this);
        connecting = connection;
        endpoint.loops()
                .createTcpClient(eventLoop)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
                .handler(connection)
                .connect(address)
                .addListener((ChannelFutureListener) attempt -> {
                    if (attempt.isSuccess()) {
                        attempt.channel().closeFuture().addListener(_ -> onClosed(connection, startNanos));
                    } else {
                        logUnreachable(address, attempt.cause().toString());
                        if (attempt.cause() instanceof ConnectTimeoutException) {
                            openTunnel(address);
                        }
                        scheduleConnect(startNanos, false);
                    }
                });
    }

    private void openTunnel(InetSocketAddress address) {
        if (tunnel != null
                || isHealthy()
                || isClosed
                || isPeerRemoved()
                || !endpoint.carrier().usesDatagrams(address)) {
            return;
        }
        var connection = new OutboundConnection(endpoint, key, address, this);
        Channel channel = endpoint.tunnels().openTunnel(address, eventLoop, connection);
        if (channel != null) {
            tunnel = connection;
            channel.closeFuture().addListener(_ -> {
                tunnel = null;
                onClosed(connection, System.nanoTime());
            });
        }
    }

    private void closeTunnel() {
        if (tunnel != null) {
            tunnel.closeConnection();
        }
    }

    private void logUnreachable(InetSocketAddress address, String reason) {
        // The other lane would repeat each line.
        if (key.lane() == Lane.CONSENSUS
                && !isHealthy()
                && !isClosed
                && !isPeerRemoved()
                && !eventLoop.isShuttingDown()) {
            outageLog.logOnce("Cannot reach replica " + key.peer() + " at " + address + ": " + reason);
        }
    }

    private void onClosed(OutboundConnection connection, long startNanos) {
        if (connection.equals(connecting)) {
            logUnreachable(connection.getAddress(), connection.describeFailure());
            scheduleConnect(startNanos, connection.isRejected());
        } else if (connection.equals(established) && !eventLoop.isShuttingDown()) {
            LOG.info("Lost the {} connection to replica {}", key.lane(), key.peer());
            established = null;
            replaceConnection(connection);
        }
    }

    /** Drops the messages that were queued before {@code staleNanos}, and schedules the next attempt. */
    private void scheduleConnect(long staleNanos, boolean isRejected) {
        if (eventLoop.isShuttingDown()) {
            return;
        }
        connecting = null;
        if (!isHealthy()) {
            queue.dropFramesBefore(staleNanos);
        }
        // A refused TCP connection is cheap to retry, but a rejected TLS handshake is not.
        reconnectMillis = isRejected ? Math.min(2 * reconnectMillis, MAX_RECONNECT_MILLIS) : MIN_RECONNECT_MILLIS;
        if (isPeerRemoved()) {
            long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - staleNanos);
            reconnectMillis = Math.max(MIN_RECONNECT_MILLIS, MAX_RECONNECT_MILLIS - elapsedMillis);
        }
        var _ = eventLoop.schedule(this::connectPeer, reconnectMillis, TimeUnit.MILLISECONDS);
    }

    private void runOnEventLoop(Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException e) {
            LOG.debug("The transport is closed", e);
        }
    }

    private void drainQueue() {
        drainScheduled.set(false);
        queue.dropFramesBefore(System.nanoTime() - maxAgeNanos);
        if (established != null) {
            established.sendMessages();
        }
    }
}
