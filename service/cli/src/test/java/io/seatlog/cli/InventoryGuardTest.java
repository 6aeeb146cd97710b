package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The benchmarks buy seats, so they refuse a cluster that can hold a real inventory. */
@Timeout(240)
@Tag("slow")
class InventoryGuardTest {
    private static final String OPTION = "--allow-inventory-changes";

    @TempDir
    Path directory;

    @Test
    void benchRequiresOptionForConfiguredCluster() throws Exception {
        try (var deployment = TestDeployment.createWithTls(directory)) {
            deployment.initializeReplicas();
            deployment.startReplicas();
            String config = "--config=" + deployment.configFile;
            String initialSeats = exportSeats(config, "initial");

            assertRefused(CliResult.runCommand("bench", config, "--rate=200", "--duration=1s"));
            assertThat(exportSeats(config, "refused")).isEqualTo(initialSeats);

            requireSuccess(CliResult.runCommand("bench", config, "--rate=200", "--duration=1s", OPTION));
            assertThat(exportSeats(config, "allowed")).isNotEqualTo(initialSeats);
        }
    }

    @Test
    void benchDoesNotStartConfiguredClusterInDataDirectory() throws Exception {
        try (var deployment = TestDeployment.createPlaintext(directory)) {
            deployment.initializeReplicas();
            assertRefused(CliResult.runCommand("bench", "--data-dir", directory, "--rate=200", "--duration=1s"));
        }
    }

    @Test
    void benchReadsTheConfigurationInADirectory() throws Exception {
        TestDeployment.createPlaintext(directory).close();
        assertRefused(CliResult.runCommand("bench", "--config", directory, "--rate=200", "--duration=1s"));
    }

    @Test
    void featureBenchmarkRefusesConfiguredCluster() throws Exception {
        TestDeployment.createPlaintext(directory).close();
        Process process = new ProcessBuilder("../../bin/bench-features", directory.toString())
                .redirectErrorStream(true)
                .start();
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                .contains("not created by 'seatlog cluster'");
        assertThat(process.waitFor()).isEqualTo(2);
    }

    private static void assertRefused(CliResult result) {
        assertThat(result.exitCode()).isNotEqualTo(ExitCode.OK);
        assertThat(result.errors()).contains(OPTION);
    }

    private String exportSeats(String configOption, String backupName) {
        Path backupFile = directory.resolve(backupName);
        requireSuccess(CliResult.runCommand("backup", configOption, backupFile));
        CliResult export = CliResult.runCommand("export-backup", backupFile);
        requireSuccess(export);
        return export.output();
    }
}
