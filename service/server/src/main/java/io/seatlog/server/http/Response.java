package io.seatlog.server.http;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.Status;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * An immutable HTTP response, which any number of requests can share.
 *
 * @param headers by lower-case name
 */
public record Response(HttpResponseStatus status, String contentType, ByteString body, Map<String, String> headers) {
    static final String ENTITY_TAG_HEADER = "etag";

    private static final AsciiString MARKER_NAME = AsciiString.of(ResponseMarker.NAME);
    private static final int ENTITY_TAG_DIGITS = 32;

    public Response {
        headers = Map.copyOf(headers);
    }

    public static Response createContent(String contentType, ByteString body) {
        return new Response(HttpResponseStatus.OK, contentType, body, Map.of());
    }

    /** @param json must not change afterwards */
    public static Response createJson(HttpResponseStatus status, byte[] json) {
        return new Response(status, "application/json", UnsafeByteOperations.unsafeWrap(json), Map.of());
    }

    public static Response createError(HttpResponseStatus status, String message) {
        return createJson(status, JsonCodec.formatProperty("error", message));
    }

    /** Returns the response to a command: 200 if it has executed, whatever its status. */
    public static Response createOutcome(Status outcome, int retryAfterMillis, byte[] json) {
        HttpResponseStatus status = switch (outcome) {
            case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            case NO_QUORUM -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case OUTCOME_UNKNOWN -> HttpResponseStatus.GATEWAY_TIMEOUT;
            default -> HttpResponseStatus.OK;
        };
        Response response = createJson(status, json);
        return retryAfterMillis == 0
                ? response
                : response.withHeader("retry-after", Integer.toString(Math.ceilDiv(retryAfterMillis, 1000)));
    }

    public Response withHeader(String name, String value) {
        var newHeaders = new HashMap<>(headers);
        newHeaders.put(name, value);
        return new Response(status, contentType, body, newHeaders);
    }

    /** The tag depends on the content alone, so it stays valid when a cache revalidates at another replica. */
    public static String computeEntityTag(ByteString body) {
        Hasher hasher = Hashing.sha256().newHasher();
        body.asReadOnlyByteBufferList().forEach(hasher::putBytes);
        return '"' + hasher.hash().toString().substring(0, ENTITY_TAG_DIGITS) + '"';
    }

    FullHttpResponse createMessage(CachePolicy cachePolicy) {
        // Wrapping copies nothing, so pipelined responses share their memory.
        var message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                status,
                status.equals(HttpResponseStatus.NOT_MODIFIED)
                        ? Unpooled.EMPTY_BUFFER
                        : Unpooled.wrappedBuffer(body.asReadOnlyByteBufferList().toArray(ByteBuffer[]::new)));
        headers.forEach(message.headers()::set);
        message.headers()
                .set(HttpHeaderNames.CACHE_CONTROL, cachePolicy.getDirective())
                .set(MARKER_NAME, ResponseMarker.VALUE);
        if (cachePolicy != CachePolicy.NO_STORE) {
            // Some caches ignore the rule against sharing the response to an authorized request.
            message.headers().set(HttpHeaderNames.VARY, HttpHeaderNames.AUTHORIZATION);
        }
        if (!status.equals(HttpResponseStatus.NOT_MODIFIED)) {
            message.headers()
                    .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                    .setInt(HttpHeaderNames.CONTENT_LENGTH, body.size());
        }
        return message;
    }
}
