package io.seatlog.cli;

import io.seatlog.server.backup.SeatExport;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "export-backup", description = "Print a backup's held and sold seats with their owners, as CSV.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ExportBackupCommand extends ExportCommand {
    @Parameters(paramLabel = "FILE", description = "A file from 'seatlog backup'.")
    private Path file;

    @Override
    void writeCsv(Writer output) throws IOException {
        SeatExport.writeCsv(file, output);
    }
}
