package io.seatlog.server.http;

import static io.seatlog.server.submission.InvalidInputException.quoteText;

import io.grpc.Status;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;

/** Converts the failure of a route's handler to a response. */
final class ErrorResponses {
    // curl and fetch declare the last two by default.
    private static final List<String> JSON_CONTENT_TYPES =
            List.of("application/json", "application/x-www-form-urlencoded", "text/plain");

    private ErrorResponses() {}

    static Response convertFailure(HttpRequest request, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? Objects.requireNonNull(failure.getCause()) : failure;
        if (cause instanceof InvalidInputException exception) {
            return convertInvalidInput(request, exception);
        }
        return convertStatus(cause);
    }

    static Response convertStatus(Throwable cause) {
        Status status = Status.fromThrowable(cause);
        return Response.createError(
                switch (status.getCode()) {
                    case INVALID_ARGUMENT -> HttpResponseStatus.BAD_REQUEST;
                    case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
                    case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
                    case OUT_OF_RANGE -> HttpResponseStatus.GONE;
                    case RESOURCE_EXHAUSTED -> HttpResponseStatus.TOO_MANY_REQUESTS;
                    case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
                    case DEADLINE_EXCEEDED -> HttpResponseStatus.GATEWAY_TIMEOUT;
                    default -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
                },
                Objects.requireNonNullElse(status.getDescription(), cause.toString()));
    }

    /** A valid body is accepted under any declared format, but that format can explain an invalid one. */
    private static Response convertInvalidInput(HttpRequest request, InvalidInputException exception) {
        if (request.method().equals(HttpMethod.POST)) {
            String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
            if (!encoding.equalsIgnoreCase("identity")) {
                return Response.createError(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                        "Content-Encoding is " + quoteText(encoding) + "; expected none");
            }
            String type = Objects.requireNonNullElse(HttpUtil.getMimeType(request), HttpHeaderValues.APPLICATION_JSON)
                    .toString()
                    .strip();
            // A message about a field proves that the body was JSON.
            if (!JSON_CONTENT_TYPES.contains(type.toLowerCase(Locale.ROOT))
                    && exception.getJsonMessage().startsWith("body ")) {
                return Response.createError(
                        HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                        "Content-Type is " + quoteText(type) + "; expected application/json");
            }
        }
        return Response.createError(HttpResponseStatus.BAD_REQUEST, exception.getJsonMessage());
    }
}
