package io.seatlog.cluster;

import static io.seatlog.cluster.LocalClusterOptions.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.config.ClusterConfig;
import io.seatlog.config.EmulationConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No socket is opened here: with a base port, resolving only computes addresses. */
class ConfigResolverTest {
    private static final LocalClusterOptions OPTIONS = DEFAULTS.withBasePort(9000);

    @TempDir
    Path directory;

    @Test
    void createsTheFiveRegionsByDefault() throws IOException {
        ClusterConfig config = createConfig(OPTIONS);
        assertThat(config.getReplicaNames()).containsExactly("sydney", "tokyo", "frankfurt", "virginia", "sao-paulo");
        assertThat(config.getReplica("frankfurt"))
                .isEqualTo(new ReplicaConfig("frankfurt", "127.0.0.1", 9202, 9102, 9002));
        assertThat(getRttMillis(config)[3]).containsExactly(200, 145, 90, 0, 115);
    }

    @Test
    void hasRoundTripTimesForNineReplicas() throws IOException {
        assertThat(getRttMillis(createConfig(OPTIONS.withReplicaCount(9)))).hasDimensions(9, 9);
        assertThatThrownBy(() -> createConfig(OPTIONS.withReplicaCount(10)))
                .hasMessageContaining("replicas is 10, expected 1 to 9");
    }

    @Test
    void takesNamesAndTimesFromAWanFile() throws IOException {
        ClusterConfig config = createFromWanRows("Paris,oslo,30\nlima,paris,180\noslo,lima,190\noslo,paris,30");
        assertThat(config.getReplicaNames()).containsExactly("paris", "oslo", "lima");
        assertThat(getRttMillis(config)).isDeepEqualTo(new int[][] {{0, 30, 180}, {30, 0, 190}, {180, 190, 0}});
        assertThatThrownBy(() -> createFromWanRows("a,b,1\na,c,1")).hasMessageContaining("no row for b,c");
        assertThatThrownBy(() -> createFromWanRows("a,b,1\nb,a,2")).hasMessageContaining("line 3: rtt_ms is \"2\"");
    }

    @Test
    void reopeningChangesOnlyTheGivenOptions() throws IOException {
        ClusterConfig stored =
                createConfig(OPTIONS.withReplicaCount(3).withLossRatio(0.5).withLossBurstLength(4.0));
        assertThat(ConfigResolver.updateConfig(stored, DEFAULTS)).isEqualTo(stored);

        ClusterConfig updated =
                ConfigResolver.updateConfig(stored, DEFAULTS.withWan("none").withBasePort(9500));
        assertThat(updated.clusterId()).isEqualTo(stored.clusterId());
        assertThat(updated.getReplica("tokyo").httpPort()).isEqualTo(9501);
        assertThat(updated.emulation()).contains(new EmulationConfig(new int[3][3], 0.5, 4, 0, Optional.of(directory)));
        assertThat(ConfigResolver.updateConfig(updated, DEFAULTS.withLossBurstLength(2.0))
                        .emulation())
                .contains(new EmulationConfig(new int[3][3], 0.5, 2, 0, Optional.of(directory)));

        assertThatThrownBy(() -> ConfigResolver.updateConfig(stored, DEFAULTS.withReplicaCount(5)))
                .hasMessageContaining("replicas is 5, expected 3");
        assertThatThrownBy(() -> ConfigResolver.updateConfig(stored, DEFAULTS.withSetting(Setting.SEAT_COUNT, 10)))
                .hasMessageContaining("seat_count is 10, expected 3000000");
    }

    private ClusterConfig createConfig(LocalClusterOptions options) throws IOException {
        return ConfigResolver.createConfig(options, directory);
    }

    private ClusterConfig createFromWanRows(String rows) throws IOException {
        Path file = Files.writeString(directory.resolve("wan.csv"), "from,to,rtt_ms\n" + rows);
        return createConfig(OPTIONS.withWan(file.toString()));
    }

    private static int[][] getRttMillis(ClusterConfig config) {
        return config.emulation().orElseThrow().rttMillis();
    }
}
