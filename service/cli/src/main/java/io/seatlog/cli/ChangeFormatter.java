package io.seatlog.cli;

import com.google.protobuf.TextFormat;
import io.seatlog.api.CatalogChange;
import io.seatlog.client.Change;
import io.seatlog.client.Changes;
import io.seatlog.client.ExpiredHold;
import io.seatlog.client.SeatCommand;
import io.seatlog.client.SeatResult;
import io.seatlog.server.feed.ChangeJson;
import java.io.StringWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Formats changes and notices for {@code watch}, one per line. */
final class ChangeFormatter {
    private static final TextFormat.Printer TEXT_PRINTER = TextFormat.printer().emittingSingleLine(true);

    private static final JsonFactory JSON_FACTORY =
            JsonFactory.builder().rootValueSeparator("").build();

    private ChangeFormatter() {}

    static String formatText(Changes changes) {
        var text = new StringBuilder();
        for (Change change : changes.listChanges()) {
            SeatCommand command = change.command();
            SeatResult.Executed result = change.result();
            text.append(change.timestamp())
                    .append(' ')
                    .append(formatOperation(command))
                    .append(' ')
                    .append(command.seats())
                    .append(", owner ")
                    .append(command.owner())
                    .append(": ")
                    .append(result.status());
            result.expiresAt().ifPresent(expiry -> text.append(", until ").append(expiry));
            result.failedSeat().ifPresent(seat -> text.append(", seat ").append(seat));
            text.append('\n');
        }
        for (CatalogChange change : changes.listCatalogChanges()) {
            text.append(Instant.EPOCH.plus(change.getTimestampMicros(), ChronoUnit.MICROS))
                    .append(' ')
                    .append(TEXT_PRINTER
                            .printToString(change.getRequest().toBuilder().clearRequestId())
                            .strip())
                    .append(": ")
                    .append(TEXT_PRINTER
                            .printToString(change.getResponse())
                            .strip()
                            .replaceFirst("^status: ", ""))
                    .append('\n');
        }
        for (ExpiredHold hold : changes.listExpiredHolds()) {
            text.append(hold.expiresAt())
                    .append(" expire ")
                    .append(hold.cartId() == 0 ? hold.seats() : "cart " + hold.cartId())
                    .append(", owner ")
                    .append(hold.owner())
                    .append('\n');
        }
        return text.toString();
    }

    static String formatJson(Changes changes) {
        var text = new StringWriter();
        try (JsonGenerator json = JSON_FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
            changes.batches().forEach(batch -> ChangeJson.writeChanges(json, batch, () -> json.writeRaw('\n')));
        }
        return text.toString();
    }

    private static String formatOperation(SeatCommand command) {
        return command.operation().name().toLowerCase(Locale.ROOT);
    }
}
