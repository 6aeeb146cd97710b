package io.seatlog.cli;

import com.google.protobuf.TextFormat;
import io.seatlog.api.CartInfo;
import io.seatlog.api.CatalogChange;
import io.seatlog.client.Change;
import io.seatlog.client.Changes;
import io.seatlog.client.ExpiredHold;
import io.seatlog.client.ExpirySubscription.Update;
import io.seatlog.client.SeatCommand;
import io.seatlog.client.SeatResult;
import io.seatlog.server.catalog.CatalogJson;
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

    static String formatText(Update update) {
        Changes changes = update.changes();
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
        for (ExpiredHold hold : update.expiredHolds()) {
            text.append(hold.expiresAt())
                    .append(" expire ")
                    .append(hold.cartId() == 0 ? hold.seats() : "cart " + hold.cartId())
                    .append(", owner ")
                    .append(hold.owner())
                    .append('\n');
        }
        return text.toString();
    }

    static String formatJson(Update update) {
        var text = new StringWriter();
        try (JsonGenerator json = JSON_FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
            update.changes()
                    .batches()
                    .forEach(batch -> ChangeJson.writeChanges(json, batch, () -> json.writeRaw('\n')));
            update.expiredHolds().forEach(hold -> writeNotice(json, hold));
        }
        return text.toString();
    }

    private static void writeNotice(JsonGenerator json, ExpiredHold hold) {
        json.writeStartObject()
                .writeNumberProperty("timestampMs", hold.expiresAt().toEpochMilli())
                .writeStringProperty("requestId", hold.requestId().toString())
                .writeStringProperty("operation", "expire");
        if (hold.cartId() == 0) {
            json.writeArrayPropertyStart("seats");
            hold.seats().forEach(json::writeNumber);
            json.writeEndArray().writeNumberProperty("owner", hold.owner());
        } else {
            CartInfo.newBuilder()
                    .setCartId(hold.cartId())
                    .setOwner(hold.owner())
                    .addAllItems(hold.items())
                    .getAllFields()
                    .forEach((field, value) -> CatalogJson.writeField(json, field, value));
        }
        json.writeEndObject().writeRaw('\n');
    }

    private static String formatOperation(SeatCommand command) {
        return command.operation().name().toLowerCase(Locale.ROOT);
    }
}
