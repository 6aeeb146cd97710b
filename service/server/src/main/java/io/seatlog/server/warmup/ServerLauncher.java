package io.seatlog.server.warmup;

import io.seatlog.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;

/** Starts the members of the warm-up's cluster. */
public interface ServerLauncher {
    /** Creates a replica in the new {@code dataDirectory}, starts it, and returns the action that stops it. */
    Runnable startNewServer(ClusterConfig config, String name, Path dataDirectory) throws IOException;
}
