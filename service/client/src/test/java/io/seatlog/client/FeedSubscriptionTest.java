package io.seatlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.WatchRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FeedSubscriptionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final List<Server> servers = new ArrayList<>();

    @AfterEach
    void stopServers() {
        servers.forEach(Server::shutdownNow);
    }

    private void startReplica(BiConsumer<String, StreamObserver<ChangeBatch>> script) throws IOException {
        servers.add(NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new ChangeFeedGrpc.ChangeFeedImplBase() {
                    @Override
                    public void watch(WatchRequest request, StreamObserver<ChangeBatch> responses) {
                        script.accept(request.getCursor(), responses);
                    }
                })
                .build()
                .start());
    }

    private void startFailingReplica(Status status) throws IOException {
        startReplica((cursor, responses) -> responses.onError(status.asException()));
    }

    private FeedSubscription openSubscription() {
        List<Endpoint> endpoints = servers.stream()
                .map(server -> new Endpoint("127.0.0.1", server.getPort()))
                .toList();
        return new FeedSubscription(new ClientOptions(endpoints), "start");
    }

    private static ChangeBatch createBatch(long owner, String cursor) {
        return ChangeBatch.newBuilder().addOwners(owner).setCursor(cursor).build();
    }

    @Test
    void failsOverFromTheLastCursorAndDropsAnIncompleteSequenceOfBatches() throws Exception {
        startReplica((cursor, responses) -> {
            responses.onNext(createBatch(1, "first"));
            responses.onNext(createBatch(2, ""));
        });
        startFailingReplica(Status.OUT_OF_RANGE);
        startReplica((cursor, responses) -> {
            responses.onNext(createBatch(2, ""));
            responses.onNext(createBatch(3, cursor + " and second"));
        });
        try (FeedSubscription subscription = openSubscription()) {
            assertThat(subscription.pollChanges(TIMEOUT).orElseThrow().cursor()).isEqualTo("first");
            Changes changes = subscription.pollChanges(TIMEOUT).orElseThrow();
            assertThat(changes.batches()).flatMap(ChangeBatch::getOwnersList).containsExactly(2L, 3L);
            assertThat(changes.cursor()).isEqualTo("first and second");
        }
    }

    @Test
    void reportsExpiryOnceNoReplicaServesTheCursor() throws Exception {
        startFailingReplica(Status.OUT_OF_RANGE.withDescription("cursor start has expired"));
        startFailingReplica(Status.UNAVAILABLE);
        try (FeedSubscription subscription = openSubscription()) {
            assertThatThrownBy(() -> subscription.pollChanges(TIMEOUT))
                    .isInstanceOf(CursorExpiredException.class)
                    .hasMessage("cursor start has expired");
        }
    }

    @Test
    void timesOutDuringAnOutageAndKeepsItsCursor() throws Exception {
        startFailingReplica(Status.UNAVAILABLE);
        try (FeedSubscription subscription = openSubscription()) {
            assertThat(subscription.pollChanges(Duration.ofMillis(300))).isEmpty();
            assertThat(subscription.getCursor()).isEqualTo("start");
        }
    }

    @Test
    void doesNotRetryAfterAccessIsDenied() throws Exception {
        startFailingReplica(Status.UNAUTHENTICATED);
        try (FeedSubscription subscription = openSubscription()) {
            assertThatThrownBy(() -> subscription.pollChanges(TIMEOUT)).hasMessage("UNAUTHENTICATED");
        }
    }
}
