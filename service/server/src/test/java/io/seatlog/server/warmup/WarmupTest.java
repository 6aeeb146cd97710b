package io.seatlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.ReplicaStatus;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.EmulationConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.SeatServer;
import io.seatlog.server.connection.SecurityFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class WarmupTest {
    private static final ClusterConfig PLAINTEXT_CONFIG =
            ClusterConfig.create(List.of(new ReplicaConfig("only", ReplicaConfig.DEFAULT_HOST, 1, 2, 3)));

    @TempDir
    Path directory;

    @Test
    void warmsUpWithTheRealBatchLimit() throws Exception {
        ClusterConfig config =
                WarmupConfig.createConfig(directory, PLAINTEXT_CONFIG.withSetting(Setting.MAX_BATCH_COMMANDS, 1));
        assertThat(config.getSetting(Setting.MAX_BATCH_COMMANDS)).isOne();
    }

    @Test
    void plaintextClusterWarmsUpWithoutTls() throws Exception {
        ClusterConfig config = WarmupConfig.createConfig(directory, PLAINTEXT_CONFIG);
        assertThat(config.security()).isEmpty();
        assertThat(SecurityFiles.preparePeerCredentials(
                        config, config.getReplicaNames().getFirst()))
                .isNull();
    }

    @Test
    void localClusterWarmsUpWithItsCarrierAndPeerTls() throws Exception {
        var emulation = new EmulationConfig(new int[1][1], 0, 1, 0, Optional.of(directory.resolve("real")));
        ClusterConfig config = WarmupConfig.createConfig(
                directory.resolve("warmup"),
                PLAINTEXT_CONFIG
                        .withEmulation(emulation)
                        .withSetting(Setting.PEER_CARRIER, Setting.PEER_CARRIER.parseChoice("tcp")));
        assertThat(config.security()).isEmpty();
        assertThat(getCarrier(config)).isEqualTo("tcp");
        assertThat(SecurityFiles.preparePeerCredentials(
                                config, config.getReplicaNames().getFirst())
                        .certificate())
                .startsWith(directory.resolve("warmup"));
    }

    @Test
    @Timeout(120)
    void secureClusterWarmsUpOverTlsAndUdp() throws Exception {
        ClusterConfig config = WarmupConfig.createConfig(
                directory, PLAINTEXT_CONFIG.withSecurity(new SecurityConfig(directory.resolve("real-security"))));
        assertThat(config.security()).isPresent();
        // Under emulation, auto selects UDP.
        assertThat(config.emulation()).isPresent();
        assertThat(getCarrier(config)).isEqualTo("auto");
        try (var cluster = new WarmupCluster(config, directory, SeatServer::startNewServer)) {
            cluster.startRound(true);
            while (cluster.getAnsweredCount() == 0
                    || !cluster.clients.getFirst().singleCommands.hasHttpSuccess()
                    || !cluster.clients
                            .getFirst()
                            .catalog
                            .successfulOperations
                            .containsAll(EnumSet.allOf(CatalogOperation.class))) {
                cluster.runStep(Duration.ZERO);
                Thread.sleep(Duration.ofMillis(50));
            }
        }
    }

    @Test
    @Timeout(120)
    void loadHasJoinsAndSuspicions() throws Exception {
        ClusterConfig config = WarmupConfig.createConfig(directory, PLAINTEXT_CONFIG);
        try (var cluster = new WarmupCluster(config, directory, SeatServer::startNewServer)) {
            var stub = SeatLogGrpc.newBlockingStub(cluster.clients.get(1).channel);
            List<Predicate<ReplicaStatus>> conditionsByRound = List.of(
                    status -> status.getMetricsOrDefault("joined_commands_total", 0) > 0
                            && status.getSuspectedReplicasCount() == 0,
                    status -> status.getSuspectedReplicasList()
                            .contains(config.getReplicaNames().getLast()));
            for (Predicate<ReplicaStatus> condition : conditionsByRound) {
                cluster.startRound(true);
                while (!condition.test(stub.getStatus(GetStatusRequest.getDefaultInstance()))) {
                    cluster.runStep(Duration.ZERO);
                    Thread.sleep(Duration.ofMillis(10));
                }
            }
            cluster.runStep(Duration.ofSeconds(1));
        }
    }

    private static String getCarrier(ClusterConfig config) {
        return Setting.PEER_CARRIER.getChoice(config.getSetting(Setting.PEER_CARRIER));
    }
}
