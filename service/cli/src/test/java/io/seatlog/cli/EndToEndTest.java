package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.seatlog.client.RequestIds;
import io.seatlog.cluster.PidFile;
import io.seatlog.config.ConfigFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs five replica processes over the emulated WAN, as a user of {@code seatlog cluster} does. */
@Tag("slow")
class EndToEndTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final List<String> NAMES = List.of("sydney", "tokyo", "frankfurt", "virginia", "sao-paulo");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final List<Process> processes = new ArrayList<>();
    private final HttpClient httpClient = HttpClient.newHttpClient();

    @AfterEach
    void killProcesses() throws InterruptedException {
        httpClient.close();
        for (Process process : processes) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    @Timeout(600)
    void losesNoAcknowledgedCommandAcrossCrashes() throws Exception {
        Process cluster = startCluster("--seats", "1000");
        sellSeatsOverCliAndHttp();
        rejectSecondServerOnOneDirectory();

        for (String name : List.of("sydney", "tokyo")) {
            findReplicaProcess(name).destroyForcibly();
        }
        waitUntil(this::countReadyReplicas, count -> count == 3);
        assertThat(submit("hold", 5, "--owner", 8).exitCode()).isEqualTo(ExitCode.OK);
        assertThat(submit("purchase", 5, "--owner", 8).exitCode()).isEqualTo(ExitCode.OK);
        assertThat(submit("refund", 2, "--owner", 42).exitCode()).isEqualTo(ExitCode.OK);
        CliResult refused = runClient("hold", 9, "--owner", 8, "--replica", "tokyo", "--timeout", "300ms");
        assertThat(refused.exitCode()).isEqualTo(ExitCode.REFUSED);

        List<Process> servers = List.of(startServer("sydney"), startServer("tokyo"));
        waitUntil(this::countReadyReplicas, count -> count == 5);
        assertFinalSeats("tokyo");

        // The three replicas that the cluster command started must exit with it.
        cluster.destroyForcibly();
        servers.forEach(Process::destroyForcibly);
        waitUntilNoReplicaRuns();

        Process reopenedCluster = startCluster();
        for (String name : NAMES) {
            assertFinalSeats(name);
        }
        reopenedCluster.destroy();
        assertThat(reopenedCluster.waitFor()).isEqualTo(ExitCode.OK);
        assertThat(NAMES).noneMatch(this::isReplicaRunning);
    }

    private void sellSeatsOverCliAndHttp() throws Exception {
        UUID holdId = RequestIds.createRequestId();
        CliResult hold = submitWithId(holdId, "hold", "1,2", "--owner", 42, "--ttl", "1h", "--replica", "sydney");
        assertThat(hold.exitCode()).isEqualTo(ExitCode.OK);

        CliResult conflict = submit("hold", 2, 3, "--owner", 7, "--replica", "frankfurt");
        assertThat(conflict.exitCode()).isEqualTo(ExitCode.EXECUTED_WITH_FAILURE);
        assertThat(conflict.parseJson().path("status").asString()).isEqualTo("SEAT_UNAVAILABLE");
        assertThat(conflict.parseJson().path("failedSeat").asInt()).isEqualTo(2);

        String purchase = "{\"requestId\": \"%s\", \"operation\": \"purchase\", \"seats\": [1, 2], \"owner\": 42}"
                .formatted(RequestIds.createRequestId());
        JsonNode result = sendHttp(createHttpRequest("tokyo", "/v1/commands")
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(purchase)));
        assertThat(result.path("status").asString()).isEqualTo("OK");

        // Executing the hold again would fail, because its seats are now sold.
        assertThat(submitWithId(holdId, "hold", "1,2", "--owner", 42, "--ttl", "1h", "--replica", "virginia"))
                .isEqualTo(hold);

        assertThat(submit("hold", 3, 4, "--owner", 7).exitCode()).isEqualTo(ExitCode.OK);
        assertThat(submit("release", 3, "--owner", 7).exitCode()).isEqualTo(ExitCode.OK);
        assertThat(submit("extend", 4, "--owner", 7, "--ttl", "1h").exitCode()).isEqualTo(ExitCode.OK);

        CliResult invalid = submit("hold", 1000, "--owner", 7);
        assertThat(invalid.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
        assertThat(invalid.errors()).contains("seats", "1000");
    }

    private void rejectSecondServerOnOneDirectory() throws Exception {
        long pid = findReplicaProcess("tokyo").pid();
        assertThat(startServer("tokyo").waitFor()).isEqualTo(ExitCode.ERROR);
        assertThat(Files.readAllLines(getOutputFile(processes.size() - 1)).getLast())
                .startsWith("seatlog: ");
        assertThat(findReplicaProcess("tokyo").pid()).isEqualTo(pid);
    }

    private void assertFinalSeats(String replica) throws Exception {
        List<String> seats = new ArrayList<>();
        for (int seat : List.of(1, 2, 3, 4, 5, 9)) {
            JsonNode json = sendHttp(createHttpRequest(replica, "/v1/seats/" + seat));
            seats.add(json.path("state").asString() + " " + json.path("owner").asLong(0));
        }
        assertThat(seats).as(replica).containsExactly("SOLD 42", "FREE 0", "FREE 0", "HELD 7", "SOLD 8", "FREE 0");
        CliResult read = waitUntil(
                () -> runClient("get", 5, "--replica", replica), result -> result.exitCode() != ExitCode.REFUSED);
        assertThat(read.output().strip()).isEqualTo("{\"seat\":5,\"state\":\"SOLD\",\"owner\":8}");
    }

    private CliResult submit(Object... arguments) throws Exception {
        return submitWithId(RequestIds.createRequestId(), arguments);
    }

    /** Repeats a refused or unknown command, as docs/cli.md tells scripts to. */
    private CliResult submitWithId(UUID requestId, Object... arguments) throws Exception {
        Object[] allArguments = ObjectArrays.concat(arguments, (Object) ("--request-id=" + requestId));
        return waitUntil(() -> runClient(allArguments), result -> result.exitCode() < ExitCode.REFUSED);
    }

    private CliResult runClient(Object... arguments) {
        Object[] commonArguments = {"--config", getConfigFile(), "--json"};
        return CliResult.runCommand(ObjectArrays.concat(arguments, commonArguments, Object.class));
    }

    private int countReadyReplicas() {
        return runClient("status").parseJson().path("readyCount").asInt();
    }

    private HttpRequest.Builder createHttpRequest(String replica, String path) throws IOException {
        int port = ConfigFile.loadConfig(getConfigFile()).getReplica(replica).httpPort();
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .version(HttpClient.Version.HTTP_1_1);
    }

    private JsonNode sendHttp(HttpRequest.Builder request) throws Exception {
        HttpResponse<String> response = waitUntil(
                () -> httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString()),
                reply -> !List.of(429, 503, 504).contains(reply.statusCode()));
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JsonMapper.shared().readTree(response.body());
    }

    private Process startCluster(Object... options) throws Exception {
        Process cluster = startProcess(ObjectArrays.concat(
                new Object[] {"cluster", "--data-dir", getConfigFile().getParent()}, options, Object.class));
        Path outputFile = getOutputFile(processes.size() - 1);
        waitUntil(() -> Files.readString(outputFile), output -> output.contains("cluster ready") || !cluster.isAlive());
        assertThat(outputFile).content().contains("cluster ready");
        return cluster;
    }

    private Process startServer(String name) throws IOException {
        return startProcess(
                "server", "--config", getConfigFile(), "--name", name, "--data-dir", getDataDirectory(name));
    }

    private Process startProcess(Object... arguments) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(List.of(
                java,
                "@../../bin/jvm/common.options",
                "@../../bin/jvm/client.options",
                SeatlogCommand.class.getName()));
        Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(getOutputFile(processes.size()).toFile());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        processes.add(builder.start());
        return processes.getLast();
    }

    private ProcessHandle findReplicaProcess(String name) throws IOException {
        String pid = Files.readString(getDataDirectory(name).resolve("pid"));
        return ProcessHandle.of(Long.parseLong(pid.strip())).orElseThrow();
    }

    private boolean isReplicaRunning(String name) {
        return new PidFile(getDataDirectory(name)).findProcess().isPresent();
    }

    private void waitUntilNoReplicaRuns() throws Exception {
        waitUntil(() -> NAMES.stream().filter(this::isReplicaRunning).toList(), List::isEmpty);
    }

    private Path getConfigFile() {
        return directory.resolve("data/cluster.toml");
    }

    private Path getDataDirectory(String name) {
        return getConfigFile().resolveSibling(name);
    }

    private Path getOutputFile(int processIndex) {
        return directory.resolve("process-" + processIndex + ".log");
    }

    private <T> T waitUntil(Callable<T> action, Predicate<T> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        T value = action.call();
        while (!condition.test(value)) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("timeout with the last value %s; logs are in %s", value, directory)
                    .isPositive();
            Thread.sleep(100);
            value = action.call();
        }
        return value;
    }
}
