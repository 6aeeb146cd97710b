package io.seatlog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decodes the requests that take no {@link Shortcut}. */
final class RequestDecoder extends HttpRequestDecoder {
    /** Netty limits only the bytes of a request's headers, although a header of four bytes takes several heap objects. */
    private static final int MAX_HEADER_COUNT = 128;

    /** A feed filter has up to 256 IDs of 19 digits, with encoded commas. */
    private static final int MAX_REQUEST_LINE_BYTES = 8000;

    private final Predicate<ByteBuf> takeShortcut;
    private int headerCount;
    private boolean isBetweenRequests = true;
    private @Nullable String lastRequestText;

    /** @param takeShortcut runs once the earlier requests are dispatched, and returns whether it has consumed a request */
    RequestDecoder(Predicate<ByteBuf> takeShortcut) {
        super(new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES));
        this.takeShortcut = takeShortcut;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) throws Exception {
        if (isBetweenRequests && takeShortcut.test(input)) {
            return;
        }
        int start = input.readerIndex();
        super.decode(context, input, messages);
        int byteCount = input.readerIndex() - start;
        boolean isComplete = !messages.isEmpty() && messages.getLast() instanceof LastHttpContent;
        boolean isWholeHead = isBetweenRequests
                && !messages.isEmpty()
                && messages.getFirst() instanceof HttpRequest head
                && (head.method().equals(HttpMethod.GET)
                        ? isComplete
                        : head.method().equals(HttpMethod.POST));
        lastRequestText = isWholeHead && byteCount <= RepeatedRequest.MAX_BYTES
                ? input.toString(start, byteCount, StandardCharsets.ISO_8859_1)
                : null;
        isBetweenRequests = isComplete || (isBetweenRequests && byteCount == 0);
    }

    /** Returns what was decoded last, once, if it is a GET without a body or the head of a POST, is short, and arrived in one piece. */
    @Nullable
    String takeRequestText() {
        String text = lastRequestText;
        lastRequestText = null;
        return text;
    }

    @Override
    protected HttpMessage createMessage(String[] initialLine) throws Exception {
        headerCount = 0;
        return super.createMessage(initialLine);
    }

    /** Netty would also expect one after the headers of an obsolete WebSocket handshake. */
    static boolean hasBody(HttpMessage head) {
        return HttpUtil.isContentLengthSet(head) || head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING);
    }

    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage head) {
        return !hasBody(head);
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        if (++headerCount > MAX_HEADER_COUNT) {
            throw new TooLongHttpHeaderException("it has more than " + MAX_HEADER_COUNT + " headers");
        }
        return super.splitHeaderName(line, start, length);
    }
}
