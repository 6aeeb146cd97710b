package io.seatlog.server.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.api.ResponseMarker;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.Response;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP response to one stale read: shared bytes, and its own age.
 *
 * @param gzip {@code json}, if it is sent compressed
 */
record ViewBody(ViewJson json, @Nullable GzipPrefix gzip, long asOfMillis, long stalenessMillis) {
    /** The router's headers for a cacheable response, which ShortcutTest compares. */
    private static final String CONSTANT_HEADERS =
            "\r\n" + ResponseMarker.NAME + ": " + ResponseMarker.VALUE + "\r\nvary: authorization, accept-encoding";

    Response createResponse() {
        Map<String, String> headers = new HashMap<>(Map.of(
                "etag", json.entityTag(),
                "vary", "authorization, accept-encoding",
                "seatlog-as-of-ms", Long.toString(asOfMillis),
                "seatlog-staleness-ms", Long.toString(stalenessMillis)));
        byte[] suffix = formatSuffix();
        ByteString body;
        if (gzip == null) {
            body = json.getPrefix().concat(UnsafeByteOperations.unsafeWrap(suffix));
        } else {
            headers.put("content-encoding", "gzip");
            byte[] end = new byte[GzipPrefix.SUFFIX_OVERHEAD_BYTES + suffix.length];
            gzip.writeSuffix(Unpooled.wrappedBuffer(end).clear(), suffix, suffix.length);
            body = UnsafeByteOperations.unsafeWrap(gzip.bytes()).concat(UnsafeByteOperations.unsafeWrap(end));
        }
        return new Response(HttpResponseStatus.OK, "application/json", body, headers);
    }

    /** Returns what the router makes of {@link #createResponse}. */
    ByteBuf encodeResponse(ByteBufAllocator allocator, CachePolicy policy) {
        byte[] suffix = formatSuffix();
        int bodyBytes = suffix.length + countSharedBytes() + (gzip == null ? 0 : GzipPrefix.SUFFIX_OVERHEAD_BYTES);
        byte[] head =
                formatHead("200 OK", policy, "\r\ncontent-type: application/json\r\ncontent-length: " + bodyBytes);
        ByteBuf output = allocator.ioBuffer(head.length + bodyBytes).writeBytes(head);
        if (gzip == null) {
            return output.writeBytes(json.bytes(), 0, json.byteCount()).writeBytes(suffix);
        }
        gzip.writeSuffix(output.writeBytes(gzip.bytes()), suffix, suffix.length);
        return output;
    }

    ByteBuf encodeNotModified(ByteBufAllocator allocator, CachePolicy policy) {
        byte[] head = formatHead("304 Not Modified", policy, "");
        return allocator.ioBuffer(head.length).writeBytes(head);
    }

    private byte[] formatHead(String status, CachePolicy policy, String contentHeaders) {
        return ("HTTP/1.1 " + status + CONSTANT_HEADERS + (gzip == null ? "" : "\r\ncontent-encoding: gzip")
                        + "\r\ncache-control: " + policy.getDirective()
                        + "\r\netag: " + json.entityTag()
                        + "\r\nseatlog-as-of-ms: " + asOfMillis
                        + "\r\nseatlog-staleness-ms: " + stalenessMillis
                        + contentHeaders + "\r\n\r\n")
                .getBytes(ISO_8859_1);
    }

    int countSharedBytes() {
        return gzip == null ? json.byteCount() : gzip.bytes().length;
    }

    private byte[] formatSuffix() {
        return (",\"asOfMs\":" + asOfMillis + ",\"stalenessMs\":" + stalenessMillis + "}\n").getBytes(ISO_8859_1);
    }
}
