package io.seatlog.server.http;

import static io.seatlog.server.submission.InvalidInputException.quoteText;

import com.google.common.base.Splitter;
import io.grpc.StatusException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Caller;
import io.seatlog.server.connection.EpochCheck;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import io.seatlog.server.http.OutgoingResponse.Framing;
import io.seatlog.server.submission.InvalidInputException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the route of an HTTP request, and enforces its access, query parameters and cache policy. Immutable. */
public final class Router {
    private static final Splitter SEGMENT_SPLITTER = Splitter.on('/');

    /** @param parameterNames by segment; null for a literal one */
    private record Template(Route route, List<String> segments, List<@Nullable String> parameterNames) {
        static Template parseRoute(Route route) {
            List<String> segments = SEGMENT_SPLITTER.splitToList(route.pathTemplate());
            List<@Nullable String> names = new ArrayList<>();
            segments.forEach(
                    segment -> names.add(segment.startsWith("{") ? segment.substring(1, segment.length() - 1) : null));
            return new Template(route, segments, names);
        }

        /** Returns the path parameters, or null if {@code path}, which has as many segments, does not match. */
        @Nullable
        Map<String, String> matchPath(String[] path) {
            for (int index = path.length - 1; index >= 0; index--) {
                if (parameterNames.get(index) == null && !segments.get(index).equals(path[index])) {
                    return null;
                }
            }
            Map<String, String> parameters = HashMap.newHashMap(2);
            for (int index = 0; index < path.length; index++) {
                String name = parameterNames.get(index);
                if (name != null) {
                    parameters.put(name, path[index]);
                }
            }
            return parameters;
        }
    }

    /** A request whose body has yet to arrive. One without a route gets a route that responds with the error. */
    record Match(HttpRequest head, Route route, Map<String, String> pathParameters) {}

    private final List<Template> templates = new ArrayList<>();
    private final Map<Integer, List<Template>> templatesBySegmentCount;

    private final List<Route> routesWithShortcut;

    private final EpochCheck epochCheck;
    private final int maxBodyBytes;

    public Router(List<Route> routes, EpochCheck epochCheck) {
        this.epochCheck = epochCheck;
        maxBodyBytes = routes.stream().mapToInt(Route::maxBodyBytes).max().orElse(0);
        routesWithShortcut =
                routes.stream().filter(route -> route.shortcut() != null).toList();
        Set<String> signatures = new HashSet<>();
        for (Route route : routes) {
            if (!signatures.add(route.method() + " " + route.pathTemplate().replaceAll("\\{\\w+}", "{}"))) {
                throw new IllegalArgumentException(
                        "routes has " + route.method() + " " + route.pathTemplate() + " twice");
            }
            templates.add(Template.parseRoute(route));
        }
        templatesBySegmentCount =
                templates.stream().collect(Collectors.groupingBy(template -> template.segments.size()));
    }

    public List<Route> listRoutes() {
        return templates.stream().map(Template::route).toList();
    }

    /** A shortcut checks no access, so {@code caller} needs that of every route that has it. */
    boolean permitsShortcut(Caller caller, Shortcut shortcut) {
        for (Route route : routesWithShortcut) {
            if (shortcut.equals(route.shortcut()) && !caller.hasAccess(route.access())) {
                return false;
            }
        }
        return true;
    }

    Match matchRequest(HttpRequest head) {
        String path = new QueryStringDecoder(head.uri()).rawPath();
        String[] segments = path.split("/", -1);
        String refusal = epochCheck.findRefusal(head.headers().get(EpochCheck.HEADER));
        if (refusal != null) {
            return matchError(head, path, Response.createError(HttpResponseStatus.SERVICE_UNAVAILABLE, refusal));
        }
        HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
        List<String> allowedMethods = new ArrayList<>();
        for (Template template : templatesBySegmentCount.getOrDefault(segments.length, List.of())) {
            Map<String, String> parameters = template.matchPath(segments);
            if (parameters != null) {
                if (template.route().method().equals(method)) {
                    return new Match(head, template.route(), parameters);
                }
                allowedMethods.add(template.route().method().name());
            }
        }
        Response error = allowedMethods.isEmpty()
                ? Response.createError(
                        HttpResponseStatus.NOT_FOUND, "path is " + quoteText(path) + "; expected " + describePaths())
                : Response.createError(
                                HttpResponseStatus.METHOD_NOT_ALLOWED,
                                "method is " + quoteText(head.method().name()) + "; expected "
                                        + String.join(" or ", allowedMethods))
                        .withHeader("allow", String.join(", ", allowedMethods));
        return matchError(head, path, error);
    }

