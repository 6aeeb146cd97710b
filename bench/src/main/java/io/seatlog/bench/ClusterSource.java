package io.seatlog.bench;

import io.seatlog.cluster.LocalClusterOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Which cluster a run uses. */
public sealed interface ClusterSource {
    /**
     * The run starts and stops a local cluster.
     *
     * @param dataDirectory kept afterwards; if null, a temporary directory that is deleted after a clean run
     */
    record Owned(LocalClusterOptions options, @Nullable Path dataDirectory) implements ClusterSource {}

    /** A running cluster, on any machines and with any state. */
    record Existing(Path configFile) implements ClusterSource {}
}
