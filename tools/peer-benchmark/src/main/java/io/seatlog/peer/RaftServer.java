package io.seatlog.peer;

import io.seatlog.cluster.ReplicaProgram;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.seats.SeatInventory;
import io.seatlog.server.FrontEnd;
import io.seatlog.server.PeerTransports;
import io.seatlog.server.SeatServer;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.grpc.GrpcService;
import io.seatlog.server.heap.SoftHeapLimit;
import io.seatlog.server.history.HistoryRecorder;
import io.seatlog.server.history.HistoryService;
import io.seatlog.server.warmup.Warmup;
import io.seatlog.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The process of one replica of a local cluster: seatlog's front end and inventory on a {@link RaftLog}. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class RaftServer implements Callable<Integer> {
    static final ReplicaProgram PROGRAM = new ReplicaProgram(RaftServer.class.getName(), List.of(), List.of());

    @Option(names = "--config", required = true)
    private Path configFile;

    @Option(names = "--name", required = true)
    private String name;

    @Option(names = "--data-dir", required = true)
    private Path dataDirectory;

    public static void main(String[] arguments) {
        ReplicaProgram.haltWhenOwnerExits();
        SoftHeapLimit.startAdjusting();
        Runtime.getRuntime().halt(new CommandLine(new RaftServer()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        ClusterConfig config = ConfigFile.loadConfig(configFile);

        int self = config.getReplicaIndex(name);
        var inventory = new SeatInventory(config.getSeatCount());
        var recorder = new HistoryRecorder(inventory, true);
        Transport transport = PeerTransports.createTransport(
                config, name, config.emulation().map(PeerTransports::createNetworkEmulation));
        var log = new RaftLog(config, self, dataDirectory, inventory, transport, recorder);
        ReplicaConfig replica = config.getReplica(name);
        var options = new FrontEndOptions(
                name,
                config.getReplicaNames(),
                config.getSeatCount(),
                replica.getGrpcAddress(),
                replica.getHttpAddress(),
                List.of(GrpcService.create(new HistoryService(recorder), Access.allowScopes(Scope.ADMIN))));
        // Compiles the per-command code, which the two systems share.
        var warmup = new Warmup(log, config, dataDirectory.resolve("warmup"), SeatServer::startNewServer);
        warmup.start(() -> {});
        try (var _ = FrontEnd.start(warmup.getGatedLog(), options)) {
            LoggerFactory.getLogger(RaftServer.class).error("The replica has failed and stops", log.awaitFailure());
        }
        return 1;
    }
}
