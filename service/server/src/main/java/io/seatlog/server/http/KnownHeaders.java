package io.seatlog.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.seatlog.server.submission.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The headers of a connection's GET that has passed the decoder and every check. A later GET with the same bytes would pass them
 * too, and can take the route's {@link Shortcut}. Only the values of headers that no check reads may differ.
 */
final class KnownHeaders {
    /** What browsers and proxies change between requests. */
    private static final Pattern VARYING_HEADER = Pattern.compile(
            "(?i)\r\n(if-none-match|cookie|referer|user-agent|accept-language|forwarded|via|traceparent|tracestate|(?:x|cf)-[a-z0-9-]+):([ -~]*)(?=\r\n)");

    private static final String VERSION = " HTTP/1.1\r\n";
    private static final byte[] METHOD = "GET ".getBytes(ISO_8859_1);

    /** From the end of the target to the end of the request, without the varying values between them. */
    private final byte[][] fixedParts;

    /** The index of the part that precedes the value of If-None-Match, or -1. */
    private final int validatorIndex;

    private final boolean acceptsGzip;
    private final Shortcut shortcut;
    private boolean hasDeclined;

    private KnownHeaders(byte[][] fixedParts, int validatorIndex, boolean acceptsGzip, Shortcut shortcut) {
        this.fixedParts = fixedParts;
        this.validatorIndex = validatorIndex;
        this.acceptsGzip = acceptsGzip;
        this.shortcut = shortcut;
    }

    /**
     * Returns null unless {@code request} is a GET of a path in HTTP/1.1.
     *
     * @param validatorCount the number of its If-None-Match headers
     */
    static @Nullable KnownHeaders parseRequest(
            String request, int validatorCount, boolean acceptsGzip, Shortcut shortcut) {
        int start = request.indexOf(' ', METHOD.length);
        if (!request.startsWith("GET /") || !request.startsWith(VERSION, start)) {
            return null;
        }
        List<byte[]> parts = new ArrayList<>();
        int validatorIndex = -1;
        for (Matcher header = VARYING_HEADER.matcher(request); header.find(); start = header.end()) {
            if (header.group(1).equalsIgnoreCase("if-none-match")) {
                validatorIndex = parts.size();
            }
            parts.add(request.substring(start, header.start(2)).getBytes(ISO_8859_1));
        }
        parts.add(request.substring(start).getBytes(ISO_8859_1));
        return validatorCount == (validatorIndex < 0 ? 0 : 1)
                ? new KnownHeaders(parts.toArray(byte[][]::new), validatorIndex, acceptsGzip, shortcut)
                : null;
    }

    /** Consumes the request at the start of {@code input} and returns its response. Returns null if it needs the decoder. */
    @Nullable
    ByteBuf answerRequest(ByteBuf input, ByteBufAllocator allocator) {
        hasDeclined = false;
        RepeatedRequest request = RepeatedRequest.loadBytes(input);
        if (!request.skipText(METHOD)) {
            return null;
        }
        request.skipPrintable('!');
        int targetEnd = request.getPosition();
        if (!skipHeaders(request)) {
            return null;
        }
        int requestBytes = request.getPosition();
        request.selectRange(METHOD.length, targetEnd);
        request.acceptsGzip = acceptsGzip;
        hasDeclined = true;
        try {
            ByteBuf response = shortcut.encodeResponse(request, allocator);
            hasDeclined = response == null;
            input.skipBytes(hasDeclined ? 0 : requestBytes);
            return response;
        } catch (StatusException exception) {
            // A stale reader refuses every read, which must not cost more than answering it.
            hasDeclined = false;
            input.skipBytes(requestBytes);
            return OutgoingResponse.encodeResponse(
                            ErrorResponses.convertStatus(exception), CachePolicy.NO_STORE, List.of(), false)
                    .createBuffer(allocator);
        } catch (InvalidInputException _) {
            return null;
        }
    }

    /** Whether the last request had these headers, but {@code routeShortcut} gave no response. */
    boolean isDeclinedBy(Shortcut routeShortcut) {
        return hasDeclined && shortcut.equals(routeShortcut);
    }

    private boolean skipHeaders(RepeatedRequest request) {
        request.ifNoneMatch = "";
        for (int index = 0; index < fixedParts.length - 1; index++) {
            if (!request.skipText(fixedParts[index])) {
                return false;
            }
            int valueStart = request.getPosition();
            request.skipPrintable(' ');
            if (index == validatorIndex) {
                request.ifNoneMatch = request.getTextFrom(valueStart);
            }
        }
        return request.skipText(fixedParts[fixedParts.length - 1]);
    }
}
