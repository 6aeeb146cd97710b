package io.seatlog.server;

import static io.seatlog.server.FrontEndFixture.ANY_PORT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.Closer;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.seatlog.api.Command;
import io.seatlog.api.FaultInjectionGrpc;
import io.seatlog.api.Faults;
import io.seatlog.api.GetSeatRequest;
import io.seatlog.api.GetStatusRequest;
import io.seatlog.api.Operation;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.Status;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.config.SecurityConfig;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.connection.SecurityFiles;
import io.seatlog.server.grpc.GrpcService;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
@Tag("slow")
class ClientSecurityTest {
    private static final String SECOND_TOKEN = "b".repeat(32);
    private static final ReplicaConfig REPLICA = new ReplicaConfig("sydney", "127.0.0.1", 1, 2, 3);

    private static final EventLoopGroup CLIENT_LOOP = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private static final InProcessLog LOG = new InProcessLog();

    @TempDir
    static Path directory;

    private static SecurityConfig files;
    private static String token;
    private static FrontEnd frontEnd;
    private static ManagedChannel channel;
    private static HttpClient httpClient;

    @BeforeAll
    static void startFrontEnd() throws IOException {
        files = new SecurityConfig(directory.resolve("security"));
        SecurityFiles.generateFiles(ClusterConfig.create(List.of(REPLICA)).withSecurity(files));
        token = files.readTokens().getFirst();
        Files.writeString(files.getTokenFile(), "\uFEFF" + token + "\r\n\r\n" + SECOND_TOKEN + " \r\n");
        frontEnd = FrontEnd.start(
                LOG,
                new FrontEndOptions(
                        "sydney",
                        List.of("sydney", "tokyo"),
                        () -> InProcessLog.SEAT_COUNT,
                        ANY_PORT,
                        ANY_PORT,
                        List.of(GrpcService.create(
                                new FaultInjectionGrpc.FaultInjectionImplBase() {}, Access.allowScopes(Scope.ADMIN))),
                        new ClientSecurity(files, "sydney"),
                        null));
        var authority = files.getAuthorityFile().toFile();
        channel = openChannel();
        var context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authority)
                .build();
        httpClient = HttpClient.newBuilder().sslContext(context.context()).build();
    }

    private static ManagedChannel openChannel() throws IOException {
        return NettyChannelBuilder.forAddress(
                        "127.0.0.1",
                        frontEnd.getGrpcPort(),
                        TlsChannelCredentials.newBuilder()
                                .trustManager(files.getAuthorityFile().toFile())
                                .build())
                .eventLoopGroup(CLIENT_LOOP)
                .channelType(NioSocketChannel.class)
                .build();
    }

    @AfterAll
    static void stopFrontEnd() {
        httpClient.shutdownNow();
        channel.shutdownNow();
        frontEnd.close();
        var _ = CLIENT_LOOP.shutdownGracefully();
    }

    private static SeatLogGrpc.SeatLogBlockingStub createStub(ManagedChannel stubChannel, String authorization) {
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), authorization);
        return SeatLogGrpc.newBlockingStub(stubChannel)
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    private static HttpResponse<String> sendRequest(String method, String path, String authorization) throws Exception {
        String body = "{\"requestId\": \"%s\", \"operation\": \"release\", \"seats\": [1], \"owner\": 1}"
                .formatted(FrontEndFixture.createRequestId());
        var request = HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + frontEnd.getHttpPort() + path))
                .method(method, HttpRequest.BodyPublishers.ofString(method.equals("POST") ? body : ""));
        if (!authorization.isEmpty()) {
            request.header("Authorization", authorization);
        }
        return httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private static String formatBasic(String password) {
        return "Basic " + Base64.getEncoder().encodeToString(("anyone:" + password).getBytes(UTF_8));
    }

    private static List<String> listWrongAuthorizations() {
        return List.of(
                "",
                "Bearer",
                token,
                "Bearer " + token + "x",
                "Bearer " + token.substring(0, 42),
                "Basic !",
                formatBasic(""));
    }

    @Test
    void saturatedEventLoopChecksTheTokenOfEachCall() throws Exception {
        var authorizedChannel = createStub(channel, "Bearer " + token).getChannel();
        var authorizedStub = SeatLogGrpc.newFutureStub(authorizedChannel);
        var isBlocked = new CountDownLatch(1);
        var allStarted = new CountDownLatch(1);
        LOG.onGetStatus = () -> {
            if (!Thread.currentThread().getName().contains("maintenance")) {
                isBlocked.countDown();
                Uninterruptibles.awaitUninterruptibly(allStarted);
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(600));
            }
        };
        try {
            var _ = authorizedStub.getStatus(GetStatusRequest.getDefaultInstance());
            isBlocked.await();
            // The blocked server then finds all calls in its socket. The first prolongs the turn that reads them.
            List<Future<?>> calls = CLIENT_LOOP
                    .submit(() -> {
                        var _ = authorizedStub.getStatus(GetStatusRequest.getDefaultInstance());
                        CLIENT_LOOP.execute(allStarted::countDown);
                        for (int index = 0; index < 256; index++) {
                            var _ = authorizedStub.submit(Command.getDefaultInstance());
                        }
                        return List.<Future<?>>of(
                                authorizedStub.getSeat(GetSeatRequest.getDefaultInstance()),
                                SeatLogGrpc.newFutureStub(channel).submit(Command.getDefaultInstance()),
                                SeatLogGrpc.newFutureStub(createStub(channel, "Bearer wrong")
                                                .getChannel())
                                        .getSeat(GetSeatRequest.getDefaultInstance()));
                    })
                    .get();

            assertThatThrownBy(calls.get(0)::get).hasMessageContaining("RESOURCE_EXHAUSTED");
            assertThatThrownBy(calls.get(1)::get).hasMessageContaining("UNAUTHENTICATED");
            assertThatThrownBy(calls.get(2)::get).hasMessageContaining("UNAUTHENTICATED");
        } finally {
            LOG.onGetStatus = () -> {};
            allStarted.countDown();
        }
    }

    @Test
    void grpcAcceptsEachListedTokenAndNoOther() {
        for (String authorization : List.of("Bearer " + token, "bearer " + SECOND_TOKEN)) {
            assertThat(createStub(channel, authorization)
                            .submit(GrpcUnaryTest.createCommand(Operation.RELEASE, 1, 1))
                            .getStatus())
                    .isEqualTo(Status.NOT_HELD);
        }
        for (String authorization : listWrongAuthorizations()) {
            assertThatThrownBy(
                            () -> createStub(channel, authorization).getStatus(GetStatusRequest.getDefaultInstance()))
                    .hasMessageStartingWith("UNAUTHENTICATED");
        }
    }

    @Test
    void grpcProtectsAddedServicesButNotHealth() {
        assertThatThrownBy(() -> FaultInjectionGrpc.newBlockingStub(channel).setFaults(Faults.getDefaultInstance()))
                .hasMessageStartingWith("UNAUTHENTICATED");
        assertThat(HealthGrpc.newBlockingStub(channel)
                        .check(HealthCheckRequest.getDefaultInstance())
                        .getStatus())
                .isEqualTo(ServingStatus.SERVING);
    }

    /** Opens the watches on one new connection, and returns how many were answered before the first failure. */
    private static int openHealthWatches(int maxCount, boolean sendsToken) throws IOException {
        ManagedChannel watchChannel = openChannel();
        try {
            var seatStub = createStub(watchChannel, sendsToken ? "Bearer " + token : "");
            if (sendsToken) {
                var _ = seatStub.getStatus(GetStatusRequest.getDefaultInstance());
            }
            for (int index = 0; index < maxCount; index += 100) {
                try {
                    Stream.generate(() -> HealthGrpc.newBlockingStub(seatStub.getChannel())
                                    .watch(HealthCheckRequest.getDefaultInstance()))
                            .limit(100)
                            .toList()
                            .forEach(
                                    responses -> assertThat(responses.hasNext()).isTrue());
                } catch (StatusRuntimeException _) {
                    return index;
                }
            }
            return maxCount;
        } finally {
            watchChannel.shutdownNow();
        }
    }

    @Test
    void limitsOpenCallsOnlyOnConnectionsWithoutToken() throws IOException {
        assertThat(openHealthWatches(5000, false)).isBetween(1000, 4100);
        assertThat(openHealthWatches(5000, true)).isEqualTo(5000);
    }

    @Test
    void limitsCallsWithoutTokenOnAnAuthenticatedConnection() throws Exception {
        ManagedChannel proxyChannel = openChannel();
        try {
            var seatStub = createStub(proxyChannel, "Bearer " + token);
            var _ = seatStub.getStatus(GetStatusRequest.getDefaultInstance());
            var healthStub = HealthGrpc.newBlockingStub(proxyChannel);
            var request = HealthCheckRequest.getDefaultInstance();
            for (int index = 0; index < 300; index++) {
                var _ = healthStub.check(request);
            }
            Context.CancellableContext context = Context.current().withCancellation();
            context.run(() -> {
                for (int index = 0; index < 256; index++) {
                    assertThat(healthStub.watch(request).hasNext()).isTrue();
                }
            });

            assertThatThrownBy(() -> healthStub.watch(request).hasNext()).hasMessageStartingWith("RESOURCE_EXHAUSTED");
            assertThat(seatStub.getStatus(GetStatusRequest.getDefaultInstance()).getName())
                    .isEqualTo("sydney");
            context.close();
            FrontEndFixture.waitUntil(
                    () -> catchThrowable(() -> healthStub.watch(request).hasNext()) == null);
        } finally {
            proxyChannel.shutdownNow();
        }
    }

    @Test
    void closesTheOldestOfTooManyConnectionsWithoutToken() throws IOException {
        try (var closer = Closer.create()) {
            var oldest = (SSLSocket) closer.register(httpClient
                    .sslContext()
                    .getSocketFactory()
                    .createSocket(ANY_PORT.getAddress(), frontEnd.getHttpPort()));
            oldest.startHandshake();
            // Each has its own source address, so that the age alone selects the connection to close.
            for (int index = 0; index < 4096; index++) {
                var source = InetAddresses.fromInteger(0x7f010000 + index);
                closer.register(new Socket(ANY_PORT.getAddress(), frontEnd.getHttpPort(), source, 0));
            }

            oldest.setSoTimeout(20_000);
            assertThat(oldest.getInputStream().read()).isEqualTo(-1);
            assertThat(createStub(channel, "Bearer " + token)
                            .getStatus(GetStatusRequest.getDefaultInstance())
                            .getName())
                    .isEqualTo("sydney");
        }
    }

    @Test
    void httpProtectsEveryPathButReadiness() throws Exception {
        assertThat(sendRequest("GET", "/health/ready", "").statusCode()).isEqualTo(200);
        assertThat(sendRequest("GET", "/health/ready?x", "").statusCode()).isEqualTo(400);
        for (String path : List.of("/", "/metrics", "/v1/seats/1", "/future", "/health/ready/../../metrics")) {
            assertThat(sendRequest("GET", path, "").statusCode()).as(path).isEqualTo(401);
        }
        for (String authorization : listWrongAuthorizations()) {
            HttpResponse<String> response = sendRequest("POST", "/v1/commands", authorization);
            assertThat(response.statusCode()).isEqualTo(401);
            assertThat(response.body()).doesNotContain(token.substring(0, 16));
        }
        assertThat(sendRequest("POST", "/v1/commands", "Bearer " + token).body())
                .contains("NOT_HELD");
    }

    @Test
    void basicAuthenticationPermitsOnlyReads() throws Exception {
        assertThat(sendRequest("GET", "/", "").headers().allValues("WWW-Authenticate"))
                .contains("Basic realm=\"seatlog\"");
        assertThat(sendRequest("GET", "/metrics", formatBasic(token)).statusCode())
                .isEqualTo(200);
        assertThat(sendRequest("GET", "/metrics", formatBasic("c".repeat(32))).statusCode())
                .isEqualTo(401);
        assertThat(sendRequest("POST", "/v1/commands", formatBasic(token)).statusCode())
                .isEqualTo(401);
    }

    @Test
    void acceptsAnyHostButNoOtherOrigin() throws IOException {
        for (var entry : Map.of("seats.example", "200", "other.example", "403").entrySet()) {
            try (var socket = httpClient
                    .sslContext()
                    .getSocketFactory()
                    .createSocket(ANY_PORT.getAddress(), frontEnd.getHttpPort())) {
                String request = "GET /metrics HTTP/1.1\r\nHost: seats.example\r\nOrigin: https://" + entry.getKey()
                        + "\r\nAuthorization: " + formatBasic(token) + "\r\n\r\n";
                socket.getOutputStream().write(request.getBytes(UTF_8));
                assertThat(socket.getInputStream().readNBytes(12))
                        .asString(UTF_8)
                        .endsWith(entry.getValue());
            }
        }
    }

    @Test
    void secretsAreReadableOnlyByTheirOwner() throws IOException {
        for (Path file :
                List.of(files.getTokenFile(), files.getPrivateKeyFile("sydney"), files.getPrivateKeyFile("ca"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .isEqualTo("rw-------");
        }
    }

    /** Permissions do not restrict root, so the test uses two other causes. */
    @Test
    void namesAnUnreadablePrivateKeyAndTheCause() throws IOException {
        Path keyFile = files.getPrivateKeyFile("tokyo");
        assertThatThrownBy(() -> new ClientSecurity(files, "tokyo"))
                .hasMessage("cannot read the TLS private key " + keyFile + " (No such file or directory)");

        Files.createDirectory(keyFile);
        assertThatThrownBy(() -> new ClientSecurity(files, "tokyo"))
                .hasMessage("cannot read the TLS private key " + keyFile + " (Is a directory)");
    }

    @Test
    void refusesToListenBeyondLoopbackWithoutSecurity() {
        assertThatThrownBy(() -> FrontEndFixture.createOptions(ANY_PORT, new InetSocketAddress(0)))
                .hasMessageContaining("expected a loopback address");
        ClusterConfig config = ClusterConfig.create(List.of(REPLICA.withHost("0.0.0.0")));
        assertThatThrownBy(() -> SeatServer.start(config, "sydney", directory.resolve("data")))
                .hasMessageContainingAll("replicas.sydney.host = \"0.0.0.0\"", "[security]");
    }
}
