package io.seatlog.client;

import static io.seatlog.client.ClientFixture.SHORT_TIMEOUT;
import static io.seatlog.client.ClientFixture.TIMEOUT;
import static io.seatlog.client.ClientFixture.waitUntil;
import static io.seatlog.client.ScriptedReplica.answerWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.grpc.StatusRuntimeException;
import io.seatlog.api.Operation;
import io.seatlog.api.Seat;
import io.seatlog.api.Status;
import io.seatlog.client.ScriptedReplica.Payload;
import io.seatlog.client.SeatResult.Executed;
import io.seatlog.client.SeatResult.Refused;
import io.seatlog.client.SeatResult.Unknown;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class SeatClientTest {
    private static final Duration TTL = Duration.ofMinutes(10);

    @AutoClose
    private final ClientFixture fixture = new ClientFixture();

    @AutoClose
    private SeatClient client;

    private final UUID requestId = RequestIds.createRequestId();

    @Test
    void sendsEachOperationUnderANewUuidV7() throws Exception {
        connectToFirstReplica(fixture.createOptions());
        long startMillis = System.currentTimeMillis();
        List<UUID> requestIds = List.of(
                client.hold(42, TTL, 1, 2).join().requestId(),
                client.extend(42, TTL, 1).join().requestId(),
                client.release(42, 2).join().requestId(),
                client.purchase(42, 1).join().requestId(),
                client.refund(42, 1).join().requestId());

        assertThat(fixture.first.getPayloads())
                .extracting(Payload::operation, Payload::seats, Payload::owner, Payload::ttlMillis)
                .containsExactly(
                        tuple(Operation.HOLD, List.of(1, 2), 42L, 600_000L),
                        tuple(Operation.EXTEND, List.of(1), 42L, 600_000L),
                        tuple(Operation.RELEASE, List.of(2), 42L, 0L),
                        tuple(Operation.PURCHASE, List.of(1), 42L, 0L),
                        tuple(Operation.REFUND, List.of(1), 42L, 0L));
        assertThat(fixture.first.getPayloads()).extracting(Payload::requestId).isEqualTo(requestIds);
        assertThat(requestIds).doesNotHaveDuplicates().allSatisfy(id -> {
            assertThat(id.version()).isEqualTo(7);
            assertThat(id.variant()).isEqualTo(2);
            assertThat(id.getMostSignificantBits() >>> 16).isBetween(startMillis, System.currentTimeMillis());
        });
    }

    @Test
    void mapsStatusesToResults() throws Exception {
        connectToFirstReplica(fixture.createOptions().withMaxAttempts(1));
        SeatCommand hold = SeatCommand.hold(42, TTL, 0);

        assertThat(runCommand(hold, Status.REQUEST_EXPIRED, 0))
                .isEqualTo(new Unknown(requestId, Status.REQUEST_EXPIRED));
        assertThat(runCommand(hold, Status.OK, 5))
                .isEqualTo(
                        new Executed(requestId, Status.OK, Optional.of(Instant.ofEpochMilli(5)), OptionalInt.empty()));
        assertThat(runCommand(SeatCommand.purchase(42, 0), Status.OK, 0))
                .isEqualTo(new Executed(requestId, Status.OK, Optional.empty(), OptionalInt.empty()));
        assertThat(runCommand(hold, Status.SEAT_UNAVAILABLE, 0))
                .isEqualTo(new Executed(requestId, Status.SEAT_UNAVAILABLE, Optional.empty(), OptionalInt.of(0)));
        assertThat(runCommand(hold, Status.OVERLOADED, 30))
                .isEqualTo(new Refused(requestId, Status.OVERLOADED, Duration.ofMillis(30)));
        assertThat(fixture.first.getPayloads()).extracting(Payload::requestId).containsOnly(requestId);
    }

    @Test
    void failsTheFutureOfInvalidInput() throws Exception {
        connectToFirstReplica(fixture.createOptions());
        fixture.first.script = request -> request.sendInvalid("owner is -1");
        fixture.first.readScript = (seat, response) -> response.onError(
                io.grpc.Status.INVALID_ARGUMENT.withDescription("seat is -2").asException());

        assertInvalid(client.release(-1, 1), "owner is -1");
        assertInvalid(client.hold(-1, Duration.ofSeconds(Long.MAX_VALUE), 1), "owner is -1");
        assertInvalid(client.getSeat(-2), "seat is -2");
        assertInvalid(client.release(1, new int[65]), "got 65");
        assertInvalid(client.submit(UUID.randomUUID(), SeatCommand.release(1, 1)), "requestId");
    }

    @Test
    void batchesCommandsOfManyThreadsWithinTheInFlightLimit() throws Exception {
        connectToFirstReplica(fixture.createOptions().withMaxInFlight(100));
        List<CompletableFuture<SeatResult>> futures = IntStream.range(0, 5_000)
                .parallel()
                .mapToObj(i -> client.hold(i, TTL, i))
                .toList();

        for (int i = 0; i < futures.size(); i++) {
            assertThat(((Executed) futures.get(i).join()).expiresAt()).contains(Instant.ofEpochMilli(i));
        }
        assertThat(fixture.first.requests).hasSize(5_000);
        assertThat(fixture.first.batchCount).hasValueLessThan(5_000);
    }

    @Test
    void blocksAtTheInFlightLimitUntilInterrupted() throws Exception {
        fixture.first.script = ScriptedReplica.IGNORE;
        connectToFirstReplica(fixture.createOptions().withMaxInFlight(1));
        CompletableFuture<SeatResult> admitted = client.release(1, 1);
        CompletableFuture<SeatResult> blocked = new CompletableFuture<>();
        Thread thread = new Thread(() -> blocked.complete(client.release(2, 2).join()));
        thread.start();
        waitUntil(() -> thread.getState() == Thread.State.TIMED_WAITING);
        thread.interrupt();

        assertThat(blocked.join()).isInstanceOf(Refused.class);
        assertThat(admitted).isNotDone();
    }

    @Test
    void requestTimeoutIncludesTheWaitForCapacity() throws Exception {
        Duration requestTimeout = Duration.ofSeconds(6);
        fixture.first.script = ScriptedReplica.IGNORE;
        connectToFirstReplica(fixture.createOptions().withMaxInFlight(1).withRequestTimeout(requestTimeout));
        CompletableFuture<SeatResult> admitted = client.release(1, 1);
        waitUntil(() -> fixture.first.requests.size() == 1);
        CompletableFuture.delayedExecutor(2_500, TimeUnit.MILLISECONDS)
                .execute(() -> fixture.first.requests.element().sendResult(Status.OK, 0));

        long startNanos = System.nanoTime();
        SeatResult result = client.release(2, 2).join();

        // The second is for a slow machine. A timeout that started after the wait would end at 8.5 s.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(requestTimeout.plusSeconds(1));
        assertThat(result).isNotInstanceOf(Executed.class);
        assertThat(admitted.join()).isInstanceOf(Executed.class);
    }

    @Test
    void failsCommandsAndReadsWithUnauthenticatedIfEveryReplicaRejectsTheToken() {
        fixture.replicas.forEach(replica -> replica.acceptsToken = false);
        client = new SeatClient(fixture.createOptions().withRequestTimeout(Duration.ofSeconds(4)));

        for (CompletableFuture<?> future : List.of(client.release(1, 1), client.getSeat(1))) {
            assertThatThrownBy(future::join)
                    .cause()
                    .isInstanceOf(StatusRuntimeException.class)
                    .hasMessageContainingAll("UNAUTHENTICATED", "wrong token");
        }
    }

    @Test
    void usesTheOnlyReplicaThatAcceptsTheToken() {
        fixture.first.acceptsToken = false;
        fixture.second.acceptsToken = false;
        client = new SeatClient(fixture.createOptions());

        assertThat(client.release(1, 1).join()).isInstanceOf(Executed.class);
        assertThat(client.getSeat(9).join().getSeat()).isEqualTo(9);
    }

    @Test
    void acceptsReadThatTakesLongerThanAttemptTimeoutOnEveryReplica() throws Exception {
        for (ScriptedReplica replica : fixture.replicas) {
            var answer = replica.readScript;
            replica.readScript = (seat, response) ->
                    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> answer.accept(seat, response));
        }
        client = new SeatClient(fixture.createOptions().withAttemptTimeout(Duration.ofMillis(100)));

        assertThat(client.getSeat(9).join().getSeat()).isEqualTo(9);
    }

    @Test
    void readIsOutOfRangeOnlyIfEveryReplicaLacksIt() throws Exception {
        fixture.first.readScript = (seat, response) -> response.onError(io.grpc.Status.UNIMPLEMENTED.asException());
        fixture.second.readScript = (seat, response) -> response.onError(io.grpc.Status.OUT_OF_RANGE.asException());
        client = new SeatClient(fixture.createOptions().withMaxAttempts(2));
        assertThat(client.awaitConnected(TIMEOUT)).isTrue();
        ClientFixture.waitUntil(() -> fixture.replicas.stream().allMatch(replica -> replica.pongCount.get() > 1));
        assertThat(client.getSeat(9).join().getSeat()).isEqualTo(9);

        fixture.third.readScript = fixture.first.readScript;
        assertThatThrownBy(client.getSeat(9)::join).cause().hasMessageStartingWith("OUT_OF_RANGE");

        fixture.third.close();
        assertThatThrownBy(client.getSeat(9)::join).cause().hasMessageStartingWith("UNAVAILABLE");
    }

    @Test
    void readContinuesIfAReplicaLacksItWhileTheLastAttemptIsOpen() throws Exception {
        var hedge = new CompletableFuture<Boolean>();
        fixture.first.readScript = (seat, response) -> {
            var unused = hedge.thenRun(() -> response.onError(io.grpc.Status.UNIMPLEMENTED.asException()));
        };
        fixture.second.readScript = (seat, response) -> {
            hedge.complete(true);
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
                    .execute(() -> response.onError(io.grpc.Status.UNAVAILABLE.asException()));
        };
        fixture.third.readScript = fixture.second.readScript;
        client = new SeatClient(fixture.createOptions().withMaxAttempts(2).withAttemptTimeout(Duration.ofMillis(100)));

        assertThatThrownBy(() -> client.getSeat(9).get(20, TimeUnit.SECONDS))
                .hasCauseInstanceOf(StatusRuntimeException.class);
    }

    @Test
    void receivesSeatMapWhoseTransferTakesLongerThanAttemptTimeout() throws Exception {
        try (var proxy = new ThrottledProxy(fixture.first.getEndpoint().port(), 100_000)) {
            client = new SeatClient(new ClientOptions(List.of(proxy.getEndpoint()))
                    .withRequestTimeout(TIMEOUT)
                    .withAttemptTimeout(Duration.ofMillis(600)));

            assertThat(client.getSeatMap(0, 400_000).join().getSeatCount()).isEqualTo(400_000);
        }
    }

    /** The first replica needs 5.5 or 6.5 s, which is over half of the timeout, or 25 s. */
    @ParameterizedTest
    @CsvSource({"220000, 0", "260000, 0", "1000000, 1"})
    void hedgesASeatMapOnlyIfItsTransferWouldEndTooLate(int seatCount, int expectedHedgeCount) throws Exception {
        try (var proxy = new ThrottledProxy(fixture.first.getEndpoint().port(), 10_000)) {
            var distant = new Endpoint("127.0.0.1", fixture.second.getEndpoint().port(), Duration.ofSeconds(1));
            client = new SeatClient(new ClientOptions(List.of(proxy.getEndpoint(), distant))
                    .withRequestTimeout(Duration.ofSeconds(9))
                    .withSilenceTimeout(TIMEOUT)
                    .withAttemptTimeout(Duration.ofSeconds(4)));
            assertThat(client.awaitConnected(TIMEOUT)).isTrue();

            assertThat(client.getSeatMap(0, seatCount).join().getSeatCount()).isEqualTo(seatCount);
            assertThat(fixture.second.mapRequestCount).hasValue(expectedHedgeCount);
        }
    }

    @Test
    void selectsTheReplicaWithTheShortestRoundTrip() throws Exception {
        Endpoint distant = new Endpoint("127.0.0.1", fixture.first.getEndpoint().port(), Duration.ofMillis(250));
        client = new SeatClient(new ClientOptions(List.of(distant, fixture.second.getEndpoint())));
        assertThat(client.awaitConnected(TIMEOUT)).isTrue();

        assertThat(client.release(1, 1).join()).isInstanceOf(Executed.class);
        assertThat(fixture.first.streamCount).hasValue(1);
        assertThat(fixture.first.requests).isEmpty();
    }

    @Test
    void readsFromTheThirdReplicaWhenTwoFail() throws Exception {
        fixture.first.readScript = (seat, response) -> {};
        fixture.second.readScript = (seat, response) -> response.onError(io.grpc.Status.UNAVAILABLE.asException());
        client = new SeatClient(fixture.createOptions().withAttemptTimeout(SHORT_TIMEOUT));
        assertThat(client.awaitConnected(TIMEOUT)).isTrue();

        assertThat(client.getSeat(9).join().getSeat()).isEqualTo(9);
    }

    @Test
    void hedgesAReadWhenItsReplicaFallsSilent() throws Exception {
        fixture.first.readScript = (seat, response) -> fixture.first.pauseServer();
        connectToFirstReplica(fixture.createOptions().withSilenceTimeout(SHORT_TIMEOUT));
        CompletableFuture<Seat> read = client.getSeat(9);
        waitUntil(() -> !fixture.first.answersPings);
        fixture.second.ready = true;

        assertThat(read).succeedsWithin(TIMEOUT).extracting(Seat::getSeat).isEqualTo(9);
    }

    @Test
    void closeCompletesEveryFuture() throws Exception {
        fixture.first.script = ScriptedReplica.IGNORE;
        fixture.first.readScript = (seat, response) -> {};
        connectToFirstReplica(fixture.createOptions());
        CompletableFuture<SeatResult> command = client.submit(requestId, SeatCommand.release(1, 1));
        CompletableFuture<Seat> read = client.getSeat(1);
        waitUntil(() -> fixture.first.requests.size() == 1);
        client.close();

        assertThat(command.join()).isEqualTo(new Unknown(requestId));
        assertThatThrownBy(read::join).hasCauseInstanceOf(StatusRuntimeException.class);
        assertThatThrownBy(() -> client.release(1, 1).join()).isInstanceOf(IllegalStateException.class);
    }

    private void connectToFirstReplica(ClientOptions options) throws InterruptedException {
        fixture.second.ready = false;
        fixture.third.ready = false;
        client = new SeatClient(options);
        assertThat(client.awaitConnected(TIMEOUT)).isTrue();
    }

    private SeatResult runCommand(SeatCommand command, Status status, long detail) {
        fixture.first.script = answerWith(status, detail);
        return client.submit(requestId, command).join();
    }

    private static void assertInvalid(CompletableFuture<?> future, String expectedMessage) {
        assertThatThrownBy(() -> future.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .hasCauseInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }
}
