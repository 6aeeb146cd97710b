package io.seatlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.ChangeFeedGrpc;
import io.seatlog.api.ResponseMarker;
import io.seatlog.api.WatchRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@Tag("slow")
class FeedSubscriptionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SHORT_ATTEMPT_TIMEOUT = Duration.ofMillis(500);
    private static final long BATCH_INTERVAL_MICROS = 20_000;
    private static final Status EXPIRED = Status.OUT_OF_RANGE.withDescription("cursor start has expired");

    private final List<Server> servers = new ArrayList<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    @AfterEach
    void stopServers() {
        timer.shutdownNow();
        servers.forEach(Server::shutdownNow);
    }

    private void startReplica(BiConsumer<String, StreamObserver<ChangeBatch>> script) throws IOException {
        servers.add(NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .intercept(new ResponseMarker())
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

    private ClientOptions createOptions() {
        return new ClientOptions(servers.stream()
                .map(server -> new Endpoint("127.0.0.1", server.getPort()))
                .toList());
    }

    private FeedSubscription openSubscription() {
        return new FeedSubscription(createOptions(), "start");
    }

    private FeedSubscription openSubscription(Duration attemptTimeout) {
        return new FeedSubscription(createOptions().withAttemptTimeout(attemptTimeout), "start");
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
    void staysWithAReplicaThatReplaysForLongerThanAttemptTimeout() throws Exception {
        var isReplayOver = new AtomicBoolean();
        var callCount = new AtomicInteger();
        startReplica((cursor, responses) -> {
            callCount.incrementAndGet();
            var unused = timer.scheduleWithFixedDelay(
                    () -> responses.onNext(
                            isReplayOver.get()
                                    ? createBatch(1, "replayed")
                                    : ChangeBatch.newBuilder()
                                            .setIsReplaying(true)
                                            .build()),
                    0,
                    20,
                    TimeUnit.MILLISECONDS);
        });
        startReplica((cursor, responses) -> {});
        try (FeedSubscription subscription = openSubscription(Duration.ofSeconds(1))) {
            while (!subscription.isReplaying()) {
                assertThat(subscription.pollChanges(Duration.ofMillis(100))).isEmpty();
            }
            assertThat(subscription.pollChanges(Duration.ofMillis(1500))).isEmpty();
            isReplayOver.set(true);

            assertThat(subscription.pollChanges(TIMEOUT).orElseThrow().batches())
                    .noneMatch(ChangeBatch::getIsReplaying);
            assertThat(callCount).hasValue(1);
        }
    }

    @Test
    void slowConsumerGetsAllQueuedChangesInOnePoll() throws Exception {
        startReplica((cursor, responses) -> {
            for (int owner = 1; owner <= 200; owner++) {
                responses.onNext(createBatch(owner, "after " + owner));
            }
            responses.onNext(createBatch(201, ""));
            responses.onError(Status.UNAVAILABLE.asException());
        });
        try (FeedSubscription subscription = openSubscription(TIMEOUT)) {
            List<ChangeBatch> batches = new ArrayList<>();
            for (int pollCount = 0; pollCount < 50 && batches.size() < 200; pollCount++) {
                batches.addAll(subscription.pollChanges(TIMEOUT).orElseThrow().batches());
                Thread.sleep(200);
            }

            assertThat(batches).hasSize(200).doesNotHaveDuplicates();
            assertThat(subscription.getCursor()).isEqualTo("after 200");
        }
    }

    @Test
    void firstResultWithoutACursorHasOnlyTheFirstBatch() throws Exception {
        startReplica((cursor, responses) -> {
            responses.onNext(ChangeBatch.newBuilder().setCursor("now").build());
            responses.onNext(createBatch(1, "later"));
        });
        try (var subscription = new FeedSubscription(createOptions().withAttemptTimeout(TIMEOUT), "")) {
            while (subscription.pollChanges(Duration.ZERO).isEmpty()) {
                Thread.sleep(500);
            }

            assertThat(subscription.getCursor()).isEqualTo("now");
        }
    }

    @Test
    void reportsExpiryOnceEveryReplicaHasRejectedTheCursor() throws Exception {
        var secondStatus = new AtomicReference<>(Status.UNAVAILABLE);
        var secondCallCount = new AtomicInteger();
        startFailingReplica(EXPIRED);
        startReplica((cursor, responses) -> {
            secondCallCount.incrementAndGet();
            responses.onError(secondStatus.get().asException());
        });
        try (FeedSubscription subscription = openSubscription()) {
            while (secondCallCount.get() < 3) {
                assertThat(subscription.pollChanges(Duration.ofMillis(50))).isEmpty();
            }
            assertThat(subscription.getLastFailure())
                    .contains("expired on 1 of 2 replicas", ":" + servers.get(1).getPort() + " may still retain it");

            secondStatus.set(EXPIRED);
            assertThatThrownBy(() -> subscription.pollChanges(TIMEOUT))
                    .isInstanceOf(CursorExpiredException.class)
                    .hasMessage("cursor start has expired");
        }
    }

    @Test
    void cursorExpiresBesideReadersWithoutAFeed() throws Exception {
        startFailingReplica(Status.UNIMPLEMENTED);
        startFailingReplica(EXPIRED);
        startFailingReplica(Status.UNIMPLEMENTED);
        try (FeedSubscription subscription = openSubscription()) {
            assertThatThrownBy(() -> subscription.pollChanges(TIMEOUT))
                    .isInstanceOf(CursorExpiredException.class)
                    .hasMessage("cursor start has expired");
        }
    }

    @Test
    void waitsForAnUnavailableReplicaBesideAReaderWithoutAFeed() throws Exception {
        var callCount = new AtomicInteger();
        startFailingReplica(Status.UNIMPLEMENTED);
        startReplica((cursor, responses) -> {
            if (callCount.incrementAndGet() > 2) {
                responses.onNext(createBatch(1, "after " + cursor));
            } else {
                responses.onError(Status.UNAVAILABLE.asException());
            }
        });
        try (FeedSubscription subscription = openSubscription()) {
            assertThat(subscription.pollChanges(TIMEOUT).orElseThrow().cursor()).isEqualTo("after start");
        }
    }

    @Test
    void failsIfNoEndpointHasAFeed() throws Exception {
        startFailingReplica(Status.UNIMPLEMENTED);
        startFailingReplica(Status.UNIMPLEMENTED);
        try (FeedSubscription subscription = openSubscription()) {
            assertThatThrownBy(() -> subscription.pollChanges(TIMEOUT)).hasMessageStartingWith("UNIMPLEMENTED");
        }
    }

    @Test
    void waitsForReplicaThatAcceptsTheCursorButCannotAdvance() throws Exception {
        var callCount = new AtomicInteger();
        startReplica((cursor, responses) -> {
            if (callCount.incrementAndGet() > 1) {
                responses.onNext(createBatch(1, "after " + cursor));
            }
        });
        startFailingReplica(EXPIRED);
        try (FeedSubscription subscription = openSubscription(SHORT_ATTEMPT_TIMEOUT)) {
            assertThat(subscription.pollChanges(TIMEOUT).orElseThrow().cursor()).isEqualTo("after start");
        }
    }

    @Test
    void failsOverFromSilentReplicaBetweenPollsThatDoNotWait() throws Exception {
        startReplica((cursor, responses) -> {});
        startReplica((cursor, responses) -> responses.onNext(createBatch(1, "second replica")));
        try (FeedSubscription subscription = openSubscription(SHORT_ATTEMPT_TIMEOUT)) {
            long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos() / 2;
            while (subscription.pollChanges(Duration.ZERO).isEmpty() && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(20);
            }
            assertThat(subscription.getCursor()).isEqualTo("second replica");
        }
    }

    @Test
    void skipsTwoSilentReplicasWithinTwoAttemptTimeouts() throws Exception {
        startReplica((cursor, responses) -> {});
        startReplica((cursor, responses) -> {});
        startReplica((cursor, responses) -> responses.onNext(createBatch(1, "third replica")));
        try (FeedSubscription subscription = openSubscription(Duration.ofSeconds(8))) {
            assertThat(subscription.pollChanges(Duration.ofSeconds(15))).isPresent();
        }
    }

    private void startDelayedReplica(long delayMillis, Runnable onCall) throws IOException {
        startReplica((cursor, responses) -> {
            onCall.run();
            Future<?> unused = timer.schedule(
                    () -> responses.onNext(createBatch(1, "delayed")), delayMillis, TimeUnit.MILLISECONDS);
        });
    }

    @Test
    void startsAlthoughTheFirstByteTakesLongerThanAttemptTimeout() throws Exception {
        startDelayedReplica(800, () -> {});
        try (FeedSubscription subscription = openSubscription(SHORT_ATTEMPT_TIMEOUT)) {
            assertThat(subscription.pollChanges(TIMEOUT.dividedBy(2))).isPresent();
        }
    }

    @Test
    void waitsForSlowReplicaAlthoughItsHedgeIsDenied() throws Exception {
        startDelayedReplica(1000, () -> {});
        startFailingReplica(Status.UNAUTHENTICATED);
        try (FeedSubscription subscription = openSubscription(TIMEOUT)) {
            assertThat(subscription.pollChanges(TIMEOUT)).isPresent();
        }
    }

    @Test
    void excludesAPauseOfItsProcessFromThePollTimeout() throws Exception {
        var pauseNanos = new AtomicLong();
        startDelayedReplica(500, () -> pauseNanos.set(2 * TIMEOUT.toNanos()));
        try (var subscription = new FeedSubscription(
                createOptions(), FeedQuery.startAfter("start"), () -> System.nanoTime() + pauseNanos.get())) {
            assertThat(subscription.pollChanges(TIMEOUT)).isPresent();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 300})
    void failsOverFromReplicaWhoseCursorAdvancesSlowerThanRealTime(long workMillis) throws Exception {
        startStreamingReplica(BATCH_INTERVAL_MICROS / 2, 0);
        assertFailsOverToNextReplica(workMillis);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 300})
    void failsOverFromReplicaWithConstantLag(long workMillis) throws Exception {
        startStreamingReplica(2 * BATCH_INTERVAL_MICROS, 20_000);
        assertFailsOverToNextReplica(workMillis);
    }

    private void startStreamingReplica(long microsPerBatch, long stalenessMillis) throws IOException {
        var cursorMicros = new AtomicLong();
        startReplica((cursor, responses) -> {
            Future<?> unused = timer.scheduleAtFixedRate(
                    () -> responses.onNext(ChangeBatch.newBuilder()
                            .setCursor("first replica")
                            .setCursorMicros(cursorMicros.addAndGet(microsPerBatch))
                            .setStalenessMs(stalenessMillis)
                            .build()),
                    0,
                    BATCH_INTERVAL_MICROS,
                    TimeUnit.MICROSECONDS);
        });
    }

    /** @param workMillis the time between polls */
    private void assertFailsOverToNextReplica(long workMillis) throws Exception {
        startReplica((cursor, responses) -> responses.onNext(createBatch(1, "after " + cursor)));
        try (FeedSubscription subscription = openSubscription()) {
            long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos() / 2;
            while (!subscription.getCursor().startsWith("after") && System.nanoTime() - deadlineNanos < 0) {
                assertThat(subscription.pollChanges(TIMEOUT)).isPresent();
                Thread.sleep(workMillis);
            }
            assertThat(subscription.getCursor()).startsWith("after");
        }
    }

    @Test
    void receivesBatchWhoseTransferTakesLongerThanAttemptTimeout() throws Exception {
        ChangeBatch batch = createBatch(1, "large").toBuilder()
                .setRequestIds(ByteString.copyFrom(new byte[100_000]))
                .build();
        startReplica((cursor, responses) -> responses.onNext(batch));
        try (var firstProxy = new ThrottledProxy(servers.get(0).getPort(), 100_000);
                var secondProxy = new ThrottledProxy(servers.get(0).getPort(), 100_000);
                var subscription = new FeedSubscription(
                        new ClientOptions(List.of(firstProxy.getEndpoint(), secondProxy.getEndpoint()))
                                .withAttemptTimeout(Duration.ofMillis(600)),
                        "start")) {
            assertThat(subscription.pollChanges(TIMEOUT).orElseThrow().batches())
                    .containsExactly(batch);
        }
    }

    @Test
    void failsOverFromOneReplicaThatDeniesAccess() throws Exception {
        startFailingReplica(Status.UNAUTHENTICATED);
        startReplica((cursor, responses) -> responses.onNext(createBatch(1, "second replica")));
        try (FeedSubscription subscription = openSubscription()) {
            assertThat(subscription.pollChanges(TIMEOUT).orElseThrow().cursor()).isEqualTo("second replica");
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
