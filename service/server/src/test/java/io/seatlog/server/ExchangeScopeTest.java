package io.seatlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogGrpc;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogRequestBatch;
import io.seatlog.api.CatalogResponseBatch;
import io.seatlog.api.Status;
import io.seatlog.server.access.Scope;
import io.seatlog.server.access.TokenFile;
import io.seatlog.server.connection.ClientSecurity;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
@Tag("slow")
class ExchangeScopeTest {
    private static final String EXCHANGE = """
            "owner": 42, "events": [7], "version": %d, "items": [{"event": 7, "section": 0, "count": %d}]""";

    @Test
    void fewerSoldSeatsNeedTheScopeRefundOnEveryInterface(@TempDir Path directory) throws Exception {
        try (var replica = new SingleReplica(directory, true)) {
            var tokenFile = new TokenFile(replica.files);
            String support = tokenFile.addToken("support", Set.of(Scope.SELL, Scope.REFUND, Scope.CATALOG));
            String shop = tokenFile.addToken("shop", Set.of(Scope.SELL));
            while (replica.sendRequest("GET", "/v1/seats/1", shop, "").statusCode() == 401) {
                Thread.sleep(50);
            }
            post(replica, support, "events", """
                    "eventId": 7, "state": "OPEN", "sections": [{"kind": "GENERAL", "capacity": 9}]""");
            post(replica, support, "imports", """
                    "carts": [{"cartId": 9, "owner": 42, "items": [{"event": 7, "section": 0, "count": 3}]}]""");

            assertThat(post(replica, shop, "carts/9/exchange", EXCHANGE.formatted(1, 2)))
                    .contains("REFUND_DENIED");
            assertDeniedOverGrpc(replica, shop);
            assertThat(post(replica, shop, "carts/9/exchange", EXCHANGE.formatted(1, 3)))
                    .contains("\"OK\"");
            assertThat(post(
                            replica,
                            support,
                            "carts/9/exchange",
                            EXCHANGE.formatted(2, 2) + ", \"keepsSeatCount\": true"))
                    .contains("REFUND_DENIED");
            assertThat(post(replica, support, "carts/9/exchange", EXCHANGE.formatted(2, 2)))
                    .contains("\"OK\"");
        }
    }

    private static String post(SingleReplica replica, String token, String path, String fields) throws Exception {
        String body = "{\"requestId\": \"%s\", %s}".formatted(FrontEndFixture.createRequestId(), fields);
        return replica.sendRequest("POST", "/v1/" + path, token, body).body();
    }

    private static void assertDeniedOverGrpc(SingleReplica replica, String token) throws Exception {
        var request = CatalogRequest.newBuilder()
                .setRequestId(FrontEndFixture.createRequestId())
                .setExchange(CatalogRequest.Exchange.newBuilder()
                        .setCartId(9)
                        .setOwner(42)
                        .addEvents(7)
                        .setVersion(1)
                        .setKeepsSeatCount(false)
                        .addItems(CartItem.newBuilder().setEvent(7).setCount(2)))
                .build();
        var headers = new Metadata();
        headers.put(ClientSecurity.AUTHORIZATION, "Bearer " + token);
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        "127.0.0.1",
                        replica.self.grpcPort(),
                        TlsChannelCredentials.newBuilder()
                                .trustManager(replica.files.getAuthorityFile().toFile())
                                .build())
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .build();
        try {
            var stub = CatalogGrpc.newBlockingV2Stub(channel);
            assertThat(stub.submit(request).getStatus()).isEqualTo(Status.REFUND_DENIED);

            UUID id = UUID.fromString(FrontEndFixture.createRequestId());
            var idBytes =
                    ByteBuffer.allocate(16).putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
            var stream = stub.submitStream();
            stream.write(CatalogRequestBatch.newBuilder()
                    .setRequestIds(ByteString.copyFrom(idBytes.flip()))
                    .addRequests(request)
                    .build());
            CatalogResponseBatch responses;
            do {
                responses = stream.read();
            } while (responses.getStatusesCount() == 0);
            assertThat(responses.getStatusesList()).containsExactly(Status.REFUND_DENIED);
        } finally {
            channel.shutdownNow();
        }
    }
}
