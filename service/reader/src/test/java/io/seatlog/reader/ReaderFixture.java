package io.seatlog.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.client.ClientCredentials;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.RequestIds;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.Setting;
import io.seatlog.model.RandomCommands;
import io.seatlog.server.SeatServer;
import io.seatlog.server.backup.BackupFile;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
        this(directory, null);
    }

    /** @param backup from which the cluster starts */
    ReaderFixture(Path directory, @Nullable BackupFile backup) throws IOException, InterruptedException {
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
        ClusterConfig empty = ClusterConfig.create(replicas)
                .withSetting(Setting.SEAT_COUNT, 1000)
                .withSetting(Setting.CATALOG_SEATS, RandomCommands.CATALOG_SEATS);
        config = backup == null ? empty : backup.applyTo(empty);
        for (String name : config.getReplicaNames()) {
            if (backup == null) {
                SeatServer.initializeDataDirectory(config, name, getVoterDirectory(name));
            } else {
                SeatServer.restoreDataDirectory(config, name, getVoterDirectory(name), backup.path());
            }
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
        voters.put(name, SeatServer.start(config, name, getVoterDirectory(name)));
    }

    private Path getVoterDirectory(String name) {
        return directory.resolve(config.clusterId() + "-" + name);
    }

    /** Downloads a backup as a reader does. */
    BackupFile downloadBackup(String voter) throws IOException {
        var endpoint = new Endpoint(
                ReplicaConfig.DEFAULT_HOST, config.getReplica(voter).grpcPort());
        try (var backups = new BackupCache(directory.resolve("backups"));
                var connection = Connection.create(voter, endpoint, ClientCredentials.PLAINTEXT)) {
            return backups.downloadBackup(connection.channel()).getFile();
        }
    }

    void stopVoter(String name) {
        Objects.requireNonNull(voters.remove(name)).close();
    }

    ReadReplica startReader(String name) throws IOException {
        return startReader(name, config);
    }

    /** The reader knows only the proxies, as the voters a, b and so on. */
    ReadReplica startReader(String name, VoterProxy... proxies) throws IOException {
        ClusterConfig proxied = ClusterConfig.create(IntStream.range(0, proxies.length)
                .mapToObj(index -> new ReplicaConfig(
                        config.getReplicaNames().get(index),
                        ReplicaConfig.DEFAULT_HOST,
                        1 + 2 * index,
                        proxies[index].getPort(),
                        2 + 2 * index))
                .toList());
        return startReader(
                name,
                new ClusterConfig(
                        config.clusterId(),
                        proxied.replicas(),
                        proxied.thresholds(),
                        config.settings(),
                        config.emulation(),
                        config.security(),
                        config.backupChecksum(),
                        config.epoch()));
    }

    private ReadReplica startReader(String name, ClusterConfig readerConfig) throws IOException {
        return startReader(name, readerConfig, true, null);
    }

    ReadReplica startReader(String name, ClusterConfig readerConfig, boolean servesFeed, @Nullable Endpoint upstream)
            throws IOException {
        var anyPort = new InetSocketAddress(InetAddress.ofLiteral(ReplicaConfig.DEFAULT_HOST), 0);
        return ReadReplica.start(
                readerConfig,
                new ReaderOptions(name, directory.resolve(name), anyPort, anyPort, MAX_STALENESS, servesFeed, upstream),
                () -> ClientCredentials.PLAINTEXT.withClusterId(readerConfig.clusterId()));
    }

    /** The reader keeps no feed, and assumes a heap of {@code heapBytes}. */
    ReadReplica startReader(String name, long heapBytes) throws IOException {
        var anyPort = new InetSocketAddress(InetAddress.ofLiteral(ReplicaConfig.DEFAULT_HOST), 0);
        return ReadReplica.start(
                config,
                new ReaderOptions(name, directory.resolve(name), anyPort, anyPort, MAX_STALENESS, false, null),
                () -> ClientCredentials.PLAINTEXT.withClusterId(config.clusterId()),
                heapBytes);
    }

    static ClientOptions createClientOptions(int grpcPort) {
        return new ClientOptions(List.of(new Endpoint(ReplicaConfig.DEFAULT_HOST, grpcPort)));
    }

    /** Holds and purchases a numbered seat. */
    void sellSeat(int port, int seat) throws IOException, InterruptedException {
        executeCommand(port, "hold", seat, ",\"ttlMs\":600000", "OK");
        executeCommand(port, "purchase", seat, "", "OK");
    }

    void executeCommand(int port, String operation, int seat, String fields, String expectedStatus)
            throws IOException, InterruptedException {
        String body = "{\"requestId\":\"%s\",\"operation\":\"%s\",\"seats\":[%d],\"owner\":9%s}"
                .formatted(RequestIds.createRequestId(), operation, seat, fields);
        assertThat(awaitResponse(() -> sendPost(port, "/v1/commands", body), response -> response.statusCode() == 200)
                        .body())
                .contains('"' + expectedStatus + '"');
    }

    /** Waits until the seat map shows {@code seat} as sold. */
    void awaitSale(int port, int seat) throws IOException, InterruptedException {
        awaitResponse(port, formatSeatPath(seat), response -> response.body().equals("\2"));
    }

    static String formatSeatPath(int seat) {
        return "/v1/seat-map?seatCount=1&firstSeat=" + seat;
    }

    /** Returns the first seat map from a state of at least the time {@code minMillis}. */
    String awaitSeatMap(int port, String path, long minMillis) throws IOException, InterruptedException {
        return awaitResponse(
                        port,
                        path,
                        response -> response.headers()
                                        .firstValueAsLong("seatlog-as-of-ms")
                                        .orElse(0)
                                >= minMillis)
                .body();
    }

    void awaitLoadCount(ReadReplica reader, int count) throws IOException, InterruptedException {
        awaitResponse(
                reader.getHttpPort(),
                "/metrics",
                response -> response.body().contains("seatlog_reader_loads_total " + count + ".0"));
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
        return awaitResponse(() -> sendGet(port, path), condition);
    }

    private interface Exchange {
        HttpResponse<String> sendRequest() throws IOException, InterruptedException;
    }

    private static HttpResponse<String> awaitResponse(Exchange exchange, Predicate<HttpResponse<String>> condition)
            throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        HttpResponse<String> response = exchange.sendRequest();
        for (; !condition.test(response); response = exchange.sendRequest()) {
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
