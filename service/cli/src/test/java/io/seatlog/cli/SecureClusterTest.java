package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.NAMES;
import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.seatlog.client.Change;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.SeatClient;
import io.seatlog.client.SeatResult;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.SecurityConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The change feed and the client commands with TLS and a token, and what they report when one of these is wrong. */
@Timeout(240)
@Tag("slow")
class SecureClusterTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    static Path directory;

    private static TestDeployment deployment;

    @BeforeAll
    static void startCluster() throws Exception {
        deployment = TestDeployment.createWithTls(directory.resolve("cluster"));
        deployment.initializeReplicas();
        deployment.startReplicas();
    }

    @AfterAll
    static void stopCluster() {
        deployment.close();
    }

    @Test
    void feedResumesOnEveryReplicaFromTheCursorOfASeatMap() throws Exception {
        String cursor;
        List<SeatResult> results;
        try (SeatClient client = deployment.openClient(NAMES)) {
            cursor = client.getSeatMap(0, 1).join().getCursor();
            results = List.of(
                    client.hold(42, Duration.ofHours(1), 1, 2).join(),
                    client.purchase(42, 2).join());
        }
        for (String name : NAMES) {
            List<Change> changes = new ArrayList<>();
            try (var feed = new FeedSubscription(
                    deployment.createClientOptions(List.of(name)).withAttemptTimeout(TIMEOUT), cursor)) {
                while (changes.size() < results.size()) {
                    changes.addAll(feed.pollChanges(TIMEOUT).orElseThrow().listChanges());
                }
            }
            assertThat(changes.stream().<SeatResult>map(Change::result))
                    .as(name)
                    .isEqualTo(results);
        }
    }

    @Test
    void wrongTokenGetsNoFeedAndIsNamed() throws Exception {
        Path configFile = copyClientFiles("wrong-token", "ca.pem");
        CliResult watch = CliResult.runCommand("watch", "--config", configFile, "--timeout", "60s");
        assertThat(watch.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(watch.output()).isEmpty();
        assertThat(watch.errors()).contains("UNAUTHENTICATED", "client-token");
        for (CliResult result : List.of(
                CliResult.runCommand("hold", 5, "--owner=1", "--config", configFile),
                CliResult.runCommand("get", 5, "--config", configFile))) {
            assertThat(result.exitCode()).isEqualTo(ExitCode.ERROR);
            assertThat(result.output()).isEmpty();
            assertThat(result.errors()).contains("UNAUTHENTICATED", "authorization is missing or wrong");
        }
    }

    @Test
    void statusExitsWithAnErrorForAWrongToken() throws Exception {
        Path configFile = copyClientFiles("wrong-admin-token", "ca.pem");
        waitForDiagnosis("authorization is missing", ExitCode.ERROR, configFile, "status");
    }

    @Test
    void backupExitsWithAnErrorForAWrongToken() throws Exception {
        Path configFile = copyClientFiles("wrong-backup-token", "ca.pem");
        waitForDiagnosis("authorization is missing", ExitCode.ERROR, configFile, "backup", directory.resolve("backup"));
    }

    @Test
    void wrongAuthorityGetsNoFeedAndIsNamed() throws Exception {
        Path configFile = copyClientFiles("wrong-authority", "client-token");

        CliResult watch = assertTimeoutPreemptively(
                Duration.ofSeconds(30), () -> CliResult.runCommand("watch", "--config", configFile, "--timeout", "1h"));

        assertThat(watch.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(watch.output()).isEmpty();
        assertThat(watch.errors()).contains("the TLS handshake failed");
    }

    @Test
    void plaintextClientGetsNoFeedAndIsToldOfTls() throws Exception {
        Path configFile = directory.resolve("plaintext.toml");
        ConfigFile.saveConfig(ClusterConfig.create(deployment.config.replicas()), configFile);
        assertThat(waitForDiagnosis("needs a [security] table", ExitCode.REFUSED, configFile, "watch")
                        .output())
                .isEmpty();
    }

    /** A replica that closes the connection may also be restarting, so the command keeps trying. */
    @Test
    void watchReportsAMissingSecurityTableBeforeItsTimeout() throws Exception {
        Path configFile = directory.resolve("plaintext-watch.toml");
        ConfigFile.saveConfig(ClusterConfig.create(deployment.config.replicas()), configFile);
        var errors = new StringWriter();
        Thread watch = Thread.startVirtualThread(() -> SeatlogCommand.createCommandLine("watch")
                .setErr(new PrintWriter(errors, true))
                .execute("watch", "--config", configFile.toString(), "--timeout", "1h"));
        try {
            assertTimeoutPreemptively(Duration.ofSeconds(30), () -> {
                while (!errors.toString().contains("needs a [security] table")) {
                    Thread.sleep(20);
                }
            });
        } finally {
            watch.interrupt();
            watch.join();
        }
    }

    @Test
    void statusWithWaitRequiresEveryReplica() throws Exception {
        var replicas = new ArrayList<>(deployment.config.replicas());
        replicas.set(1, PortLayout.assignFreePorts(NAMES).get(1));
        Path configFile = deployment.directory.resolve("one-down.toml");
        ConfigFile.saveConfig(deployment.config.withReplicas(replicas), configFile);

        requireSuccess(CliResult.runCommand("status", "--config", configFile, "--replica", "sydney", "--wait", "60s"));
        CliResult result = CliResult.runCommand("status", "--config", configFile, "--wait", "0s");
        assertThat(result.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(result.errors()).containsPattern("tokyo .* is UNREACHABLE: ");
    }

    /** Returns a configuration with the cluster's own {@code correctFileName}, and otherwise unrelated credentials. */
    private static Path copyClientFiles(String name, String correctFileName) throws IOException {
        Path securityDirectory = directory.resolve(name);
        requireSuccess(
                CliResult.runCommand("renew", "--config", deployment.configFile, "--output-dir", securityDirectory));
        Files.copy(
                deployment.directory.resolve("security").resolve(correctFileName),
                securityDirectory.resolve(correctFileName),
                StandardCopyOption.REPLACE_EXISTING);
        Path configFile = directory.resolve(name + ".toml");
        ConfigFile.saveConfig(deployment.config.withSecurity(new SecurityConfig(securityDirectory)), configFile);
        return configFile;
    }

    /** Repeats the command, because on a starved machine its diagnosis can time out. */
    private static CliResult waitForDiagnosis(
            String expectedText, int expectedExitCode, Path configFile, Object... arguments) {
        List<Object> allArguments = new ArrayList<>(List.of(arguments));
        allArguments.addAll(List.of("--config", configFile, "--timeout", "1s"));
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        CliResult result;
        do {
            result = CliResult.runCommand(allArguments.toArray());
            assertThat(result.exitCode())
                    .as(result.errors())
                    .isEqualTo(result.errors().contains(expectedText) ? expectedExitCode : ExitCode.REFUSED);
        } while (!result.errors().contains(expectedText) && System.nanoTime() - deadlineNanos < 0);
        assertThat(result.errors()).contains(expectedText);
        return result;
    }
}
