package io.seatlog.server.page;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.seatlog.server.access.Access;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.Response;
import io.seatlog.server.http.Route;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The static files of the live page. */
public final class PageFiles {
    private static final List<String> SCRIPTS =
            List.of("main.js", "chart.js", "regions.js", "events.js", "stadium.js", "shares.js", "format.js");
    private static final Map<String, String> HEADERS = Map.of(
            "content-security-policy", "default-src 'self'; frame-ancestors 'none'; form-action 'self'",
            "x-content-type-options", "nosniff");

    private PageFiles() {}

    public static List<Route> listRoutes() {
        List<Route> routes = new ArrayList<>();
        routes.add(createRoute("/", "index.html", "text/html"));
        routes.add(createRoute("/page/style.css", "style.css", "text/css"));
        routes.add(createRoute("/page/icon.svg", "icon.svg", "image/svg+xml"));
        SCRIPTS.forEach(name -> routes.add(createRoute("/page/" + name, name, "text/javascript")));
        return routes;
    }

    private static Route createRoute(String path, String name, String mediaType) {
        try {
            var body = ByteString.copyFrom(Resources.toByteArray(Resources.getResource(PageFiles.class, name)));
            var response = new Response(HttpResponseStatus.OK, mediaType + "; charset=utf-8", body, HEADERS);
            return Route.createGet(
                    path,
                    // The page's script reads it.
                    path.equals("/") ? List.of("event") : List.of(),
                    CachePolicy.REVALIDATE,
                    Access.ANY_TOKEN,
                    _ -> CompletableFuture.completedFuture(response));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the page's file " + name, exception);
        }
    }
}
