package io.seatlog.cli;

import com.google.common.collect.Iterables;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.cluster.LocalReaders;
import io.seatlog.cluster.ReplicaExitException;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "cluster",
        description = {
            "Create or reopen a cluster on this machine, and run it until SIGINT or SIGTERM.",
            "For an existing cluster, an omitted option keeps its stored value."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ClusterCommand implements Callable<Integer> {
    private static final Duration MONITOR_INTERVAL = Duration.ofMillis(500);

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "D",
            description = "Holds cluster.toml, and a directory and a log per replica.")
    private Path dataDirectory;

    @Mixin
    private ClusterOptions clusterOptions;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Replica i serves HTTP on P+i, gRPC on P+100+i and peers on P+200+i. Default: free ports.")
    private @Nullable Integer basePort;

    @Option(names = "--seats", paramLabel = "N", description = "The numbered seats. Default: 3000000.")
    private @Nullable Long seatCount;

    @Option(
            names = "--catalog-seats",
            paramLabel = "N",
            description = "The most seats of all events together. Default: 10000000.")
    private @Nullable Long catalogSeats;

    @Option(
            names = "--readers",
            paramLabel = "N",
            description = "Read replicas to start. Reader i serves HTTP on P+50+i and gRPC on P+150+i. Default: 0.")
    private int readerCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalReaders.checkCount(readerCount);
        try (LocalCluster cluster = LocalCluster.startProcesses(dataDirectory, createOptions());
                var _ = new ShutdownHandler(cluster)) {
            monitorCluster(cluster);
        }
        return ExitCode.OK;
    }

    private LocalClusterOptions createOptions() {
        LocalClusterOptions options = clusterOptions.applyOptions(LocalClusterOptions.DEFAULTS.withBasePort(basePort));
        if (catalogSeats != null) {
            options = options.withSetting(Setting.CATALOG_SEATS, catalogSeats);
        }
        return seatCount == null ? options : options.withSetting(Setting.SEAT_COUNT, seatCount);
    }

    private void printAddresses(LocalCluster cluster, List<ReplicaConfig> readers) {
        var table = new TextTable("REPLICA", "HTTP", "GRPC", "LOG");
        for (ReplicaConfig replica : Iterables.concat(cluster.getConfig().replicas(), readers)) {
            table.addRow(
                    replica.name(),
                    (cluster.getConfig().security().isPresent() ? "https://" : "http://") + replica.host() + ":"
                            + replica.httpPort(),
                    replica.host() + ":" + replica.grpcPort(),
                    cluster.getLogFile(replica.name()));
        }
        PrintWriter output = spec.commandLine().getOut();
        output.println(table);
        output.println("For the client commands: export SEATLOG_CONFIG=" + cluster.getConfigFile());
        output.println("cluster ready");
    }

    /** Runs until a signal ends the process. */
    private void monitorCluster(LocalCluster cluster) throws IOException, InterruptedException {
        Set<String> stoppedNames = new HashSet<>();
        boolean wasReady = false;
        while (!cluster.isClosed()) {
            if (!wasReady && stoppedNames.isEmpty()) {
                try {
                    cluster.awaitWarmup();
                    printAddresses(cluster, cluster.getReaders().startReaders(readerCount));
                    wasReady = true;
                } catch (ReplicaExitException exception) {
                    if (!exception.isCausedBySignal()) {
                        throw exception;
                    }
                }
            }
            logProcessChanges(cluster, stoppedNames);
            Thread.sleep(MONITOR_INTERVAL);
        }
    }

    private static void logProcessChanges(LocalCluster cluster, Set<String> stoppedNames) {
        Logger log = LoggerFactory.getLogger(ClusterCommand.class);
        for (String name : cluster.getConfig().getReplicaNames()) {
            if (cluster.isRunning(name)) {
                if (stoppedNames.remove(name)) {
                    log.info("Replica {} is running again", name);
                }
            } else if (!cluster.isClosed() && stoppedNames.add(name)) {
                Path configFile = cluster.getConfigFile();
                log.warn(
                        "Replica {} has exited. To restart it: seatlog server --config {} --name {} --data-dir {}",
                        name,
                        configFile,
                        name,
                        configFile.resolveSibling(name));
            }
        }
    }
}
