package io.seatlog.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The headers of a connection's GET that has passed the decoder and every check. A later GET that matches them can take the
 * route's {@link Shortcut}.
 */
final class KnownHeaders {
    private static final byte[] METHOD = "GET ".getBytes(ISO_8859_1);

    private final HeaderPattern pattern;
    private final boolean acceptsGzip;
    private final Shortcut shortcut;
    private boolean hasDeclined;

    private KnownHeaders(HeaderPattern pattern, boolean acceptsGzip, Shortcut shortcut) {
        this.pattern = pattern;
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
        HeaderPattern pattern =
                HeaderPattern.parseHead(request, HeaderPattern.CapturedHeader.IF_NONE_MATCH, validatorCount);
        return pattern != null && request.startsWith("GET ") ? new KnownHeaders(pattern, acceptsGzip, shortcut) : null;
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
        if (!pattern.skipHeaders(request)) {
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
}
