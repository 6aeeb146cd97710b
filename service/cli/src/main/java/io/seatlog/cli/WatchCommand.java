package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.client.Change;
import io.seatlog.client.Changes;
import io.seatlog.client.CursorExpiredException;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.SeatCommand;
import io.seatlog.client.SeatResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

@Command(name = "watch", description = "Print executed commands with their results, in per-seat order.")
final class WatchCommand extends ClientCommand {
    /** An idle cursor also expires: reads fill the retention, and a restarted replica begins at its last snapshot. */
    private static final Duration IDLE_CURSOR_INTERVAL = Duration.ofSeconds(1);

    private static final JsonFactory JSON_FACTORY =
            JsonFactory.builder().rootValueSeparator("").build();

    @Option(
            names = "--cursor",
            paramLabel = "C",
            description =
                    "Resume after this cursor, from 'watch', 'map' or 'backup' on any replica. Default: start now.")
    private @Nullable String cursor;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "Stop after this time. Default: run until interrupted.")
    private @Nullable Duration duration;

    @Override
    public Integer call() throws IOException, InterruptedException {
        // A script whose saved cursor is missing must not skip changes silently.
        checkArgument(cursor == null || !cursor.isBlank(), "--cursor is empty; omit it to start now");
        try (var subscription = new FeedSubscription(connection.loadClientOptions(), cursor == null ? "" : cursor)) {
            return printFeed(subscription);
        } catch (CursorExpiredException e) {
            output.printError(e.getMessage() + "; to rebuild a copy of the seats, see docs/feed.md#copying-the-seats");
            return ExitCode.CURSOR_EXPIRED;
        }
    }

    private int printFeed(FeedSubscription subscription)
            throws CursorExpiredException, InterruptedException, IOException {
        PrintWriter writer = output.getWriter();
        long startNanos = System.nanoTime();
        long cursorDueNanos = startNanos;
        boolean isLast = false;
        while (!OutputOptions.hasWriteError(writer) && !isLast) {
            Optional<Changes> changes = subscription.pollChanges(connection.getTimeout());
            if (changes.isEmpty()) {
                String lastFailure =
                        subscription.getLastFailure().lines().findFirst().orElse("");
                output.printError("the feed has not advanced for "
                        + connection.getTimeout().toMillis() + " ms (" + lastFailure + ")");
                return ReplicaProbe.selectExitCode(printUnavailableReplicas());
            }
            isLast = duration != null && System.nanoTime() - startNanos >= duration.toNanos();
            if (isLast || changes.get().getCommandCount() > 0 || System.nanoTime() - cursorDueNanos >= 0) {
                printChanges(writer, changes.get());
                cursorDueNanos = System.nanoTime() + IDLE_CURSOR_INTERVAL.toNanos();
            }
        }
        return ExitCode.OK;
    }

    /** A writer continues after a failed write, so the cursor follows only once the changes are known to be written. */
    private void printChanges(PrintWriter writer, Changes changes) {
        writer.print(output.isJson() ? formatJson(changes) : formatText(changes));
        if (!OutputOptions.hasWriteError(writer)) {
            output.printResult(
                    "cursor " + changes.cursor(),
                    OutputOptions.createJsonObject().put("cursor", changes.cursor()));
        }
    }

    private static String formatText(Changes changes) {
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
        return text.toString();
    }

    private static String formatJson(Changes changes) {
        var text = new StringWriter();
        try (JsonGenerator json = JSON_FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
            for (Change change : changes.listChanges()) {
                writeChange(json, change);
            }
        }
        return text.toString();
    }

    private static void writeChange(JsonGenerator json, Change change) {
        SeatCommand command = change.command();
        SeatResult.Executed result = change.result();
        json.writeStartObject()
                .writeNumberProperty("timestampMs", change.timestamp().toEpochMilli())
                .writeStringProperty("requestId", result.requestId().toString())
                .writeStringProperty("operation", formatOperation(command))
                .writeArrayPropertyStart("seats");
        for (int seat : command.seats()) {
            json.writeNumber(seat);
        }
        json.writeEndArray().writeNumberProperty("owner", command.owner());
        if (!command.ttl().isZero()) {
            json.writeNumberProperty("ttlMs", command.ttl().toMillis());
        }
        json.writeStringProperty("status", result.status().name());
        result.expiresAt().ifPresent(expiry -> json.writeNumberProperty("expiresAtMs", expiry.toEpochMilli()));
        result.failedSeat().ifPresent(seat -> json.writeNumberProperty("failedSeat", seat));
        json.writeEndObject().writeRaw('\n');
    }

    private static String formatOperation(SeatCommand command) {
        return command.operation().name().toLowerCase(Locale.ROOT);
    }
}
