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

    /**
     * A running cluster, on any machines and with any state.
     *
     * @param historyCount how many replicas send their history during the load. The default is all. Fewer save the load
     *     machine 37 bytes per command each, but leave those replicas' order unchecked; see journal/separate-machines.md.
     * @param share null if this generator sends the load of all regions
     */
    record Existing(
            Path configFile, int historyCount, @Nullable RegionShare share) implements ClusterSource {
        public Existing {
            if (historyCount < 1) {
                throw new IllegalArgumentException("--histories is " + historyCount + "; expected at least 1");
            }
        }

        public Existing(Path configFile, int historyCount) {
            this(configFile, historyCount, null);
        }

        public Existing(Path configFile) {
            this(configFile, Integer.MAX_VALUE);
        }
    }
}
