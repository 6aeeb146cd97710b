package io.seatlog.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the bytes of a request whose headers match a {@link HeaderPattern}. A {@link Shortcut} reads the target from it.
 * Confined to an event loop, which reuses it.
 */
public final class RepeatedRequest {
    static final int MAX_BYTES = 2048;

    private static final int MAX_DIGITS = 18;
    private static final FastThreadLocal<RepeatedRequest> CURRENT = new FastThreadLocal<>() {
        @Override
        protected RepeatedRequest initialValue() {
            return new RepeatedRequest();
        }
    };

    private final byte[] bytes = new byte[MAX_BYTES];
    private int position;
    private int limit;

    boolean acceptsGzip;

    /** Of the header that the {@link HeaderPattern} captures. */
    String capturedValue = "";

    private RepeatedRequest() {}

    /** Copies the start of {@code input}, without consuming it. */
    static RepeatedRequest loadBytes(ByteBuf input) {
        RepeatedRequest request = CURRENT.get();
        request.selectRange(0, Math.min(input.readableBytes(), MAX_BYTES));
        input.getBytes(input.readerIndex(), request.bytes, 0, request.limit);
        return request;
    }

    void selectRange(int start, int end) {
        position = start;
        limit = end;
    }

    int getPosition() {
        return position;
    }

    /** Returns the text from {@code start} to the position. */
    String getTextFrom(int start) {
        return new String(bytes, start, position - start, ISO_8859_1);
    }

    /** Advances to the first byte that is not ASCII from {@code minCharacter} to the tilde. */
    void skipPrintable(char minCharacter) {
        while (position < limit && bytes[position] >= minCharacter && bytes[position] <= '~') {
            position++;
        }
    }

    /** Returns null if fewer than {@code byteCount} bytes follow. */
    byte @Nullable [] readBytes(int byteCount) {
        if (byteCount > limit - position) {
            return null;
        }
        position += byteCount;
        return Arrays.copyOfRange(bytes, position - byteCount, position);
    }

    /** Advances past {@code text} if it follows. */
    public boolean skipText(byte[] text) {
        int end = position + text.length;
        if (end > limit || !Arrays.equals(bytes, position, end, text, 0, text.length)) {
            return false;
        }
        position = end;
        return true;
    }

    /** Reads up to 18 decimal digits. Returns -1 if none follows. */
    public long readNumber() {
        int start = position;
        int end = Math.min(limit, start + MAX_DIGITS);
        long number = 0;
        while (position < end && bytes[position] >= '0' && bytes[position] <= '9') {
            number = 10 * number + bytes[position++] - '0';
        }
        return position == start ? -1 : number;
    }

    public boolean isAtEnd() {
        return position == limit;
    }

    public boolean acceptsGzip() {
        return acceptsGzip;
    }

    /** Whether the route would answer with 304. */
    public boolean hasEntityTag(String entityTag) {
        return !capturedValue.isEmpty() && Response.containsEntityTag(capturedValue, entityTag);
    }
}
