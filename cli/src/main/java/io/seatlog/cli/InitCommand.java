package io.seatlog.cli;

import io.seatlog.cluster.ReplicaProgram;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "init",
        description = {
            "Prepare a replica's directory for a new cluster.",
            "Never use it to replace a lost disk: the replica would forget its votes. Run 'server' on the empty"
                    + " directory instead, which rejoins from its peers."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class InitCommand implements Callable<Integer> {
    @Mixin
    private ReplicaOptions replica;

    @Override
    public Integer call() throws IOException {
        ReplicaProgram.haltWhenOwnerExits();
        SeatServer.initializeDataDirectory(replica.loadConfig(), replica.name, replica.dataDirectory);
        return ExitCode.OK;
    }
}
