package io.seatlog.bench.read;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.seatlog.bench.check.SectionReadChecker.SectionId;
import io.seatlog.bench.client.Connector;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Pipelines reads to one reader, and reconnects after a failure. A read that it cannot send gets no response. */
final class ReadConnection {
    private static final int MAX_RESPONSE_BYTES = 16 * 1024;
    private static final int MAX_PENDING_READS = 1_000;
    private static final long RECONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** @param offsetMicros its scheduled time */
    record Read(SectionId section, String path, long offsetMicros, boolean isCompared) {}

    private final Connector connector;
    private final EventLoop loop;
    private final BiConsumer<Read, FullHttpResponse> responseHandler;

    // After the constructor, only the loop uses these.
    private Queue<Read> pendingReads = new ArrayDeque<>();
    private long connectNanos;
    private Channel channel;

    ReadConnection(Connector connector, EventLoop loop, BiConsumer<Read, FullHttpResponse> responseHandler) {
        this.connector = connector;
        this.loop = loop;
        this.responseHandler = responseHandler;
        channel = openChannel(pendingReads);
    }

    private Channel openChannel(Queue<Read> reads) {
        connectNanos = System.nanoTime();
        var handler = new SimpleChannelInboundHandler<FullHttpResponse>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
                responseHandler.accept(reads.remove(), response);
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                var _ = context.close();
            }
        };
        return connector
                .connectHttp(loop, new HttpResponseDecoder(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), handler)
                .channel();
    }

    void sendReads(List<Read> reads) {
        loop.execute(() -> {
            if (!channel.isOpen() && System.nanoTime() - connectNanos > RECONNECT_INTERVAL_NANOS) {
                pendingReads = new ArrayDeque<>();
                channel = openChannel(pendingReads);
            }
            for (Read read : reads) {
                if (channel.isActive() && pendingReads.size() < MAX_PENDING_READS) {
                    pendingReads.add(read);
                    var _ = channel.write(connector.createGetRequest(read.path), channel.voidPromise());
                }
            }
            channel.flush();
        });
    }
}
