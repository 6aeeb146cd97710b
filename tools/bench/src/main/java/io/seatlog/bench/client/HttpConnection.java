package io.seatlog.bench.client;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.Status;
import io.seatlog.client.ResultHandler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An HTTP/1.1 connection with pipelining. Once it has closed, its commands end as NO_QUORUM. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpResponse> implements DirectConnection {
    private static final int MAX_RESPONSE_BYTES = 16 * 1024;
    // The event loops would contend on the default buffer pool.
    private static final JsonMapper MAPPER = new JsonMapper(JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build());

    private final Connector connector;
    private final ResultHandler handler;
    private final Queue<Long> pendingTags = new ArrayDeque<>();
    private final ChannelFuture connectFuture;
    private final Channel channel;

    HttpConnection(Connector connector, EventLoop loop, ResultHandler handler) {
        this.connector = connector;
        this.handler = handler;
        connectFuture = connector.connectHttp(
                loop, new HttpResponseDecoder(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), this);
        channel = connectFuture.channel();
    }

    @Override
    public Future<?> getConnectFuture() {
        return connectFuture;
    }

    @Override
    public boolean isOpen() {
        return channel.isActive();
    }

    @Override
    public void sendCommands(List<DirectCommand> commands) {
        for (DirectCommand command : commands) {
            if (channel.isActive()) {
                pendingTags.add(command.tag);
                var _ = channel.write(connector.createHttpRequest(command), channel.voidPromise());
            } else {
                handler.onResult(command.tag, Status.NO_QUORUM, 0, 0);
            }
        }
        channel.flush();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        if (!response.headers().contains(ResponseMarker.NAME)) {
            handler.onResult(pendingTags.remove(), Status.OUTCOME_UNKNOWN, 0, 1);
            return;
        }
        JsonNode result = MAPPER.readTree(ByteBufUtil.getBytes(response.content()));
        Status status = response.status().equals(HttpResponseStatus.BAD_REQUEST)
                ? Status.INVALID
                : Status.valueOf(result.path("status").stringValue());
        // At most one of the three is present.
        long detail = result.path("expiresAtMs").asLong(0)
                + result.path("failedSeat").asLong(0)
                + result.path("retryAfterMs").asLong(0);
        handler.onResult(pendingTags.remove(), status, detail, 1);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        for (Long tag = pendingTags.poll(); tag != null; tag = pendingTags.poll()) {
            handler.onResult(tag, Status.OUTCOME_UNKNOWN, 0, 1);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeConnection();
    }

    @Override
    public void closeConnection() {
        var _ = channel.close();
    }
}
