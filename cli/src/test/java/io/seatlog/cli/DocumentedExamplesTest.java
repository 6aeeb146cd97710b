package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.NAMES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seatlog.client.SeatClient;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the code blocks of docs/ that follow a {@code <!-- tested -->} line, the Node.js example and promtool. Without a
 * required program a test is skipped, except in CI.
 */
@Timeout(180)
class DocumentedExamplesTest {
    private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
    private static final String JAVA_TEMPLATE = """
            import io.seatlog.client.*;
            import java.nio.file.*;
            import java.time.*;
            import java.util.*;

            public class Example {
                public static SeatClient client;

                public static void runExample() throws Exception {
                    %s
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
    void javaExamplesCompileForJava17AndPurchaseSeats() throws Exception {
        String blocks = readTestedBlocks("client.md", "java").stream()
                .map(block -> "{\n" + block + "}\n")
                .collect(Collectors.joining())
                .replace("\"security/", "\"" + secure.directory + "/security/");
        for (String name : NAMES) {
            blocks = blocks.replace(
                    "\"" + name + ".example\", 7100",
                    "\"127.0.0.1\", " + secure.config.getReplica(name).grpcPort());
        }
        Path sourceFile = Files.writeString(directory.resolve("Example.java"), JAVA_TEMPLATE.replace("%s", blocks));
        var messages = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(
                        null,
                        messages,
                        messages,
                        "--release",
                        "17",
                        "-proc:none",
                        "-cp",
                        System.getProperty("java.class.path"),
                        sourceFile.toString());
        assertThat(exitCode).as(messages.toString(UTF_8)).isZero();
        try (var loader = new URLClassLoader(
                        new URL[] {directory.toUri().toURL()}, getClass().getClassLoader());
                SeatClient client = secure.openClient(NAMES)) {
            Class<?> example = loader.loadClass("Example");
            example.getField("client").set(null, client);
            example.getMethod("runExample").invoke(null);
            assertThat(client.getSeat(2).join().getState().name()).isEqualTo("SOLD");
        }
    }

    @Test
    void nodeExamplePurchasesSeatWithAndWithoutTls() throws Exception {
        requirePrograms("node");
        requireInstalled(
                Files.isDirectory(ROOT.resolve("examples/node/node_modules")), "run 'npm install' in examples/node");
        String command = "node '" + ROOT + "/examples/node/purchase.js' 127.0.0.1:";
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
    void metricsAndAlertRulesPassPromtool() throws Exception {
        requirePrograms("curl", "promtool");
        String scrape =
                "curl -sf 127.0.0.1:" + plaintext.config.getReplica("sydney").httpPort() + "/metrics";
        String metrics = runScript(plaintext, scrape);
        runScript(plaintext, scrape + " | promtool check metrics");
        runScript(
                plaintext,
                "cd '" + ROOT
                        + "/deploy/prometheus' && promtool check config --syntax-only prometheus.yml && promtool test rules alerts-test.yml");
        List<String> usedNames = Pattern.compile("\\b(seatlog|jvm|process)_\\w+")
                .matcher(Files.readString(ROOT.resolve("deploy/prometheus/alerts.yml")))
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(metrics.lines().map(line -> line.replaceFirst("[ {].*", ""))).containsAll(usedNames);
    }

    /** A line that starts with "$ " is a command, and the others are its output. IDs and times differ on each run. */
    private static void runConsoleBlocks(String page, TestDeployment deployment, String documentedAddress)
            throws Exception {
        String address = "127.0.0.1:" + deployment.config.getReplica("sydney").httpPort();
        for (String block : readTestedBlocks(page, "console")) {
            String script = block.lines()
                    .filter(line -> line.startsWith("$ "))
                    .map(line -> line.substring(2).replace(documentedAddress, address) + "\necho\n")
                    .collect(Collectors.joining());
            String expected =
                    block.lines().filter(line -> !line.startsWith("$ ")).collect(Collectors.joining("\n"));
            assertThat(normalizeOutput(runScript(deployment, script))).as(page).isEqualTo(normalizeOutput(expected));
        }
    }

    private static List<String> normalizeOutput(String output) {
        return output.replaceAll("[0-9a-f]{8}-[0-9a-f-]{27}", "ID")
                .replaceAll("\\d{13}", "TIME")
                .lines()
                .filter(line -> !line.isBlank())
                .toList();
    }

    private static List<String> readTestedBlocks(String page, String language) throws IOException {
        List<String> blocks = Pattern.compile("<!-- tested -->\\s*```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(ROOT.resolve("docs").resolve(page)))
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(blocks).as(page).isNotEmpty();
        return blocks;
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

    private static void requireInstalled(boolean isInstalled, String remedy) {
        assumeTrue(isInstalled || Boolean.getBoolean("seatlog.requireTools"), remedy);
        assertThat(isInstalled).as(remedy).isTrue();
    }
}
