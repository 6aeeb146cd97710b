package io.seatlog.bench.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.Status;
import io.seatlog.client.ResultHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Future;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * An HTTP/1.1 connection with pipelining. Once it has closed, its commands end as NO_QUORUM. It decodes only responses with a
 * content length and lower-case names, as a replica sends them.
 */
final class HttpConnection extends ByteToMessageDecoder implements DirectConnection {
    private static final int MAX_HEAD_BYTES = 512;
    private static final String LENGTH_HEADER = "\r\ncontent-length: ";
    private static final String MARKER_HEADER = "\r\n" + ResponseMarker.NAME + ":";
    private static final String HEAD_END = "\r\n\r\n";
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
        connectFuture = connector.connectHttp(loop, this);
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
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws IOException {
        String text = input.toString(input.readerIndex(), Math.min(input.readableBytes(), MAX_HEAD_BYTES), ISO_8859_1);
        int headLength = text.indexOf(HEAD_END);
        if (headLength < 0 && text.length() < MAX_HEAD_BYTES) {
            return;
        }
        int lengthIndex = headLength < 0 ? -1 : text.indexOf(LENGTH_HEADER, 0, headLength);
        if (lengthIndex < 0) {
            throw new IOException("the response has no content-length in its first " + MAX_HEAD_BYTES + " bytes");
        }
        int valueIndex = lengthIndex + LENGTH_HEADER.length();
        int bodyLength = Integer.parseInt(text, valueIndex, text.indexOf('\r', valueIndex), 10);
        if (input.readableBytes() >= headLength + HEAD_END.length() + bodyLength) {
            byte[] body = new byte[bodyLength];
            input.skipBytes(headLength + HEAD_END.length()).readBytes(body);
            DirectCommand command = pendingCommands.remove();
            if (text.indexOf(MARKER_HEADER, 0, headLength) < 0) {
                handler.onResult(command.getTag(), Status.OUTCOME_UNKNOWN, 0, 1);
            } else if (text.startsWith("HTTP/1.1 400")) {
                handler.onResult(command.getTag(), Status.INVALID, 0, 1);
            } else {
                reportResult(command, body);
            }
        }
    }

    private void reportResult(DirectCommand command, byte[] body) {
        if (command instanceof DirectCatalogCommand) {
            CatalogResponse response = DirectCatalogCommand.parseResponse(new String(body, UTF_8));
            handler.onResult(command.getTag(), response.getStatus(), CatalogSender.computeDetail(response), 1);
            return;
        }
        JsonNode result = MAPPER.readTree(body);
        Status status = Status.valueOf(result.path("status").stringValue());
        // At most one of the three is present.
        long detail = result.path("expiresAtMs").asLong(0)
                + result.path("failedSeat").asLong(0)
                + result.path("retryAfterMs").asLong(0);
        handler.onResult(command.getTag(), status, detail, 1);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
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
