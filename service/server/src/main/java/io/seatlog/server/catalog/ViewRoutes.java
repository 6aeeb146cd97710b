package io.seatlog.server.catalog;

import static io.seatlog.server.submission.InvalidInputException.parseInteger;
import static io.seatlog.server.submission.InvalidInputException.parseLong;

import io.grpc.StatusException;
import io.seatlog.api.GetEventRequest;
import io.seatlog.api.GetSectionMapRequest;
import io.seatlog.api.ListCartsRequest;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.Request;
import io.seatlog.server.http.Response;
import io.seatlog.server.http.Route;
import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** The HTTP routes of stale reads of events, section maps and an owner's carts. */
public final class ViewRoutes {
    static final String MAX_STALENESS = "maxStalenessMs";

    /** Whoever changes an event needs its version, and an import its sections. */
    static final Access EVENT_ACCESS = Access.allowScopes(Scope.READ, Scope.CATALOG);

    private final ViewReader reader;

    public ViewRoutes(ViewReader reader) {
        this.reader = reader;
    }

    public List<Route> listRoutes() {
        Access access = Access.allowScopes(Scope.READ);
        var shortcut = new ViewShortcut(reader);
        return List.of(
                Route.createGet(
                                "/v1/events/{eventId}",
                                List.of(MAX_STALENESS),
                                CachePolicy.ONE_SECOND,
                                EVENT_ACCESS,
                                this::getEvent)
                        .withShortcut(shortcut),
                Route.createGet(
                                "/v1/events/{eventId}/sections/{section}",
                                List.of(MAX_STALENESS),
                                CachePolicy.ONE_SECOND,
                                access,
                                this::getSectionMap)
                        .withShortcut(shortcut),
                Route.createGet(
                        "/v1/owners/{owner}/carts",
                        List.of("after", "limit", MAX_STALENESS),
                        CachePolicy.NO_STORE,
                        access,
                        this::listCarts));
    }

    private CompletableFuture<Response> getEvent(Request request) throws InvalidInputException, StatusException {
        GetEventRequest.Builder read =
                GetEventRequest.newBuilder().setEventId(parseLong("eventId", request.getPathParameter("eventId")));
        copyParameter(request, MAX_STALENESS, read::setMaxStalenessMs);
        return readCacheableAnswer(
                request,
                views -> views.readEvent(read.build()),
                read.hasMaxStalenessMs() ? read.getMaxStalenessMs() : reader.getDefaultBound());
    }

    private CompletableFuture<Response> getSectionMap(Request request) throws InvalidInputException, StatusException {
        GetSectionMapRequest.Builder read = GetSectionMapRequest.newBuilder()
                .setEventId(parseLong("eventId", request.getPathParameter("eventId")))
                .setSection(parseInteger("section", request.getPathParameter("section")));
        copyParameter(request, MAX_STALENESS, read::setMaxStalenessMs);
        return readCacheableAnswer(
                request,
                views -> views.readSectionMap(read.build()),
                read.hasMaxStalenessMs() ? read.getMaxStalenessMs() : reader.getDefaultBound());
    }

    private CompletableFuture<Response> listCarts(Request request) throws InvalidInputException, StatusException {
        ListCartsRequest.Builder read =
                ListCartsRequest.newBuilder().setOwner(parseLong("owner", request.getPathParameter("owner")));
        copyParameter(request, "after", read::setAfter);
        copyParameter(request, MAX_STALENESS, read::setMaxStalenessMs);
        String limit = request.findQueryParameter("limit");
        if (limit != null) {
            read.setLimit(parseInteger("limit", limit));
        }
        boolean acceptsGzip = request.acceptsGzip();
        return reader.runRead(
                views -> views.listCarts(read.build()).encodeBody(acceptsGzip).createResponse());
    }

    private static void copyParameter(Request request, String name, LongConsumer setter) throws InvalidInputException {
        String value = request.findQueryParameter(name);
        if (value != null) {
            setter.accept(parseLong(name, value));
        }
    }

    private CompletableFuture<Response> readCacheableAnswer(
            Request request, ViewReader.Read<ViewReader.Answer<?>> read, long maxStalenessMillis)
            throws InvalidInputException, StatusException {
        boolean acceptsGzip = request.acceptsGzip();
        return reader.runRead(views -> {
            ViewReader.Answer<?> answer = read.readAnswer(views);
            return answer.encodeBody(acceptsGzip)
                    .createResponse()
                    .withCachePolicy(CachePolicy.selectForStaleRead(answer.stalenessMillis(), maxStalenessMillis));
        });
    }
}
