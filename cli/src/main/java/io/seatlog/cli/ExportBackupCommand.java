package io.seatlog.cli;

import io.seatlog.server.backup.SeatExport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "export-backup", description = "Print a backup's held and sold seats with their owners, as CSV.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ExportBackupCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "A file from 'seatlog backup'.")
    private Path file;

    @Override
    public Integer call() throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        SeatExport.writeCsv(file, output);
        if (OutputOptions.hasWriteError(output)) {
            throw new IOException("cannot write to standard output, so the export is incomplete");
        }
        return ExitCode.OK;
    }
}
