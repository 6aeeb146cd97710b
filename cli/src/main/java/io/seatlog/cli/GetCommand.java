package io.seatlog.cli;

import io.seatlog.api.Seat;
import io.seatlog.client.SeatClient;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "get", description = "Read a seat, linearizably.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class GetCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SEAT", description = "The seat number.")
    private int seatNumber;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        try (SeatClient client = connection.openClient()) {
            return output.printRead(client.getSeat(seatNumber), this::printSeat);
        }
    }

    private void printSeat(Seat seat) {
        ObjectNode json = OutputOptions.createJsonObject()
                .put("seat", seat.getSeat())
                .put("state", seat.getState().name());
        String text = "seat " + seat.getSeat() + ": " + seat.getState();
        if (seat.hasOwner()) {
            json.put("owner", seat.getOwner());
            text += ", owner " + seat.getOwner();
        }
        if (seat.hasExpiresAtMs()) {
            json.put("expiresAtMs", seat.getExpiresAtMs());
            text += ", until " + Instant.ofEpochMilli(seat.getExpiresAtMs());
        }
        output.printResult(text, json);
    }
}
