package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.seatlog.client.Endpoint;
import io.seatlog.cluster.ClusterCredentials;
import io.seatlog.cluster.PidFile;
import io.seatlog.cluster.ReplicaProgram;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.reader.ReadReplica;
import io.seatlog.reader.ReaderOptions;
import io.seatlog.server.heap.SoftHeapLimit;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "reader",
        description = {
            "Run a read replica until SIGINT or SIGTERM. It ignores SIGHUP.",
            "It serves stale reads from its own state, forwards commands to the voters, and never votes."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ReaderCommand implements Callable<Integer> {
    static final int DEFAULT_HTTP_PORT = 7050;

    private static final int GRPC_PORT_OFFSET = 100;
    private static final int MAX_PORT = 65_535;

    private volatile @Nullable ReadReplica startedReader;

    @Option(names = "--config", required = true, paramLabel = "F", description = "The cluster.toml, or its directory.")
    private Path configFile;

    @Option(
            names = "--name",
            required = true,
            paramLabel = "NAME",
            description = "With TLS, it selects NAME.pem and NAME-key.pem.")
    private String name;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "D",
            description = "This reader's own directory. It may be lost.")
    private Path dataDirectory;

    @Option(names = "--listen", paramLabel = "HOST", description = "The address to listen on. Default: 127.0.0.1.")
    private String listenHost = ReplicaConfig.DEFAULT_HOST;

    @Option(names = "--http-port", paramLabel = "P", description = "Default: 7050.")
    private int httpPort = DEFAULT_HTTP_PORT;

    @Option(names = "--grpc-port", paramLabel = "P", description = "Default: the HTTP port + 100.")
    private @Nullable Integer grpcPort;

    @Option(
            names = "--max-staleness",
            paramLabel = "T",
            converter = DurationConverter.class,
            description =
                    "The age beyond which it refuses a read without maxStalenessMs, and is not ready. Default: 5s.")
    private Duration maxStaleness = Duration.ofSeconds(5);

    @Option(
            names = "--no-feed",
            description = "Keep no copy of the change feed, and serve neither it nor ownership history.")
    private boolean omitsFeed;

    @Option(
            names = "--follow",
            paramLabel = "HOST:PORT",
            description = "Follow the reader with this gRPC address while it is current, and a voter otherwise.")
    private @Nullable String upstreamAddress;

    @Override
    public Integer call() throws Exception {
        ReplicaProgram.haltWhenOwnerExits();
        ClusterConfig config = ConnectionOptions.loadConfig(configFile);
        checkArgument(!config.getReplicaNames().contains(name), "--name is %s, a voter's; expected another name", name);
        var options = new ReaderOptions(
                name,
                dataDirectory,
                createAddress("--grpc-port", grpcPort == null ? httpPort + GRPC_PORT_OFFSET : grpcPort),
                createAddress("--http-port", httpPort),
                maxStaleness,
                !omitsFeed,
                upstreamAddress == null ? null : parseUpstream(upstreamAddress));
        // Logging must be initialized before other threads use it.
        Logger log = LoggerFactory.getLogger(ReaderCommand.class);
        SoftHeapLimit.startAdjusting(
                () -> ServerCommand.estimateStateBytes(
                        config.getSeatCount() + config.getCatalogSeats(), ReadReplica.countBackupBytes(dataDirectory)),
                () -> true,
                SoftHeapLimit::readAllocatedBytes);
        try (var _ = new ShutdownHandler(this::stopReader);
                var reader = ReadReplica.start(config, options, () -> ClusterCredentials.loadCredentials(config))) {
            startedReader = reader;
            new PidFile(dataDirectory).write(ProcessHandle.current().pid());
            log.info(
                    "The reader {} listens on {} with HTTP port {} and gRPC port {}",
                    name,
                    listenHost,
                    reader.getHttpPort(),
                    reader.getGrpcPort());
            reader.awaitTermination();
        } catch (ExecutionException exception) {
            throw ProcessSupervision.convertRuntimeFailure(exception);
        }
        return ExitCode.OK;
    }

    private void stopReader() throws Exception {
        ReadReplica reader = startedReader;
        if (reader != null) {
            reader.close();
        }
    }

    private InetSocketAddress createAddress(String option, int port) {
        checkArgument(port >= 1 && port <= MAX_PORT, "%s is %s; expected 1 to %s", option, port, MAX_PORT);
        return new InetSocketAddress(listenHost, port);
    }

    private static Endpoint parseUpstream(String text) {
        try {
            HostAndPort address = HostAndPort.fromString(text);
            return new Endpoint(address.getHost(), address.getPortOrDefault(0));
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException("--follow is '" + text + "'; expected HOST:PORT", exception);
        }
    }
}
