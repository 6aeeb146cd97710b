package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.seatlog.command.Epoch;
import io.seatlog.replica.Replica;
import io.seatlog.server.Release;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class FirstClusterVersionTest {
    @TempDir
    Path directory;

    @Test
    void newClusterHasTheLatestVersionAndSoHaveItsBackups() throws IOException {
        Path online = directory.resolve("online.backup");
        Path offline = directory.resolve("offline.backup");
        try (var source = TestDeployment.createPlaintext(directory.resolve("source"))) {
            source.initializeReplicas();
            source.startReplicas();
            assertThat(getClusterVersion(source)).isEqualTo(Release.getMaxClusterVersion());
            runCommand(source, "hold", "1", "--owner", "42");
            runCommand(source, "backup", online);
            source.close();
            runCommand(source, "backup", offline, "--data-dir", source.directory.resolve("sydney"));

            assertThatThrownBy(() -> SeatServer.start(
                            source.config, "tokyo", source.directory.resolve("tokyo"), Epoch.FIRST_CLUSTER_VERSION))
                    .hasMessageContaining("belongs to another");
        }
        for (Path backup : new Path[] {online, offline}) {
            try (var restored = TestDeployment.createWithTls(Path.of(backup + ".restored"), "--backup", backup)) {
                restored.initializeReplicas("--backup", backup);
                restored.startReplicas();
                assertThat(getClusterVersion(restored)).isEqualTo(Release.getMaxClusterVersion());
            }
        }
    }

    @Test
    void emptyDiskAdoptsTheVersionOfAnOlderCluster() throws Exception {
        var deployment = TestDeployment.createPlaintext(directory);
        for (String name : TestDeployment.NAMES.subList(1, 3)) {
            Replica.initializeDataDirectory(
                    SeatServer.createReplicaOptions(deployment.config, name, directory.resolve(name))
                            .withFirstClusterVersion(Epoch.FIRST_CLUSTER_VERSION));
        }
        try (var _ = SeatServer.start(deployment.config, "tokyo", directory.resolve("tokyo"));
                var _ = SeatServer.start(deployment.config, "frankfurt", directory.resolve("frankfurt"))) {
            Process process = startEmptyReplica(deployment);
            try {
                runCommand(deployment, "status", "--wait", "2m");
                runCommand(deployment, "hold", "1", "--owner", "42", "--replica", "sydney");
                assertThat(getClusterVersion(deployment)).isEqualTo(Epoch.FIRST_CLUSTER_VERSION);

                runCommand(deployment, "upgrade", "finalize");
                assertThat(getClusterVersion(deployment)).isEqualTo(Release.getMaxClusterVersion());
            } finally {
                process.destroyForcibly().waitFor();
            }
        }
    }

    private Process startEmptyReplica(TestDeployment deployment) throws IOException {
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../../bin/jvm/common.options",
                SeatlogCommand.class.getName(),
                "server",
                "--config=" + deployment.configFile,
                "--name=sydney",
                "--data-dir=" + directory.resolve("sydney"));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve("sydney.log").toFile())
                .start();
    }

    private static int getClusterVersion(TestDeployment deployment) throws IOException {
        return runCommand(deployment, "upgrade", "status", "--json")
                .parseJson()
                .get("clusterVersion")
                .asInt();
    }

    private static CliResult runCommand(TestDeployment deployment, Object... arguments) {
        CliResult result = CliResult.runCommand(
                ObjectArrays.concat(arguments, new Object[] {"--config", deployment.configFile}, Object.class));
        requireSuccess(result);
        return result;
    }
}
