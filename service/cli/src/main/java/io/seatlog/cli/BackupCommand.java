package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.seatlog.api.backup.BackupChunk;
import io.seatlog.api.backup.BackupsGrpc;
import io.seatlog.api.backup.DownloadRequest;
import io.seatlog.client.ClientCredentials;
import io.seatlog.config.FileErrors;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.backup.BackupParts;
import io.seatlog.server.backup.OfflineBackup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = {
            "Save the state of a running cluster, with every command acknowledged so far.",
            "--timeout limits the wait for each replica, not the download. Restore with 'configure --backup'."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class BackupCommand extends ClientCommand {
    /** With gRPC's keep-alive timeout of 20 s, this ends a download from a replica that has stalled. */
    private static final int KEEP_ALIVE_SECONDS = 10;

    @Parameters(paramLabel = "FILE", description = "The file to create.")
    private Path file;

    @Option(
            names = "--base",
            paramLabel = "OLD",
            description =
                    "An earlier backup. Only the parts that it lacks are downloaded; FILE is complete without it.")
    private @Nullable Path baseFile;

    @Option(
            names = "--allow-stale",
            description =
                    "For the loss of a quorum: copy what the replica has executed, which may lack acknowledged commands.")
    private boolean allowStale;

    @Option(
            names = "--data-dir",
            paramLabel = "D",
            description = "If no replica can serve: read the directory of a stopped one, with every command that it"
                    + " acknowledged. Repeat it to merge several.")
    private List<Path> dataDirectories = new ArrayList<>();

    @Option(
            names = "--assume-idle-peers",
            description =
                    "With --data-dir: also execute and list the commands whose results a log of a release before 0.4.0"
                            + " does not determine. This can invent or undo sales, unless the directories of a"
                            + " majority of the replicas are given and intact.")
    private boolean assumesIdlePeers;

    private long downloadedBytes;

    @Override
    public Integer call() throws IOException {
        checkOutputFile(file);
        if (!dataDirectories.isEmpty()) {
            checkArgument(baseFile == null, "--base has no effect with --data-dir");
            return writeOfflineBackup();
        }
        checkArgument(!assumesIdlePeers, "--assume-idle-peers requires --data-dir");
        BackupParts base = baseFile == null ? null : new BackupParts(baseFile);
        ClientCredentials credentials = connection.loadCredentials();
        List<ReplicaProbe> probes = new ArrayList<>();
        for (ReplicaConfig replica : connection.loadReplicas()) {
            ReplicaProbe probe = ReplicaProbe.probeReplica(replica, credentials, connection.getTimeout());
            probes.add(probe);
            if (!probe.error().isEmpty()) {
                printFailure(replica, probe.error());
                continue;
            }
            try {
                printSummary(downloadBackup(replica, credentials, base), replica);
                return ExitCode.OK;
            } catch (StatusRuntimeException exception) {
                if (exception.getStatus().getCode() == Status.Code.PERMISSION_DENIED) {
                    throw exception;
                }
                printFailure(replica, ReplicaProbe.describeFailure(exception.getStatus()));
            }
        }
        if (allowStale) {
            output.printError("to read a replica's files instead, stop it and pass --data-dir");
        }
        return ReplicaProbe.selectExitCode(probes);
    }

    private int writeOfflineBackup() throws IOException {
        OfflineBackup backup =
                OfflineBackup.writeFile(connection.loadConfig(), dataDirectories, file, assumesIdlePeers);
        output.printResult(
                "Wrote %s from %s: %s".formatted(file, dataDirectories, VerifyBackupCommand.formatText(backup.file())),
                VerifyBackupCommand.formatJson(backup.file()));
        if (!assumesIdlePeers && !backup.undeterminedCommands().isEmpty()) {
            output.printError(OfflineBackup.describeOmission(file.toString(), backup.undeterminedCommands()));
            return ExitCode.ERROR;
        }
        backup.describeAssumptions().forEach(output::printError);
        return ExitCode.OK;
    }

    private void printFailure(ReplicaConfig replica, String reason) {
        output.printError("no backup from " + replica.name() + ": " + reason);
    }

    static void checkOutputFile(Path file) {
        checkArgument(Files.notExists(file), "%s exists: choose another file", file);
        Path directory = file.toAbsolutePath().resolveSibling(".").normalize();
        checkArgument(Files.isDirectory(directory), "%s is not a directory", directory);
    }

    private BackupFile downloadBackup(ReplicaConfig replica, ClientCredentials credentials, @Nullable BackupParts base)
            throws IOException {
        ManagedChannel channel = credentials
                .createChannelBuilder(replica.host(), replica.grpcPort())
                .keepAliveTime(KEEP_ALIVE_SECONDS, TimeUnit.SECONDS)
                .build();
        try {
            var request = DownloadRequest.newBuilder()
                    .setAllowStale(allowStale)
                    .addAllKnownParts(base == null ? List.of() : base.listKnownParts())
                    .build();
            downloadedBytes = 0;
            Iterator<BackupChunk> download =
                    Iterators.transform(BackupsGrpc.newBlockingStub(channel).download(request), chunk -> {
                        downloadedBytes += chunk.getSerializedSize();
                        return chunk;
                    });
            return BackupFile.writeFile(file, base == null ? download : base.completeDownload(download));
        } catch (IOException exception) {
            throw FileErrors.addPath(exception, file);
        } finally {
            channel.shutdownNow();
        }
    }

    private void printSummary(BackupFile backup, ReplicaConfig replica) throws IOException {
        output.printResult(
                "Wrote %s from %s: %s".formatted(file, replica.name(), VerifyBackupCommand.formatText(backup)),
                VerifyBackupCommand.formatJson(backup)
                        .put("replica", replica.name())
                        .put("downloadedBytes", downloadedBytes));
    }
}
