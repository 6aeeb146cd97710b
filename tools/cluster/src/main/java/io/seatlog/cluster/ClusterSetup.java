package io.seatlog.cluster;

import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;

/** Creates the files of a local cluster, or applies the options to those of an existing one. */
record ClusterSetup(ClusterDirectory directory, LocalClusterOptions options) {
    /** Rejects the invalid options of a new cluster before its directory is created. */
    void checkOptions() throws IOException {
        if (!Files.exists(directory.getConfigFile())) {
            createConfig();
        }
    }

    /** Call this with the directory's lock held. */
    ClusterConfig prepareDirectory() throws IOException, InterruptedException {
        return Files.exists(directory.getConfigFile()) ? reopenDirectory() : createDirectory();
    }

    private ClusterConfig createConfig() throws IOException {
        ClusterConfig config = ConfigResolver.createConfig(options, directory.getPeerTlsDirectory());
        PortLayout.checkPortsFree(config.replicas());
        return config;
    }

    private ClusterConfig createDirectory() throws IOException, InterruptedException {
        ClusterConfig config = createConfig();
        directory.beginCreation(config);
        new ReplicaLauncher(directory, options, true)
                .initializeReplicas(config.getReplicaNames(), directory.getProvisionalConfigFile());
        directory.finishCreation();
        return config;
    }

    private ClusterConfig reopenDirectory() throws IOException {
        ClusterConfig stored = ConfigFile.loadConfig(directory.getConfigFile());
        for (String name : stored.getReplicaNames()) {
            Optional<ProcessHandle> process = new PidFile(directory.getReplicaDirectory(name)).findProcess();
            if (process.isPresent()) {
                throw new IOException("replica %s of the cluster in %s is still running as process %d: stop it first"
                        .formatted(name, directory.path(), process.get().pid()));
            }
        }
        ClusterConfig config = ConfigResolver.updateConfig(stored, options);
        PortLayout.checkPortsFree(config.replicas());
        if (!config.equals(stored)) {
            ConfigFile.saveConfig(config, directory.getConfigFile());
        }
        return config;
    }
}
