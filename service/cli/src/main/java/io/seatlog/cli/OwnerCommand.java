package io.seatlog.cli;

import io.seatlog.api.GetOwnershipRequest;
import io.seatlog.api.Ownership;
import io.seatlog.client.SeatClient;
import io.seatlog.server.catalog.CatalogJson;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "owner", description = "Show who had a seat at a time, and by which request.")
final class OwnerCommand extends ClientCommand {
    @Parameters(paramLabel = "SEAT", description = "A numbered seat, or a seat of --section in --event.")
    private int seat;

    @Option(names = "--event", paramLabel = "ID", description = "The seat's event.")
    private long event;

    @Option(names = "--section", paramLabel = "N", description = "The seat's section.")
    private @Nullable Integer section;

    @Option(
            names = "--time",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "In ISO 8601 or Unix milliseconds. Default: the replica's latest.")
    private @Nullable Instant time;

    @Override
    public Integer call() throws IOException {
        var request = GetOwnershipRequest.newBuilder().setSeat(seat).setEvent(event);
        if (section != null) {
            request.setSection(section);
        }
        if (time != null) {
            request.setAtMs(time.toEpochMilli());
        }
        try (SeatClient client = connection.openClient()) {
            return printRead(
                    client.getOwnership(request.build()),
                    ownership -> output.printResult(formatText(ownership), (ObjectNode)
                            JsonMapper.shared().readTree(CatalogJson.formatMessage(ownership))));
        }
    }

    private static String formatText(Ownership ownership) {
        var text = new StringBuilder(ownership.getState() + " at " + Instant.ofEpochMilli(ownership.getAtMs()));
        if (ownership.hasOwner()) {
            text.append(", owner ").append(ownership.getOwner());
        }
        if (ownership.hasRequestId()) {
            text.append("; ").append(ownership.getOperation());
            text.append(ownership.hasCartId() ? " of cart " + ownership.getCartId() : "");
            text.append(" at ").append(Instant.ofEpochMilli(ownership.getChangedAtMs()));
            text.append(ownership.hasExpiresAtMs() ? " until " + Instant.ofEpochMilli(ownership.getExpiresAtMs()) : "");
            text.append(", request ").append(ownership.getRequestId());
        }
        return text.toString();
    }
}
