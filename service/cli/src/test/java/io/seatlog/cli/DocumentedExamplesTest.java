package io.seatlog.cli;

import static io.seatlog.cli.Manual.ROOT;
import static io.seatlog.cli.Manual.readTestedBlocks;
import static io.seatlog.cli.TestDeployment.NAMES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seatlog.client.RequestIds;
import io.seatlog.client.SeatClient;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs the code blocks of docs/ that follow a {@code <!-- tested -->} line, the Node.js example and promtool. Without a
 * required program a test is skipped, except in CI.
 */
@Timeout(180)
class DocumentedExamplesTest {
    private static final String JAVA_TEMPLATE = """
            import io.seatlog.api.SeatState;
            import io.seatlog.client.*;
            import java.nio.file.*;
            import java.time.*;
            import java.util.*;

            public class Example {
                public static SeatClient client;
                public static ClientOptions options;

                public static void runExample(String savedCursor) throws Exception {
                    %s
                }

                // Ends the endless loop of the feed's example.
                static void saveInOneTransaction(List<Change> changes, String cursor) {
                    if (!changes.isEmpty()) {
                        throw new java.util.concurrent.CancellationException(changes.toString());
                    }
                }
            }
            """;

    @TempDir
    static Path directory;

    private static TestDeployment plaintext;
    private static TestDeployment secure;

    @BeforeAll
    static void startClusters() throws Exception {
        plaintext = TestDeployment.createPlaintext(directory.resolve("plaintext"));
        plaintext.initializeReplicas();
        plaintext.startReplicas();
        secure = TestDeployment.createWithTls(directory.resolve("secure"));
        secure.initializeReplicas();
        secure.startReplicas();
    }

    @AfterAll
    static void stopClusters() {
        plaintext.close();
        secure.close();
    }

    @Test
    void curlExamplesPrintTheDocumentedOutput() throws Exception {
        requirePrograms("curl", "openssl");
        runConsoleBlocks("api.md", plaintext, "127.0.0.1:7000");
        runConsoleBlocks("deployment.md", secure, "10.0.0.1:7000");
    }

    @Test
    void tutorialPrintsTheDocumentedOutput() throws Exception {
        requirePrograms("curl", "openssl");
        // One shell runs all blocks, since they share its functions.
        runConsoleBlock(String.join("", readTestedBlocks("tutorial.md", "console")), plaintext, "127.0.0.1:7000");
    }

    @Test
    void javaExamplesCompileForJava17AndPurchaseSeats() throws Exception {
        List<String> blocks = new ArrayList<>();
        for (String block : readTestedBlocks("client.md", "java")) {
            block = block.replace("\"security/", "\"" + secure.directory + "/security/");
            for (String name : NAMES) {
                block = block.replace(
                        "\"" + name + ".example\", 7100",
                        "\"127.0.0.1\", " + secure.config.getReplica(name).grpcPort());
            }
            blocks.add(block);
        }
        try (SeatClient client = secure.openClient(NAMES)) {
            String cursor = client.getSeatMap(0, 1).join().getCursor();
            runJavaBlocks(blocks, client, cursor);
            assertThat(client.getSeat(2).join().getState().name()).isEqualTo("SOLD");

            assertThatThrownBy(() -> runJavaBlocks(readTestedBlocks("feed.md", "java"), client, cursor))
                    .rootCause()
                    .isInstanceOf(CancellationException.class)
                    .hasMessageContaining("owner=42");
        }
    }

