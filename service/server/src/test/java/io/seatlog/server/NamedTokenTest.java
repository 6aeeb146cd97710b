package io.seatlog.server;

import static io.seatlog.server.FrontEndFixture.createRequestId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status.Code;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.seatlog.api.CatalogGrpc;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogRequestBatch;
import io.seatlog.api.CatalogResponseBatch;
import io.seatlog.api.CatalogViewsGrpc;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.Command;
import io.seatlog.api.CommandBatch;
import io.seatlog.api.Operation;
import io.seatlog.api.ResultBatch;
import io.seatlog.api.SeatLogGrpc;
import io.seatlog.api.SeatMapsGrpc;
import io.seatlog.api.Status;
import io.seatlog.api.WatchRequest;
import io.seatlog.api.backup.BackupsGrpc;
import io.seatlog.api.history.HistoryGrpc;
import io.seatlog.server.access.Scope;
import io.seatlog.server.access.TokenFile;
import io.seatlog.server.connection.ClientSecurity;
import io.seatlog.server.http.Route;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class NamedTokenTest {
    private static final Map<Scope, String> TOKENS = new EnumMap<>(Scope.class);

    @TempDir
    static Path directory;

    private static SingleReplica replica;
    private static TokenFile tokenFile;
    private static ManagedChannel channel;

    @BeforeAll
    static void startReplica() throws Exception {
        replica = new SingleReplica(directory, true);
        tokenFile = new TokenFile(replica.files);
        for (Scope scope : Scope.values()) {
            TOKENS.put(scope, tokenFile.addToken("only-" + scope, Set.of(scope)));
        }
        waitForReadStatus(TOKENS.get(Scope.ADMIN), 200);
        channel = NettyChannelBuilder.forAddress(
                        "127.0.0.1",
                        replica.self.grpcPort(),
                        TlsChannelCredentials.newBuilder()
                                .trustManager(replica.files.getAuthorityFile().toFile())
                                .build())
                .build();
    }

    @AfterAll
    static void stopReplica() {
        channel.shutdownNow();
        replica.close();
    }

    private static void waitForReadStatus(String token, int expectedStatus) throws Exception {
        while (replica.sendRequest("GET", "/v1/seats/1", token, "").statusCode() != expectedStatus) {
            Thread.sleep(50);
        }
    }

    private static void waitForMetric(String line) throws Exception {
        while (!replica.sendRequest("GET", "/metrics", TOKENS.get(Scope.METRICS), "")
                .body()
                .contains(line)) {
            Thread.sleep(50);
        }
    }

    private static Channel attachToken(String token) {
        var headers = new Metadata();
        headers.put(ClientSecurity.AUTHORIZATION, "Bearer " + token);
        return ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    /** The future has the call's final status. */
    private static <Q, R> ClientCall<Q, R> startCall(
            String token, MethodDescriptor<Q, R> method, CompletableFuture<Code> finalCode) {
        ClientCall<Q, R> call = attachToken(token).newCall(method, CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(io.grpc.Status status, Metadata trailers) {
                        finalCode.complete(status.getCode());
                    }
                },
                new Metadata());
        call.request(Integer.MAX_VALUE);
        return call;
    }

    @Test
    void everyRouteAdmitsExactlyItsScopes() throws Exception {
        Map<String, Set<Scope>> admittedScopes = new HashMap<>();
        for (Route route : replica.server.listRoutes()) {
            // The unknown parameter ends an admitted request before its handler.
            String path = route.pathTemplate().replaceAll("\\{\\w+}", "1") + "?unknown";
            for (Scope scope : Scope.values()) {
                boolean isAdmitted = route.access().isPublic()
                        || scope == Scope.ADMIN
                        || route.access().getScopes().contains(scope);
                assertThat(replica.sendRequest(route.method().name(), path, TOKENS.get(scope), "")
                                .statusCode())
                        .as("%s with %s", path, scope)
                        .isEqualTo(isAdmitted ? 400 : 403);
            }
            admittedScopes.put(route.pathTemplate(), Set.copyOf(route.access().getScopes()));
        }
        assertThat(admittedScopes)
                .containsEntry("/v1/carts/{cartId}/refund", Set.of(Scope.REFUND))
                .containsEntry("/v1/events", Set.of(Scope.CATALOG))
                .containsEntry("/metrics", Set.of(Scope.METRICS));
        assertThat(admittedScopes.keySet())
                .filteredOn(path -> admittedScopes.get(path).isEmpty())
                .containsExactly("/health/ready");
    }

    /** Both routes have one shortcut, but different scopes. */
    @Test
    void readOfAnEventDoesNotPermitItsMapOnThatConnection() throws Exception {
        String event = """
                {"requestId": "%s", "eventId": 78, "state": "OPEN",
                 "sections": [{"kind": "SEATED", "capacity": 4, "rowLength": 2}]}""".formatted(FrontEndFixture.createRequestId());
        replica.sendRequest("POST", "/v1/events", TOKENS.get(Scope.ADMIN), event);
        String request = "GET %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n";
        String token = TOKENS.get(Scope.CATALOG);

        try (var client = new HttpTestClient(replica.self.httpPort(), replica.createSslContext())) {
            while (client.sendRequest(request.formatted("/v1/events/78", token)).status() != 200) {
                Thread.sleep(50);
            }

            assertThat(client.sendRequest(request.formatted("/v1/events/78/sections/0", token))
                            .status())
                    .isEqualTo(403);
        }
    }

    @Test
    void repeatedReadOfAMapNeedsTheScopeAndEndsWithTheRevocation() throws Exception {
        String event = """
                {"requestId": "%s", "eventId": 77, "state": "OPEN",
                 "sections": [{"kind": "SEATED", "capacity": 4, "rowLength": 2}]}""".formatted(FrontEndFixture.createRequestId());
        replica.sendRequest("POST", "/v1/events", TOKENS.get(Scope.ADMIN), event);
        String token = tokenFile.addToken("fan", Set.of(Scope.READ));
        waitForReadStatus(token, 200);

        try (var allowed = new HttpTestClient(replica.self.httpPort(), replica.createSslContext());
                var denied = new HttpTestClient(replica.self.httpPort(), replica.createSslContext())) {
            String request = "GET /v1/events/77/sections/0 HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n";
            for (int count = 0; count < 3; count++) {
                assertThat(allowed.sendRequest(request.formatted(token)).status())
                        .isEqualTo(200);
                assertThat(denied.sendRequest(request.formatted(TOKENS.get(Scope.SELL)))
                                .status())
                        .isEqualTo(403);
            }
            tokenFile.revokeToken("fan");
            waitForReadStatus(token, 401);
            assertThat(allowed.sendRequest(request.formatted(token)).status()).isEqualTo(401);
        }
    }

    @Test
    void grpcMethodsAdmitOnlyTheirScopes() {
        Map<MethodDescriptor<?, ?>, Set<Scope>> expectedScopes = Map.of(
                SeatLogGrpc.getSubmitMethod(), Set.of(Scope.SELL, Scope.REFUND),
                SeatLogGrpc.getSubmitStreamMethod(), Set.of(Scope.SELL, Scope.REFUND, Scope.READ, Scope.FEED),
                SeatLogGrpc.getGetSeatMethod(), Set.of(Scope.READ),
                SeatLogGrpc.getGetSeatsMethod(), Set.of(Scope.READ),
                SeatMapsGrpc.getGetSeatMapMethod(), Set.of(Scope.READ),
                CatalogGrpc.getSubmitStreamMethod(), Set.of(Scope.SELL, Scope.REFUND, Scope.READ, Scope.CATALOG),
                CatalogGrpc.getGetCartMethod(), Set.of(Scope.READ),
                CatalogViewsGrpc.getListCartsMethod(), Set.of(Scope.READ),
                ChangeFeedGrpc.getWatchMethod(), Set.of(Scope.FEED),
                BackupsGrpc.getDownloadMethod(), Set.of(Scope.BACKUP));
        expectedScopes.forEach((method, scopes) -> TOKENS.forEach((scope, token) -> {
            var finalCode = new CompletableFuture<Code>();
            startCall(token, method, finalCode).halfClose();
            assertThat(finalCode.join() != Code.PERMISSION_DENIED)
                    .as("%s with %s", method.getFullMethodName(), scope)
                    .isEqualTo(scope == Scope.ADMIN || scopes.contains(scope));
        }));
        var finalCode = new CompletableFuture<Code>();
        startCall(TOKENS.get(Scope.FEED), HistoryGrpc.getFollowMethod(), finalCode);
        assertThat(finalCode.join()).isEqualTo(Code.PERMISSION_DENIED);
    }

    @Test
    void eachOperationNeedsItsOwnScope() throws Exception {
        String token = TOKENS.get(Scope.SELL);
        String denial = "has the scopes [sell]; expected refund";
        var response = replica.sendRequest("POST", "/v1/commands", token, """
                {"requestId": "%s", "operation": "refund", "seats": [1], "owner": 1}""".formatted(createRequestId()));
        assertThat(response.statusCode()).isEqualTo(403);
        assertThat(response.body()).contains("only-sell", denial);

        var refund = Command.newBuilder()
                .setRequestId(createRequestId())
                .setOperation(Operation.REFUND)
                .addSeats(1)
                .setOwner(1);
        assertThatThrownBy(() -> SeatLogGrpc.newBlockingStub(attachToken(token)).submit(refund.build()))
                .hasMessageStartingWith("PERMISSION_DENIED")
                .hasMessageEndingWith(denial);
        var cartRefund = CatalogRequest.newBuilder()
                .setRequestId(createRequestId())
                .setRefund(CatalogRequest.ChangeCart.newBuilder()
                        .setCartId(1)
                        .setOwner(1)
                        .addEvents(1));
        assertThatThrownBy(() -> CatalogGrpc.newBlockingStub(attachToken(token)).submit(cartRefund.build()))
                .hasMessageEndingWith(denial);

        var batch = CommandBatch.newBuilder();
        for (Operation operation : List.of(Operation.REFUND, Operation.RELEASE)) {
            batch.addOperations(operation)
                    .addSeatCounts(1)
                    .addSeats(1)
                    .addOwners(1)
                    .addTtlsMs(0);
        }
        var stream = SeatLogGrpc.newBlockingV2Stub(attachToken(token)).submitStream();
        stream.write(batch.setRequestIds(createRequestIds(2)).build());
        stream.halfClose();
        var results = ResultBatch.newBuilder();
        while (stream.hasNext()) {
            results.mergeFrom(stream.read());
        }
        assertThat(results.getStatuses(results.getSequencesList().indexOf(0L))).isEqualTo(Status.INVALID);
        assertThat(results.getStatuses(results.getSequencesList().indexOf(1L))).isEqualTo(Status.NOT_HELD);
        assertThat(results.getErrorsList()).singleElement().asString().endsWith(denial);
    }

    @ParameterizedTest
    @EnumSource(names = {"READ", "SELL", "REFUND", "CATALOG", "ADMIN"})
    void catalogStreamChecksTheScopeOfEachRequest(Scope tokenScope) throws Exception {
        var cart =
                CatalogRequest.ChangeCart.newBuilder().setCartId(1).setOwner(1).addEvents(1);
        var read = CatalogRequest.ReadCart.newBuilder().setCartId(1).setOwner(1).addEvents(1);
        var event = CatalogRequest.ChangeEvent.newBuilder().setEventId(1);
        List<Scope> requiredScopes = List.of(Scope.READ, Scope.SELL, Scope.REFUND, Scope.CATALOG);
        var batch = CatalogRequestBatch.newBuilder()
                .addRequests(CatalogRequest.newBuilder().setReadCart(read))
                .addRequests(CatalogRequest.newBuilder().setPurchase(cart))
                .addRequests(CatalogRequest.newBuilder().setRefund(cart))
                .addRequests(CatalogRequest.newBuilder().setCloseEvent(event))
                .setRequestIds(createRequestIds(requiredScopes.size()));
        var stream = CatalogGrpc.newBlockingV2Stub(attachToken(TOKENS.get(tokenScope)))
                .submitStream();
        stream.write(batch.build());
        stream.halfClose();
        var results = CatalogResponseBatch.newBuilder();
        while (stream.hasNext()) {
            results.mergeFrom(stream.read());
        }

        List<String> expectedErrors = new ArrayList<>();
        for (int index = 0; index < requiredScopes.size(); index++) {
            Scope requiredScope = requiredScopes.get(index);
            Status status = results.getStatuses(results.getSequencesList().indexOf((long) index));
            if (tokenScope == Scope.ADMIN || tokenScope == requiredScope) {
                assertThat(status).isIn(Status.CART_NOT_FOUND, Status.EVENT_NOT_FOUND);
            } else {
                assertThat(status).as("a request that needs %s", requiredScope).isEqualTo(Status.INVALID);
                expectedErrors.add("has the scopes [" + tokenScope + "]; expected " + requiredScope);
            }
        }
        assertThat(results.getErrorsList())
                .zipSatisfy(
                        expectedErrors, (error, expected) -> assertThat(error).endsWith(expected));
    }

    private static ByteString createRequestIds(int count) {
        var requestIds = ByteBuffer.allocate(16 * count);
        while (requestIds.hasRemaining()) {
            var id = UUID.fromString(createRequestId());
            requestIds.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
        }
        return ByteString.copyFrom(requestIds.array());
    }

    @Test
    void revocationEndsOnlyTheCallsOfItsToken() throws Exception {
        String token = tokenFile.addToken("partner", Set.of(Scope.READ, Scope.FEED, Scope.SELL));
        waitForReadStatus(token, 200);
        assertThat(tokenFile.getPath())
                .content()
                .contains("partner read,feed,sell sha256:")
                .doesNotContain(token);
        var feedEnd = new CompletableFuture<Code>();
        var otherFeedEnd = new CompletableFuture<Code>();
        Map.of(token, feedEnd, TOKENS.get(Scope.FEED), otherFeedEnd).forEach((feedToken, end) -> {
            var call = startCall(feedToken, ChangeFeedGrpc.getWatchMethod(), end);
            call.sendMessage(WatchRequest.getDefaultInstance());
            call.halfClose();
        });
        var streamEnd = new CompletableFuture<Code>();
        startCall(token, SeatLogGrpc.getSubmitStreamMethod(), streamEnd);
        var unaryEnd = new CompletableFuture<Code>();
        startCall(token, SeatLogGrpc.getSubmitMethod(), unaryEnd);
        waitForMetric("seatlog_feed_subscribers 2.0");

        // A copy of a client's token file must not keep the token alive.
        Files.writeString(replica.files.getTokenFile(), token + "\n", StandardOpenOption.APPEND);
        tokenFile.revokeToken("partner");

        assertThat(List.of(feedEnd.join(), streamEnd.join())).containsOnly(Code.CANCELLED);
        assertThat(replica.sendRequest("GET", "/v1/seats/1", token, "").statusCode())
                .isEqualTo(401);
        waitForMetric("seatlog_feed_subscribers 1.0");
        assertThat(otherFeedEnd).isNotDone();
    }

    @Test
    void revocationAppliesToALateBodyAndToALongPoll() throws Exception {
        String token = tokenFile.addToken("agent", Set.of(Scope.READ, Scope.SELL, Scope.FEED));
        waitForReadStatus(token, 200);
        String hold = """
                {"requestId": "%s", "operation": "hold", "seats": [%d], "owner": 1, "ttlMs": 60000}""";
        String body = hold.formatted(FrontEndFixture.createRequestId(), 901);
        String authorization = "Authorization: Bearer " + token + "\r\nHost:";
        try (var poster = new HttpTestClient(replica.self.httpPort(), replica.createSslContext());
                var poller = new HttpTestClient(replica.self.httpPort(), replica.createSslContext())) {
            poller.sendText(HttpTestClient.formatGet("/v1/changes?seat=902&waitMs=20000")
                    .replace("Host:", authorization));
            poster.sendText(HttpTestClient.formatPost(body)
                    .replace(body, "")
                    .replace("Host:", "Expect: 100-continue\r\n" + authorization));
            assertThat(poster.readHead().status()).isEqualTo(100);

            tokenFile.revokeToken("agent");
            waitForReadStatus(token, 401);

            assertThat(poster.sendRequest(body).status()).isEqualTo(401);
            replica.sendRequest(
                    "POST",
                    "/v1/commands",
                    TOKENS.get(Scope.SELL),
                    hold.formatted(FrontEndFixture.createRequestId(), 902));
            assertThat(poller.readResponse().status()).isEqualTo(401);
        }
        assertThat(replica.sendRequest("GET", "/v1/seats/901", TOKENS.get(Scope.READ), "")
                        .body())
                .contains("FREE");
    }

    /** A repeated POST bypasses the decoder and the token's lookup. */
    @Test
    void revocationEndsTheCommandsOfAnOpenHttpConnection() throws Exception {
        String token = tokenFile.addToken("kiosk", Set.of(Scope.READ, Scope.SELL));
        waitForReadStatus(token, 200);
        String request =
                HttpTestClient.formatPost("{}").replace("Host:", "Authorization: Bearer " + token + "\r\nHost:");
        try (var client = new HttpTestClient(replica.self.httpPort(), replica.createSslContext())) {
            assertThat(client.sendRequest(request).status()).isEqualTo(400);
            assertThat(client.sendRequest(request).status()).isEqualTo(400);

            tokenFile.revokeToken("kiosk");
            waitForReadStatus(token, 401);

            assertThat(client.sendRequest(request).status()).isEqualTo(401);
        }
    }

    @Test
    void malformedFileKeepsThePreviousTokens() throws Exception {
        String content = Files.readString(tokenFile.getPath());
        Files.writeString(tokenFile.getPath(), "# comment\npartner raed sha256:" + "0".repeat(64));
        assertThatIllegalArgumentException()
                .isThrownBy(tokenFile::readTokens)
                .withMessageContaining("tokens:2: scope is 'raed', expected one of [read, feed");
        waitForMetric("seatlog_credential_reload_failed 1.0");

        Files.writeString(
                tokenFile.getPath(),
                "\uFEFF" + content.replace("\n", " \r\n\r\n").replace(" read ", "\tREAD "));
        waitForMetric("seatlog_credential_reload_failed 0.0");
        waitForReadStatus(TOKENS.get(Scope.READ), 200);
    }
}
