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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gets sales that are only in the logs out of stopped replicas. */
@Timeout(180)
@Tag("slow")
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
                CliResult export = exportSnapshot(source, source.directory.resolve(name));
                assertThat(export.output()).contains("\n" + NAMES.indexOf(name) + ",SOLD,7,\n");
                assertThat(export.errors()).contains("unless this directory is an old copy or replaced a lost disk");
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
            assertThat(foreign.errors())
                    .contains(
                            "belongs to another cluster",
                            "source/tokyo was created with cluster_id = ",
                            "but --config has cluster_id = ");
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

    /** Release 0.3.0 sold seat 1, and seat 2 just before its three replicas were killed. */
    @Test
    void recoversLastSaleOfEarlierReleaseOnlyOnRequest() throws IOException {
        TestDeployment.extractArchive(directory, "9333c9f-killed.zip");
        String tokyo = "--data-dir=" + directory.resolve("tokyo");

        CliResult single = writeBackup("single", tokyo);
        assertThat(single.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(single.errors()).contains("lacks 2 committed command(s) from 20", "--assume-idle-peers");
        assertThat(exportBackup("single")).isEqualTo(HEADER + "1,SOLD,7,\n");

        CliResult export = CliResult.runCommand("export-snapshot", "--config", directory, tokyo);
        assertThat(export.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(export.errors()).contains("the export lacks 2 committed command(s)");
        assertThat(export.output()).isEqualTo(HEADER + "1,SOLD,7,\n");

        CliResult assumed = writeBackup("assumed", tokyo, "--assume-idle-peers");
        requireSuccess(assumed);
        assertThat(assumed.errors().lines()).hasSize(2).allMatch(line -> line.endsWith("on seats [2]"));
        assertThat(exportBackup("assumed")).isEqualTo(HEADER + "1,SOLD,7,\n2,SOLD,8,\n");

        String sydney = "--data-dir=" + directory.resolve("sydney");
        String frankfurt = "--data-dir=" + directory.resolve("frankfurt");
        CliResult all = writeBackup("all", tokyo, sydney, frankfurt);
        assertThat(all.exitCode()).isEqualTo(ExitCode.ERROR);
        assertThat(all.errors()).contains("lacks 2 committed command(s)", "--assume-idle-peers", "old copy");
        assertThat(exportBackup("all")).isEqualTo(exportBackup("single"));

        requireSuccess(writeBackup("all-assumed", tokyo, sydney, frankfurt, "--assume-idle-peers"));
        assertThat(exportBackup("all-assumed")).isEqualTo(exportBackup("assumed"));
    }

    private CliResult writeBackup(String fileName, String... options) {
        return CliResult.runCommand(Stream.concat(
                        Stream.of("backup", directory.resolve(fileName), "--config", directory), Stream.of(options))
                .toArray());
    }

    private String exportBackup(String fileName) {
        return CliResult.runCommand("export-backup", directory.resolve(fileName))
                .output();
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
