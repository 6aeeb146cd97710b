package io.seatlog.cli;

import io.seatlog.server.backup.StateExport;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "export-backup",
        description = "Print a backup's seats, or its events and carts, with their owners, as CSV.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ExportBackupCommand extends ExportCommand {
    @Parameters(paramLabel = "FILE", description = "A file from 'seatlog backup'.")
    private Path file;

    @Override
    void writeCsv(StateExport export) throws IOException {
        export.writeBackupCsv(file);
    }
}
