package io.seatlog.cli;

import io.seatlog.server.backup.BackupFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "verify-backup", description = "Check a backup's checksum, and show what it holds. Needs no cluster.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class VerifyBackupCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A file from 'seatlog backup'.")
    private Path file;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException {
        BackupFile backup = BackupFile.verifyFile(file);
        output.printResult(file + " is intact: " + formatText(backup), formatJson(backup));
        return ExitCode.OK;
    }

    static String formatText(BackupFile backup) throws IOException {
        return String.format(
                Locale.ROOT,
                "%,d bytes, %,d seats, every command of cluster %s up to %s%ncursor %s",
                Files.size(backup.path()),
                backup.header().getSeatCount(),
                backup.header().getClusterId(),
                backup.getCompleteTime(),
                backup.getCursor());
    }

    static ObjectNode formatJson(BackupFile backup) throws IOException {
        return OutputOptions.createJsonObject()
                .put("file", backup.path().toString())
                .put("bytes", Files.size(backup.path()))
                .put("clusterId", backup.header().getClusterId())
                .put("seatCount", backup.header().getSeatCount())
                .put("watermarkMs", backup.getCompleteTime().toEpochMilli())
                .put("cursor", backup.getCursor())
                .put("checksum", backup.checksum());
    }
}
