package io.seatlog.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.internal.PlatformDependent;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/** Below TLS on a TCP channel, applies the link from the peer to the connection's setup, bytes and end. */
final class EmulatedConnection extends ChannelDuplexHandler {
    private static final int SEGMENT_BYTES = 1448;
    private static final long RETRY_MILLIS = 20;

    /**
     * Reading stops once the undelivered buffers have this capacity, as with a full TCP window. They are direct memory,
     * which the windows of all peers and lanes must not exhaust.
     */
    static final int WINDOW_BYTES = (int) Math.min(32 << 20, PlatformDependent.maxDirectMemory() / 64);

    enum Role {
        /** Adds the delay of both directions, because the peer cannot identify its link before the hello. */
        CONNECTING,
        SENDER,
        RECEIVER
    }

    private final EmulatedLink link;
    private final Queue<ByteBuf> untransmitted = new ArrayDeque<>();
    private final ArrivalQueue<ByteBuf> arrivals = new ArrivalQueue<>(this::deliverBytes);
    private Role role;
    private long undeliveredBytes;
    private long lastArrivalNanos = Long.MIN_VALUE;
    private boolean isClosedByPeer;

    EmulatedConnection(EmulatedLink link, Role role) {
        this.link = link;
        this.role = role;
    }

    void finishHandshake() {
        role = Role.SENDER;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        // Netty would otherwise close the channel as soon as the peer has, ahead of the packets in flight.
        context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        context.channel().config().setAutoClose(false);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        untransmitted.forEach(ByteBuf::release);
        untransmitted.clear();
        arrivals.releasePackets();
    }

    @Override
    public void connect(
            ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
        if (link.transmitDatagram(System.nanoTime(), 0) == EmulatedLink.DROPPED) {
            Runnable timeout = () -> promise.tryFailure(new ConnectTimeoutException("connection timed out: " + remote));
            int timeoutMillis = context.channel().config().getConnectTimeoutMillis();
            var _ = context.executor().schedule(timeout, timeoutMillis, TimeUnit.MILLISECONDS);
        } else {
            Runnable connect = () -> {
                var _ = context.connect(remote, local, promise);
            };
            var _ = context.executor().schedule(connect, 2 * link.getDelayNanos(), TimeUnit.NANOSECONDS);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var bytes = (ByteBuf) message;
        addUndeliveredBytes(context, bytes.capacity());
        untransmitted.add(bytes);
        if (untransmitted.size() == 1) {
            transmitBytes(context);
        }
    }

    private void transmitBytes(ChannelHandlerContext context) {
        while (!untransmitted.isEmpty()) {
            ByteBuf bytes = untransmitted.element();
            int byteCount = transmitSegments(bytes.readableBytes());
            if (byteCount > 0) {
                addUndeliveredBytes(context, byteCount);
                arrivals.addPacket(lastArrivalNanos, bytes.readBytes(byteCount));
            }
            if (bytes.isReadable()) {
                var _ = context.executor().schedule(() -> transmitBytes(context), RETRY_MILLIS, TimeUnit.MILLISECONDS);
                break;
            }
            addUndeliveredBytes(context, -bytes.capacity());
            untransmitted.remove().release();
        }
        arrivals.deliverPackets(context);
    }

    /** Returns how many of {@code byteCount} bytes the link has accepted. */
    private int transmitSegments(int byteCount) {
        long nowNanos = System.nanoTime();
        long reverseDelayNanos = role == Role.CONNECTING ? link.getDelayNanos() : 0;
        for (int offset = 0; offset < byteCount; offset += SEGMENT_BYTES) {
            long arrivalNanos = link.transmitSegment(nowNanos, Math.min(SEGMENT_BYTES, byteCount - offset));
            if (arrivalNanos == EmulatedLink.DROPPED) {
                return offset;
            }
            lastArrivalNanos = Math.max(lastArrivalNanos, arrivalNanos + reverseDelayNanos);
        }
        return byteCount;
    }

    private void deliverBytes(ChannelHandlerContext context, ByteBuf bytes) {
        addUndeliveredBytes(context, -bytes.readableBytes());
        context.fireChannelRead(bytes);
    }

    private void addUndeliveredBytes(ChannelHandlerContext context, int byteCount) {
        undeliveredBytes += byteCount;
        context.channel().config().setAutoRead(undeliveredBytes < WINDOW_BYTES);
    }

    /**
     * Netty closes a channel that is asked to read after the end of its input. TLS asks to read after each part of a record,
     * although the rest may be in the full window.
     */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!isClosedByPeer && undeliveredBytes < WINDOW_BYTES) {
            context.read();
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (isClosedByPeer) {
            // A failed write would reveal the end of the connection too early.
            ReferenceCountUtil.release(message);
            promise.trySuccess();
        } else {
            var _ = context.write(message, promise);
        }
    }

    /** TCP sends nothing new without acknowledgments, so a cut link also stops the answer to a hello, and keepalives. */
    @Override
    public void flush(ChannelHandlerContext context) {
        if (role != Role.RECEIVER || !link.isCut()) {
            context.flush();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            scheduleClose(context);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (FailureLog.isDisconnect(cause)) {
            scheduleClose(context);
        } else {
            context.fireExceptionCaught(cause);
        }
    }

    private void scheduleClose(ChannelHandlerContext context) {
        if (!isClosedByPeer) {
            isClosedByPeer = true;
            long nowNanos = System.nanoTime();
            long closeNanos =
                    Math.max(nowNanos + link.getDelayNanos(), Math.max(lastArrivalNanos, link.getLastArrivalNanos()));
            Runnable close = () -> {
                arrivals.deliverPackets(context);
                var _ = context.close();
            };
            var _ = context.executor().schedule(close, closeNanos - nowNanos, TimeUnit.NANOSECONDS);
        }
    }
}
