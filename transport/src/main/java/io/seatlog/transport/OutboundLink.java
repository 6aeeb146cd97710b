package io.seatlog.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.seatlog.transport.Transport.Lane;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The queue and the connection for one lane to one peer. All methods but {@link #send} run on the event loop. */
final class OutboundLink {
    private static final Logger LOG = LoggerFactory.getLogger(OutboundLink.class);
    private static final long RECONNECT_MILLIS = 50;
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final int WRITE_BYTES = 256 << 10;

    private final TransportOptions options;
    private final int peer;
    private final Lane lane;
    private final Bootstrap bootstrap;
    private final EventLoop eventLoop;
    private final long maxQueuedBytes;
    private final long maxAgeNanos;
    private final Queue<Frame> queue = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean drainScheduled = new AtomicBoolean();
    private @Nullable Channel established;

    OutboundLink(TransportOptions options, int peer, Lane lane, Bootstrap bootstrap, EventLoop eventLoop) {
        this.options = options;
        this.peer = peer;
        this.lane = lane;
        this.bootstrap = bootstrap.clone(eventLoop);
        this.eventLoop = eventLoop;
        maxQueuedBytes = lane == Lane.BULK ? 80 << 20 : 32 << 20;
        maxAgeNanos = TimeUnit.SECONDS.toNanos(lane == Lane.BULK ? 5 : 1);
    }

    void send(byte[] message) {
        Frame frame = new Frame(System.nanoTime(), message);
        if (queuedBytes.addAndGet(frame.getHeapBytes()) > maxQueuedBytes) {
            queuedBytes.addAndGet(-frame.getHeapBytes());
            return;
        }
        queue.add(frame);
        if (drainScheduled.compareAndSet(false, true)) {
            try {
                eventLoop.execute(this::drainQueue);
            } catch (RejectedExecutionException closed) {
                queue.clear();
            }
        }
    }

    void connect() {
        long startNanos = System.nanoTime();
        ChannelFuture attempt =
                bootstrap.handler(new Handler()).connect(options.addresses().get(peer));
        attempt.channel().closeFuture().addListener(_ -> {
            if (eventLoop.isShuttingDown()) {
                return;
            }
            if (established != null) {
                LOG.info("Lost the {} connection to replica {}", lane, peer);
            }
            established = null;
            dropFramesBefore(startNanos);
            var _ = eventLoop.schedule(this::connect, RECONNECT_MILLIS, TimeUnit.MILLISECONDS);
        });
    }

    private void dropFramesBefore(long limitNanos) {
        for (Frame head = queue.peek(); head != null && head.sendNanos() - limitNanos < 0; head = queue.peek()) {
            pollFrame();
        }
    }

    private @Nullable Frame pollFrame() {
        Frame frame = queue.poll();
        if (frame != null) {
            queuedBytes.addAndGet(-frame.getHeapBytes());
        }
        return frame;
    }

    private void drainQueue() {
        drainScheduled.set(false);
        dropFramesBefore(System.nanoTime() - maxAgeNanos);
        Channel channel = established;
        if (channel == null) {
            return;
        }
        Frame frame;
        while (channel.isWritable() && (frame = pollFrame()) != null) {
            byte[] message = frame.message();
            ByteBuf output = channel.alloc().directBuffer(Frame.HEADER_BYTES + message.length);
            output.writeInt(message.length).writeLong(frame.sendNanos()).writeBytes(message);
            var _ = channel.write(output);
        }
        channel.flush();
    }

    private final class Handler extends SimpleChannelInboundHandler<ByteBuf> {
        private long lastReadNanos = System.nanoTime();

        @Override
        public void channelActive(ChannelHandlerContext context) {
            context.channel().config().setWriteBufferHighWaterMark(WRITE_BYTES);
            var _ = context.writeAndFlush(Hello.encode(options, peer, lane));
            checkSilence(context);
        }

        private void checkSilence(ChannelHandlerContext context) {
            if (System.nanoTime() - lastReadNanos > SILENCE_TIMEOUT_NANOS) {
                var _ = context.close();
            } else if (context.channel().isActive()) {
                var _ = eventLoop.schedule(
                        () -> checkSilence(context), InboundConnection.KEEPALIVE_MILLIS, TimeUnit.MILLISECONDS);
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf keepalive) {
            lastReadNanos = System.nanoTime();
            if (established == null) {
                established = context.channel();
                drainQueue();
            }
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                eventLoop.execute(OutboundLink.this::drainQueue);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("The {} connection to replica {} failed", lane, peer, cause);
            var _ = context.close();
        }
    }
}
