package io.seatlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.SeatServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WarmupTest {
    private static final ClusterConfig PLAINTEXT_CONFIG =
            ClusterConfig.create(List.of(new ReplicaConfig("only", ReplicaConfig.DEFAULT_HOST, 1, 2, 3)));

    @TempDir
    Path directory;

    @Test
    void plaintextClusterWarmsUpWithoutTls() throws Exception {
        ClusterConfig config = Warmup.createConfig(directory, PLAINTEXT_CONFIG);
        assertThat(config.security()).isEmpty();
        assertThat(getCarrier(config)).isEqualTo("auto");
    }

    @Test
    @Timeout(120)
    void secureClusterWarmsUpOverTlsAndUdp() throws Exception {
        ClusterConfig config = Warmup.createConfig(
                directory, PLAINTEXT_CONFIG.withSecurity(new SecurityConfig(directory.resolve("real-security"))));
        assertThat(config.security()).isPresent();
        assertThat(getCarrier(config)).isEqualTo("udp");
        List<SeatServer> servers = new ArrayList<>();
        try {
            for (String name : config.getReplicaNames()) {
                SeatServer.initializeDataDirectory(config, name, directory.resolve(name));
                servers.add(SeatServer.start(config, name, directory.resolve(name)));
            }
            var client = new WarmupClient(config, config.replicas().getFirst());
            try {
                while (client.getAnsweredCount() == 0 || !client.singleCommands.hasHttpSuccess()) {
                    client.sendCommands();
                    Thread.sleep(Duration.ofMillis(50));
                }
            } finally {
                client.close();
            }
        } finally {
            servers.parallelStream().forEach(SeatServer::close);
        }
    }

    private static String getCarrier(ClusterConfig config) {
        return Setting.PEER_CARRIER.getChoice(config.getSetting(Setting.PEER_CARRIER));
    }
}
