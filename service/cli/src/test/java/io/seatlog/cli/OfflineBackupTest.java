package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.NAMES;
import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gets sales that are only in the logs out of stopped replicas. */
@Timeout(180)
class OfflineBackupTest {
    private static final String HEADER = "seat,state,owner,expires_at_ms\n";

    @TempDir
    Path directory;

    @Test
    void restoresEverySaleAfterRollbackOfAllDisks() throws Exception {
        Path backup = directory.resolve("offline.backup");
        try (var source = TestDeployment.createPlaintext(directory.resolve("source"))) {
            source.initializeReplicas();
            source.startReplicas();
            for (String name : NAMES) {
                for (String operation : List.of("hold --ttl=1h", "purchase")) {
                    requireSuccess(
                            runClient(source, operation + " " + NAMES.indexOf(name) + " --owner=7 --replica=" + name));
                }
            }
            source.close();
            rollBackAllDisks(source);

            List<Object> arguments = new ArrayList<>(List.of("backup", backup, "--config", source.configFile));
            for (String name : NAMES) {
                assertThat(exportSnapshot(source, source.directory.resolve(name))
                                .output())
                        .contains("\n" + NAMES.indexOf(name) + ",SOLD,7,\n");
                arguments.add("--data-dir=" + source.directory.resolve(name));
            }
            requireSuccess(CliResult.runCommand(arguments.toArray()));
        }

        try (var restored = TestDeployment.createWithTls(directory.resolve("restored"), "--backup", backup)) {
            restored.initializeReplicas("--backup", backup);
            restored.startReplicas();
            for (int seat = 0; seat < NAMES.size(); seat++) {
                assertThat(runClient(restored, "get --json " + seat)
                                .parseJson()
                                .path("state")
                                .asString())
                        .isEqualTo("SOLD");
            }
            restored.close();

            CliResult foreign = exportSnapshot(restored, directory.resolve("source/tokyo"));
            assertThat(foreign.errors()).contains("belongs to another cluster");
            assertThat(foreign.output()).isEmpty();

            Path damaged = restored.directory.resolve("tokyo");
            for (Path file : listFiles(damaged)) {
                if (file.getFileName().toString().startsWith("wal-segment")) {
                    Files.delete(file);
                }
            }
            CliResult partial = exportSnapshot(restored, damaged);
            assertThat(partial.exitCode()).isEqualTo(ExitCode.ERROR);
            assertThat(partial.errors()).contains("the export lacks the commands after");
            assertThat(partial.output()).isEqualTo(HEADER + "0,SOLD,7,\n1,SOLD,7,\n2,SOLD,7,\n");
        }
    }

    /** Leaves each replica stopped, with a log that records the loss. */
    private void rollBackAllDisks(TestDeployment deployment) throws IOException {
        for (String name : NAMES) {
            Path dataDirectory = deployment.directory.resolve(name);
            Path copy = Files.createDirectory(directory.resolve(name + ".copy"));
            for (Path file : listFiles(dataDirectory)) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
        deployment.startReplicas();
        deployment.close();
        for (String name : NAMES) {
            Path dataDirectory = deployment.directory.resolve(name);
            Files.move(dataDirectory, directory.resolve(name + ".replaced"));
            Files.move(directory.resolve(name + ".copy"), dataDirectory);
            try (var _ = SeatServer.start(deployment.config, name, dataDirectory)) {
                assertThat(runClient(
                                        deployment,
                                        "backup --allow-stale --replica=" + name + " " + directory.resolve("unused"))
                                .errors())
                        .contains("has lost records", "--data-dir");
            }
        }
    }

    private static List<Path> listFiles(Path dataDirectory) throws IOException {
        try (Stream<Path> files = Files.list(dataDirectory)) {
            return files.filter(Files::isRegularFile).toList();
        }
    }

    private static CliResult exportSnapshot(TestDeployment deployment, Path dataDirectory) {
        return CliResult.runCommand("export-snapshot", "--config", deployment.configFile, "--data-dir", dataDirectory);
    }

    private static CliResult runClient(TestDeployment deployment, String arguments) {
        return CliResult.runCommand(Stream.concat(
                        Stream.of(arguments.split(" ")),
                        Stream.of("--timeout=50s", "--config=" + deployment.configFile))
                .toArray());
    }
}
