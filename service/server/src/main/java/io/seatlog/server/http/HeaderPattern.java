package io.seatlog.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a request's head after its target. A later request that matches them would pass the same checks, since only the
 * values of one captured header, and of those that no check reads, may differ.
 */
final class HeaderPattern {
    /** What browsers and proxies change between requests. */
    private static final String VARYING_NAMES =
            "cookie|referer|user-agent|accept-language|forwarded|via|traceparent|tracestate|(?:x|cf)-[a-z0-9-]+";

    private static final String VERSION = " HTTP/1.1\r\n";

    enum CapturedHeader {
        IF_NONE_MATCH("if-none-match"),
        CONTENT_LENGTH("content-length");

        private final Pattern varyingHeader;

        CapturedHeader(String name) {
            varyingHeader = Pattern.compile("(?i)\r\n(?:(" + name + ")|" + VARYING_NAMES + "):([ -~]*)(?=\r\n)");
        }
    }

    /** The bytes between the varying values. */
    private final byte[][] fixedParts;

    /** The index of the part that precedes the captured value, or -1. */
    private final int capturedIndex;

    private HeaderPattern(byte[][] fixedParts, int capturedIndex) {
        this.fixedParts = fixedParts;
        this.capturedIndex = capturedIndex;
    }

    /**
     * Returns null unless {@code head} is in HTTP/1.1, has a path as its target, and has {@code captured} at most once.
     *
     * @param capturedCount how often the decoder has found {@code captured}
     */
    static @Nullable HeaderPattern parseHead(String head, CapturedHeader captured, int capturedCount) {
        int targetStart = head.indexOf(' ') + 1;
        int start = head.indexOf(' ', targetStart);
        if (!head.startsWith("/", targetStart) || !head.startsWith(VERSION, start)) {
            return null;
        }
        List<byte[]> parts = new ArrayList<>();
        int capturedIndex = -1;
        for (Matcher header = captured.varyingHeader.matcher(head); header.find(); start = header.end()) {
            if (header.group(1) != null) {
                capturedIndex = parts.size();
            }
            parts.add(head.substring(start, header.start(2)).getBytes(ISO_8859_1));
        }
        parts.add(head.substring(start).getBytes(ISO_8859_1));
        return capturedCount == (capturedIndex < 0 ? 0 : 1)
                ? new HeaderPattern(parts.toArray(byte[][]::new), capturedIndex)
                : null;
    }

    /** Advances {@code request} from the end of its target to the end of its head, and sets its captured value, if it matches. */
    boolean skipHeaders(RepeatedRequest request) {
        request.capturedValue = "";
        for (int index = 0; index < fixedParts.length - 1; index++) {
            if (!request.skipText(fixedParts[index])) {
                return false;
            }
            int valueStart = request.getPosition();
            request.skipPrintable(' ');
            if (index == capturedIndex) {
                request.capturedValue = request.getTextFrom(valueStart);
            }
        }
        return request.skipText(fixedParts[fixedParts.length - 1]);
    }
}
