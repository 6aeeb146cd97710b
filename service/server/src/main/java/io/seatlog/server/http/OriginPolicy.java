package io.seatlog.server.http;

import static io.seatlog.server.submission.InvalidInputException.quoteText;

import com.google.common.net.HostAndPort;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AsciiString;
import io.seatlog.server.submission.InvalidInputException;
import java.net.InetAddress;

/** Refuses the HTTP requests that another web page makes a browser send. No page can set the headers that it reads. */
final class OriginPolicy {
    private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");

    /** Nearly all requests have the same, and parsing it takes a noticeable part of a stale read. */
    private static volatile String lastLoopbackHost = "localhost";

    private OriginPolicy() {}

    static void checkRequest(HttpRequest request, boolean usesTls) throws InvalidInputException {
        HttpHeaders headers = request.headers();
        String host = headers.get(HttpHeaderNames.HOST);
        // After DNS rebinding, a foreign name is the same origin. With TLS, the certificate prevents that.
        if (!usesTls && host != null && !host.equals(lastLoopbackHost)) {
            if (!isLoopbackHost(host)) {
                throw new InvalidInputException(
                        "Host", quoteText(host), "localhost or a loopback address, because the cluster has no TLS");
            }
            lastLoopbackHost = host;
        }
        String site = headers.get(FETCH_SITE);
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        // Sec-Fetch-Site takes precedence, since it stays valid behind a proxy that rewrites Host.
        if (site != null) {
            boolean isNavigation =
                    request.method().equals(HttpMethod.GET) && "document".equals(headers.get("sec-fetch-dest"));
            if (!site.equals("same-origin") && !site.equals("none") && !isNavigation) {
                throw new InvalidInputException("Sec-Fetch-Site", quoteText(site), "same-origin");
            }
        } else if (origin != null) {
            String expectedOrigin = (usesTls ? "https://" : "http://") + host;
            if (!origin.equalsIgnoreCase(expectedOrigin)) {
                throw new InvalidInputException("Origin", quoteText(origin), quoteText(expectedOrigin));
            }
        }
    }

    private static boolean isLoopbackHost(String hostAndPort) {
        try {
            String host = HostAndPort.fromString(hostAndPort).getHost();
            return host.equalsIgnoreCase("localhost")
                    || InetAddress.ofLiteral(host).isLoopbackAddress();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
