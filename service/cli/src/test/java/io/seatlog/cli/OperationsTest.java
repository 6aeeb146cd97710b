package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.NAMES;
import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.api.Seat;
import io.seatlog.client.RequestIds;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatCommand;
import io.seatlog.client.SeatResult;
import io.seatlog.cluster.Fault;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.SecurityConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the procedures of docs/operations.md on three replica processes with TLS, under load. */
@Timeout(300)
@Tag("slow")
class OperationsTest {
    private static final Duration TTL = Duration.ofHours(1);
    private static final AtomicInteger NEXT_SEAT = new AtomicInteger(1);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static TestDeployment source;
    private static LocalCluster cluster;

    /** Holds one new seat after another, for the owner with the seat's number. A second execution would fail. */
    private static final class Load implements AutoCloseable {
        final Queue<Integer> heldSeats = new ConcurrentLinkedQueue<>();
        final Queue<SeatResult> failures = new ConcurrentLinkedQueue<>();
        private final List<CompletableFuture<Void>> tasks;
        private volatile boolean isStopped;

        /** Each replica is the first choice of one client. */
        Load() {
            tasks = IntStream.range(0, NAMES.size())
                    .mapToObj(first -> CompletableFuture.runAsync(() -> holdSeats(first), Thread::startVirtualThread))
                    .toList();
        }

