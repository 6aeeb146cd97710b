package io.seatlog.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import io.seatlog.api.CatalogResponse;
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
    private final Queue<DirectCommand> pendingCommands = new ArrayDeque<>();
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
                pendingCommands.add(command);
                var _ = channel.write(connector.createHttpRequest(command), channel.voidPromise());
            } else {
                handler.onResult(command.getTag(), Status.NO_QUORUM, 0, 0);
            }
        }
        channel.flush();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        DirectCommand command = pendingCommands.remove();
        if (!response.headers().contains(ResponseMarker.NAME)) {
            handler.onResult(command.getTag(), Status.OUTCOME_UNKNOWN, 0, 1);
            return;
        }
        if (response.status().equals(HttpResponseStatus.BAD_REQUEST)) {
            handler.onResult(command.getTag(), Status.INVALID, 0, 1);
            return;
        }
        if (command instanceof DirectCatalogCommand) {
            CatalogResponse body =
                    DirectCatalogCommand.parseResponse(response.content().toString(UTF_8));
            handler.onResult(command.getTag(), body.getStatus(), CatalogSender.computeDetail(body), 1);
            return;
        }
        JsonNode result = MAPPER.readTree(ByteBufUtil.getBytes(response.content()));
        Status status = Status.valueOf(result.path("status").stringValue());
        // At most one of the three is present.
        long detail = result.path("expiresAtMs").asLong(0)
                + result.path("failedSeat").asLong(0)
                + result.path("retryAfterMs").asLong(0);
        handler.onResult(command.getTag(), status, detail, 1);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        while (!pendingCommands.isEmpty()) {
            handler.onResult(pendingCommands.remove().getTag(), Status.OUTCOME_UNKNOWN, 0, 1);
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
