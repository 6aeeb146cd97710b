package io.seatlog.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The files of a local cluster. A new cluster's configuration has a provisional name until every replica's directory is
 * initialized, so {@code cluster.toml} exists only for a complete cluster.
 */
record ClusterDirectory(Path path) {
    static final String CONFIG_FILE_NAME = "cluster.toml";

    ClusterDirectory {
        path = path.toAbsolutePath().normalize();
    }

    Path getConfigFile() {
        return path.resolve(CONFIG_FILE_NAME);
    }

    Path getProvisionalConfigFile() {
        return path.resolve(CONFIG_FILE_NAME + ".creating");
    }

    Path getLockFile() {
        return path.resolve("cluster.lock");
    }

    /** No replica's name contains a dot. */
    Path getPeerTlsDirectory() {
        return path.resolve("peer.tls");
    }

    Path getReplicaDirectory(String name) {
        return path.resolve(name);
    }

    /** The log is outside the replica's directory, so that it survives a wipe. */
    Path getLogFile(String name) {
        return path.resolve(name + ".log");
    }

    /** Creates the directory if necessary, and excludes other owners until the result is closed. */
    Closeable acquireLock() throws IOException {
        DurableFiles.createDirectories(path);
        FileChannel channel = FileChannel.open(getLockFile(), CREATE, WRITE);
        try {
            if (channel.tryLock() != null) {
                return channel;
            }
        } catch (OverlappingFileLockException _) {
            // This process holds the lock; reported below.
        }
        channel.close();
        throw new IOException("the cluster in " + path + " is already running");
    }

    /** Discards an interrupted creation, whose replicas never ran, and starts a new one. */
    void beginCreation(ClusterConfig config) throws IOException {
        if (Files.exists(getProvisionalConfigFile())) {
            for (String name : ConfigFile.loadConfig(getProvisionalConfigFile()).getReplicaNames()) {
                emptyReplicaDirectory(name);
            }
        }
        for (String name : config.getReplicaNames()) {
            Path directory = getReplicaDirectory(name);
            checkArgument(
                    !Files.exists(directory) || MoreFiles.listFiles(directory).isEmpty(),
                    "%s is not empty, but %s is missing: restore that file or choose another data directory",
                    directory,
                    getConfigFile());
        }
        ConfigFile.saveConfig(config, getProvisionalConfigFile());
    }

    void finishCreation() throws IOException {
        DurableFiles.renamePath(getProvisionalConfigFile(), getConfigFile());
    }

    void emptyReplicaDirectory(String name) throws IOException {
        if (Files.exists(getReplicaDirectory(name))) {
            MoreFiles.deleteDirectoryContents(getReplicaDirectory(name), RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Omits the change feed, which grows by design. */
    long measureDiskBytes(String name) {
        // java.io.File reports a file that the replica has just deleted as empty, where Files throws.
        long byteCount = 0;
        Path feedDirectory = getReplicaDirectory(name).resolve("feed");
        for (var file : com.google.common.io.Files.fileTraverser()
                .breadthFirst(getReplicaDirectory(name).toFile())) {
            byteCount += file.isFile() && !file.toPath().startsWith(feedDirectory) ? file.length() : 0;
        }
        return byteCount;
    }
}
