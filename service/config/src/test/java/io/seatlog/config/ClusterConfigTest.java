package io.seatlog.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.seatlog.core.model.Thresholds;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigTest {
    private static final String SAMPLE = """
            cluster_id = "0b8f6c1e-52a4-4c57-9d0e-3f1a7b2c9d44"
            # settings
            [[replicas]]
            name = "sydney"
            peer_port = 7200
            grpc_port = 7100
            http_port = 7000
            [[replicas]]
            name = "tokyo"
            host = "localhost"
            peer_port = 7201
            grpc_port = 7101
            http_port = 7001
            [[replicas]]
            name = "sao-paulo"
            host = "::1"
            peer_port = 7202
            grpc_port = 7102
            http_port = 7002
            [emulation]
            loss_ratio = 0.01
            [emulation.rtt_ms]
            sydney = { tokyo = 105, sao-paulo = 250 }
            sao-paulo = { tokyo = 240 }
            """;

    @TempDir
    Path directory;

    private ClusterConfig loadText(String text) throws IOException {
        return ConfigFile.loadConfig(Files.writeString(directory.resolve("cluster.toml"), text));
    }

    private static List<ReplicaConfig> createReplicas(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new ReplicaConfig("r" + index, "127.0.0.1", 100 + index, 200 + index, 300 + index))
                .toList();
    }

    @Test
    void laterEpochKeepsTheFingerprintAndSurvivesASave() throws IOException {
        ClusterConfig first = loadText(SAMPLE);
        var replicas = first.getReplicasById();
        replicas.remove(1);
        replicas.put(7, createReplicas(1).getFirst());
        ClusterConfig later = first.withEpoch(4, replicas, 1, 0);
        Path file = directory.resolve("later.toml");
        ConfigFile.saveConfig(later, file);

        assertThat(ConfigFile.loadConfig(file)).isEqualTo(later);
        assertThat(later.computeFingerprint()).isEqualTo(first.computeFingerprint());
        assertThat(later.getMemberId("r0")).isEqualTo(7);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> loadText(Files.readString(file).replace("id = 7", "id = 2")))
                .withMessageContaining("replicas[2].id = 2");
    }

    @Test
    void appliesDefaultsAndMirrorsRttMatrix() throws IOException {
        ClusterConfig config = loadText(SAMPLE);
        assertThat(config.getReplica("sydney")).isEqualTo(new ReplicaConfig("sydney", "127.0.0.1", 7200, 7100, 7000));
        assertThat(config.thresholds()).isEqualTo(new Thresholds(3, 1, 1));
        assertThat(config.getSeatCount()).isEqualTo(3_000_000);
        assertThat(config.getRetryWindow()).isEqualTo(Duration.ofSeconds(60));
        assertThat(config.getMaxBatchCommands()).isEqualTo(8192);
        int[][] expectedRtt = {{0, 105, 250}, {105, 0, 240}, {250, 240, 0}};
        assertThat(config.emulation()).contains(new EmulationConfig(expectedRtt, 0.01, 1, 0, Optional.empty()));
    }

    @Test
    void enablesEmulationByPresenceOfTable() throws IOException {
        String prefix = SAMPLE.substring(0, SAMPLE.indexOf("[emulation]"));
        assertThat(loadText(prefix).emulation()).isEmpty();
        assertThat(loadText(prefix + "[emulation]").emulation()).contains(EmulationConfig.createWithoutDelay(3));
    }

    @Test
    void acceptsByteOrderMarkAndCrlf() throws IOException {
        assertThat(loadText("\uFEFF" + SAMPLE.replace("\n", "\r\n"))).isEqualTo(loadText(SAMPLE));
    }

    /** A slash stands for a line ending. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            f = 1/f = 2                                 | 2 (f = 2)
            f = 1/f = 2/                                | 2 (f = 2)
            f = 1/f = 2/e = 1                           | 2 (f = 2)
            f = 1/f = 2 # two//# e = 0/  /[[replicas]]  | 2 (f = 2 # two)
            f = 1/f = 2//# comment//                    | 2 (f = 2)
            [[a]]/b = 1/[[a]]/b = 2/"b" = "x"//c = 1    | 5 ("b" = "x")
            a = 1/a = [/{ b = 1 },/]/c = 1              | 2 (a = [)
            a = [/{ b = 1 },/{ b = 2, b = 3 },/]/c = 1  | 3 ({ b = 2, b = 3 },)
            a = { b = 1, b = 2 }/c = 1                  | 1 (a = { b = 1, b = 2 })
            """)
    void namesLineOfDuplicateKey(String lines, String expectedLine) {
        for (String text : List.of(lines.replace("/", "\n"), "\uFEFF" + lines.replace("/", "\r\n"))) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> loadText(text))
                    .withMessageEndingWith("cluster.toml: invalid TOML at line " + expectedLine + ": Duplicate key");
        }
    }

    @Test
    void namesLineOfDuplicateKeyInLongFile() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> loadText("# \uD83D\uDCBA\r\n".repeat(5000) + "f = 1\r\nf = 2\r\ne = 1\r\n"))
                .withMessageContaining("line 5002 (f = 2)");
    }

    @Test
    void namesEncodingOfUtf16File() throws IOException {
        Path file = Files.writeString(directory.resolve("cluster.toml"), SAMPLE, StandardCharsets.UTF_16);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ConfigFile.loadConfig(file))
                .withMessageContaining("UTF-16");
    }

    @Test
    void loadsWhatItSaved() throws IOException {
        Path file = directory.resolve("saved.toml");
        for (ClusterConfig config : List.of(
                loadText(SAMPLE).withSetting(Setting.SEAT_COUNT, 10),
                loadText(SAMPLE)
                        .withEmulation(new EmulationConfig(
                                new int[3][3], 0.1, 2.5, 3, Optional.of(directory.resolve("peer.tls")))),
                ClusterConfig.create(createReplicas(15)).withThresholds(new Thresholds(15, 3, 2)),
                ClusterConfig.create(createReplicas(1)).withEmulation(EmulationConfig.createWithoutDelay(1)))) {
            ConfigFile.saveConfig(config, file);
            assertThat(ConfigFile.loadConfig(file)).isEqualTo(config);
        }
    }

    @ParameterizedTest
    @CsvSource({"1,0,0", "2,0,0", "3,1,1", "4,1,1", "5,2,2", "7,3,2", "8,3,3", "9,4,3", "15,7,4"})
    void choosesLargestThresholds(int replicaCount, int expectedF, int expectedE) {
        assertThat(ClusterConfig.create(createReplicas(replicaCount)).thresholds())
                .isEqualTo(new Thresholds(replicaCount, expectedF, expectedE));
    }

    @Test
    void rejectsFileWithoutReplicas() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> loadText(SAMPLE.substring(0, SAMPLE.indexOf("[["))))
                .withMessageContaining("replicas has 0 entries");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '# settings'      | seats = 5             | unknown key seats = 5
            '# settings'      | seat_count = 0        | seat_count = 0: expected an integer from 1
            '# settings'      | seat_count = "9"      | seat_count = "9": expected an integer
            '# settings'      | seat_count = 1.5      | seat_count = 1.5
            '# settings'      | f = -1                | f=-1
            '# settings'      | f = 2                 | n=3, f=2
            '# settings'      | e = 2                 | n=3, f=1, e=2
            '# settings'      | f 1                   | line 2 (f 1)
            '# settings'      | f =\u00A01            | line 2 (f =<U+00A0>1)
            loss_ratio = 0.01 | warmup_ms = 0         | move warmup_ms above the first [table]
            9d44"             | 9d4"                  | cluster_id = "0b8f6c1e-52a4-4c57-9d0e-3f1a7b2c9d4"
            peer_port = 7201  | peerport = 7201       | unknown key replicas[1].peerport = 7201
            peer_port = 7201  | ''                    | replicas[1].peer_port is missing
            peer_port = 7201  | peer_port = 70000     | replicas.tokyo.peer_port = 70000
            http_port = 7000  | http_port = 7100      | replicas.sydney.http_port = 7100
            "tokyo"           | "Sydney"              | replicas.name = "Sydney"
            "tokyo"           | "../tokyo"            | replicas.name = "../tokyo"
            "localhost"       | "localhost:80"        | replicas.tokyo.host = "localhost:80": expected a host name
            "localhost"       | "192.0.2.1"           | replicas.tokyo.host = "192.0.2.1": expected a loopback
            "localhost"       | "0.0.0.0"             | replicas.tokyo.host = "0.0.0.0": expected a loopback
            0.01              | 1.5                   | emulation.loss_ratio = 1.5
            loss_ratio        | loss_burst_length     | emulation.loss_burst_length = 0.01
            0.01              | nan                   | emulation.loss_ratio = NaN
            tokyo = 105       | osaka = 105           | unknown key emulation.rtt_ms.sydney.osaka = 105
            tokyo = 105       | tokyo = -1            | emulation.rtt_ms.sydney.tokyo = -1
            'tokyo = 105,'    | ''                    | emulation.rtt_ms.sydney.tokyo is missing
            tokyo = 240       | tokyo = 1, sydney = 9 | emulation.rtt_ms.sao-paulo.sydney = 9: expected 250
            """)
    void namesFileKeyAndValueInErrors(String original, String replacement, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> loadText(SAMPLE.replace(original, replacement)))
                .withMessageStartingWith(directory.resolve("cluster.toml").toString())
                .withMessageContaining(expectedMessage);
    }

    @Test
    void fingerprintCoversOnlyAgreedValues() throws IOException {
        ClusterConfig config = loadText(SAMPLE);
        assertThat(List.of(
                        config,
                        config.withSetting(Setting.SEAT_COUNT, 10),
                        config.withSetting(Setting.RETRY_WINDOW_MS, 5000),
                        config.withThresholds(new Thresholds(3, 1, 0)),
                        config.withThresholds(new Thresholds(3, 0, 0)),
                        loadText(SAMPLE.replace("tokyo", "osaka"))))
                .extracting(ClusterConfig::computeFingerprint)
                .doesNotHaveDuplicates();
        // Data directories store this value.
        assertThat(config.computeFingerprint()).isEqualTo(0x92B7B5240A7D3462L);
        ClusterConfig retuned = loadText(SAMPLE.replace("7200", "9200")).withSetting(Setting.MAX_BATCH_COMMANDS, 1);
        assertThat(retuned.computeFingerprint()).isEqualTo(config.computeFingerprint());
    }
}
