package io.seatlog.server.http;

import io.grpc.StatusException;
import io.netty.handler.codec.http.HttpMethod;
import io.seatlog.server.access.Access;
import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One method and path of the HTTP API, with everything that the {@link Router} enforces for it.
 *
 * @param pathTemplate such as {@code /v1/seats/{seat}}, in which a name in braces matches any one segment
 * @param queryParameters the accepted names; any other one is an error
 */
public record Route(
        HttpMethod method,
        String pathTemplate,
        List<String> queryParameters,
        CachePolicy cachePolicy,
        Access access,
        int maxBodyBytes,
        Handler handler,
        @Nullable Shortcut shortcut) {
    public static final int DEFAULT_MAX_BODY_BYTES = 16 * 1024;

    public interface Handler {
        /**
         * Runs on the connection's event loop, and must not block. The future may complete on any thread. Either
         * exception, thrown or as the future's failure, becomes an error response.
         */
        CompletableFuture<Response> handleRequest(Request request) throws InvalidInputException, StatusException;
    }

    public Route {
        queryParameters = List.copyOf(queryParameters);
    }

    public static Route createGet(
            String pathTemplate,
            List<String> queryParameters,
            CachePolicy cachePolicy,
            Access access,
            Handler handler) {
        return new Route(
                HttpMethod.GET,
                pathTemplate,
                queryParameters,
                cachePolicy,
                access,
                DEFAULT_MAX_BODY_BYTES,
                handler,
                null);
    }

    /** The route has no query parameters, and its responses are not cached. */
    public static Route createPost(String pathTemplate, Access access, Handler handler) {
        return new Route(
                HttpMethod.POST,
                pathTemplate,
                List.of(),
                CachePolicy.NO_STORE,
                access,
                DEFAULT_MAX_BODY_BYTES,
                handler,
                null);
    }

    public Route withMaxBodyBytes(int byteCount) {
        return new Route(method, pathTemplate, queryParameters, cachePolicy, access, byteCount, handler, shortcut);
    }

    public Route withShortcut(Shortcut newShortcut) {
        return new Route(
                method, pathTemplate, queryParameters, cachePolicy, access, maxBodyBytes, handler, newShortcut);
    }
}
