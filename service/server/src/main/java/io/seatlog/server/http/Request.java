package io.seatlog.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.seatlog.server.access.Caller;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An authorized HTTP request whose parameters its route has declared. */
public final class Request {
    /** The coding, unless its weight is 0. */
    private static final Pattern GZIP = Pattern.compile("(?i)(^|,)\\s*gzip\\s*(,|$|;\\s*q=0*\\.?0*[1-9])");

    private final HttpRequest head;
    private final Map<String, String> pathParameters;
    private final Map<String, String> queryParameters;
    private final byte[] body;
    private final Caller caller;
    private final ResponseStream responseStream;
    private final Consumer<TransferLimiter.Permit> permitHolder;

    Request(
            HttpRequest head,
            Map<String, String> pathParameters,
            Map<String, String> queryParameters,
            byte[] body,
            Caller caller,
            ResponseStream responseStream,
            Consumer<TransferLimiter.Permit> permitHolder) {
        this.head = head;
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

    public boolean acceptsGzip() {
        return acceptsGzip(head);
    }

    static boolean acceptsGzip(HttpRequest head) {
        String codings = head.headers().get(HttpHeaderNames.ACCEPT_ENCODING);
        return codings != null && GZIP.matcher(codings).find();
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
