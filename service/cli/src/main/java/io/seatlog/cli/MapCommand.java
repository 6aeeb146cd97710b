package io.seatlog.cli;

import io.seatlog.api.SeatState;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatMap;
import java.io.IOException;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "map", description = "Show the states of a range of seats, from one replica's own state.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class MapCommand extends ClientCommand {
    private static final int SEATS_PER_LINE = 100;
    private static final int MAX_DRAWN_SEATS = 10_000;

    @Option(names = "--first-seat", paramLabel = "N", description = "The first seat. Default: 0.")
    private int firstSeat;

    @Option(
            names = "--seat-count",
            paramLabel = "N",
            description = "Default: all the following seats. Up to " + MAX_DRAWN_SEATS + " are also drawn.")
    private @Nullable Integer seatCount;

    @Override
    public Integer call() throws IOException {
        try (SeatClient client = connection.openClient()) {
            return printRead(
                    seatCount == null ? client.getSeatMap(firstSeat) : client.getSeatMap(firstSeat, seatCount),
                    this::printSeatMap);
        }
    }

    private void printSeatMap(SeatMap seatMap) {
        int heldCount = seatMap.countSeats(SeatState.HELD);
        int soldCount = seatMap.countSeats(SeatState.SOLD);
        int freeCount = seatMap.getSeatCount() - heldCount - soldCount;
        ObjectNode json = OutputOptions.createJsonObject()
                .put("firstSeat", firstSeat)
                .put("seatCount", seatMap.getSeatCount())
                .put("free", freeCount)
                .put("held", heldCount)
                .put("sold", soldCount)
                .put("asOfMs", seatMap.getAsOf().toEpochMilli())
                .put("stalenessMs", seatMap.getStaleness().toMillis())
                .put("cursor", seatMap.getCursor())
                .put(
                        "states",
                        Base64.getEncoder()
                                .encodeToString(seatMap.getPacked().getStates().toByteArray()));
        String text = String.format(
                Locale.ROOT,
                "%sseats %d to %d: %,d free (.), %,d held (h), %,d sold (#), as of %,d ms ago%ncursor %s",
                seatMap.getSeatCount() <= MAX_DRAWN_SEATS ? drawSeats(seatMap) : "",
                firstSeat,
                firstSeat + seatMap.getSeatCount() - 1,
                freeCount,
                heldCount,
                soldCount,
                seatMap.getStaleness().toMillis(),
                seatMap.getCursor());
        output.printResult(text, json);
    }

    private String drawSeats(SeatMap seatMap) {
        var text = new StringBuilder();
        int endSeat = firstSeat + seatMap.getSeatCount();
        for (int lineSeat = firstSeat; lineSeat < endSeat; lineSeat += SEATS_PER_LINE) {
            text.append(String.format(Locale.ROOT, "%8d ", lineSeat));
            for (int seat = lineSeat; seat < Math.min(endSeat, lineSeat + SEATS_PER_LINE); seat++) {
                text.append(
                        switch (seatMap.getState(seat)) {
                            case HELD -> 'h';
                            case SOLD -> '#';
                            default -> '.';
                        });
            }
            text.append('\n');
        }
        return text.toString();
    }
}
