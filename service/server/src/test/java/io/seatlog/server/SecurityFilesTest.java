package io.seatlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.EmulationConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.server.connection.SecurityFiles;
import io.seatlog.transport.PeerCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityFilesTest {
    private static final List<ReplicaConfig> REPLICAS = List.of(
            new ReplicaConfig("ca", ReplicaConfig.DEFAULT_HOST, 1, 2, 3),
            new ReplicaConfig("us", ReplicaConfig.DEFAULT_HOST, 4, 5, 6),
            new ReplicaConfig("mx", ReplicaConfig.DEFAULT_HOST, 7, 8, 9));

    @TempDir
    Path directory;

    @Test
    void replicasThatStartTogetherShareOneAuthority() throws Exception {
        ClusterConfig config = createConfig();
        List<Future<PeerCredentials>> results = new ArrayList<>();
        try (var executor = Executors.newCachedThreadPool()) {
            for (String name : config.getReplicaNames()) {
                results.add(executor.submit(() -> SecurityFiles.preparePeerCredentials(config, name)));
            }
        }
        Path expectedDirectory = directory.resolve(config.clusterId().toString());
        assertThat(MoreFiles.listFiles(directory)).containsExactly(expectedDirectory);
        for (Future<PeerCredentials> result : results) {
            assertThat(result.get().certificate()).isNotEmptyFile().hasParent(expectedDirectory);
        }
    }

    @Test
    void newClusterInSameDirectoryGetsItsOwnAuthority() throws IOException {
        PeerCredentials first = SecurityFiles.preparePeerCredentials(createConfig(), "us");
        PeerCredentials second = SecurityFiles.preparePeerCredentials(createConfig(), "us");
        assertThat(second.certificateAuthority()).isNotEmptyFile().isNotEqualTo(first.certificateAuthority());
    }

    private ClusterConfig createConfig() {
        return ClusterConfig.create(REPLICAS)
                .withEmulation(new EmulationConfig(new int[3][3], 0, 1, 0, Optional.of(directory)));
    }
}
