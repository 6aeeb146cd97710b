package io.seatlog.cli;

import io.seatlog.server.backup.BackupRewinder;
import io.seatlog.server.backup.BackupRewinder.RewoundBackup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "rewind-backup", description = "Copy a backup whose time is in the future, with this machine's time.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class RewindBackupCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "FILE", description = "A file from 'seatlog backup'.")
    private Path file;

    @Parameters(index = "1", paramLabel = "OUTPUT", description = "The file to create.")
    private Path outputFile;

    @Option(
            names = "--trust-clients",
            description =
                    "Confirm that no client will retry a request ID from a fast clock, which could execute twice.")
    private boolean trustsClients;

    @Override
    public Integer call() throws IOException {
        BackupCommand.checkOutputFile(outputFile);
        RewoundBackup rewound = BackupRewinder.rewindBackup(file, outputFile, Instant.now(), trustsClients);
        spec.commandLine()
                .getOut()
                .printf("Wrote %s: %s%n", outputFile, VerifyBackupCommand.formatText(rewound.file()));
        rewound.expiredRanges()
                .forEach(range -> spec.commandLine()
                        .getOut()
                        .printf(
                                "Request IDs from %s until %s will get REQUEST_EXPIRED%n",
                                range.lowerEndpoint(), range.upperEndpoint()));
        return ExitCode.OK;
    }
}
