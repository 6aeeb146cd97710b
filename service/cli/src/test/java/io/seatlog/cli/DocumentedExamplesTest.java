package io.seatlog.cli;

import static io.seatlog.cli.Manual.ROOT;
import static io.seatlog.cli.Manual.readTestedBlocks;
import static io.seatlog.cli.Programs.requirePrograms;
import static io.seatlog.cli.TestDeployment.NAMES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.client.SeatClient;
import java.io.ByteArrayOutputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs the code blocks of docs/ that follow a {@code <!-- tested -->} line, the Node.js example and promtool. Without a
 * required program a test is skipped, except in CI.
 */
@Timeout(180)
@Tag("slow")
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
        return Programs.runScript(deployment.directory, Map.of(), script);
    }
}