        private void holdSeats(int firstReplica) {
            List<String> names = IntStream.range(0, NAMES.size())
                    .mapToObj(offset -> NAMES.get((firstReplica + offset) % NAMES.size()))
                    .toList();
            try (SeatClient client = source.openClient(names)) {
                while (!isStopped) {
                    int seat = NEXT_SEAT.getAndIncrement();
                    SeatResult result = client.hold(seat, TTL, seat).join();
                    if (result instanceof SeatResult.Executed executed && executed.isSuccessful()) {
                        heldSeats.add(seat);
                    } else {
                        failures.add(result);
                    }
                }
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        void waitForProgress() throws InterruptedException {
            int expectedCount = heldSeats.size() + 30;
            while (heldSeats.size() < expectedCount) {
                Thread.sleep(10);
            }
        }

        @Override
        public void close() {
            isStopped = true;
            tasks.forEach(CompletableFuture::join);
            assertThat(failures).isEmpty();
        }
    }

    @BeforeAll
    static void startCluster() throws Exception {
        source = TestDeployment.createWithTls(directory.resolve("source"));
        ConfigFile.saveConfig(
                source.config
                        .withSetting(Setting.RETRY_WINDOW_MS, 600_000)
                        .withSetting(Setting.WARMUP_MS, 0)
                        .withSetting(Setting.PEER_CARRIER, Setting.PEER_CARRIER.parseChoice("udp")),
                source.configFile);
        source.initializeReplicas();
        cluster = LocalCluster.open(source.directory, LocalClusterOptions.DEFAULTS);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        String token = source.config.security().orElseThrow().readTokens().getFirst();
        NAMES.forEach(name -> assertThat(cluster.getLogFile(name))
                .content()
                .contains("SERVING")
                .doesNotContain(token));
    }

    @Test
    void rollingRestartFailsNoRequest() throws Exception {
        try (var load = new Load()) {
            for (String name : NAMES) {
                load.waitForProgress();
                cluster.applyFault(Fault.of(Fault.Action.ROLLING_RESTART, name));
                cluster.awaitReady(NAMES);
            }
            load.waitForProgress();
        }
    }

    @Test
    void restoredClusterHasEveryCommandAcknowledgedBeforeTheBackup() throws Exception {
        Path backupFile = directory.resolve("tour.backup");
        UUID requestId = RequestIds.createRequestId();
        SeatCommand hold = SeatCommand.hold(7, TTL, 0);
        SeatResult firstResult;
        List<Integer> acknowledgedSeats;
        try (var load = new Load();
                SeatClient client = source.openClient(NAMES)) {
            load.waitForProgress();
            firstResult = client.submit(requestId, hold).join();
            acknowledgedSeats = List.copyOf(load.heldSeats);
            requireSuccess(
                    CliResult.runCommand("backup", backupFile, "--config", source.configFile, "--timeout", "60s"));
        }
        assertThat(CliResult.runCommand("verify-backup", backupFile).output())
                .contains(
                        "is intact",
                        "3,000,000 seats",
                        source.config.clusterId().toString());
        rejectDamagedCopies(backupFile);
        assertThat(source.runInit("sydney", "--backup", backupFile).errors()).contains("is that of the backup");

        try (var restored = TestDeployment.createWithTls(directory.resolve("restored"), "--backup", backupFile)) {
            assertThat(restored.runInit("sydney").errors()).contains("init --backup");
            restored.initializeReplicas("--backup", backupFile);
            assertThat(restored.runInit("sydney", "--backup", backupFile).errors())
                    .contains("already holds");
            ClusterConfig sourceConfig = ConfigFile.loadConfig(source.configFile);
            assertThatThrownBy(() -> SeatServer.start(sourceConfig, "sydney", restored.directory.resolve("sydney")))
                    .hasMessageContaining("belongs to another");
            // A replica that loses its disk before the first command must still learn the restored state.
            Files.move(restored.directory.resolve("tokyo"), directory.resolve("lost-disk"));
            restored.startReplicas();
            for (String name : NAMES) {
                try (SeatClient client = restored.openClient(List.of(name))) {
                    List<CompletableFuture<Seat>> reads =
                            acknowledgedSeats.stream().map(client::getSeat).toList();
                    assertThat(reads.stream().map(read -> (int) read.join().getOwner()))
                            .as(name)
                            .isEqualTo(acknowledgedSeats);
                    assertThat(client.submit(requestId, hold).join()).as(name).isEqualTo(firstResult);
                }
            }
        }
        try (var unrelated = TestDeployment.createWithTls(directory.resolve("unrelated"))) {
            assertThat(unrelated.runInit("sydney", "--backup", backupFile).errors())
                    .contains("requires backup_checksum");
        }
    }

    @Test
    void oldAndRenewedCredentialsWorkTogetherDuringRotation() throws Exception {
        try (var deployment = TestDeployment.createWithTls(directory.resolve("rotated"))) {
            Path current = deployment.directory.resolve("security");
            Path renewed = deployment.directory.resolve("renewed");
            requireSuccess(CliResult.runCommand("renew", "--config", deployment.configFile, "--output-dir", renewed));
            for (String file : List.of("ca.pem", "client-token")) {
                Files.write(
                        current.resolve(file), Files.readAllBytes(renewed.resolve(file)), StandardOpenOption.APPEND);
            }
            for (String file : List.of("tokyo.pem", "tokyo-key.pem")) {
                Files.copy(renewed.resolve(file), current.resolve(file), StandardCopyOption.REPLACE_EXISTING);
            }
            deployment.initializeReplicas();
            deployment.startReplicas();

            // A client with only the new files has a valid token, but trusts only tokyo.
            Path clientConfigFile = deployment.directory.resolve("client.toml");
            ConfigFile.saveConfig(deployment.config.withSecurity(new SecurityConfig(renewed)), clientConfigFile);
            assertThat(CliResult.runCommand("status", "--json", "--config", clientConfigFile)
                            .parseJson()
                            .findValuesAsString("state"))
                    .map("UNAUTHENTICATED"::equals)
                    .containsExactly(true, false, true);
        }
    }

    private static void rejectDamagedCopies(Path backupFile) throws IOException {
        byte[] content = Files.readAllBytes(backupFile);
        byte[] flipped = content.clone();
        flipped[content.length / 2] ^= 1;
        for (byte[] damaged : List.of(
                flipped,
                Arrays.copyOf(content, content.length / 2),
                Arrays.copyOf(content, content.length + 1),
                new byte[0])) {
            Path file = Files.write(directory.resolve("damaged.backup"), damaged);
            CliResult result = CliResult.runCommand(
                    "configure", "--output-dir", directory.resolve("unused"), "--backup", file, "a=localhost");
            assertThat(result.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
            assertThat(result.errors()).contains(file.toString());
            assertThat(CliResult.runCommand("verify-backup", file)).isEqualTo(result);
            assertThat(CliResult.runCommand("export-backup", file)).isEqualTo(result);
        }
        assertThat(directory.resolve("unused")).doesNotExist();
    }
}
