package io.seatlog.cli;

import static io.seatlog.cli.Programs.requireInstalled;
import static io.seatlog.cli.Programs.requirePrograms;
import static io.seatlog.cli.Programs.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.Status;
import io.seatlog.client.Statuses;
import io.seatlog.cluster.LocalCluster;
import io.seatlog.cluster.LocalClusterOptions;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the Node.js and Python clients against real clusters. clients/check runs their other tests. */
@Timeout(300)
@Tag("slow")
class ClientLibrariesTest {
    private static final Path NODE_CLIENT = Manual.ROOT.resolve("clients/node");
    private static final Path PYTHON_CLIENT = Manual.ROOT.resolve("clients/python");

    @TempDir
    static Path directory;

    @BeforeAll
    static void buildNodeClient() throws Exception {
        requirePrograms("node", "npm", "python3");
        requireInstalled(Files.isDirectory(NODE_CLIENT.resolve("node_modules")), "run 'npm install' in clients/node");
        runScript(directory, Map.of(), "npm run --prefix '" + NODE_CLIENT + "' build");
    }

    private static String formatEndpoints(String scheme, List<ReplicaConfig> replicas) {
        return replicas.stream()
                .map(replica -> scheme + "://127.0.0.1:" + replica.httpPort())
                .collect(Collectors.joining(","));
    }

    @Test
    void runEveryCommandAndSurviveAKill() throws Exception {
        Path dataDirectory = directory.resolve("data");
        LocalClusterOptions options = LocalClusterOptions.DEFAULTS
                .withReplicaCount(5)
                .withWan(LocalClusterOptions.NO_WAN)
                .withSetting(Setting.SEAT_COUNT, 1000)
                .withSetting(Setting.WARMUP_MS, 0);
        try (var cluster = LocalCluster.open(dataDirectory, options)) {
            List<ReplicaConfig> replicas = cluster.getConfig().replicas();
            List<String> scripts = List.of(
                    "node --throw-deprecation --test '" + NODE_CLIENT + "/dist/test/cluster.test.js'",
                    "cd '" + PYTHON_CLIENT + "' && python3 -m unittest tests/test_cluster.py");
            // Each client has its own nearest replica, and kills it.
            List<Callable<String>> runs = new ArrayList<>();
            for (int index = 0; index < scripts.size(); index++) {
                String script = scripts.get(index);
                Path pidFile = dataDirectory.resolve(replicas.get(index).name()).resolve("pid");
                Map<String, String> environment = Map.of(
                        "SEATLOG_ENDPOINTS", formatEndpoints("http", replicas.subList(index, replicas.size())),
                        "SEATLOG_REPLICA_PID", Files.readString(pidFile).strip());
                runs.add(() -> runScript(directory, environment, script));
            }

            try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
                for (Future<String> run : executor.invokeAll(runs)) {
                    run.get();
                }
            }

            assertThat(replicas)
                    .map(replica -> cluster.isRunning(replica.name()))
                    .containsExactly(false, false, true, true, true);
        }
    }

    @Test
    void documentedExamplesRunOverTlsWithANamedToken() throws Exception {
        try (var deployment = TestDeployment.createWithTls(directory.resolve("secure"))) {
            CliResult token = CliResult.runCommand(
                    "token", "add", "checkout", "--scopes", "read,sell", "--config", deployment.configFile);
            deployment.initializeReplicas();
            deployment.startReplicas();
            assertThat(CliResult.runCommand(
                                    "event",
                                    "create",
                                    7,
                                    "seated:40:10",
                                    "--config",
                                    deployment.configFile,
                                    "--timeout",
                                    "60s")
                            .exitCode())
                    .isZero();
            Files.createSymbolicLink(
                    Files.createDirectory(deployment.directory.resolve("node_modules"))
                            .resolve("seatlog"),
                    NODE_CLIENT);
            Map<String, String> environment = Map.of(
                    "SEATLOG_ENDPOINTS", formatEndpoints("https", deployment.config.replicas()),
                    "SEATLOG_TOKEN", token.output(),
                    "PYTHONPATH", PYTHON_CLIENT.toString());
            for (var example : Map.of("js", "node example.mjs", "python", "python3 example.py")
                    .entrySet()) {
                String block =
                        Manual.readTestedBlocks("client.md", example.getKey()).getFirst();
                String command = example.getValue();
                Path file = deployment.directory.resolve(command.substring(command.indexOf(' ') + 1));
                Files.writeString(file, block);
                assertThat(runScript(deployment.directory, environment, command))
                        .isEqualTo("purchase: OK\n");

                // A certificate of another authority is an error, not a refusal.
                Files.writeString(file, block.replace("security/ca.pem", createOtherAuthority(example.getKey())));
                assertThat(runScript(deployment.directory, environment, "! " + command + " 2>&1"))
                        .contains("AccessDeniedError", "certificate");
            }
        }
    }

    private static String createOtherAuthority(String name) throws IOException {
        return TestDeployment.createWithTls(directory.resolve(name)).directory + "/security/ca.pem";
    }

    @Test
    void typesListEveryExecutedStatus() {
        String[] statuses = Arrays.stream(Status.values())
                .filter(Statuses::isExecuted)
                .map(status -> '"' + status.name() + '"')
                .toArray(String[]::new);
        assertThat(NODE_CLIENT.resolve("src/types.ts")).content().contains(statuses);
        assertThat(PYTHON_CLIENT.resolve("seatlog/types.py")).content().contains(statuses);
    }
}
