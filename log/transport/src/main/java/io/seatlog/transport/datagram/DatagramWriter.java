package io.seatlog.transport.datagram;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** As the first handler of a TCP channel, sends what is written to that channel as a datagram stream instead. */
public final class DatagramWriter extends ChannelDuplexHandler {
    /** The channel is unwritable while more bytes than this are unsent. */
    private static final int MAX_UNSENT_BYTES = 128 << 10;

    /** Datagrams beyond this backlog in the UDP channel are dropped, as by a router. */
    private static final WriteBufferWaterMark SOCKET_BACKLOG = new WriteBufferWaterMark(512 << 10, 1 << 20);

    /** Fired as a user event on the TCP channel. */
    public enum Event {
        ACKNOWLEDGED
    }

    private final Bootstrap udpBootstrap;
    private final InetSocketAddress address;
    private final long streamId;
    private final UnsentBytes unsent = new UnsentBytes();
    private final StreamSender sender;
    private @Nullable Channel socket;
    private @Nullable Future<?> timer;
    private long timerNanos;

    /** {@code udpBootstrap} must use the TCP channel's event loop. */
    public DatagramWriter(
            Bootstrap udpBootstrap,
            InetSocketAddress address,
            long streamId,
            RatePolicy policy,
            boolean hasLargeWindow) {
        this.udpBootstrap = udpBootstrap;
        this.address = address;
        this.streamId = streamId;
        int windowSymbols = hasLargeWindow ? Datagram.WINDOW_SYMBOLS : Datagram.REPORTED_SYMBOLS;
        sender = new StreamSender(unsent, this::writeDatagram, policy, windowSymbols, System.nanoTime());
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ChannelFuture opening = udpBootstrap
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, SOCKET_BACKLOG)
                .handler(new AcknowledgmentReader(context))
                .connect(address);
        opening.addListener(_ -> {
            if (opening.isSuccess()) {
                socket = opening.channel();
                context.channel().closeFuture().addListener(_ -> {
                    var _ = opening.channel().close();
                });
                flush(context);
            } else {
                context.fireExceptionCaught(opening.cause());
            }
        });
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        unsent.releaseBuffers();
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        unsent.addBuffer((ByteBuf) message);
        promise.trySuccess();
        updateWritability(context.channel());
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (socket != null && context.channel().isActive()) {
            long nowNanos = System.nanoTime();
            long delayNanos = sender.sendDatagrams(nowNanos);
            socket.flush();
            scheduleFlush(context, nowNanos, delayNanos);
            updateWritability(context.channel());
        }
    }

    private void updateWritability(Channel connection) {
        ChannelOutboundBuffer outboundBuffer = connection.unsafe().outboundBuffer();
        if (outboundBuffer != null) {
            outboundBuffer.setUserDefinedWritability(1, unsent.getReadableBytes() <= MAX_UNSENT_BYTES);
        }
    }

    private void scheduleFlush(ChannelHandlerContext context, long nowNanos, long delayNanos) {
        if (timer != null) {
            if (timerNanos - nowNanos <= delayNanos) {
                return;
            }
            timer.cancel(false);
        }
        timerNanos = nowNanos + delayNanos;
        Runnable task = () -> {
            timer = null;
            flush(context);
        };
        timer = context.executor().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void writeDatagram(Datagram datagram) {
        if (socket != null && socket.isWritable()) {
            ByteBuf output = socket.alloc().directBuffer(datagram.getWireBytes());
            var _ = socket.write(datagram.encode(output.writeLong(streamId)));
        }
    }

    private final class AcknowledgmentReader extends SimpleChannelInboundHandler<DatagramPacket> {
        private final ChannelHandlerContext connection;

        AcknowledgmentReader(ChannelHandlerContext connection) {
            this.connection = connection;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) throws ProtocolException {
            ByteBuf input = packet.content();
            if (input.readableBytes() >= Long.BYTES && input.readLong() == streamId) {
                sender.receiveAcknowledgment(Acknowledgment.decode(input), System.nanoTime());
                connection.fireUserEventTriggered(Event.ACKNOWLEDGED);
                flush(connection);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // ICMP errors are left to the connection's timeout, which can tell a firewall from a stopped peer.
            if (cause instanceof ProtocolException || !(cause instanceof IOException)) {
                connection.fireExceptionCaught(cause);
            }
        }
    }

    private static final class UnsentBytes implements StreamSender.Input {
        private final Queue<ByteBuf> buffers = new ArrayDeque<>();
        private int readableBytes;

        void addBuffer(ByteBuf buffer) {
            buffers.add(buffer);
            readableBytes += buffer.readableBytes();
        }

        void releaseBuffers() {
            buffers.forEach(ByteBuf::release);
            buffers.clear();
            readableBytes = 0;
        }

        @Override
        public int getReadableBytes() {
            return readableBytes;
        }

        @Override
        public void readBytes(byte[] target, int offset, int length) {
            readableBytes -= length;
            for (int copied = 0; copied < length; ) {
                ByteBuf head = buffers.element();
                int count = Math.min(length - copied, head.readableBytes());
                head.readBytes(target, offset + copied, count);
                copied += count;
                if (!head.isReadable()) {
                    buffers.remove().release();
                }
            }
        }
    }
}
