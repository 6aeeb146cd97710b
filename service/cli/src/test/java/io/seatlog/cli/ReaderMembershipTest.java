package io.seatlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.seatlog.api.SeatState;
import io.seatlog.client.ClientCredentials;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.SeatClient;
import io.seatlog.cluster.AdminConnection;
import io.seatlog.cluster.ClusterCredentials;
import io.seatlog.cluster.PortLayout;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.reader.ReadReplica;
import io.seatlog.reader.ReaderOptions;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A read replica through changes of the voters and of the cluster version. */
@Timeout(240)
@SuppressWarnings("NullAway.Init") // the test creates the deployment
@Tag("slow")
class ReaderMembershipTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    private final Map<String, SeatServer> servers = new HashMap<>();
    private TestDeployment deployment;

    @AfterEach
    void stopServers() {
        servers.values().parallelStream().forEach(SeatServer::close);
    }

    @Test
    void readerOutlivesTheReplacementOfItsTokenAndEveryVoter() throws Exception {
        deployment = TestDeployment.createWithTls(directory);
        deployment.initializeReplicas();
        for (String name : TestDeployment.NAMES) {
            startServer(name);
        }
        assertThat(runCommand("reader-certificate", "edge=127.0.0.1").output()).contains("edge.pem", "edge-key.pem");
        assertThat(runCommand("reader-certificate", "edge=127.0.0.1").errors()).contains("edge.pem exists");
        assertThat(runCommand("reader-certificate", "tokyo=127.0.0.1").errors()).contains("a voter's");

        try (ReadReplica reader = startReader()) {
            sellSeat(reader, 1);
            rotateToken(reader);
            for (String name : TestDeployment.NAMES) {
                replaceVoter(name, "new-" + name);
            }
            sellSeat(reader, 2);
        }
        try (ReadReplica restarted = startReader()) {
            sellSeat(restarted, 3);
        }
    }

    @Test
    void readerAndEmptyMemberFollowTheVotersThatTheirConfigurationOmits() throws Exception {
        deployment = TestDeployment.createPlaintext(directory);
        deployment.initializeReplicas();
        for (String name : TestDeployment.NAMES) {
            startServer(name);
        }
        TestDeployment.requireSuccess(runCommand("status", "--wait", "2m"));
        int port =
                PortLayout.assignFreePorts(List.of("osaka", "lima")).getFirst().httpPort();
        TestDeployment.requireSuccess(runCommand(
                "member",
                "add",
                "osaka=127.0.0.1",
                "lima=127.0.0.1",
                "--replace",
                "tokyo",
                "--replace",
                "frankfurt",
                "--base-port",
                port));
        ClusterConfig config = ConfigFile.loadConfig(deployment.configFile);
        Objects.requireNonNull(servers.remove("sydney")).close();

        servers.put("sydney", SeatServer.start(config, "sydney", directory.resolve("empty")));

        try (ReadReplica reader = startReader(config)) {
            sellSeat(reader, 1);
            assertThat(readMap(reader, 2).body()).doesNotContain("the client knows");
            assertThat(readMap(reader, 3).body()).contains("is in epoch 2, but the client knows epoch 3");
        }
    }

    @Test
    void readerFollowsNoVoterOfAnEarlierEpochThanItKnows() throws Exception {
        deployment = TestDeployment.createPlaintext(directory);
        deployment.initializeReplicas();
        for (String name : TestDeployment.NAMES) {
            startServer(name);
        }
        TestDeployment.requireSuccess(runCommand("status", "--wait", "2m"));

        try (ReadReplica reader =
                startReader(deployment.config.withEpoch(2, deployment.config.getReplicasById(), 1, 1))) {
            var address = new ReplicaConfig(
                    "edge", ReplicaConfig.DEFAULT_HOST, 1, reader.getGrpcPort(), reader.getHttpPort());
            try (var admin = new AdminConnection(address, ClientCredentials.PLAINTEXT)) {
                while (!admin.fetchStatus(TIMEOUT).toString().contains("SERVING in the earlier epoch 1")) {
                    assertThat(readMap(reader, 2).statusCode()).isEqualTo(503);
                    Thread.sleep(100);
                }
            }
        }
    }

    @Test
    void readerThatIsTooOldBlocksTheFinalizationOrStops() throws Exception {
        deployment = TestDeployment.createPlaintext(directory);
        deployment.initializeReplicas();
        for (String name : TestDeployment.NAMES) {
            servers.put(name, SeatServer.start(deployment.config, name, directory.resolve(name), 3));
        }
        try (ReadReplica reader = startReader()) {
            sellSeat(reader, 1);
            TestDeployment.requireSuccess(runCommand("status", "--wait", "2m"));

            assertThat(runCommand("upgrade", "finalize").errors())
                    .containsPattern(
                            "nothing has changed: .* the reader edge at .* supports cluster versions up to 2, not 3");
        }
        while (runCommand("upgrade", "finalize").exitCode() == ExitCode.REFUSED) {
            Thread.sleep(500);
        }

        try (ReadReplica restarted = startReader()) {
            assertThatThrownBy(restarted::awaitTermination)
                    .hasMessageContaining("epoch 2 has the cluster version 3, but this binary supports at most 2");
        }
    }

    /** Once the reader follows with the new token, not even the first command may be refused. */
    private void rotateToken(ReadReplica reader) throws IOException, InterruptedException {
        ClientCredentials previous = ClusterCredentials.loadCredentials(deployment.config);
        Files.writeString(directory.resolve("security/client-token"), "b".repeat(64) + "\n");
        for (ReplicaConfig voter : deployment.config.replicas()) {
            try (var connection = new AdminConnection(voter, previous)) {
                while (connection.fetchStatus(TIMEOUT).isPresent()) {
                    Thread.sleep(20);
                }
            }
        }
        // The reader stops 4 s after the last change that it could confirm with the previous token.
        long minMillis = System.currentTimeMillis() + 5_000;
        try (var client = new SeatClient(createClientOptions(reader))) {
            while (client.getSeatMap(0, 1)
                            .handle((map, _) -> map == null ? 0 : map.getAsOf().toEpochMilli())
                            .join()
                    < minMillis) {
                Thread.sleep(100);
            }
        }
        try (var client = new SeatClient(createClientOptions(reader).withMaxAttempts(1))) {
            assertThat(client.hold(42, TIMEOUT, 9).join().toString()).contains("OK");
        }
    }

    private ClientOptions createClientOptions(ReadReplica reader) throws IOException {
        return new ClientOptions(List.of(new Endpoint(ReplicaConfig.DEFAULT_HOST, reader.getGrpcPort())))
                .withCredentials(ClusterCredentials.loadCredentials(deployment.config))
                .withRequestTimeout(TIMEOUT)
                .withMaxAttempts(100);
    }

    private void replaceVoter(String name, String newName) throws IOException {
        int port = PortLayout.assignFreePorts(List.of(newName)).getFirst().httpPort();
        TestDeployment.requireSuccess(
                runCommand("member", "add", newName + "=127.0.0.1", "--replace", name, "--base-port", port));
        TestDeployment.requireSuccess(deployment.runInit(newName));
        startServer(newName);
        TestDeployment.requireSuccess(runCommand("status", "--wait", "2m"));
        Objects.requireNonNull(servers.remove(name)).close();
    }

    /** Sells {@code seat} through the reader, and waits until its map shows that and every lower seat from 1 as sold. */
    private void sellSeat(ReadReplica reader, int seat) throws IOException, InterruptedException {
        try (var client = new SeatClient(createClientOptions(reader))) {
            assertThat(client.hold(42, TIMEOUT, seat).join().toString()).contains("OK");
            assertThat(client.purchase(42, seat).join().toString()).contains("OK");
            for (int soldSeat = seat; soldSeat > 0; soldSeat--) {
                while (client.getSeatMap(0, 4).join().getState(soldSeat) != SeatState.SOLD) {
                    Thread.sleep(20);
                }
            }
        }
    }

    private HttpResponse<String> readMap(ReadReplica reader, long minEpochNumber)
            throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(URI.create("http://%s:%d/v1/seat-map?seatCount=4"
                        .formatted(ReplicaConfig.DEFAULT_HOST, reader.getHttpPort())))
                .header("seatlog-min-epoch", deployment.config.clusterId() + "/" + minEpochNumber)
                .build();
        try (var client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    private ReadReplica startReader() throws IOException {
        return startReader(deployment.config);
    }

    private ReadReplica startReader(ClusterConfig config) throws IOException {
        var anyPort = new InetSocketAddress(InetAddress.ofLiteral(ReplicaConfig.DEFAULT_HOST), 0);
        return ReadReplica.start(
                config,
                new ReaderOptions(
                        "edge", directory.resolve("edge"), anyPort, anyPort, Duration.ofSeconds(5), true, null),
                () -> ClusterCredentials.loadCredentials(deployment.config));
    }

    private void startServer(String name) throws IOException {
        servers.put(
                name, SeatServer.start(ConfigFile.loadConfig(deployment.configFile), name, directory.resolve(name)));
    }

    private CliResult runCommand(Object... arguments) {
        return CliResult.runCommand(
                ObjectArrays.concat(arguments, new Object[] {"--config", deployment.configFile}, Object.class));
    }
}
