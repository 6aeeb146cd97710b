package io.seatlog.cli;

import io.seatlog.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that identify one replica. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class ReplicaOptions {
    @Option(names = "--config", required = true, paramLabel = "F", description = "The cluster.toml, or its directory.")
    private Path configFile;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "This replica's name in that file.")
    String name;

    @Option(names = "--data-dir", required = true, paramLabel = "D", description = "This replica's own directory.")
    Path dataDirectory;

    ClusterConfig loadConfig() throws IOException {
        return ConnectionOptions.loadConfig(configFile);
    }
}
