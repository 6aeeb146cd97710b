package io.seatlog.server.page;

import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import io.seatlog.server.http.HttpResource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The static files of the live page. */
public final class PageFiles {
    private static final List<String> SCRIPTS = List.of("main.js", "chart.js", "regions.js", "stadium.js", "format.js");
    private static final Map<String, String> HEADERS = Map.of(
            "content-security-policy", "default-src 'self'; frame-ancestors 'none'; form-action 'none'",
            "x-content-type-options", "nosniff");

    private PageFiles() {}

    /** Returns the files by HTTP path. */
    public static Map<String, HttpResource> loadFiles() {
        Map<String, HttpResource> files = new HashMap<>();
        files.put("/", loadFile("index.html", "text/html"));
        files.put("/page/style.css", loadFile("style.css", "text/css"));
        files.put("/page/icon.svg", loadFile("icon.svg", "image/svg+xml"));
        SCRIPTS.forEach(name -> files.put("/page/" + name, loadFile(name, "text/javascript")));
        return files;
    }

    private static HttpResource loadFile(String name, String mediaType) {
        try {
            var body = ByteString.copyFrom(Resources.toByteArray(Resources.getResource(PageFiles.class, name)));
            var content = new HttpResource.Content(mediaType + "; charset=utf-8", body, HEADERS);
            return _ -> CompletableFuture.completedFuture(content);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the page's file " + name, exception);
        }
    }
}