    /** A block can declare its own {@code client} and {@code options}, or use those of the secure cluster. */
    private static void runJavaBlocks(List<String> blocks, SeatClient client, String cursor) throws Exception {
        String body = blocks.stream().map(block -> "{\n" + block + "}\n").collect(Collectors.joining());
        Path classDirectory = Files.createTempDirectory(directory, "example");
        Path sourceFile = Files.writeString(classDirectory.resolve("Example.java"), JAVA_TEMPLATE.replace("%s", body));
        var messages = new ByteArrayOutputStream();
        String[] arguments = {
            "--release", "17", "-proc:none", "-cp", System.getProperty("java.class.path"), sourceFile.toString()
        };
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, messages, messages, arguments);
        assertThat(exitCode).as(messages.toString(UTF_8)).isZero();
        try (var loader =
                new URLClassLoader(new URL[] {classDirectory.toUri().toURL()}, SeatClient.class.getClassLoader())) {
            Class<?> example = loader.loadClass("Example");
            example.getField("client").set(null, client);
            example.getField("options").set(null, secure.createClientOptions(NAMES));
            example.getMethod("runExample", String.class).invoke(null, cursor);
        }
    }

    @Test
    void nodeExamplePurchasesSeatWithAndWithoutTls() throws Exception {
        requirePrograms("node");
        requireNodeModules();
        // What this Node.js deprecates, a later one rejects.
        String command = "node --throw-deprecation '" + ROOT + "/examples/node/purchase.js' 127.0.0.1:";
        String expected = "HOLD: OK\nPURCHASE: OK\nseat 77: SOLD, owner 42\n";
        assertThat(runScript(
                        plaintext,
                        command + plaintext.config.getReplica("tokyo").grpcPort() + " 77"))
                .isEqualTo(expected);
        assertThat(runScript(
                        secure,
                        "SEATLOG_SECURITY_DIR=security " + command
                                + secure.config.getReplica("tokyo").grpcPort() + " 77"))
                .isEqualTo(expected);
    }

    @Test
    void nodeExamplesHedgePastASilentReplica() throws Exception {
        requirePrograms("node");
        requireNodeModules();
        var tokyo = plaintext.config.getReplica("tokyo");
        // Like a paused process, it completes the TCP handshake and sends nothing.
        try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String silentAddress = "127.0.0.1:" + silent.getLocalPort();
            String block = readTestedBlocks("api.md", "js")
                    .getFirst()
                    .replace(
                            "./hedge.js",
                            ROOT.resolve("examples/node/hedge.js").toUri().toString())
                    .replace("127.0.0.1:7000", silentAddress)
                    .replace("127.0.0.1:7001", "127.0.0.1:" + tokyo.httpPort());
            Files.writeString(
                    plaintext.directory.resolve("example.mjs"),
                    "const requestId = '%s';%n%sconsole.log(result.status);%nprocess.exit();"
                            .formatted(RequestIds.createRequestId(), block));
            assertThat(runScript(plaintext, "node example.mjs")).isEqualTo("OK\n");

            String command = "node '%s/examples/node/purchase.js' %s,127.0.0.1:%d 78"
                    .formatted(ROOT, silentAddress, tokyo.grpcPort());
            assertThat(runScript(plaintext, command)).isEqualTo("HOLD: OK\nPURCHASE: OK\nseat 78: SOLD, owner 42\n");
        }
    }

    @Test
    void httpExampleHedgesPastTheErrorsOfAGateway() throws Exception {
        requirePrograms("node");
        String block = readTestedBlocks("api.md", "js")
                .getFirst()
                .replaceFirst("import .*", "")
                .replace("\"127.0.0.1:7000\"", "`127.0.0.1:${gateway.address().port}`")
                .replace("7001", "" + plaintext.config.getReplica("tokyo").httpPort())
                .replace("[5]", "[79]");
        Files.writeString(plaintext.directory.resolve("gateway.mjs"), """
                import { createServer } from "node:http";
                import { once } from "node:events";
                import { submitHedged } from "%s";
                const requestId = "%s";
                for (const error of ['{"message": "timeout"}', '{"error": "timeout"}', '{"status": "NOT_HELD"}']) {
                  const gateway = createServer((_, response) => response.writeHead(504).end(error)).listen(0, "127.0.0.1");
                  await once(gateway, "listening");
                  %s
                  console.log(result.status);
                }
                process.exit();
                """.formatted(
                        ROOT.resolve("examples/node/hedge.js").toUri(), RequestIds.createRequestId(), block));

        assertThat(runScript(plaintext, "node gateway.mjs")).isEqualTo("OK\nOK\nOK\n");
    }

    @Test
    void nodeHedgeWaitsForEarlierAttemptAfterRejection() throws Exception {
        requirePrograms("node");
        Files.writeString(plaintext.directory.resolve("rejection.mjs"), """
                import { setTimeout } from "node:timers/promises";
                import { submitHedged } from "%s";
                for (const status of ["OK", "OVERLOADED"]) {
                  const sendAttempt = (replica) => replica ? Promise.reject({ status: "REJECTED" }) : setTimeout(300, { status });
                  console.log((await submitHedged([0, 1], sendAttempt).catch((error) => error)).status);
                }
                """.formatted(
                        ROOT.resolve("examples/node/hedge.js").toUri()));

        assertThat(runScript(plaintext, "node rejection.mjs")).isEqualTo("OK\nREJECTED\n");
    }

    @Test
    void metricsAndAlertRulesPassPromtool() throws Exception {
        requirePrograms("curl", "promtool");
        String scrape =
                "curl -sf --cacert security/ca.pem --oauth2-bearer $(cat security/client-token) https://127.0.0.1:"
                        + secure.config.getReplica("sydney").httpPort() + "/metrics";
        String metrics = runScript(secure, scrape);
        runScript(secure, scrape + " | promtool check metrics");
        runScript(
                plaintext,
                "cd '" + ROOT
                        + "/deploy/prometheus' && promtool check config --syntax-only prometheus.yml && promtool test rules alerts-test.yml");
        assertMetricsExist(metrics, Files.readString(ROOT.resolve("deploy/prometheus/alerts.yml")));
    }

    @Test
    void dashboardQueriesAreValidAndUseExistingMetrics() throws Exception {
        requirePrograms("curl", "promtool");
        List<String> queries = new JsonMapper()
                .readTree(ROOT.resolve("deploy/grafana/dashboard.json"))
                .findValuesAsString("expr");
        var rules = queries.stream()
                .map(query -> Map.of("record", "panel", "expr", query.replace("$__rate_interval", "1m")))
                .toList();
        new JsonMapper()
                .writeValue(
                        plaintext.directory.resolve("panels.yml"),
                        Map.of("groups", List.of(Map.of("name", "panels", "rules", rules))));
        runScript(plaintext, "promtool check rules --lint=none panels.yml");
        String metrics = runScript(
                plaintext,
                "curl -sf 127.0.0.1:" + plaintext.config.getReplica("sydney").httpPort() + "/metrics");
        assertMetricsExist(metrics, String.join("\n", queries));
    }

    private static void assertMetricsExist(String metrics, String queries) {
        List<String> usedNames = Pattern.compile("\\b(seatlog|jvm|process)_\\w+")
                .matcher(queries)
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(metrics.lines().map(line -> line.replaceFirst("[ {].*", ""))).containsAll(usedNames);
    }

    private static void runConsoleBlocks(String page, TestDeployment deployment, String documentedAddress)
            throws Exception {
        for (String block : readTestedBlocks(page, "console")) {
            runConsoleBlock(block, deployment, documentedAddress);
        }
    }

    private static void runConsoleBlock(String block, TestDeployment deployment, String documentedAddress)
            throws Exception {
        String address = "127.0.0.1:" + deployment.config.getReplica("sydney").httpPort();
        String script = String.join("\necho\n", Manual.listCommands(block)).replace(documentedAddress, address);
        Manual.assertOutputMatches(runScript(deployment, script), block);
    }

    private static String runScript(TestDeployment deployment, String script) throws Exception {
        Path errorFile = directory.resolve("errors.log");
        var builder = new ProcessBuilder("bash", "-euo", "pipefail", "-c", script)
                .directory(deployment.directory.toFile())
                .redirectError(errorFile.toFile());
        builder.environment().put("no_proxy", "127.0.0.1");
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor())
                .as("%s%n%s%s", script, output, Files.readString(errorFile))
                .isZero();
        return output;
    }

    private static void requirePrograms(String... programs) {
        for (String program : programs) {
            requireInstalled(
                    Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                            .anyMatch(entry -> Files.isExecutable(Path.of(entry, program))),
                    "install " + program);
        }
    }

    private static void requireNodeModules() {
        requireInstalled(
                Files.isDirectory(ROOT.resolve("examples/node/node_modules")), "run 'npm install' in examples/node");
    }

    private static void requireInstalled(boolean isInstalled, String remedy) {
        assumeTrue(isInstalled || Boolean.getBoolean("seatlog.requireTools"), remedy);
        assertThat(isInstalled).as(remedy).isTrue();
    }
}
