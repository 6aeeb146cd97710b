package io.seatlog.cli;

import io.seatlog.server.backup.StateExport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "export-snapshot",
        description = "Print the seats, or the events and carts, in a stopped replica's snapshot and log, as CSV.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ExportSnapshotCommand extends ExportCommand {
    @Option(names = "--config", required = true, paramLabel = "F", description = "The cluster.toml, or its directory.")
    private Path configFile;

    @Option(names = "--data-dir", required = true, paramLabel = "D", description = "The replica's own directory.")
    private Path dataDirectory;

    @Override
    void writeCsv(StateExport export) throws IOException {
        Instant time = export.writeSnapshotCsv(ConnectionOptions.loadConfig(configFile), dataDirectory);
        spec.commandLine()
                .getErr()
                .println(
                        "The seats are as of " + time
                                + ", with every later command that the replica acknowledged, unless this directory is an old copy or replaced a lost disk. Those after its last snapshot were executed again, without any fault that was only in memory");
    }
}
