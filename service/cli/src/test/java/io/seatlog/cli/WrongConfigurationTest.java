package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.config.ClusterConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.SeatServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
@Tag("slow")
class WrongConfigurationTest {
    @TempDir
    Path directory;

    @Test
    void wrongSeatCountOnEmptyDirectoryDoesNotBlockCorrectedStart() throws Exception {
        try (var cluster = new InProcessCluster(directory, 100, 1, "sydney", "tokyo", "frankfurt")) {
            ClusterConfig wrongConfig = cluster.config.withSetting(Setting.SEAT_COUNT, 101);
            Path dataDirectory = directory.resolve("sydney");
            cluster.client.hold(42, Duration.ofHours(1), 1).join();
            cluster.stopReplica(0);
            Files.move(dataDirectory, directory.resolve("lost-disk"));
            try (var _ = SeatServer.start(wrongConfig, "sydney", dataDirectory)) {
                assertThat(CliResult.runCommand("status", "--wait", "1s", "--config", directory)
                                .output())
                        .contains("REJOINING");
            }

            cluster.startReplica(0);

            requireSuccess(CliResult.runCommand("status", "--wait", "2m", "--config", directory));
            assertThat(CliResult.runCommand("get", 1, "--replica", "sydney", "--timeout", "50s", "--config", directory)
                            .output())
                    .contains("HELD", "42");
            cluster.stopReplica(0);
            assertThatThrownBy(() -> SeatServer.start(wrongConfig, "sydney", dataDirectory))
                    .hasMessageContaining("belongs to another");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.0.0.0",
                "::",
                "0",
                "224.0.0.1",
                "a_b",
                "-a",
                "a..b",
                "a.",
                "10.0.0.256",
                "10.1",
                "010.0.0.1",
                "1:2:3"
            })
    void configureRejectsHostThatClientsCannotUse(String host) {
        CliResult result = CliResult.runCommand("configure", "--output-dir", directory.resolve("new"), "tokyo=" + host);

        assertThat(result.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
        assertThat(result.errors()).contains("replicas.tokyo.host", host);
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"10.0.0.1", "::1", "2001:db8::1", "localhost", "Tokyo-1.example.com", "1a.example"})
    void configureAcceptsAddressOrHostName(String host) {
        requireSuccess(CliResult.runCommand("configure", "--output-dir", directory.resolve("new"), "tokyo=" + host));
    }
}
