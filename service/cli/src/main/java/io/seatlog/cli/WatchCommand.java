package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.seatlog.api.ChangeFilter;
import io.seatlog.client.Changes;
import io.seatlog.client.CursorExpiredException;
import io.seatlog.client.FeedQuery;
import io.seatlog.client.FeedSubscription;
import io.seatlog.server.feed.QueryParameters;
import io.seatlog.server.submission.InvalidInputException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "watch", description = "Print executed commands with their results, in per-seat order.")
final class WatchCommand extends ClientCommand {
    private static final Duration IDLE_CURSOR_INTERVAL = Duration.ofSeconds(1);

    private static final Duration DIAGNOSIS_DELAY = Duration.ofSeconds(3);

    @Option(
            names = "--cursor",
            paramLabel = "C",
            description =
                    "Resume after this cursor, from 'watch', 'map' or 'backup' on any replica. Default: start now.")
    private @Nullable String cursor;

    @Option(
            names = "--from",
            paramLabel = "oldest|TIME",
            description = "Start at the oldest retained change, or at a time in ISO 8601 or Unix milliseconds.")
    private @Nullable String from;

    @Option(names = "--event", paramLabel = "ID", split = ",", description = "Only commands on these events.")
    private List<Long> events = new ArrayList<>();

    @Option(names = "--section", paramLabel = "N", description = "The section of --seat in the one --event.")
    private @Nullable Integer section;

    @Option(names = "--seat", paramLabel = "N", split = ",", description = "Only commands on these seats.")
    private List<Integer> seats = new ArrayList<>();

    @Option(names = "--successful", description = "Omit the failed commands.")
    private boolean isSuccessfulOnly;

    @Option(
            names = "--expiries",
            paramLabel = "MAX_TTL",
            converter = DurationConverter.class,
            description = "Also print the holds that expire, given the longest TTL in use.")
    private @Nullable Duration maxTtl;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "Stop after this time. Default: run until interrupted.")
    private @Nullable Duration duration;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (var feed = new FeedSubscription(connection.loadClientOptions(), createQuery())) {
            return printFeed(feed);
        } catch (CursorExpiredException e) {
            output.printError(e.getMessage() + "; to rebuild a copy of the seats, see docs/feed.md#copying-the-seats");
            return ExitCode.CURSOR_EXPIRED;
        }
    }

    private FeedQuery createQuery() {
        var filter = ChangeFilter.newBuilder().addAllEvents(events).addAllSeats(seats);
        if (section != null) {
            filter.setSection(section);
        }
        FeedQuery query = selectStart().withFilter(filter.build());
        query = maxTtl == null ? query : query.withExpiries(maxTtl);
        return isSuccessfulOnly ? query.withoutFailedCommands() : query;
    }

    private FeedQuery selectStart() {
        if (cursor != null) {
            // A script whose saved cursor is missing must not skip changes silently.
            checkArgument(!cursor.isBlank(), "--cursor is empty; omit it to start now");
            checkArgument(from == null, "--from is %s, but --cursor is also given", from);
            return FeedQuery.startAfter(cursor);
        }
        if (from == null) {
            return FeedQuery.startNow();
        }
        try {
            return from.equalsIgnoreCase("oldest")
                    ? FeedQuery.startAtOldest()
                    : FeedQuery.startAt(Instant.ofEpochMilli(QueryParameters.parseTimeMillis("--from", from)));
        } catch (InvalidInputException exception) {
            throw new IllegalArgumentException(exception.getMessage(), exception);
        }
    }

    private int printFeed(FeedSubscription feed) throws CursorExpiredException, InterruptedException, IOException {
        PrintWriter writer = output.getWriter();
        long startNanos = System.nanoTime();
        long cursorDueNanos = startNanos;
        boolean isLast = false;
        for (boolean isFirst = true; !OutputOptions.hasWriteError(writer) && !isLast; isFirst = false) {
            Optional<Changes> changes = isFirst ? pollFirstChanges(feed) : feed.pollChanges(connection.getTimeout());
            while (changes.isEmpty() && feed.isReplaying()) {
                changes = feed.pollChanges(connection.getTimeout());
            }
            if (changes.isEmpty()) {
                String lastFailure = feed.getLastFailure().lines().findFirst().orElse("");
                output.printError("the feed has not advanced for "
                        + connection.getTimeout().toMillis() + " ms (" + lastFailure + ")");
                return ReplicaProbe.selectExitCode(printUnavailableReplicas());
            }
            isLast = duration != null && System.nanoTime() - startNanos >= duration.toNanos();
            if (isLast
                    || changes.get().getCommandCount() > 0
                    || !changes.get().listExpiredHolds().isEmpty()
                    || System.nanoTime() - cursorDueNanos >= 0) {
                printChanges(writer, changes.get());
                cursorDueNanos = System.nanoTime() + IDLE_CURSOR_INTERVAL.toNanos();
            }
        }
        return ExitCode.OK;
    }

    /** Names the unavailable replicas early, since the cause can be a configuration that no retry repairs. */
    private Optional<Changes> pollFirstChanges(FeedSubscription feed)
            throws CursorExpiredException, InterruptedException, IOException {
        if (connection.getTimeout().compareTo(DIAGNOSIS_DELAY.multipliedBy(2)) < 0) {
            return feed.pollChanges(connection.getTimeout());
        }
        long startNanos = System.nanoTime();
        Optional<Changes> changes = feed.pollChanges(DIAGNOSIS_DELAY);
        if (changes.isPresent()) {
            return changes;
        }
        printUnavailableReplicas();
        return feed.pollChanges(connection.getTimeout().minusNanos(System.nanoTime() - startNanos));
    }

    /** A writer continues after a failed write, so the cursor follows only once the changes are known to be written. */
    private void printChanges(PrintWriter writer, Changes changes) {
        writer.print(output.isJson() ? ChangeFormatter.formatJson(changes) : ChangeFormatter.formatText(changes));
        if (!OutputOptions.hasWriteError(writer)) {
            output.printResult(
                    "cursor " + changes.cursor(),
                    OutputOptions.createJsonObject().put("cursor", changes.cursor()));
        }
    }
}
