package io.seatlog.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.seatlog.server.access.Caller;
import org.jspecify.annotations.Nullable;

/**
 * The headers of a connection's POST that has passed the decoder and every check. A short POST with the same headers that arrives
 * in one piece needs neither, and goes to the {@link Router} directly. See journal/commands-over-http.md.
 */
final class KnownPost {
    record DecodedPost(HttpRequest head, byte[] body) {}

    /** Bounds the heap that a connection keeps. */
    private static final int MAX_HEADER_COUNT = 24;

    private static final byte[] METHOD = "POST ".getBytes(ISO_8859_1);

    final Caller caller;
    private final HeaderPattern pattern;

    /** Of the first request. Nothing after the decoder reads the values that vary. */
    private final HttpHeaders headers;

    private KnownPost(HeaderPattern pattern, HttpHeaders headers, Caller caller) {
        this.pattern = pattern;
        this.headers = headers;
        this.caller = caller;
    }

    /**
     * Returns null unless {@code head} is a plain POST with a content length.
     *
     * @param text the bytes from which {@code head} was decoded
     */
    static @Nullable KnownPost parseHead(String text, HttpRequest head, Caller caller) {
        HttpHeaders headers = head.headers();
        if (!text.startsWith("POST ")
                || headers.size() > MAX_HEADER_COUNT
                || !HttpUtil.isKeepAlive(head)
                || headers.getAll(HttpHeaderNames.CONTENT_LENGTH).size() != 1
                || headers.contains(HttpHeaderNames.TRANSFER_ENCODING)
                || headers.contains(HttpHeaderNames.EXPECT)) {
            return null;
        }
        HeaderPattern pattern = HeaderPattern.parseHead(text, HeaderPattern.CapturedHeader.CONTENT_LENGTH, 1);
        return pattern == null ? null : new KnownPost(pattern, headers, caller);
    }

    /** Consumes the request at the start of {@code input}. Returns null if it needs the decoder. */
    @Nullable
    DecodedPost decodeRequest(ByteBuf input) {
        RepeatedRequest request = RepeatedRequest.loadBytes(input);
        if (!request.skipText(METHOD)) {
            return null;
        }
        request.skipPrintable('!');
        String target = request.getTextFrom(METHOD.length);
        if (!target.startsWith("/") || !pattern.skipHeaders(request)) {
            return null;
        }
        String lengthText = request.capturedValue.strip();
        Integer length = lengthText.startsWith("-") ? null : Ints.tryParse(lengthText);
        byte[] body = length == null ? null : request.readBytes(length);
        if (body == null) {
            return null;
        }
        input.skipBytes(request.getPosition());
        return new DecodedPost(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, target, headers), body);
    }
}
