package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The cursors that {@code watch} starts from and prints, on real replicas. */
@Timeout(180)
@Tag("slow")
class WatchCommandTest {
    @TempDir
    Path directory;

    @Test
    void printsCursorsWhileNoCommandExecutes() throws Exception {
        try (var cluster = new InProcessCluster(directory, 10, 1, "sydney")) {
            String cursor = cluster.waitForCurrentSeatMap(0).getCursor();
            var writer = new RecordingWriter() {
                @Override
                boolean acceptsText(String text) {
                    return output.toString().lines().count() < 3;
                }
            };

            runWatch(writer, cursor, "30s");

            assertThat(writer.output.toString().lines())
                    .hasSize(3)
                    .doesNotHaveDuplicates()
                    .allMatch(line -> line.startsWith("cursor "));
        }
    }

    @Test
    void printsNoCursorAfterChangesThatItFailedToWrite() throws Exception {
        try (var cluster = new InProcessCluster(directory, 10, 1, "sydney")) {
            String cursor = cluster.waitForCurrentSeatMap(0).getCursor();
            cluster.client.hold(42, Duration.ofHours(1), 1).join();
            cluster.waitForCurrentSeatMap(0);
            // Like a disk that is full for one write.
            var writer = new RecordingWriter() {
                @Override
                boolean acceptsText(String text) {
                    return !text.contains("hold [1]");
                }
            };

            runWatch(writer, cursor, "5s");

            assertThat(writer.output.toString()).doesNotContain("cursor");
        }
    }

    @Test
    void doesNotStartFromTheWatermarkOfReplicaWithoutQuorum() throws Exception {
        try (var cluster = new InProcessCluster(directory, 10, 1, "sydney", "tokyo", "frankfurt");
                HttpClient http = HttpClient.newHttpClient()) {
            cluster.client.hold(42, Duration.ofHours(1), 1).join();
            cluster.stopReplica(1);
            cluster.stopReplica(2);
            var readiness =
                    HttpRequest.newBuilder(cluster.createUri("/health/ready")).build();
            while (!http.send(readiness, HttpResponse.BodyHandlers.ofString())
                    .body()
                    .contains("NO_QUORUM")) {
                Thread.sleep(20);
            }

            CliResult result =
                    CliResult.runCommand("watch", "--config", directory, "--replica", "sydney", "--timeout", "2s");

            assertThat(result.output()).isEmpty();
            assertThat(result.exitCode()).isEqualTo(ExitCode.REFUSED);
        }
    }

    @ParameterizedTest
    @CsvSource({"100ms, 400", "1500ms, 750", "10s, 1800"})
    void leavesHalfOfTheTimeoutForAFailover(String timeout, long attemptMillis) throws IOException {
        ConfigFile.saveConfig(
                ClusterConfig.create(PortLayout.assignFreePorts(List.of("sydney"))), directory.resolve("cluster.toml"));
        var connection = CommandLine.populateCommand(
                new ConnectionOptions(), "--config", directory.toString(), "--timeout", timeout);

        assertThat(connection.loadClientOptions().attemptTimeout()).hasMillis(attemptMillis);
    }

    private void runWatch(Writer writer, String cursor, String duration) {
        String[] arguments = {"watch", "--config", directory.toString(), "--cursor", cursor, "--duration", duration};
        SeatlogCommand.createCommandLine(arguments)
                .setOut(new PrintWriter(writer))
                .setErr(new PrintWriter(new StringWriter()))
                .execute(arguments);
    }

    /** Records each line that {@link #acceptsText}, and fails a write that has any other. */
    private abstract static class RecordingWriter extends Writer {
        final StringBuilder output = new StringBuilder();

        abstract boolean acceptsText(String text);

        @Override
        public void write(char[] characters, int offset, int length) throws IOException {
            boolean hasFailed = false;
            for (String line : new String(characters, offset, length).split("(?<=\n)", 0)) {
                if (acceptsText(line)) {
                    output.append(line);
                } else {
                    hasFailed = true;
                }
            }
            if (hasFailed) {
                throw new IOException("No space left on device");
            }
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
    }
}
