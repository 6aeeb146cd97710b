package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.replica.SavedState;
import io.seatlog.server.SeatServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A log of two epochs needs no feed for the start, but may be given up only once the changes are in enough feeds. */
@Tag("slow")
@Timeout(180)
@SuppressWarnings("try")
class FailedFeedDiskTest {
    @TempDir
    Path directory;

    @Test
    void replicaWithoutAnyFeedStartsAndKeepsItsLog() throws Exception {
        TestDeployment deployment = TestDeployment.createPlaintext(directory);
        deployment.initializeReplicas();
        ClusterConfig config = deployment.config;
        ClusterConfig configWithoutFeedPeers = replacePeersGrpcPorts(config, "tokyo");
        Path tokyoDirectory = directory.resolve("tokyo");
        Files.createFile(tokyoDirectory.resolve("feed"));

        try (var _ = SeatServer.start(config, "sydney", directory.resolve("sydney"));
                var _ = SeatServer.start(config, "frankfurt", directory.resolve("frankfurt"))) {
            // Without any feed, it cannot save the snapshot of the second epoch.
            try (var _ = SeatServer.start(configWithoutFeedPeers, "tokyo", tokyoDirectory)) {
                requireSuccess(runCommand("status", "--wait", "1m"));
                requireSuccess(runCommand("hold", 1, "--owner", 42));
                requireSuccess(runCommand("purchase", 1, "--owner", 42));
                requireSuccess(runCommand("capacity", "seat_count=" + (config.getSeatCount() + 1)));
                requireSuccess(runCommand("hold", 2, "--owner", 42, "--replica", "tokyo", "--timeout", "60s"));
            }
            assertStartFindsSale(configWithoutFeedPeers, tokyoDirectory);
            assertThatThrownBy(() -> SavedState.loadSnapshot(tokyoDirectory)).hasMessageContaining("holds no snapshot");

            assertStartFindsSale(config, tokyoDirectory);
        }
    }

    private void assertStartFindsSale(ClusterConfig config, Path dataDirectory) throws Exception {
        try (var _ = SeatServer.start(config, "tokyo", dataDirectory)) {
            assertThat(runCommand("get", 1, "--replica", "tokyo", "--timeout", "60s")
                            .output())
                    .contains("SOLD");
        }
    }

    private static ClusterConfig replacePeersGrpcPorts(ClusterConfig config, String name) throws Exception {
        List<ReplicaConfig> unused = PortLayout.assignFreePorts(config.getReplicaNames());
        return config.withReplicas(config.replicas().stream()
                .map(replica -> replica.name().equals(name)
                        ? replica
                        : new ReplicaConfig(
                                replica.name(),
                                replica.host(),
                                replica.peerPort(),
                                unused.get(config.getReplicaIndex(replica.name()))
                                        .grpcPort(),
                                replica.httpPort()))
                .toList());
    }

    private CliResult runCommand(Object... arguments) {
        return CliResult.runCommand(ObjectArrays.concat(arguments, new Object[] {"--config", directory}, Object.class));
    }
}
