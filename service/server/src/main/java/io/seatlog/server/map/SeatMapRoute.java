package io.seatlog.server.map;

import io.grpc.StatusException;
import io.seatlog.api.GetSeatMapRequest;
import io.seatlog.api.PackedSeatMap;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.http.CachePolicy;
import io.seatlog.server.http.Request;
import io.seatlog.server.http.Response;
import io.seatlog.server.http.Route;
import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The seat map over HTTP: the packed states are the body, and the other fields are headers. */
public final class SeatMapRoute {
    private final SeatMapReader reader;

    public SeatMapRoute(SeatMapReader reader) {
        this.reader = reader;
    }

    public Route createRoute() {
        return Route.createGet(
                "/v1/seat-map",
                List.of("firstSeat", "seatCount"),
                CachePolicy.ONE_SECOND,
                Access.allowScopes(Scope.READ),
                this::readSeatMap);
    }

    private CompletableFuture<Response> readSeatMap(Request request) throws InvalidInputException, StatusException {
        var range = GetSeatMapRequest.newBuilder();
        String firstSeat = request.findQueryParameter("firstSeat");
        if (firstSeat != null) {
            range.setFirstSeat(InvalidInputException.parseInteger("firstSeat", firstSeat));
        }
        String seatCount = request.findQueryParameter("seatCount");
        if (seatCount != null) {
            range.setSeatCount(InvalidInputException.parseInteger("seatCount", seatCount));
        }
        request.holdPermit(reader.reserveResponse(range.build(), request.getResponseStream()));
        return reader.readSeatMap(range.build()).thenApply(this::convertSeatMap);
    }

    private Response convertSeatMap(PackedSeatMap seatMap) {
        return Response.createContent("application/octet-stream", seatMap.getStates())
                .withHeader("seatlog-first-seat", Integer.toString(seatMap.getFirstSeat()))
                .withHeader("seatlog-seat-count", Integer.toString(seatMap.getSeatCount()))
                .withHeader("seatlog-as-of-ms", Long.toString(seatMap.getAsOfMs()))
                .withHeader("seatlog-staleness-ms", Long.toString(seatMap.getStalenessMs()))
                .withHeader("seatlog-cursor", seatMap.getCursor())
                .withCachePolicy(CachePolicy.selectForStaleRead(seatMap.getStalenessMs(), reader.getDefaultBound()));
    }
}
