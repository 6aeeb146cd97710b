package io.seatlog.server.http;

import io.seatlog.server.access.Caller;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An authorized HTTP request whose parameters its route has declared. */
public final class Request {
    private final Map<String, String> pathParameters;
    private final Map<String, String> queryParameters;
    private final byte[] body;
    private final Caller caller;
    private final ResponseStream responseStream;
    private final Consumer<TransferLimiter.Permit> permitHolder;

    Request(
            Map<String, String> pathParameters,
            Map<String, String> queryParameters,
            byte[] body,
            Caller caller,
            ResponseStream responseStream,
            Consumer<TransferLimiter.Permit> permitHolder) {
        this.pathParameters = pathParameters;
        this.queryParameters = queryParameters;
        this.body = body;
        this.caller = caller;
        this.responseStream = responseStream;
        this.permitHolder = permitHolder;
    }

    /** Returns the segment as it was sent, without percent-decoding. */
    public String getPathParameter(String name) {
        return Objects.requireNonNull(pathParameters.get(name), name);
    }

    public @Nullable String findQueryParameter(String name) {
        return queryParameters.get(name);
    }

    public byte[] getBody() {
        return body;
    }

    public Caller getCaller() {
        return caller;
    }

    public ResponseStream getResponseStream() {
        return responseStream;
    }

    /** Releases {@code permit} once the response is sent. Call it at most once, before the handler returns. */
    public void holdPermit(TransferLimiter.Permit permit) {
        permitHolder.accept(permit);
    }
}
