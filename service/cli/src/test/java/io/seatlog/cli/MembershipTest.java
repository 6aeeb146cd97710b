package io.seatlog.cli;

import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import io.seatlog.client.Change;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.RequestIds;
import io.seatlog.client.SeatClient;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows docs/membership.md with replicas in this JVM. */
@Timeout(240)
@SuppressWarnings("NullAway.Init") // each test creates the deployment
@Tag("slow")
class MembershipTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    private final Map<String, SeatServer> servers = new HashMap<>();
    private TestDeployment deployment;
    private @Nullable SeatClient earlierClient;

    @AfterEach
    void stopServers() {
        if (earlierClient != null) {
            earlierClient.close();
        }
        servers.values().parallelStream().forEach(SeatServer::close);
    }

    @Test
    void requestIdsTokensAndCursorsOutliveTheReplacementOfAMember() throws Exception {
        deployment = TestDeployment.createWithTls(directory);
        startCluster();
        String requestId = RequestIds.createRequestId().toString();
        String cursor;
        try (SeatClient client = deployment.openClient(List.of("sydney"))) {
            cursor = client.getSeatMap(0, 1).join().getCursor();
        }
        CliResult firstHold = runCommand("hold", "1", "--owner", "42", "--request-id", requestId, "--json");
        int port = PortLayout.assignFreePorts(List.of("osaka")).getFirst().httpPort();

        CliResult refused = runCommand(
                "member", "add", "a=127.0.0.1", "--replace", "tokyo", "--replace", "frankfurt", "--replace", "sydney");
        CliResult added = runCommand("member", "add", "osaka=127.0.0.1", "--replace", "tokyo", "--base-port", port);

        assertThat(refused.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(refused.errors()).contains("nothing has changed: one member must stay");
        assertThat(directory.resolve("security/a.pem")).doesNotExist();
        assertThat(added.output()).as(added.errors()).contains("Epoch 2 has started with sydney, tokyo, frankfurt");
        assertThat(runCommand("member", "list").output())
                .containsPattern("tokyo +\\S+ +SERVING +2 +leaving")
                .containsPattern("osaka +\\S+ +UNREACHABLE +- +learner");
        assertThat(runCommand("member", "add", "lima=127.0.0.1").errors()).contains("osaka must first copy the state");
        // As after an unknown outcome.
        Files.delete(directory.resolve("security/osaka.pem"));
        Files.delete(directory.resolve("security/osaka-key.pem"));
        requireSuccess(runCommand("member", "add", "osaka=127.0.0.1", "--replace", "tokyo", "--base-port", port));
        CliResult corrected = runCommand("member", "add", "osaka=127.0.0.1", "--replace", "frankfurt");
        assertThat(corrected.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
        assertThat(corrected.errors()).contains("osaka was already added, and replaces [tokyo], not [frankfurt]");
        assertThat(runCommand("member", "add", "osaka=127.0.0.1").errors()).contains("replaces [tokyo], not []");
        assertThat(deployment.runInit("sydney").errors()).contains("it would forget its votes");
        stopServer("tokyo");
        earlierClient = deployment.openClient(List.of("sydney", "tokyo"));
        startServer("osaka", 2);
        requireSuccess(runCommand("status", "--wait", "2m"));
        // The newcomer is now needed for a quorum.
        stopServer("frankfurt");
        CliResult retry = runCommand(
                "hold",
                "1",
                "--owner",
                "42",
                "--request-id",
                requestId,
                "--json",
                "--replica",
                "osaka",
                "--timeout",
                "60s");
        assertThat(retry.parseJson().get("expiresAtMs"))
                .isNotNull()
                .isEqualTo(firstHold.parseJson().get("expiresAtMs"));
        requireSuccess(runCommand("purchase", "1", "--owner", "42", "--timeout", "60s"));
        assertThat(readChanges(cursor, 2)).hasSize(2);
        assertThat(runCommand("member", "list").output())
                .containsPattern("2 +frankfurt +\\S+ +UNREACHABLE +- +voter +-\n3 +osaka +\\S+ +SERVING +3 +voter");

        // A member with the first configuration file finds the epoch in its data directory.
        servers.put("frankfurt", SeatServer.start(deployment.config, "frankfurt", directory.resolve("frankfurt")));
        requireSuccess(runCommand("status", "--wait", "2m"));
        assertThat(runCommand("member", "add", "osaka=127.0.0.1", "--replace", "tokyo")
                        .output())
                .contains("osaka: voting in epoch 3", "Stop tokyo");
        assertThat(runCommand("member", "remove", "sydney").output())
                .contains("Epoch 4 has started with frankfurt, osaka");
        assertThat(runCommand("member", "remove", "sydney").output())
                .contains("Stop sydney")
                .doesNotContain("Epoch");
        assertThat(runCommand("member", "remove", "sidney").exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
        stopServer("sydney");
        assertThat(runCommand("get", "1", "--timeout", "60s").output()).contains("SOLD");
        // Both of its endpoints have been removed.
        assertThat(earlierClient.refund(42, 1).join().toString()).contains("OK");
    }

    @Test
    void clientsAndHistoryOutliveEveryOriginalMember() throws Exception {
        ClusterConfig first = ClusterConfig.create(PortLayout.assignFreePorts(List.of("sydney")))
                .withSetting(Setting.SEAT_COUNT, 100);
        deployment = TestDeployment.createPlaintext(directory);
        ConfigFile.saveConfig(first, deployment.configFile);
        requireSuccess(deployment.runInit("sydney"));
        startServer("sydney", 2);
        ReplicaConfig sydney = first.getReplica("sydney");
        var options = new ClientOptions(List.of(new Endpoint(sydney.host(), sydney.grpcPort())))
                .withRequestTimeout(Duration.ofSeconds(50))
                .withMaxAttempts(100);
        earlierClient = new SeatClient(options);
        requireSuccess(runCommand("hold", "1", "--owner", "42", "--timeout", "60s"));
        stopServer("sydney");
        copyFiles(directory.resolve("sydney"), directory.resolve("image"));
        copyFiles(directory.resolve("sydney"), directory.resolve("isolated-image"));
        startServer("sydney", 2);
        requireSuccess(runCommand("status", "--wait", "2m"));

        for (String name : List.of("osaka", "lima")) {
            int port = PortLayout.assignFreePorts(List.of(name)).getFirst().httpPort();
            List<Object> arguments =
                    new ArrayList<>(List.of("member", "add", name + "=127.0.0.1", "--base-port", port));
            arguments.addAll(name.equals("lima") ? List.of("--replace", "sydney") : List.of());
            requireSuccess(runCommand(arguments.toArray()));
            startServer(name, 2);
            requireSuccess(runCommand("status", "--wait", "2m"));
        }
        assertThat(earlierClient.purchase(42, 1).join().toString()).contains("OK");
        stopServer("sydney");

        // Members that it has never heard of, and that have restarted since, stop a machine from before the growth.
        restartServer("osaka", 2);
        restartServer("lima", 2);
        servers.put("image", SeatServer.start(first, "sydney", directory.resolve("image")));
        waitUntilRemoved(sydney);
        stopServer("image");

        // If no member reaches it, it serves alone, but not a client that knows a later epoch.
        var isolated = new ReplicaConfig("sydney", sydney.host(), findFreePort(), sydney.grpcPort(), sydney.httpPort());
        servers.put(
                "image",
                SeatServer.start(first.withReplicas(List.of(isolated)), "sydney", directory.resolve("isolated-image")));
        assertThat(sendRead(sydney, first.clusterId() + "/1", 200)).contains("HELD");
        assertThat(sendRead(sydney, first.clusterId() + "/5", 503))
                .contains("is in epoch 1, but the client knows epoch 5");
        assertThat(earlierClient.getSeat(1).join().getState().name()).isEqualTo("SOLD");
        assertThat(runCommand("watch", "--from", "oldest", "--duration", "3s", "--replica", "lima")
                        .output())
                .containsIgnoringCase("hold")
                .containsIgnoringCase("purchase");
    }

    @Test
    void memberThatWasDownDuringItsRemovalIsToldByRestartedMembers() throws Exception {
        deployment = TestDeployment.createWithTls(directory);
        startCluster();
        stopServer("frankfurt");
        requireSuccess(runCommand("member", "remove", "frankfurt"));
        restartServer("sydney", 2);
        restartServer("tokyo", 2);

        servers.put("frankfurt", SeatServer.start(deployment.config, "frankfurt", directory.resolve("frankfurt")));

        Path firstConfig = directory.resolve("cluster.toml.epoch-1");
        while (!CliResult.runCommand("status", "--config", firstConfig).output().contains("Is no member of epoch 2")) {
            Thread.sleep(100);
        }
    }

    @Test
    void memberWithOldConfigurationHearsOfTheEpochAfterAllItsPeersWereReplaced() throws Exception {
        deployment = TestDeployment.createPlaintext(directory);
        startCluster();
        stopServer("frankfurt");
        requireSuccess(runCommand("member", "add", "osaka=127.0.0.1", "--base-port", findFreePort()));
        startVoter("osaka");
        requireSuccess(
                runCommand("member", "add", "lima=127.0.0.1", "--replace", "tokyo", "--base-port", findFreePort()));
        startVoter("lima");
        requireSuccess(runCommand("member", "list", "--update-config"));
        assertThat(ConfigFile.loadConfig(deployment.configFile).getEpochNumber())
                .as("that of the promotion")
                .isEqualTo(5);
        requireSuccess(runCommand("member", "remove", "sydney"));
        stopServer("sydney");
        stopServer("tokyo");

        servers.put("frankfurt", SeatServer.start(deployment.config, "frankfurt", directory.resolve("frankfurt")));

        requireSuccess(runCommand("status", "--wait", "2m"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void growthToFiveWaitsUntilAMemberThatMissedItRunsOrIsRemoved(boolean isRemoved) throws Exception {
        deployment = TestDeployment.createPlaintext(directory);
        startCluster();
        stopServer("frankfurt");
        requireSuccess(runCommand("member", "add", "osaka=127.0.0.1", "--base-port", findFreePort()));
        startVoter("osaka");
        requireSuccess(runCommand("member", "add", "lima=127.0.0.1", "--base-port", findFreePort()));
        startServer("lima", 2);

        while (!runCommand("status")
                .output()
                .contains("f rises to 2 only once every member has run in epoch 4; start or remove these: frankfurt")) {
            Thread.sleep(100);
        }
        assertThat(runCommand("member", "list").output()).containsPattern("lima .* learner");
        requireSuccess(runCommand("hold", 1, "--owner", "42"));

        if (isRemoved) {
            requireSuccess(runCommand("member", "remove", "frankfurt"));
        } else {
            startServer("frankfurt", 2);
        }
        waitUntilVoting("lima");
    }

    @Test
    void removalIsRefusedWhileTheRemainingMemberLacksAPartOfTheFeed() throws Exception {
        deployment = TestDeployment.createPlaintext(directory);
        startCluster();
        stopServer("sydney");
        requireSuccess(runCommand("hold", "1", "--owner", "42", "--timeout", "60s"));
        // After a change of the epoch, only a snapshot and the peers' feeds have that hold.
        requireSuccess(runCommand("member", "add", "osaka=127.0.0.1", "--base-port", findFreePort()));
        requireSuccess(runCommand("member", "remove", "osaka"));
        startServer("sydney", 2);
        requireSuccess(runCommand("status", "--wait", "2m"));
        stopServer("sydney");
        MoreFiles.deleteRecursively(directory.resolve("sydney/feed"));
        ClusterConfig config = ConfigFile.loadConfig(deployment.configFile);
        int closedPort = findFreePort();
        List<ReplicaConfig> withoutPeerFeeds = config.replicas().stream()
                .map(replica -> replica.name().equals("sydney")
                        ? replica
                        : new ReplicaConfig(
                                replica.name(),
                                replica.host(),
                                replica.peerPort(),
                                closedPort + config.getMemberId(replica.name()),
                                replica.httpPort()))
                .toList();
        servers.put(
                "sydney",
                SeatServer.start(config.withReplicas(withoutPeerFeeds), "sydney", directory.resolve("sydney")));
        requireSuccess(runCommand("status", "--wait", "2m"));

        CliResult refused = runCommand("member", "remove", "tokyo", "frankfurt");

        assertThat(refused.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(refused.errors())
                .contains("must have the whole history, but these are down or still copy it: sydney");
        restartServer("sydney", 2);
        while (runCommand("member", "remove", "tokyo", "frankfurt").exitCode() == ExitCode.REFUSED) {
            Thread.sleep(200);
        }
        stopServer("tokyo");
        stopServer("frankfurt");
        assertThat(runCommand("watch", "--from", "oldest", "--duration", "3s").output())
                .containsIgnoringCase("hold");
    }

    private static int findFreePort() throws IOException {
        return PortLayout.assignFreePorts(List.of("any")).getFirst().httpPort();
    }

    /** Fails if the replica answers a read before it has heard of its removal. */
    private static void waitUntilRemoved(ReplicaConfig replica) throws Exception {
        while (!sendRequest(replica, "/health/ready", "").body().contains("STOPPING")) {
            assertThat(sendRequest(replica, "/v1/seats/1", "").statusCode()).isEqualTo(503);
        }
    }

    /** Repeats the request until its response has {@code statusCode}. */
    private static String sendRead(ReplicaConfig replica, String minEpoch, int statusCode) throws Exception {
        while (true) {
            HttpResponse<String> response = sendRequest(replica, "/v1/seats/1", minEpoch);
            if (response.statusCode() == statusCode) {
                return response.body();
            }
            Thread.sleep(100);
        }
    }

    private static HttpResponse<String> sendRequest(ReplicaConfig replica, String path, String minEpoch)
            throws Exception {
        var request = HttpRequest.newBuilder(
                        URI.create("http://%s:%d%s".formatted(replica.host(), replica.httpPort(), path)))
                .header("seatlog-min-epoch", minEpoch)
                .build();
        try (var client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        Files.createDirectory(target);
        try (var files = Files.newDirectoryStream(source, "{wal,snapshot}*")) {
            for (Path file : files) {
                Files.copy(file, target.resolve(file.getFileName()));
            }
        }
    }

    @Test
    void upgradeCanBeRolledBackUntilItIsFinalized() throws Exception {
        deployment = TestDeployment.createPlaintext(directory);
        startCluster();
        requireSuccess(runCommand("hold", "1", "--owner", "42"));
        restartServer("sydney", 3);
        restartServer("tokyo", 3);

        assertThat(runCommand("upgrade", "finalize").errors()).contains("Version 2 is the highest that every member");
        restartServer("tokyo", 2);
        restartServer("tokyo", 3);
        restartServer("frankfurt", 3);
        assertThat(runCommand("upgrade", "status", "--json")
                        .parseJson()
                        .get("canFinalize")
                        .asBoolean())
                .isTrue();
        assertThat(runCommand("upgrade", "finalize").output()).contains("cluster version 3");

        requireSuccess(runCommand("purchase", "1", "--owner", "42", "--replica", "tokyo", "--timeout", "60s"));
        stopServer("tokyo");
        assertThatIllegalStateException()
                .isThrownBy(() -> startServer("tokyo", 2))
                .withMessageContaining("epoch 2 has the cluster version 3, but this binary supports at most 2");
        startServer("tokyo", 3);
        requireSuccess(runCommand("status", "--wait", "2m"));
        assertThat(runCommand("get", "1", "--replica", "tokyo").output()).contains("SOLD");
    }

    @Test
    void capacityGrowsAndSurvivesRestartsAndBackups() throws Exception {
        deployment = TestDeployment.createPlaintext(directory);
        startCluster();
        int lastSeat = deployment.config.getSeatCount() - 1;
        int newSeat = lastSeat + 50_000;
        requireSuccess(runCommand("hold", lastSeat, "--owner", "42"));
        assertThat(runCommand("hold", newSeat, "--owner", "42").exitCode()).isEqualTo(ExitCode.INVALID_INPUT);

        assertThat(runCommand("capacity", "seat_count=1").errors()).contains("seat_count = 1", "cannot shrink");
        assertThat(runCommand("capacity", "retry_window_ms=70000").errors())
                .contains("one of [seat_count, catalog_seats]");
        CliResult tooLarge = runCommand("capacity", "catalog_seats=4000000000");
        assertThat(tooLarge.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(tooLarge.errors())
                .containsPattern("(sydney|tokyo|frankfurt) objects: the maximum heap is .* set -Xmx to at least");
        stopServer("tokyo");
        assertThat(runCommand("capacity", "seat_count=" + newSeat).errors()).contains("these do not answer: tokyo");
        startServer("tokyo", 2);
        requireSuccess(runCommand("status", "--wait", "2m"));
        requireSuccess(runCommand("capacity", "seat_count=" + (newSeat + 1), "catalog_seats=10000001"));

        requireSuccess(runCommand("status", "--wait", "2m"));
        restartServer("tokyo", 2);
        requireSuccess(
                runCommand("hold", newSeat, lastSeat + 1, "--owner", "42", "--replica", "tokyo", "--timeout", "60s"));
        requireSuccess(runCommand("purchase", lastSeat, lastSeat + 1, newSeat, "--owner", "42", "--replica", "tokyo"));
        assertThat(runCommand("capacity").output())
                .contains("seat_count = " + (newSeat + 1), "catalog_seats = 10000001");
        assertThat(runCommand("map", "--replica", "sydney", "--json")
                        .parseJson()
                        .get("seatCount")
                        .asInt())
                .isEqualTo(newSeat + 1);
        requireSuccess(runCommand("backup", directory.resolve("online")));
        stopServer("tokyo");
        requireSuccess(runCommand("backup", directory.resolve("offline"), "--data-dir", directory.resolve("tokyo")));
        for (String file : List.of("online", "offline")) {
            assertThat(CliResult.runCommand("export-backup", directory.resolve(file))
                            .output()
                            .lines())
                    .filteredOn(line -> line.contains("SOLD"))
                    .map(line -> Integer.parseInt(line.substring(0, line.indexOf(','))))
                    .containsExactly(lastSeat, lastSeat + 1, newSeat);
        }
    }

    private List<Change> readChanges(String cursor, int changeCount) throws Exception {
        List<Change> changes = new ArrayList<>();
        ClientOptions options =
                deployment.createClientOptions(List.of("sydney")).withAttemptTimeout(TIMEOUT);
        try (var feed = new FeedSubscription(options, cursor)) {
            while (changes.size() < changeCount) {
                changes.addAll(feed.pollChanges(TIMEOUT).orElseThrow().listChanges());
            }
        }
        return changes;
    }

    private void startCluster() throws IOException {
        deployment.initializeReplicas();
        for (String name : TestDeployment.NAMES) {
            startServer(name, 2);
        }
        requireSuccess(runCommand("status", "--wait", "2m"));
    }

    private void startVoter(String name) throws IOException, InterruptedException {
        startServer(name, 2);
        waitUntilVoting(name);
    }

    private void waitUntilVoting(String name) throws InterruptedException {
        while (!runCommand("member", "list")
                .output()
                .matches("(?s).*%s +\\S+ +SERVING +\\d +voter +complete.*".formatted(name))) {
            Thread.sleep(100);
        }
    }

    private void restartServer(String name, int maxClusterVersion) throws IOException {
        stopServer(name);
        startServer(name, maxClusterVersion);
        requireSuccess(runCommand("status", "--wait", "2m"));
    }

    private void startServer(String name, int maxClusterVersion) throws IOException {
        ClusterConfig config = ConfigFile.loadConfig(deployment.configFile);
        servers.put(name, SeatServer.start(config, name, directory.resolve(name), maxClusterVersion));
    }

    private void stopServer(String name) {
        Objects.requireNonNull(servers.remove(name)).close();
    }

    private CliResult runCommand(Object... arguments) {
        return CliResult.runCommand(
                ObjectArrays.concat(arguments, new Object[] {"--config", deployment.configFile}, Object.class));
    }
}
