package io.seatlog.server.http;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.api.Status;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable HTTP response, which any number of requests can share.
 *
 * @param headers by lower-case name
 * @param remainder continues the body of a response that is not shared
 */
public record Response(
        HttpResponseStatus status,
        String contentType,
        ByteString body,
        Map<String, String> headers,
        BodyPart.@Nullable Source remainder) {
    static final String ENTITY_TAG_HEADER = "etag";

    static final String CACHE_CONTROL_HEADER = "cache-control";
    private static final int ENTITY_TAG_BYTES = 16;
    private static final Splitter LIST_SPLITTER = Splitter.on(',').trimResults();

    public Response {
        headers = Map.copyOf(headers);
    }

    public Response(HttpResponseStatus status, String contentType, ByteString body, Map<String, String> headers) {
        this(status, contentType, body, headers, null);
    }

    public static Response createJsonStream(BodyPart firstPart) {
        return new Response(HttpResponseStatus.OK, "application/json", firstPart.bytes(), Map.of(), firstPart.next());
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
        return new Response(status, contentType, body, newHeaders, remainder);
    }

    /** Replaces the policy of a route that permits caching. */
    public Response withCachePolicy(CachePolicy policy) {
        return withHeader(CACHE_CONTROL_HEADER, policy.getDirective());
    }

    /** A proxy that compresses the body makes the tag weak. */
    static boolean containsEntityTag(String ifNoneMatch, String entityTag) {
        for (String tag : LIST_SPLITTER.split(ifNoneMatch)) {
            if (tag.equals("*") || tag.equals(entityTag) || tag.equals("W/" + entityTag)) {
                return true;
            }
        }
        return false;
    }

    /** The tag depends on the content alone, so it stays valid when a cache revalidates at another replica. */
    public static String computeEntityTag(ByteString body) {
        byte[] hash = Hashing.sha256().hashBytes(body.toByteArray()).asBytes();
        return '"' + HexFormat.of().formatHex(hash, 0, ENTITY_TAG_BYTES) + '"';
    }
}
