package io.seatlog.server.grpc;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.MethodDescriptor;
import io.grpc.Status.Code;
import io.grpc.health.v1.HealthGrpc;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import io.seatlog.api.CatalogGrpc;
import io.seatlog.api.Command;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.Status;
import io.seatlog.server.connection.ClientConnection;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.connection.ReadTurn;
import io.seatlog.server.submission.ResultDecoder;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses unary commands and linearizable reads while the {@link ReadTurn} is overdue, and all unary calls of a connection that exceeds
 * its share of the request memory. It answers their HTTP/2 frames itself, because a refusal through gRPC costs as much as
 * an admission. See journal/late-answers-in-overload.md.
 */
final class UnaryShedder extends Http2FrameListenerDecorator {
    record Options(Set<String> unaryPaths, @Nullable ClientSecurity security, Runnable onRefusal) {}

    private enum State {
        AWAITING_COMMAND,
        ANSWERED
    }

    // Both types of command, and their results, have the same field numbers for a request ID and a refusal.
    private static final List<AsciiString> COMMAND_PATHS =
            List.of(createPath(SeatLogGrpc.getSubmitMethod()), createPath(CatalogGrpc.getSubmitMethod()));
    private static final List<AsciiString> READ_PATHS = List.of(
            createPath(SeatLogGrpc.getGetSeatMethod()),
            createPath(SeatLogGrpc.getGetSeatsMethod()),
            createPath(CatalogGrpc.getGetCartMethod()));
    private static final Http2Headers HEADERS = createHeaders();
    private static final Http2Headers TRAILERS = addStatus(new DefaultHttp2Headers(), Code.OK);
    private static final Http2Headers CALL_REFUSAL = addStatus(createHeaders(), Code.RESOURCE_EXHAUSTED)
            .add("grpc-message", Status.OVERLOADED.name())
            .add(ResponseMarker.NAME, ResponseMarker.VALUE)
            .addInt(GrpcSeatService.RETRY_DELAY_KEY.name(), ResultDecoder.OVERLOADED_RETRY_MILLIS);

    /** A compression flag and a length. */
    private static final int PREFIX_BYTES = 5;

    /** The refusal of a longer command does not repeat its request ID. */
    private static final int MAX_ECHOED_COMMAND_BYTES = 1 << 10;

    private final ClientConnection connection;
    private final Options options;
    private final Http2Connection streams;
    private final Http2ConnectionEncoder encoder;
    private final Http2Connection.PropertyKey stateKey;

    UnaryShedder(Http2ConnectionHandler handler, ClientConnection connection, Options options) {
        super(handler.decoder().frameListener());
        this.connection = connection;
        this.options = options;
        streams = handler.connection();
        encoder = handler.encoder();
        stateKey = streams.newKey();
    }

    /** Omits the health check, which must stay answerable. */
    static Set<String> listUnaryPaths(List<GrpcService> services) {
        return services.stream()
                .flatMap(service -> service.definition().getServiceDescriptor().getMethods().stream())
                .filter(method -> method.getType() == MethodDescriptor.MethodType.UNARY
                        && !HealthGrpc.SERVICE_NAME.equals(method.getServiceName()))
                .map(method -> "/" + method.getFullMethodName())
                .collect(Collectors.toSet());
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int streamDependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endOfStream)
            throws Http2Exception {
        Http2Stream stream = streams.stream(streamId);
        State state = findState(stream);
        if (state == State.AWAITING_COMMAND) {
            refuseCommand(context, stream, "");
        }
        if (state != null) {
            return;
        }
        boolean isCommand = hasPath(headers, COMMAND_PATHS);
        // After a stream's first headers, gRPC may have a call that executes. It also rejects a wrong token.
        if (stream == null
                || stream.isTrailersReceived()
                || endOfStream
                || !connection.isAuthenticated()
                || admitCall(headers, isCommand)
                || !isAuthorized(headers)) {
            super.onHeadersRead(context, streamId, headers, streamDependency, weight, exclusive, padding, endOfStream);
            return;
        }
        options.onRefusal().run();
        stream.setProperty(stateKey, isCommand ? State.AWAITING_COMMAND : State.ANSWERED);
        if (!isCommand) {
            var _ = encoder.writeHeaders(context, streamId, CALL_REFUSAL, 0, true, context.newPromise());
        }
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream)
            throws Http2Exception {
        Http2Stream stream = streams.stream(streamId);
        State state = findState(stream);
        if (state == null) {
            return super.onDataRead(context, streamId, data, padding, endOfStream);
        }
        if (state == State.AWAITING_COMMAND) {
            refuseCommand(context, stream, readRequestId(data));
        }
        return data.readableBytes() + padding;
    }

    private boolean admitCall(Http2Headers headers, boolean isCommand) {
        if (connection.requestMemory.isAboveShare() && options.unaryPaths().contains(String.valueOf(headers.path()))) {
            return false;
        }
        return !(isCommand || hasPath(headers, READ_PATHS))
                || ReadTurn.getCurrentTurn().admitCall();
    }

    /** Like gRPC, it uses the last of several values. */
    private boolean isAuthorized(Http2Headers headers) {
        ClientSecurity security = options.security();
        if (security == null) {
            return true;
        }
        List<CharSequence> values = headers.getAll(HttpHeaderNames.AUTHORIZATION);
        return !values.isEmpty()
                && !security.authenticateBearer(values.getLast().toString()).isAnonymous();
    }

    private @Nullable State findState(@Nullable Http2Stream stream) {
        return stream == null ? null : stream.getProperty(stateKey);
    }

    /** The HTTP/2 handler flushes the frames at the end of the read. */
    private void refuseCommand(ChannelHandlerContext context, Http2Stream stream, String requestId) {
        stream.setProperty(stateKey, State.ANSWERED);
        byte[] result = ResultDecoder.createOverloadedResult(requestId).toByteArray();
        ByteBuf message = Unpooled.buffer(PREFIX_BYTES + result.length)
                .writeByte(0)
                .writeInt(result.length)
                .writeBytes(result);
        var _ = encoder.writeHeaders(context, stream.id(), HEADERS, 0, false, context.newPromise());
        var _ = encoder.writeData(context, stream.id(), message, 0, false, context.newPromise());
        var _ = encoder.writeHeaders(context, stream.id(), TRAILERS, 0, true, context.newPromise());
    }

    /** Returns "" unless {@code data} is one whole, uncompressed command. */
    private static String readRequestId(ByteBuf data) {
        int start = data.readerIndex();
        int length = data.readableBytes() - PREFIX_BYTES;
        if (length < 0
                || length > MAX_ECHOED_COMMAND_BYTES
                || data.getByte(start) != 0
                || data.getInt(start + 1) != length) {
            return "";
        }
        try {
            return Command.parseFrom(data.nioBuffer(start + PREFIX_BYTES, length))
                    .getRequestId();
        } catch (InvalidProtocolBufferException _) {
            return "";
        }
    }

    private static AsciiString createPath(MethodDescriptor<?, ?> method) {
        return AsciiString.of("/" + method.getFullMethodName());
    }

    private static boolean hasPath(Http2Headers headers, List<AsciiString> paths) {
        return headers.path() != null && paths.contains(AsciiString.of(headers.path()));
    }

    private static Http2Headers createHeaders() {
        return new DefaultHttp2Headers()
                .status(AsciiString.of("200"))
                .add(AsciiString.of("content-type"), AsciiString.of("application/grpc"));
    }

    private static Http2Headers addStatus(Http2Headers headers, Code code) {
        return headers.addInt(AsciiString.of("grpc-status"), code.value());
    }
}
