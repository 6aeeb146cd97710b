package io.seatlog.cli;

import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.feed.FeedBackups;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "advance-backup", description = "Copy a backup with the changes until a later time, to restore that.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class AdvanceBackupCommand implements Callable<Integer> {
    /** A longer delay means that the cluster's time is ahead of this machine's. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(12);

    @Spec
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "FILE", description = "A file from 'seatlog backup'.")
    private Path file;

    @Parameters(index = "1", paramLabel = "OUTPUT", description = "The file to create.")
    private Path outputFile;

    @Option(
            names = "--feed",
            required = true,
            paramLabel = "DIRECTORY",
            description = "From 'seatlog backup-feed', or the subdirectory feed of a data directory.")
    private Path feedDirectory;

    @Option(
            names = "--time",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "In ISO 8601 or Unix milliseconds. Default: the end of the feed.")
    private @Nullable Instant time;

    @Override
    public Integer call() throws IOException, InterruptedException {
        BackupCommand.checkOutputFile(outputFile);
        FeedBackups.AdvancedBackup advanced = FeedBackups.advanceBackup(file, feedDirectory, time, outputFile);
        // The restored cluster would answer new request IDs with REQUEST_EXPIRED until then.
        Duration delay = Duration.between(Instant.now(), advanced.requestEnd());
        if (delay.compareTo(MAX_DELAY) <= 0) {
            Thread.sleep(delay);
        }
        PrintWriter output = spec.commandLine().getOut();
        output.printf("Wrote %s: %s%n", outputFile, VerifyBackupCommand.formatText(advanced.file()));
        output.printf(
                "A request ID from before %s gets its stored result, or else REQUEST_EXPIRED%n", advanced.requestEnd());
        output.printf(
                "It has catalog_seats = %d%n",
                BackupFile.getCatalogSeats(advanced.file().header()));
        return ExitCode.OK;
    }
}
