package io.seatlog.cli;

import io.seatlog.cluster.ReplicaProgram;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "init",
        description = {
            "Prepare a replica's directory for a new cluster.",
            "Never use it to replace a lost disk: the replica would forget its votes. Run 'server' on the empty"
                    + " directory instead, which rejoins from its peers."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class InitCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ReplicaOptions replica;

    @Option(names = "--backup", paramLabel = "FILE", description = "The backup that was given to 'configure --backup'.")
    private @Nullable Path backupFile;

    @Override
    public Integer call() throws IOException {
        ReplicaProgram.haltWhenOwnerExits();
        if (backupFile == null) {
            SeatServer.initializeDataDirectory(replica.loadConfig(), replica.name, replica.dataDirectory);
        } else {
            SeatServer.restoreDataDirectory(replica.loadConfig(), replica.name, replica.dataDirectory, backupFile);
        }
        spec.commandLine()
                .getOut()
                .printf(
                        "Initialized %s for %s. Start it with 'seatlog server'.%n",
                        replica.dataDirectory, replica.name);
        return ExitCode.OK;
    }
}
