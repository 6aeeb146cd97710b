package io.seatlog.cli;

import io.seatlog.cluster.PidFile;
import io.seatlog.cluster.ReplicaProgram;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.ThreadPriority;
import io.seatlog.server.EarlierClusterException;
import io.seatlog.server.Release;
import io.seatlog.server.SeatServer;
import io.seatlog.server.heap.SoftHeapLimit;
import io.seatlog.server.metrics.BuildInfo;
import io.seatlog.storage.StorageFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "server",
        description = {
            "Run one replica until SIGINT or SIGTERM. It ignores SIGHUP.",
            "On an empty directory it rejoins from its peers."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ServerCommand implements Callable<Integer> {
    /** Both are typical of a catalog that is half sold. */
    private static final long HEAP_BYTES_PER_SEAT = 20;

    private static final long HEAP_BYTES_PER_CHECKPOINT_BYTE = 2;

    /**
     * With so many cores, a restart starts eight or more optimizing compilers at once. Its catch-up leaves them idle cores,
     * so a low priority only protects the other processes of the machine.
     */
    private static final int MIN_SPARE_CORE_COUNT = 16;

    private volatile @Nullable SeatServer startedServer;
    private long startupLogBytes;

    @Mixin
    private ReplicaOptions replica;

    @Mixin
    private DiskConfirmation confirmation;

    @Option(
            names = "--listen",
            paramLabel = "HOST",
            description = "The address to listen on, such as 0.0.0.0 behind NAT. Default: the replica's host.")
    private @Nullable String listenHost;

    @Override
    public Integer call() throws Exception {
        ReplicaProgram.haltWhenOwnerExits();
        try (var _ = new ShutdownHandler(this::stopServer)) {
            runServer();
        }
        return ExitCode.OK;
    }

    /** A start needs no cleanup, since storage opens after a crash at any step. */
    private void stopServer() {
        SeatServer server = startedServer;
        if (server != null) {
            StopTimeout.startTimeout();
            server.close();
        }
    }

    private void runServer() throws IOException, InterruptedException, ExecutionException {
        ClusterConfig config = replica.loadConfig();
        String name = config.getReplica(replica.name).name();
        String host =
                Objects.requireNonNullElse(listenHost, config.getReplica(name).host());
        logIdentity(config, name, host);
        long seatCount = config.getSeatCount() + config.getCatalogSeats();
        Path checkpoint = replica.dataDirectory.resolve(StorageFiles.SNAPSHOT_DATA);
        if (Files.exists(checkpoint) && Runtime.getRuntime().availableProcessors() >= MIN_SPARE_CORE_COUNT) {
            ThreadPriority.lowerCompilerThreads();
        }
        startupLogBytes = StorageFiles.countLogBytes(replica.dataDirectory);
        SoftHeapLimit.startAdjusting(
                () -> estimateStateBytes(seatCount, checkpoint.toFile().length()) + getStartupLogBytes(),
                this::isServing,
                this::getStoredCommandBytes);

        Files.createDirectories(replica.dataDirectory);
        if (confirmation.isGiven) {
            confirmation.requireFirstUse(replica.dataDirectory);
            SeatServer.trustDataDirectory(config, name, replica.dataDirectory);
        }
        var pidFile = new PidFile(replica.dataDirectory);
        long pid = ProcessHandle.current().pid();
        // Start-up can take long, so write the ID early, unless another process may turn out to own the directory.
        if (pidFile.findProcess().isEmpty()) {
            pidFile.write(pid);
        }
        int assumedVersion = Release.getMaxClusterVersion();
        while (true) {
            try (SeatServer server =
                    SeatServer.startWithWarmup(config, name, host, replica.dataDirectory, assumedVersion)) {
                startedServer = server;
                pidFile.write(pid);
                confirmation.recordStart(replica.dataDirectory);
                awaitTermination(server);
                return;
            } catch (ExecutionException exception) {
                if (!(exception.getCause() instanceof EarlierClusterException earlier)) {
                    throw ProcessSupervision.convertRuntimeFailure(exception);
                }
                LoggerFactory.getLogger(ServerCommand.class).info("Starting again, since {}", earlier.getMessage());
                assumedVersion = earlier.getFirstClusterVersion();
                // Otherwise the heap would hold two inventories.
                startedServer = null;
            }
        }
    }

    private static void awaitTermination(SeatServer server) throws InterruptedException, ExecutionException {
        ProcessSupervision.setStopping(false);
        try {
            server.awaitTermination();
        } catch (ExecutionException exception) {
            if (!(exception.getCause() instanceof EarlierClusterException)) {
                StopTimeout.startTimeout();
            }
            throw exception;
        } finally {
            ProcessSupervision.setStopping(true);
        }
    }

    /** The log yields about its size in stored results and instances. Once the replica serves, a collection has measured them. */
    private long getStartupLogBytes() {
        startupLogBytes = isServing() ? 0 : startupLogBytes;
        return startupLogBytes;
    }

    private long getStoredCommandBytes() {
        SeatServer server = startedServer;
        return server == null ? 0 : server.getStoredCommandBytes();
    }

    private boolean isServing() {
        SeatServer server = startedServer;
        return server != null && server.isServing();
    }

    /** The file also grows while a peer's checkpoint arrives. It can hold much more than the state, such as stored results. */
    static long estimateStateBytes(long seatCount, long fileBytes) {
        return Math.min(HEAP_BYTES_PER_CHECKPOINT_BYTE * fileBytes, HEAP_BYTES_PER_SEAT * seatCount);
    }

    /** The other log lines name peers by member ID. */
    private void logIdentity(ClusterConfig config, String name, String host) {
        Logger log = LoggerFactory.getLogger(ServerCommand.class);
        ReplicaConfig self = config.getReplica(name);
        log.info(
                "Starting {} (seatlog {}) in {}, on {} with HTTP port {}, gRPC port {} and peer port {}, {} client TLS",
                name,
                BuildInfo.getVersion(),
                replica.dataDirectory,
                host,
                self.httpPort(),
                self.grpcPort(),
                self.peerPort(),
                config.security().isPresent() ? "with" : "without");
        log.info("The configuration fingerprint {} stands for {}", config.computeFingerprint(), config.listFixedKeys());
        log.info(
                "Cluster {} has the replicas {}",
                config.clusterId(),
                config.getReplicaNames().stream()
                        .map(peer -> config.getMemberId(peer) + "=" + peer)
                        .toList());
    }
}
