package io.seatlog.cluster;

import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Distinguishes the clusters that {@link LocalCluster} creates from those that can hold a real inventory. */
public final class ClusterOrigin {
    private ClusterOrigin() {}

    /** No condition suffices alone: a deployment can enable emulation, and {@code seatlog cluster} can run one. */
    public static boolean isLocalTestCluster(Path configFile) throws IOException {
        ClusterConfig config = ConfigFile.loadConfig(configFile);
        return config.emulation().isPresent()
                && config.security().isEmpty()
                && Files.exists(new ClusterDirectory(configFile.resolveSibling(".")).getLockFile());
    }
}
