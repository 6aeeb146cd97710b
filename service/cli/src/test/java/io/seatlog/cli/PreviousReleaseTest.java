package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.NAMES;
import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Opens what release 0.5.0 wrote: killed replicas in their second epoch, a backup, a feed archive and cursors. */
@Timeout(240)
@Tag("slow")
class PreviousReleaseTest {
    /** dbf60de5-killed.sh has the commands. */
    private static final String RESOURCE_NAME = "dbf60de5-killed.zip";

    private static final String CURSOR_PREFIX = "{\"cursor\":\"";

    @TempDir
    Path directory;

    @Test
    void replaysToTheOriginalResultsAndFinalizes() throws IOException {
        try (var deployment = TestDeployment.extractResource(directory, RESOURCE_NAME)) {
            List<String> recordedLines = Files.readAllLines(directory.resolve("changes.jsonl"));
            List<String> recordedChanges = omitCursors(recordedLines.stream());
            deployment.startReplicas();
            assertArchivedSales(deployment);
            assertThat(runOk(deployment, "cart get 4 --owner 42 --events 8")).contains("SOLD", "8:0:3@3");
            for (String name : NAMES) {
                List<String> changes = readChanges(deployment, "--replica " + name + " --from oldest");
                // A response lists numbered seats before carts, so the order depends on its size.
                assertThat(changes).containsAll(recordedChanges).hasSize(recordedChanges.size() + 2);
            }
            String cursor = recordedLines.getLast().replace(CURSOR_PREFIX, "").replace("\"}", "");
            assertThat(readChanges(deployment, "--cursor " + cursor))
                    .hasSize(2)
                    .allMatch(change -> change.contains("\"cartId\":4"));

            String exchange = "cart exchange 3 --owner 42 --events 8,9 --if-version 2 8:0:1@15";
            assertThat(runCommand(deployment, exchange).output()).startsWith("NOT_ON_SALE");
            runOk(deployment, "upgrade finalize");
            // This restart replays a log with both versions.
            deployment.close();
            deployment.startReplicas();
            assertArchivedSales(deployment);
            assertThat(runOk(deployment, exchange)).contains("version 3, items 8:0:1@15");
        }
    }

    @Test
    void restoresBackupAdvancedByArchive() throws IOException {
        TestDeployment.extractArchive(directory, RESOURCE_NAME);
        Path backup = directory.resolve("advanced.backup");
        requireSuccess(CliResult.runCommand(
                "advance-backup", directory.resolve("first.backup"), backup, "--feed", directory.resolve("archive")));

        try (var restored = TestDeployment.createWithTls(directory.resolve("restored"), "--backup", backup)) {
            restored.initializeReplicas("--backup", backup);
            restored.startReplicas();
            assertArchivedSales(restored);
        }
    }

    @Test
    void backsUpKilledReplicaWithItsLastSale() throws IOException {
        TestDeployment.extractArchive(directory, RESOURCE_NAME);
        Path backup = directory.resolve("offline.backup");
        requireSuccess(CliResult.runCommand(Stream.concat(
                        Stream.of("backup", backup, "--config", directory),
                        NAMES.stream().map(name -> "--data-dir=" + directory.resolve(name)))
                .toArray()));

        try (var restored = TestDeployment.createWithTls(directory.resolve("restored"), "--backup", backup)) {
            restored.initializeReplicas("--backup", backup);
            restored.startReplicas();
            assertArchivedSales(restored);
            assertThat(runOk(restored, "cart get 4 --owner 42 --events 8")).contains("SOLD", "8:0:3@3");
        }
    }

    private static void assertArchivedSales(TestDeployment deployment) {
        assertThat(runOk(deployment, "get 1 1500")).isEqualTo("seat 1: SOLD, owner 42\nseat 1500: SOLD, owner 42\n");
        assertThat(runOk(deployment, "cart get 1 --owner 42 --events 7")).contains("SOLD", "7:0:2@0", "7:1:1");
        assertThat(runOk(deployment, "cart get 2 --owner 43 --events 7,8")).contains("version 4", "7:0:2@2", "8:0:2@0");
        assertThat(runOk(deployment, "cart get 3 --owner 42 --events 8,9")).contains("version 2", "8:0:1@2", "9:0:1");
    }

    private static List<String> readChanges(TestDeployment deployment, String options) {
        return omitCursors(runOk(deployment, "watch --successful --json --duration 5s " + options)
                .lines());
    }

    private static List<String> omitCursors(Stream<String> lines) {
        return lines.filter(line -> !line.startsWith(CURSOR_PREFIX)).toList();
    }

    private static String runOk(TestDeployment deployment, String arguments) {
        CliResult result = runCommand(deployment, arguments);
        requireSuccess(result);
        return result.output();
    }

    private static CliResult runCommand(TestDeployment deployment, String arguments) {
        return CliResult.runCommand(Stream.concat(
                        Stream.of(arguments.split(" ")),
                        Stream.of("--timeout=50s", "--config=" + deployment.configFile))
                .toArray());
    }
}