    private Match matchError(HttpRequest head, String path, Response error) {
        // No error about a parameter, or about a body that some route accepts, may hide this one.
        return new Match(
                head.setUri(path),
                Route.createPost(path, Access.ANY_TOKEN, _ -> CompletableFuture.completedFuture(error))
                        .withMaxBodyBytes(maxBodyBytes),
                Map.of());
    }

    private String describePaths() {
        return templates.stream()
                .map(template -> template.route().pathTemplate())
                .distinct()
                .sorted()
                .collect(Collectors.joining(", ", "one of [", "]"));
    }

    /** The future never fails, and completes on the thread that completes the handler's. */
    static CompletableFuture<OutgoingResponse> handleRequest(
            Match match,
            byte[] body,
            Caller caller,
            ResponseStream responseStream,
            Consumer<TransferLimiter.Permit> permitHolder) {
        Route route = match.route();
        CompletableFuture<Response> result;
        try {
            caller.requireAccess(route.access());
            result = route.handler()
                    .handleRequest(new Request(
                            match.head(),
                            match.pathParameters(),
                            parseQuery(match),
                            body,
                            caller,
                            responseStream,
                            permitHolder));
        } catch (InvalidInputException | StatusException exception) {
            result = CompletableFuture.failedFuture(exception);
        }
        return result.handle((response, failure) -> encodeResponse(
                match, failure == null ? response : ErrorResponses.convertFailure(match.head(), failure)));
    }

    private static Map<String, String> parseQuery(Match match) throws InvalidInputException {
        String uri = match.head().uri();
        if (uri.indexOf('?') < 0) {
            return Map.of();
        }
        Map<String, List<String>> valuesByName;
        try {
            valuesByName = QueryStringDecoder.builder()
                    .semicolonIsNormalChar(true)
                    .build(uri)
                    .parameters();
        } catch (IllegalArgumentException _) {
            throw new InvalidInputException("URI", quoteText(uri), "valid percent-encoding");
        }
        List<String> acceptedNames = match.route().queryParameters();
        Map<String, String> parameters = new HashMap<>();
        for (Map.Entry<String, List<String>> entry : valuesByName.entrySet()) {
            String name = entry.getKey();
            if (!acceptedNames.contains(name)) {
                throw new InvalidInputException(
                        "parameter",
                        quoteText(name),
                        acceptedNames.isEmpty() ? "no parameters" : String.join(" or ", acceptedNames));
            }
            if (entry.getValue().size() > 1) {
                throw new InvalidInputException(name, "has " + entry.getValue().size() + " values; expected 1");
            }
            parameters.put(name, entry.getValue().getFirst());
        }
        return parameters;
    }

    private static OutgoingResponse encodeResponse(Match match, Response response) {
        HttpRequest head = match.head();
        CachePolicy policy =
                response.status().equals(HttpResponseStatus.OK) ? match.route().cachePolicy() : CachePolicy.NO_STORE;
        Framing framing = response.remainder() == null
                ? Framing.LENGTH
                : head.protocolVersion().isKeepAliveDefault() ? Framing.CHUNKS : Framing.CLOSE;
        boolean keepAlive = HttpUtil.isKeepAlive(head) && framing != Framing.CLOSE;
        return OutgoingResponse.encodeResponse(
                policy == CachePolicy.NO_STORE ? response : applyEntityTag(head, response),
                policy,
                keepAlive == head.protocolVersion().isKeepAliveDefault()
                        ? List.of()
                        : List.of(keepAlive ? "connection: keep-alive" : HttpConnection.CLOSE_HEADER),
                head.method().equals(HttpMethod.HEAD),
                framing);
    }

    private static Response applyEntityTag(HttpRequest head, Response response) {
        String entityTag = response.headers().get(Response.ENTITY_TAG_HEADER);
        if (entityTag == null) {
            return applyEntityTag(
                    head, response.withHeader(Response.ENTITY_TAG_HEADER, Response.computeEntityTag(response.body())));
        }
        boolean isUnchanged = head.headers().contains(HttpHeaderNames.IF_NONE_MATCH)
                && head.headers().getAll(HttpHeaderNames.IF_NONE_MATCH).stream()
                        .anyMatch(tags -> Response.containsEntityTag(tags, entityTag));
        return isUnchanged
                ? new Response(
                        HttpResponseStatus.NOT_MODIFIED, response.contentType(), response.body(), response.headers())
                : response;
    }
}
