package io.seatlog.server.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.api.ResponseMarker;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The bytes of one response. Netty's messages and their encoder would cost more than the rest of a stale read; see
 * journal/reader-throughput.md. No header has text from a request.
 *
 * @param body shared with other responses until it is written
 */
record OutgoingResponse(byte[] head, ByteString body) {
    static final OutgoingResponse CONTINUE = new OutgoingResponse(
            "HTTP/1.1 100 Continue\r\n\r\n".getBytes(StandardCharsets.ISO_8859_1), ByteString.EMPTY);

    /** A larger body is not copied before the socket takes it. */
    private static final int MAX_COPIED_BYTES = 16 << 10;

    /** @param extraHeaders as {@code name: value} */
    static OutgoingResponse encodeResponse(
            Response response, CachePolicy cachePolicy, List<String> extraHeaders, boolean omitsBody) {
        var head = new StringBuilder(384)
                .append("HTTP/1.1 ")
                .append(response.status().code())
                .append(' ')
                .append(response.status().reasonPhrase());
        response.headers()
                .forEach((name, value) ->
                        head.append("\r\n").append(name).append(": ").append(value));
        for (String header : extraHeaders) {
            head.append("\r\n").append(header);
        }
        head.append("\r\n" + ResponseMarker.NAME + ": " + ResponseMarker.VALUE);
        if (!response.headers().containsKey(Response.CACHE_CONTROL_HEADER)) {
            head.append("\r\ncache-control: ").append(cachePolicy.getDirective());
        }
        if (cachePolicy != CachePolicy.NO_STORE && !response.headers().containsKey("vary")) {
            // Some caches ignore the rule against sharing the response to an authorized request.
            head.append("\r\nvary: authorization");
        }
        boolean hasContent = !response.status().equals(HttpResponseStatus.NOT_MODIFIED);
        if (hasContent) {
            head.append("\r\ncontent-type: ")
                    .append(response.contentType())
                    .append("\r\ncontent-length: ")
                    .append(response.body().size());
        }
        return new OutgoingResponse(
                head.append("\r\n\r\n").toString().getBytes(StandardCharsets.ISO_8859_1),
                hasContent && !omitsBody ? response.body() : ByteString.EMPTY);
    }

    ByteBuf createBuffer(ByteBufAllocator allocator) {
        if (body.size() > MAX_COPIED_BYTES) {
            return Unpooled.wrappedBuffer(
                    Unpooled.wrappedBuffer(head),
                    Unpooled.wrappedBuffer(body.asReadOnlyByteBufferList().toArray(ByteBuffer[]::new)));
        }
        int byteCount = head.length + body.size();
        ByteBuf buffer = allocator.ioBuffer(byteCount).writeBytes(head);
        body.copyTo(buffer.internalNioBuffer(head.length, body.size()));
        return buffer.writerIndex(byteCount);
    }
}
