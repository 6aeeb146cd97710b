package io.seatlog.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.client.ClientCredentials;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.model.RandomCommands;
import io.seatlog.server.SeatServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Three voters in this JVM, and the means to start and query readers of them. */
final class ReaderFixture implements AutoCloseable {
    static final Duration MAX_STALENESS = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    final ClusterConfig config;
    private final Path directory;
    private final Map<String, SeatServer> voters = new HashMap<>();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    ReaderFixture(Path directory) throws IOException, InterruptedException {
        this.directory = directory;
        List<ServerSocket> sockets = new ArrayList<>();
        List<ReplicaConfig> replicas = new ArrayList<>();
        for (String name : List.of("a", "b", "c")) {
            replicas.add(new ReplicaConfig(
                    name,
                    ReplicaConfig.DEFAULT_HOST,
                    reservePort(sockets),
                    reservePort(sockets),
                    reservePort(sockets)));
        }
        for (ServerSocket socket : sockets) {
            socket.close();
        }
        config = ClusterConfig.create(replicas)
                .withSetting(Setting.SEAT_COUNT, 1000)
                .withSetting(Setting.CATALOG_SEATS, RandomCommands.CATALOG_SEATS);
        for (String name : config.getReplicaNames()) {
            SeatServer.initializeDataDirectory(config, name, directory.resolve(name));
            startVoter(name);
        }
        for (ReplicaConfig voter : replicas) {
            awaitStatusCode(voter.httpPort(), "/health/ready", 200);
        }
    }

    private static int reservePort(List<ServerSocket> sockets) throws IOException {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        return sockets.getLast().getLocalPort();
    }

    void startVoter(String name) throws IOException {
        voters.put(name, SeatServer.start(config, name, directory.resolve(name)));
    }

    void stopVoter(String name) {
        Objects.requireNonNull(voters.remove(name)).close();
    }

    ReadReplica startReader(String name) throws IOException {
        return startReader(name, config);
    }

    /** The reader knows only the proxy, as the one voter of the cluster. */
    ReadReplica startReader(String name, VoterProxy proxy) throws IOException {
        ClusterConfig single = ClusterConfig.create(
                List.of(new ReplicaConfig("a", ReplicaConfig.DEFAULT_HOST, 1, proxy.getPort(), 2)));
        return startReader(
                name,
                new ClusterConfig(
                        config.clusterId(),
                        single.replicas(),
                        single.thresholds(),
                        config.settings(),
                        config.emulation(),
                        config.security(),
                        config.backupChecksum(),
                        config.epoch()));
    }

    private ReadReplica startReader(String name, ClusterConfig readerConfig) throws IOException {
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return ReadReplica.start(
                readerConfig,
                new ReaderOptions(name, directory.resolve(name), anyPort, anyPort, MAX_STALENESS),
                () -> ClientCredentials.PLAINTEXT);
    }

    static ClientOptions createClientOptions(int grpcPort) {
        return new ClientOptions(List.of(new Endpoint(ReplicaConfig.DEFAULT_HOST, grpcPort)));
    }

    HttpResponse<String> sendGet(int port, String path) throws IOException, InterruptedException {
        return sendRequest(createRequest(port, path));
    }

    HttpResponse<String> sendPost(int port, String path, String body) throws IOException, InterruptedException {
        return sendRequest(createRequest(port, path).POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    private static HttpRequest.Builder createRequest(int port, String path) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
    }

    private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
        return client.send(request.build(), HttpResponse.BodyHandlers.ofString(StandardCharsets.ISO_8859_1));
    }

    HttpResponse<String> awaitStatusCode(int port, String path, int statusCode)
            throws IOException, InterruptedException {
        return awaitResponse(port, path, response -> response.statusCode() == statusCode);
    }

    HttpResponse<String> awaitResponse(int port, String path, Predicate<HttpResponse<String>> condition)
            throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        HttpResponse<String> response = sendGet(port, path);
        for (; !condition.test(response); response = sendGet(port, path)) {
            assertThat(Instant.now()).as("%s: %s", response, response.body()).isBefore(deadline);
            Thread.sleep(10);
        }
        return response;
    }

    @Override
    public void close() {
        voters.values().parallelStream().forEach(SeatServer::close);
        client.close();
    }
}
