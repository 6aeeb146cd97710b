package io.seatlog.server.http;

import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;

/** Netty limits only the bytes of a request's headers, although a header of four bytes takes several heap objects. */
final class BoundedRequestDecoder extends HttpRequestDecoder {
    private static final int MAX_HEADER_COUNT = 128;

    private int headerCount;

    @Override
    protected HttpMessage createMessage(String[] initialLine) throws Exception {
        headerCount = 0;
        return super.createMessage(initialLine);
    }

    @Override
    protected AsciiString splitHeaderName(byte[] line, int start, int length) {
        if (++headerCount > MAX_HEADER_COUNT) {
            throw new TooLongHttpHeaderException("it has more than " + MAX_HEADER_COUNT + " headers");
        }
        return super.splitHeaderName(line, start, length);
    }
}
