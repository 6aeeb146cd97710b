package io.seatlog.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import io.seatlog.client.ClientCredentials;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.SeatClient;
import io.seatlog.cluster.ClusterCredentials;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a client command finds its cluster. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ConnectionOptions {
    /** An idle feed sends a cursor every 200 ms. */
    private static final Duration MIN_ATTEMPT_TIMEOUT = Duration.ofMillis(400);

    @Option(
            names = "--config",
            paramLabel = "F",
            defaultValue = "${env:SEATLOG_CONFIG}",
            description = "The cluster.toml, or its directory. Default: the environment variable SEATLOG_CONFIG.")
    private @Nullable Path configPath;

    @Option(
            names = "--replica",
            paramLabel = "NAME",
            description = "Contact only this replica. Default: any, with failover.")
    private @Nullable String replicaName;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            defaultValue = "10s",
            converter = DurationConverter.class,
            description = "The time limit, retries included. Default: ${DEFAULT-VALUE}.")
    private Duration timeout;

    Duration getTimeout() {
        checkArgument(timeout.isPositive(), "--timeout is %s ms, expected at least 1 ms", timeout.toMillis());
        return timeout;
    }

    ClusterConfig loadConfig() throws IOException {
        return loadRequiredConfig(configPath);
    }

    static ClusterConfig loadRequiredConfig(@Nullable Path configPath) throws IOException {
        if (configPath == null) {
            throw new IllegalArgumentException(
                    "no cluster is given: pass --config with the path of its cluster.toml, or set SEATLOG_CONFIG");
        }
        return loadConfig(configPath);
    }

    /** Loads a cluster.toml, or the one in a directory. */
    static ClusterConfig loadConfig(Path path) throws IOException {
        return ConfigFile.loadConfig(resolveConfigFile(path));
    }

    static Path resolveConfigFile(Path path) {
        return Files.isDirectory(path) ? path.resolve(LocalCluster.CONFIG_FILE_NAME) : path;
    }

    ClientCredentials loadCredentials() throws IOException {
        return ClusterCredentials.loadCredentials(loadConfig());
    }

    List<ReplicaConfig> loadReplicas() throws IOException {
        ClusterConfig config = loadConfig();
        return replicaName == null ? config.replicas() : List.of(config.getReplica(replicaName));
    }

    SeatClient openClient() throws IOException {
        return new SeatClient(loadClientOptions());
    }

    ClientOptions loadClientOptions() throws IOException {
        List<Endpoint> endpoints = loadReplicas().stream()
                .map(replica -> new Endpoint(replica.host(), replica.grpcPort()))
                .toList();
        var options = new ClientOptions(endpoints);
        // A failover must fit into the timeout.
        Duration attemptTimeout = Comparators.max(getTimeout().dividedBy(2), MIN_ATTEMPT_TIMEOUT);
        return options.withCredentials(loadCredentials())
                .withRequestTimeout(getTimeout())
                .withAttemptTimeout(Comparators.min(attemptTimeout, options.attemptTimeout()));
    }
}
