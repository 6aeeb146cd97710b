package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.cluster.Fault;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.cluster.ReplicaProgram;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Old disks and reboots, on replica processes. */
@Timeout(300)
@Tag("slow")
class RollbackTest {
    private static final LocalClusterOptions OPTIONS = LocalClusterOptions.DEFAULTS
            .withWan(LocalClusterOptions.NO_WAN)
            .withSetting(Setting.SEAT_COUNT, 100)
            .withSetting(Setting.WARMUP_MS, 0);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private LocalCluster cluster;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void oldCopyOfOneDirectorySellsNoSeatTwice(@TempDir Path copy) throws Exception {
        cluster = LocalCluster.open(directory, OPTIONS);
        applyFault(Fault.Action.KILL, "sydney", "tokyo", "frankfurt", "virginia", "sao-paulo");
        applyFault(Fault.Action.RESTART, "sydney", "tokyo", "virginia");
        cluster.awaitReady(List.of("sydney", "tokyo", "virginia"));
        applyFault(Fault.Action.PAUSE, "tokyo");
        copyFiles(directory.resolve("tokyo"), copy);
        applyFault(Fault.Action.RESUME, "tokyo");
        requireSuccess(runClient("hold", "sydney", 42, "60s"));
        requireSuccess(runClient("purchase", "sydney", 42, "60s"));
        applyFault(Fault.Action.KILL, "sydney", "virginia");
        applyFault(Fault.Action.WIPE, "tokyo");
        copyFiles(copy, directory.resolve("tokyo"));

        CliResult refusal = runServerWithTrustedDisk("tokyo");
        assertThat(refusal.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
        assertThat(refusal.errors()).contains("has lost records");

        applyFault(Fault.Action.RESTART, "tokyo", "frankfurt", "sao-paulo");
        waitForStatusText(
                "tokyo: Not voting: the disk was empty, damaged or rolled back. Waiting for 3 voting peers or for all replicas; no answer from sydney, virginia.");
        assertThat(runClient("hold", "frankfurt", 43, "5s").exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(CliResult.runCommand("map", "--replica", "tokyo", "--config", directory)
                        .errors())
                .contains("is rejoining");
        assertThat(CliResult.runCommand(
                                "backup",
                                copy.resolve("backup"),
                                "--allow-stale",
                                "--replica",
                                "tokyo",
                                "--config",
                                directory)
                        .errors())
                .contains("has lost records");
        assertThat(cluster.getLogFile("tokyo")).content().contains("Waiting for 3 voting peers");

        applyFault(Fault.Action.RESTART, "sydney");
        cluster.awaitReady(List.of("tokyo"));
        assertThat(runClient("hold", "tokyo", 43, "60s").output()).contains("SEAT_UNAVAILABLE");
    }

    @Test
    void rebootedQuorumServesAfterOneConfirmation() throws Exception {
        cluster = LocalCluster.open(directory, OPTIONS.withReplicaCount(3));
        requireSuccess(runClient("hold", "sydney", 42, "60s"));
        applyFault(Fault.Action.POWER_LOSS, "tokyo", "frankfurt");
        applyFault(Fault.Action.RESTART, "tokyo");
        waitForStatusText(
                "no answer from frankfurt. If this disk was certainly not rolled back, restart once with --trust-disk.");

        var program =
                new ReplicaProgram(ReplicaProgram.SEATLOG.mainClass(), List.of(), List.of("server", "--trust-disk"));
        try (var operator = LocalCluster.attach(cluster.getConfigFile(), OPTIONS.withProgram(program))) {
            operator.applyFault(Fault.of(Fault.Action.RESTART, "tokyo"));
            operator.awaitReady(List.of("tokyo"));
        }
        assertThat(runClient("hold", "tokyo", 43, "60s").output()).contains("SEAT_UNAVAILABLE");

        CliResult repetition = runServerWithTrustedDisk("tokyo");
        assertThat(repetition.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
        assertThat(repetition.errors()).contains("--trust-disk holds for one start");
    }

    private void applyFault(Fault.Action action, String... names) throws Exception {
        cluster.applyFault(new Fault(0, action, List.of(names), 0));
    }

    private CliResult runClient(String operation, String replica, long owner, String timeout) {
        return CliResult.runCommand(
                operation, 7, "--owner", owner, "--replica", replica, "--timeout", timeout, "--config", directory);
    }

    private CliResult runServerWithTrustedDisk(String name) {
        return CliResult.runCommand(
                "server",
                "--trust-disk",
                "--config",
                cluster.getConfigFile(),
                "--name",
                name,
                "--data-dir",
                directory.resolve(name));
    }

    private void waitForStatusText(String text) throws InterruptedException {
        while (!CliResult.runCommand("status", "--config", directory).output().contains(text)) {
            Thread.sleep(200);
        }
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        try (var files = Files.newDirectoryStream(source, "{wal,snapshot}*")) {
            for (Path file : files) {
                Files.copy(file, target.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
