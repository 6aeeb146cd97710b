package io.seatlog.server.http;

import static io.seatlog.server.submission.InvalidInputException.quoteText;

import io.grpc.Status;
import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.seatlog.api.Command;
import io.seatlog.api.Result;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.map.SeatMapResource;
import io.seatlog.server.metrics.MetricsExporter;
import io.seatlog.server.submission.Dispatcher;
import io.seatlog.server.submission.InvalidInputException;
import io.seatlog.server.submission.ResultDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The routes of the HTTP/JSON API. Confined to the event loop of its dispatcher. */
public final class HttpApi {
    private static final String COMMANDS_PATH = "/v1/commands";
    private static final String SEATS_PATH = "/v1/seats/";
    private static final String METRICS_PATH = "/metrics";
    private static final List<String> PATHS = List.of(
            "/", COMMANDS_PATH, SEATS_PATH + "N", SeatMapResource.PATH, ClientSecurity.READY_PATH, METRICS_PATH);

    // curl and fetch declare the last two by default.
    private static final List<String> JSON_CONTENT_TYPES =
            List.of("application/json", "application/x-www-form-urlencoded", "text/plain");

    /** Receives the response to one request. */
    interface Responder extends Consumer<FullHttpResponse> {
        /** Holds the permit of {@link HttpResource#reserveResponse} until the response is sent. */
        void acquirePermit(HttpResource resource, Map<String, List<String>> parameters)
                throws InvalidInputException, StatusException;
    }

    private final CommandLog log;
    private final Dispatcher dispatcher;
    private final MetricsExporter metrics;
    private final Map<String, HttpResource> resources;

    public HttpApi(
            CommandLog log, Dispatcher dispatcher, MetricsExporter metrics, Map<String, HttpResource> resources) {
        this.log = log;
        this.dispatcher = dispatcher;
        this.metrics = metrics;
        this.resources = resources;
    }

    /** Calls {@code responder} exactly once, on the event loop. */
    void handleRequest(HttpRequest request, byte[] body, Responder responder) {
        String path = new QueryStringDecoder(request.uri()).rawPath();
        try {
            if (path.equals(COMMANDS_PATH)) {
                if (checkMethod(request, HttpMethod.POST, responder)) {
                    submitCommand(request, body, responder);
                }
            } else if (path.startsWith(SEATS_PATH)) {
                if (checkMethod(request, HttpMethod.GET, responder) && checkCapacity("", responder)) {
                    readSeat(path.substring(SEATS_PATH.length()), responder);
                }
            } else if (path.equals(ClientSecurity.READY_PATH)) {
                if (checkMethod(request, HttpMethod.GET, responder)) {
                    responder.accept(createReadinessResponse());
                }
            } else if (path.equals(METRICS_PATH)) {
                if (checkMethod(request, HttpMethod.GET, responder)) {
                    scrapeMetrics(responder);
                }
            } else if (resources.containsKey(path)) {
                if (checkMethod(request, HttpMethod.GET, responder)) {
                    readResource(resources.get(path), request, responder);
                }
            } else {
                responder.accept(createError(
                        HttpResponseStatus.NOT_FOUND, "path is " + quoteText(path) + "; expected one of " + PATHS));
            }
        } catch (InvalidInputException exception) {
            responder.accept(convertInvalidInput(exception));
        }
    }

    /** Returns true if the method matches, and otherwise responds with an error. HEAD counts as GET. */
    private static boolean checkMethod(HttpRequest request, HttpMethod expected, Consumer<FullHttpResponse> responder) {
        HttpMethod method = request.method();
        if (expected.equals(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method)) {
            return true;
        }
        FullHttpResponse response = createError(
                HttpResponseStatus.METHOD_NOT_ALLOWED,
                "method is " + quoteText(method.name()) + "; expected " + expected);
        response.headers().set(HttpHeaderNames.ALLOW, expected);
        responder.accept(response);
        return false;
    }

    /** Returns true unless the event loop is saturated, and otherwise responds with OVERLOADED. */
    private boolean checkCapacity(String requestId, Consumer<FullHttpResponse> responder) {
        if (!dispatcher.refuseIfSaturated(1)) {
            return true;
        }
        responder.accept(convertResult(ResultDecoder.createOverloadedResult(requestId)));
        return false;
    }

    private void submitCommand(HttpRequest request, byte[] body, Consumer<FullHttpResponse> responder)
            throws InvalidInputException {
        Command command;
        try {
            command = JsonCodec.parseCommand(body);
        } catch (InvalidInputException exception) {
            responder.accept(convertInvalidBody(request, exception));
            return;
        }
        if (!checkCapacity(command.getRequestId(), responder)) {
            return;
        }
        dispatcher.submitCommand(
                command,
                result -> responder.accept(convertResult(result)),
                error -> responder.accept(convertInvalidInput(error)));
    }

