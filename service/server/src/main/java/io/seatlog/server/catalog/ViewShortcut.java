package io.seatlog.server.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.grpc.StatusException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.seatlog.catalog.ExpensiveReadException;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.RepeatedRequest;
import io.seatlog.server.http.Shortcut;
import io.seatlog.server.submission.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** The shortcut of the reads of events and section maps in {@link ViewRoutes}. */
final class ViewShortcut implements Shortcut {
    private static final byte[] EVENTS = "/v1/events/".getBytes(ISO_8859_1);
    private static final byte[] SECTIONS = "/sections/".getBytes(ISO_8859_1);
    private static final byte[] MAX_STALENESS = ("?" + ViewRoutes.MAX_STALENESS + "=").getBytes(ISO_8859_1);

    /** The router shares a larger body between the connections, instead of copying it. */
    private static final int MAX_COPIED_BYTES = 16 << 10;

    private final ViewReader reader;

    ViewShortcut(ViewReader reader) {
        this.reader = reader;
    }

    @Override
    public @Nullable ByteBuf encodeResponse(RepeatedRequest request, ByteBufAllocator allocator)
            throws InvalidInputException, StatusException {
        if (!request.skipText(EVENTS)) {
            return null;
        }
        long eventId = request.readNumber();
        boolean hasSection = request.skipText(SECTIONS);
        long section = hasSection ? request.readNumber() : 0;
        long maxStalenessMillis = request.skipText(MAX_STALENESS) ? request.readNumber() : reader.getDefaultBound();
        if (!request.isAtEnd() || section > Integer.MAX_VALUE) {
            return null;
        }
        ViewReader.Answer<?> answer;
        try {
            answer = hasSection
                    ? reader.readSectionMap(eventId, (int) section, maxStalenessMillis)
                    : reader.readEvent(eventId, maxStalenessMillis);
        } catch (ExpensiveReadException _) {
            return null;
        }
        ViewBody body = answer.encodeBody(request.acceptsGzip());
        CachePolicy policy = CachePolicy.selectForStaleRead(answer.stalenessMillis(), maxStalenessMillis);
        if (request.hasEntityTag(body.json().entityTag())) {
            return body.encodeNotModified(allocator, policy);
        }
        return body.countSharedBytes() > MAX_COPIED_BYTES ? null : body.encodeResponse(allocator, policy);
    }
}
