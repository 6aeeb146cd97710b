package io.seatlog.cli;

import io.seatlog.server.feed.FeedBackups;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "backup-feed", description = "Add the changes that a directory lacks to it, from the replicas' disks.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class BackupFeedCommand extends ClientCommand {
    @Parameters(paramLabel = "DIRECTORY", description = "The archive to create or continue.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        FeedBackups.ArchiveSummary summary =
                FeedBackups.updateArchive(connection.loadConfig(), connection.loadReplicas(), directory);
        var text = new StringBuilder(String.format(Locale.ROOT, "%s has %,d bytes", directory, summary.byteCount()));
        ObjectNode json = OutputOptions.createJsonObject().put("bytes", summary.byteCount());
        ArrayNode ranges = json.putArray("ranges");
        for (FeedBackups.Span span : summary.spans()) {
            text.append("\nchanges from ")
                    .append(span.after().equals(Instant.EPOCH) ? "the start" : span.after())
                    .append(" to ")
                    .append(span.through());
            ranges.addObject()
                    .put("afterMs", span.after().toEpochMilli())
                    .put("throughMs", span.through().toEpochMilli());
        }
        output.printResult(text.toString(), json);
        if (!summary.isComplete()) {
            output.printError("a transfer or a write has failed; run the command again to continue");
            return ExitCode.ERROR;
        }
        return ExitCode.OK;
    }
}