    /** A valid command is accepted under any declared format, but that format can explain an invalid one. */
    private static FullHttpResponse convertInvalidBody(HttpRequest request, InvalidInputException exception) {
        String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
        if (!encoding.equalsIgnoreCase("identity")) {
            return createError(
                    HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                    "Content-Encoding is " + quoteText(encoding) + "; expected none");
        }
        String type = Objects.requireNonNullElse(HttpUtil.getMimeType(request), HttpHeaderValues.APPLICATION_JSON)
                .toString()
                .strip();
        return JSON_CONTENT_TYPES.contains(type.toLowerCase(Locale.ROOT))
                ? convertInvalidInput(exception)
                : createError(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                        "Content-Type is " + quoteText(type) + "; expected application/json");
    }

    private void readSeat(String seatText, Consumer<FullHttpResponse> responder) throws InvalidInputException {
        dispatcher.readSeat(
                InvalidInputException.parseInteger("seat", seatText),
                seat -> responder.accept(createJsonResponse(HttpResponseStatus.OK, JsonCodec.formatSeat(seat))),
                failure -> responder.accept(convertResult(failure)));
    }

    private FullHttpResponse createReadinessResponse() {
        LogStatus.State state = log.getStatus().state();
        return createJsonResponse(
                state == LogStatus.State.SERVING ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                JsonCodec.formatProperty("state", state.name()));
    }

    private void scrapeMetrics(Consumer<FullHttpResponse> responder) {
        var _ = metrics.scrapeMetrics()
                .thenApply(text -> createResponse(HttpResponseStatus.OK, MetricsExporter.CONTENT_TYPE, text))
                .exceptionally(cause -> createError(HttpResponseStatus.INTERNAL_SERVER_ERROR, cause.toString()))
                .thenAcceptAsync(responder, dispatcher.getEventLoop());
    }

    private void readResource(HttpResource resource, HttpRequest request, Responder responder)
            throws InvalidInputException {
        Map<String, List<String>> parameters;
        try {
            parameters = new QueryStringDecoder(request.uri()).parameters();
        } catch (IllegalArgumentException _) {
            throw new InvalidInputException("URI", quoteText(request.uri()), "valid percent-encoding");
        }
        try {
            responder.acquirePermit(resource, parameters);
        } catch (StatusException exception) {
            responder.accept(convertFailure(exception));
            return;
        }
        var _ = resource.readContent(parameters)
                .thenApply(HttpApi::convertContent)
                .exceptionally(HttpApi::convertFailure)
                .thenAcceptAsync(responder, dispatcher.getEventLoop());
    }

    private static FullHttpResponse convertContent(HttpResource.Content content) {
        // Wrapping copies nothing, so pipelined responses share their memory.
        ByteBuffer[] parts = content.body().asReadOnlyByteBufferList().toArray(ByteBuffer[]::new);
        FullHttpResponse response =
                createResponse(HttpResponseStatus.OK, content.contentType(), Unpooled.wrappedBuffer(parts));
        response.headers().set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
        content.headers().forEach(response.headers()::set);
        return response;
    }

    private static FullHttpResponse convertFailure(Throwable failure) {
        Status status = Status.fromThrowable(failure);
        return createError(
                switch (status.getCode()) {
                    case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
                    case RESOURCE_EXHAUSTED -> HttpResponseStatus.TOO_MANY_REQUESTS;
                    default -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
                },
                Objects.requireNonNullElse(status.getDescription(), failure.toString()));
    }

    private static FullHttpResponse convertInvalidInput(InvalidInputException exception) {
        return createError(HttpResponseStatus.BAD_REQUEST, exception.getJsonMessage());
    }

    private static FullHttpResponse convertResult(Result result) {
        HttpResponseStatus status = switch (result.getStatus()) {
            case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            case NO_QUORUM -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case OUTCOME_UNKNOWN -> HttpResponseStatus.GATEWAY_TIMEOUT;
            default -> HttpResponseStatus.OK;
        };
        FullHttpResponse response = createJsonResponse(status, JsonCodec.formatResult(result));
        if (result.hasRetryAfterMs()) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, Math.ceilDiv(result.getRetryAfterMs(), 1000));
        }
        return response;
    }

    static FullHttpResponse createError(HttpResponseStatus status, String message) {
        return createJsonResponse(status, JsonCodec.formatProperty("error", message));
    }

    private static FullHttpResponse createJsonResponse(HttpResponseStatus status, byte[] body) {
        return createResponse(status, HttpHeaderValues.APPLICATION_JSON, body);
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, CharSequence contentType, byte[] body) {
        return createResponse(status, contentType, Unpooled.wrappedBuffer(body));
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, CharSequence contentType, ByteBuf body) {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
        return response;
    }
}
