package io.seatlog.server;

import static io.seatlog.server.InvalidInputException.quoteText;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.seatlog.api.Result;
import io.seatlog.command.CommandLog;
import io.seatlog.command.LogStatus;
import java.util.List;
import java.util.function.Consumer;

/** The routes of the HTTP/JSON API. Confined to the event loop of its dispatcher. */
final class HttpApi {
    private static final String COMMANDS_PATH = "/v1/commands";
    private static final String SEATS_PATH = "/v1/seats/";
    private static final String READY_PATH = "/health/ready";
    private static final String METRICS_PATH = "/metrics";
    private static final List<String> PATHS = List.of(COMMANDS_PATH, SEATS_PATH + "N", READY_PATH, METRICS_PATH);

    private final CommandLog log;
    private final Dispatcher dispatcher;
    private final MetricsExporter metrics;

    HttpApi(CommandLog log, Dispatcher dispatcher, MetricsExporter metrics) {
        this.log = log;
        this.dispatcher = dispatcher;
        this.metrics = metrics;
    }

    /** Calls {@code responder} exactly once, on the event loop. */
    void handleRequest(HttpRequest request, byte[] body, Consumer<FullHttpResponse> responder) {
        String path = new QueryStringDecoder(request.uri()).rawPath();
        try {
            if (path.equals(COMMANDS_PATH)) {
                if (checkMethod(request, HttpMethod.POST, responder)) {
                    dispatcher.submitCommand(
                            JsonCodec.parseCommand(body), result -> responder.accept(convertResult(result)));
                }
            } else if (path.startsWith(SEATS_PATH)) {
                if (checkMethod(request, HttpMethod.GET, responder)) {
                    readSeat(path.substring(SEATS_PATH.length()), responder);
                }
            } else if (path.equals(READY_PATH)) {
                if (checkMethod(request, HttpMethod.GET, responder)) {
                    responder.accept(createReadinessResponse());
                }
            } else if (path.equals(METRICS_PATH)) {
                if (checkMethod(request, HttpMethod.GET, responder)) {
                    scrapeMetrics(responder);
                }
            } else {
                responder.accept(createError(
                        HttpResponseStatus.NOT_FOUND, "path is " + quoteText(path) + "; expected one of " + PATHS));
            }
        } catch (InvalidInputException exception) {
            responder.accept(createError(HttpResponseStatus.BAD_REQUEST, exception.getJsonMessage()));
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

    private void readSeat(String seatText, Consumer<FullHttpResponse> responder) throws InvalidInputException {
        int seatNumber;
        try {
            seatNumber = Integer.parseInt(seatText);
        } catch (NumberFormatException exception) {
            throw new InvalidInputException("seat", quoteText(seatText), "a 32-bit integer");
        }
        dispatcher.readSeat(
                seatNumber,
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
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return response;
    }
}
