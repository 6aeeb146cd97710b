package io.seatlog.server.map;

import static io.seatlog.server.submission.InvalidInputException.quoteText;

import io.grpc.StatusException;
import io.seatlog.api.GetSeatMapRequest;
import io.seatlog.api.PackedSeatMap;
import io.seatlog.server.connection.ResponseStream;
import io.seatlog.server.connection.TransferLimiter;
import io.seatlog.server.http.HttpResource;
import io.seatlog.server.submission.InvalidInputException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The seat map over HTTP: the packed states are the body, and the other fields are headers. */
public final class SeatMapResource implements HttpResource {
    public static final String PATH = "/v1/seat-map";

    private final SeatMapReader reader;

    public SeatMapResource(SeatMapReader reader) {
        this.reader = reader;
    }

    @Override
    public TransferLimiter.Permit reserveResponse(Map<String, List<String>> parameters, ResponseStream stream)
            throws InvalidInputException, StatusException {
        return reader.reserveResponse(parseRequest(parameters), stream);
    }

    @Override
    public CompletableFuture<Content> readContent(Map<String, List<String>> parameters) throws InvalidInputException {
        return reader.readSeatMap(parseRequest(parameters)).thenApply(SeatMapResource::convertSeatMap);
    }

    private static GetSeatMapRequest parseRequest(Map<String, List<String>> parameters) throws InvalidInputException {
        var request = GetSeatMapRequest.newBuilder();
        for (Map.Entry<String, List<String>> parameter : parameters.entrySet()) {
            String name = parameter.getKey();
            String value = String.join(",", parameter.getValue());
            switch (name) {
                case "firstSeat" -> request.setFirstSeat(InvalidInputException.parseInteger(name, value));
                case "seatCount" -> request.setSeatCount(InvalidInputException.parseInteger(name, value));
                default -> throw new InvalidInputException("parameter", quoteText(name), "firstSeat or seatCount");
            }
        }
        return request.build();
    }

    private static Content convertSeatMap(PackedSeatMap seatMap) {
        return new Content(
                "application/octet-stream",
                seatMap.getStates(),
                Map.of(
                        "seatlog-first-seat", Integer.toString(seatMap.getFirstSeat()),
                        "seatlog-seat-count", Integer.toString(seatMap.getSeatCount()),
                        "seatlog-as-of-ms", Long.toString(seatMap.getAsOfMs()),
                        "seatlog-staleness-ms", Long.toString(seatMap.getStalenessMs()),
                        "seatlog-cursor", seatMap.getCursor()));
    }
}
