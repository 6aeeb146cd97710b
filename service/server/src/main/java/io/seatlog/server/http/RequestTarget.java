package io.seatlog.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.seatlog.server.submission.InvalidInputException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Applies the rules of RFC 9112, section 3.2, to the target and the host of a request. */
final class RequestTarget {
    private static final Pattern ABSOLUTE_TARGET = Pattern.compile("(?i)https?://([^/?]*)/?(.*)");

    private RequestTarget() {}

    /** Moves the host of an absolute target into the {@code Host} header, so that only a path and a query remain. */
    static void normalizeTarget(HttpRequest request) throws InvalidInputException {
        int hostCount = request.headers().getAll(HttpHeaderNames.HOST).size();
        if (hostCount > 1 || (hostCount == 0 && request.protocolVersion().equals(HttpVersion.HTTP_1_1))) {
            throw new InvalidInputException("request", "has " + hostCount + " Host headers; expected 1");
        }
        if (request.uri().startsWith("/")) {
            return;
        }
        Matcher target = ABSOLUTE_TARGET.matcher(request.uri());
        if (target.matches()) {
            request.setUri("/" + target.group(2)).headers().set(HttpHeaderNames.HOST, target.group(1));
        }
    }
}
