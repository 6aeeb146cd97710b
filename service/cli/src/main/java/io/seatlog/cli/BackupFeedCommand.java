package io.seatlog.cli;

import io.seatlog.client.ClientCredentials;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.feed.FeedBackups;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "backup-feed",
        description = "Verify an archive of the change feed, and add what it lacks from the replicas' disks.",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:The archive is intact, has no gap since its start, and has every change acknowledged before the start",
            "1:It lacks changes, or another error",
            "2:Invalid input",
            "4:Too few replicas have answered"
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class BackupFeedCommand extends ClientCommand {
    @Parameters(paramLabel = "DIRECTORY", description = "The archive to create or continue.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        ClusterConfig config = connection.loadConfig();
        List<ReplicaConfig> replicas = connection.loadReplicas();
        FeedBackups.ArchiveSummary summary = FeedBackups.updateArchive(
                config.clusterId(),
                replicas,
                connection.loadCredentials()::createChannelBuilder,
                connection.getTimeout(),
                directory);
        printSummary(summary);
        summary.repairedSpans().forEach(span -> output.printError("replaced the damaged " + describeSpan(span)));
        summary.skippedSpans()
                .forEach(span -> output.printError("no replica had the " + describeSpan(span)
                        + "; an earlier backup cannot be advanced past them"));
        summary.unconfirmedSpans()
                .forEach(span -> output.printError(
                        "no quorum has confirmed the " + describeSpan(span) + "; a later run replaces them"));
        summary.failures()
                .forEach((name, status) ->
                        output.printError(name + " has not answered: " + ReplicaProbe.describeFailure(status)));
        // Each change is on the disks of f + 1 replicas.
        int maxFailureCount = Math.min(config.getMaxFailures(), replicas.size() - 1);
        if (summary.failures().size() > maxFailureCount) {
            output.printError("%d of %d replicas have not answered, so %s may lack changes"
                    .formatted(summary.failures().size(), replicas.size(), directory));
            return summary.failures().values().stream().anyMatch(ClientCredentials::isCredentialFailure)
                    ? ExitCode.ERROR
                    : ExitCode.REFUSED;
        }
        if (summary.spans().isEmpty() && summary.missingSpans().isEmpty()) {
            output.printError("no replica has offered any changes; see 'seatlog status'");
            return ExitCode.REFUSED;
        }
        summary.missingSpans().forEach(span -> output.printError(directory + " lacks the " + describeSpan(span)));
        if (!summary.missingSpans().isEmpty()) {
            output.printError(
                    "run the command again; if no replica has them any longer, start a new archive and take a backup");
            return ExitCode.ERROR;
        }
        if (!summary.isCurrent()) {
            output.printError(
                    "%s may lack acknowledged changes after %s, since no replica has written later ones to its feed; see 'seatlog status'"
                            .formatted(directory, summary.spans().getLast().through()));
            return ExitCode.ERROR;
        }
        return ExitCode.OK;
    }

    private void printSummary(FeedBackups.ArchiveSummary summary) {
        var text = new StringBuilder(String.format(Locale.ROOT, "%s has %,d bytes", directory, summary.byteCount()));
        ObjectNode json = OutputOptions.createJsonObject().put("bytes", summary.byteCount());
        ArrayNode ranges = json.putArray("ranges");
        for (FeedBackups.Span span : summary.spans()) {
            text.append('\n').append(describeSpan(span));
            ranges.addObject()
                    .put("afterMs", span.after().toEpochMilli())
                    .put("throughMs", span.through().toEpochMilli());
        }
        output.printResult(text.toString(), json);
    }

    private static String describeSpan(FeedBackups.Span span) {
        return "changes from " + (span.after().equals(Instant.EPOCH) ? "the start" : span.after()) + " to "
                + span.through();
    }
}
