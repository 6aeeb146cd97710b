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
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one response. Netty's messages and their encoder would cost more than the rest of a stale read; see
 * journal/reader-throughput.md. No header has text from a request.
 *
 * @param body shared with other responses until it is written
 * @param remainder the following parts of the body
 */
record OutgoingResponse(byte[] head, ByteString body, BodyPart.@Nullable Source remainder, Framing framing) {
    /** How the client finds the end of the body. */
    enum Framing {
        LENGTH,
        CHUNKS,
        /** HTTP/1.0 has no chunks. */
        CLOSE
    }

    static final OutgoingResponse CONTINUE = new OutgoingResponse(
            "HTTP/1.1 100 Continue\r\n\r\n".getBytes(StandardCharsets.ISO_8859_1), ByteString.EMPTY);

    /** A larger body is not copied before the socket takes it. */
    private static final int MAX_COPIED_BYTES = 16 << 10;

    private static final ByteString CHUNK_END = ByteString.copyFromUtf8("\r\n");
    private static final ByteString BODY_END = ByteString.copyFromUtf8("\r\n0\r\n\r\n");

    OutgoingResponse(byte[] head, ByteString body) {
        this(head, body, null, Framing.LENGTH);
    }

    /** @param extraHeaders as {@code name: value} */
    static OutgoingResponse encodeResponse(
            Response response, CachePolicy cachePolicy, List<String> extraHeaders, boolean omitsBody) {
        return encodeResponse(response, cachePolicy, extraHeaders, omitsBody, Framing.LENGTH);
    }

    static OutgoingResponse encodeResponse(
            Response response, CachePolicy cachePolicy, List<String> extraHeaders, boolean omitsBody, Framing framing) {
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
                    .append(
                            switch (framing) {
                                case LENGTH ->
                                    "\r\ncontent-length: " + response.body().size();
                                case CHUNKS -> "\r\ntransfer-encoding: chunked";
                                case CLOSE -> "";
                            });
        }
        byte[] headBytes = head.append("\r\n\r\n").toString().getBytes(StandardCharsets.ISO_8859_1);
        return hasContent && !omitsBody
                ? encodePart(headBytes, new BodyPart(response.body(), response.remainder()), framing)
                : new OutgoingResponse(headBytes, ByteString.EMPTY);
    }

    /** Returns the bytes that follow this response's, for the next part of its {@link #remainder}. */
    OutgoingResponse encodeNextPart(BodyPart part) {
        return encodePart(new byte[0], part, framing);
    }

    private static OutgoingResponse encodePart(byte[] head, BodyPart part, Framing framing) {
        ByteString bytes = framing != Framing.CHUNKS
                ? part.bytes()
                : ByteString.copyFromUtf8(Integer.toHexString(part.bytes().size()) + "\r\n")
                        .concat(part.bytes())
                        .concat(part.next() == null ? BODY_END : CHUNK_END);
        return new OutgoingResponse(head, bytes, part.next(), framing);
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
