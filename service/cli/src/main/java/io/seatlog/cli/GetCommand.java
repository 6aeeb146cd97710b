package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.api.Seat;
import io.seatlog.client.SeatClient;
import io.seatlog.server.http.JsonCodec;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "get", description = "Read seats, each linearizably.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class GetCommand extends ClientCommand {
    private static final int MAX_SEAT_COUNT = 1000;

    @Parameters(arity = "1..*", split = ",", paramLabel = "SEAT", description = "Up to 1000, each read separately.")
    private List<Integer> seats;

    @Override
    public Integer call() throws IOException {
        checkArgument(
                seats.size() <= MAX_SEAT_COUNT,
                "%s seats are given, expected at most %s; 'seatlog map' reads a range",
                seats.size(),
                MAX_SEAT_COUNT);
        try (SeatClient client = connection.openClient()) {
            List<CompletableFuture<Seat>> reads =
                    seats.stream().map(client::getSeat).toList();
            return printRead(
                    CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)),
                    _ -> reads.forEach(read -> printSeat(read.join())));
        }
    }

    private void printSeat(Seat seat) {
        ObjectNode json = OutputOptions.createJsonObject()
                .put("seat", seat.getSeat())
                .put("state", seat.getState().name());
        String text = "seat " + seat.getSeat() + ": " + seat.getState();
        if (seat.hasOwner()) {
            if (seat.getOwner() > JsonCodec.MAX_SAFE_INTEGER) {
                json.put("owner", Long.toString(seat.getOwner()));
            } else {
                json.put("owner", seat.getOwner());
            }
            text += ", owner " + seat.getOwner();
        }
        if (seat.hasExpiresAtMs()) {
            json.put("expiresAtMs", seat.getExpiresAtMs());
            text += ", until " + Instant.ofEpochMilli(seat.getExpiresAtMs());
        }
        output.printResult(text, json);
    }
}
