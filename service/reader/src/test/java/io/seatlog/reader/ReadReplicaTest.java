package io.seatlog.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.ReadFeedBlocksRequest;
import io.seatlog.api.Seat;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.client.CatalogBatchClient;
import io.seatlog.client.Change;
import io.seatlog.client.ClientCredentials;
import io.seatlog.client.ClientOptions;
import io.seatlog.client.Endpoint;
import io.seatlog.client.FeedQuery;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.RequestIds;
import io.seatlog.client.SeatClient;
import io.seatlog.client.Statuses;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.LogStatus;
import io.seatlog.command.Outcome;
import io.seatlog.config.ReplicaConfig;
import io.seatlog.mapping.RequestMapper;
import io.seatlog.mapping.ResponseMapper;
import io.seatlog.model.RandomCommands;
import io.seatlog.seats.SeatCommands;
import io.seatlog.seats.SeatOperation;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init") // JUnit sets the fields
@Tag("slow")
class ReadReplicaTest {
    private static final int COMMANDS_PER_ROUND = 8;
    private static final long MAX_TTL_MILLIS = 1_500;

    @TempDir
    private static Path directory;

    private static ReaderFixture cluster;
    private static int voterPort;

    private final RandomCommands commands = new RandomCommands(new Random(7), MAX_TTL_MILLIS);

    @BeforeAll
    static void startVoters() throws IOException, InterruptedException {
        cluster = new ReaderFixture(directory);
        voterPort = cluster.config.getReplica("a").httpPort();
    }

    @AfterAll
    static void stopVoters() {
        cluster.close();
    }

    @Test
    void readersAnswerLikeAVoterAfterRandomCommands() throws Exception {
        try (ReadReplica gateway = cluster.startReader("gateway")) {
            submitCommands(gateway, 20);
            // The next two load their backups while commands execute, and the second one has a damaged earlier backup.
            Files.writeString(
                    Files.createDirectories(directory.resolve("damaged")).resolve("reader.backup"), "x");
            try (ReadReplica damaged = cluster.startReader("damaged")) {
                try (ReadReplica first = cluster.startReader("restarted")) {
                    submitCommands(gateway, 20);
                    cluster.awaitStatusCode(first.getHttpPort(), "/health/ready", 200);
                }
                try (ReadReplica restarted = cluster.startReader("restarted")) {
                    submitCommands(gateway, 20);
                    // From this time on, no hold expires between two answers.
                    long quietMillis = System.currentTimeMillis() + 2 * MAX_TTL_MILLIS;
                    List<String> expected = collectAnswers(voterPort, quietMillis);
                    assertThat(expected).anyMatch(answer -> answer.matches("(?s).*\"states\":\"[^\"]*S.*"));
                    assertThat(expected).anyMatch(answer -> answer.contains("\"cartId\""));
                    for (ReadReplica reader : List.of(gateway, damaged, restarted)) {
                        assertThat(collectAnswers(reader.getHttpPort(), quietMillis))
                                .isEqualTo(expected);
                        assertThat(cluster.sendGet(reader.getHttpPort(), "/metrics")
                                        .body())
                                .contains("seatlog_reader_loads_total 1.0");
                    }
                }
            }
        }
    }

    /** Submits each command through the gateway, and expects the same answer from a retry at a voter. */
    private void submitCommands(ReadReplica gateway, int roundCount) throws InterruptedException {
        try (var forwarded = new Submitter(gateway.getGrpcPort());
                var direct = new Submitter(cluster.config.getReplica("a").grpcPort())) {
            for (int round = 0; round < roundCount; round++) {
                List<CatalogCommand> batch = new ArrayList<>();
                List<UUID> requestIds = new ArrayList<>();
                for (int index = 0; index < COMMANDS_PER_ROUND; index++) {
                    batch.add(commands.drawCommand(System.currentTimeMillis()));
                    requestIds.add(RequestIds.createRequestId());
                }
                List<CatalogResponse> responses = forwarded.executeBatch(batch, requestIds);
                assertThat(direct.executeBatch(batch, requestIds)).isEqualTo(responses);
                for (int index = 0; index < batch.size(); index++) {
                    commands.recordResult(batch.get(index), ResponseMapper.toResult(responses.get(index)));
                }
            }
        }
    }

    private static final class Submitter implements AutoCloseable {
        private final Map<Long, CatalogResponse> responses = new ConcurrentHashMap<>();
        private final Semaphore answers = new Semaphore(0);
        private final CatalogBatchClient client;

        Submitter(int grpcPort) {
            ClientOptions options = ReaderFixture.createClientOptions(grpcPort).withMaxAttempts(100);
            client = new CatalogBatchClient(options, (tag, response, _) -> {
                responses.put(tag, response);
                answers.release();
            });
        }

        List<CatalogResponse> executeBatch(List<CatalogCommand> batch, List<UUID> requestIds)
                throws InterruptedException {
            for (int index = 0; index < batch.size(); index++) {
                UUID id = requestIds.get(index);
                client.submit(
                        index,
                        id.getMostSignificantBits(),
                        id.getLeastSignificantBits(),
                        RequestMapper.toRequest(batch.get(index)));
            }
            client.flush();
            answers.acquire(batch.size());
            assertThat(responses.values()).allMatch(response -> Statuses.isExecuted(response.getStatus()));
            return LongStream.range(0, batch.size())
                    .mapToObj(tag -> Objects.requireNonNull(responses.get(tag)))
                    .toList();
        }

        @Override
        public void close() {
            client.close();
        }
    }

    /** Returns every stale read without its age, from a state of at least the time {@code minMillis}. */
    private static List<String> collectAnswers(int port, long minMillis) throws IOException, InterruptedException {
        awaitStateTime(port, minMillis);
        List<String> paths = new ArrayList<>();
        for (int id = 1; id <= 30; id++) {
            paths.add("/v1/events/" + id);
            paths.add("/v1/owners/" + id + "/carts");
            for (int section = 0; section < 4; section++) {
                paths.add("/v1/events/" + id + "/sections/" + section);
            }
        }
        List<String> answers = new ArrayList<>();
        for (String path : paths) {
            HttpResponse<String> response = cluster.sendGet(port, path + "?maxStalenessMs=60000");
            answers.add(
                    path + " " + response.statusCode() + " " + response.body().replaceFirst("\"asOfMs\".*", ""));
        }
        return answers;
    }

    private static String awaitStateTime(int port, long minMillis) throws IOException, InterruptedException {
        return cluster.awaitSeatMap(port, "/v1/seat-map", minMillis);
    }

    @Test
    void numberedSeatsAreForwardedAndMapped() throws Exception {
        try (ReadReplica reader = cluster.startReader("seats", cluster.config, false, null)) {
            int port = reader.getHttpPort();
            cluster.awaitStatusCode(port, "/v1/seats/0", 200);
            String hold = formatHold(RequestIds.createRequestId(), 5);
            String answer = cluster.sendPost(port, "/v1/commands", hold).body();
            assertThat(answer).contains("\"OK\"", "expiresAtMs");
            assertThat(cluster.sendPost(voterPort, "/v1/commands", hold).body()).isEqualTo(answer);
            assertThat(cluster.sendPost(port, "/v1/commands", hold.replace("[5]", "[6]"))
                            .body())
                    .contains("REQUEST_ID_CONFLICT");
            assertThat(cluster.sendPost(port, "/v1/commands", formatHold(RequestIds.createRequestId(), 5))
                            .body())
                    .contains("SEAT_UNAVAILABLE", "\"failedSeat\":5");
            assertThat(cluster.sendGet(port, "/v1/seats/5").body())
                    .contains("HELD")
                    .isEqualTo(cluster.sendGet(voterPort, "/v1/seats/5").body());

            try (var client = new SeatClient(ReaderFixture.createClientOptions(reader.getGrpcPort()))) {
                List<Integer> seats = IntStream.range(0, SeatClient.MAX_SEATS_PER_READ)
                        .map(index -> index * 5 % 11)
                        .boxed()
                        .toList();
                List<Seat> results = client.getSeats(seats).join();
                assertThat(results).map(Seat::getSeat).isEqualTo(seats);
                assertThat(results).allMatch(seat -> seat.getOwner() == (seat.getSeat() == 5 ? 9 : 0));
                assertThatThrownBy(client.getSeats(List.of())::join).hasMessageContaining("expected 1 to 1024");
                assertThatThrownBy(client.getSeats(List.of(1, 1000))::join).hasMessageContaining("1000");
            }

            UUID current = RequestIds.createRequestId();
            var future =
                    new UUID(current.getMostSignificantBits() + (3_600_000L << 16), current.getLeastSignificantBits());
            HttpResponse<String> rejection = cluster.sendPost(port, "/v1/commands", formatHold(future, 7));
            assertThat(rejection.statusCode()).isEqualTo(400);
            assertThat(rejection.body()).contains("after the cluster's time");

            long nowMillis = System.currentTimeMillis() + 1_000;
            assertThat(awaitStateTime(port, nowMillis))
                    .startsWith("\0\4")
                    .isEqualTo(awaitStateTime(voterPort, nowMillis));

            HttpResponse<String> changes = cluster.sendGet(port, "/v1/changes?from=oldest");
            assertThat(changes.statusCode()).isEqualTo(501);
            assertThat(changes.body()).contains("127.0.0.1:" + voterPort);
        }
    }

    @Test
    void expiredCursorCausesAReloadThatIsRefusedUntilItsHorizon() throws Exception {
        try (var proxy = new VoterProxy(cluster.config.getReplica("a"));
                ReadReplica reader = cluster.startReader("expired", proxy)) {
            int port = reader.getHttpPort();
            String path = "/v1/owners/1/carts?maxStalenessMs=600000";
            cluster.awaitStatusCode(port, path, 200);
            long horizonMillis = System.currentTimeMillis() + 2_000;
            proxy.minHorizonMicros = horizonMillis * 1000;
            Files.move(directory.resolve("expired"), directory.resolve("lost"));
            proxy.feedFailure.set(Status.OUT_OF_RANGE);
            assertThat(cluster.awaitStatusCode(port, path, 503).body()).contains("loading");
            assertThat(cluster.awaitStatusCode(port, path, 200)
                            .headers()
                            .firstValueAsLong("seatlog-as-of-ms")
                            .orElseThrow())
                    .isGreaterThanOrEqualTo(horizonMillis);
            assertThat(cluster.sendGet(port, "/metrics").body()).contains("seatlog_reader_loads_total 2.0");
        }
    }

    @Test
    void stoppingReaderAnswersItsAdmittedCommands() throws Exception {
        var clock = new ReaderClock(1, System::currentTimeMillis, System::nanoTime);
        var voters = new Voters(1, cluster.config.replicas(), cluster.config.getMaxFailures());
        var log = new ForwardingLog(voters, () -> ClientCredentials.PLAINTEXT, clock);
        List<Outcome> outcomes = new CopyOnWriteArrayList<>();
        Runnable submitHold = () -> {
            var payload = new ByteWriter(16);
            SeatCommands.writePayload(payload, SeatOperation.HOLD, 9, 1_000);
            UUID id = RequestIds.createRequestId();
            var batch = new BatchBuilder();
            batch.addCommand(id.getMostSignificantBits(), id.getLeastSignificantBits(), new long[] {800}, 1, payload);
            log.submit(batch.build(), results -> outcomes.add(results.getOutcome(0)));
        };
        for (int attempt = 0; attempt < 100 && !outcomes.contains(Outcome.EXECUTED); attempt++) {
            submitHold.run();
            while (outcomes.size() <= attempt) {
                Thread.sleep(10);
            }
        }
        outcomes.clear();

        submitHold.run();
        log.close();
        submitHold.run();

        assertThat(outcomes).containsExactly(Outcome.EXECUTED, Outcome.NO_QUORUM);
        assertThat(log.getStatus().state()).isEqualTo(LogStatus.State.STOPPING);
    }

    @Test
    void readerWaitsForABusyNearVoterInsteadOfLoadingFromADistantOne() throws Exception {
        try (var near = new VoterProxy(cluster.config.getReplica("a"));
                var distant = new VoterProxy(cluster.config.getReplica("b"))) {
            near.isBusy = true;
            distant.roundTrip = Duration.ofSeconds(1);
            try (ReadReplica reader = cluster.startReader("waiting", near, distant)) {
                // The backoff before the eighth attempt takes longer than the distant voter's first answer.
                cluster.awaitResponse(reader.getHttpPort(), "/health/ready", _ -> near.downloadCount.get() >= 8);
                near.isBusy = false;
                cluster.awaitLoadCount(reader, 1);

                assertThat(distant.downloadCount).hasValue(0);
            }
        }
    }

    @Test
    void readerLeavesADistantVoterOnceANearOneServes() throws Exception {
        try (var near = new VoterProxy(cluster.config.getReplica("a"));
                var distant = new VoterProxy(cluster.config.getReplica("b"));
                var stopping = new VoterProxy(cluster.config.getReplica("c"))) {
            near.state = "STARTING";
            stopping.state = "STOPPING";
            distant.roundTrip = Duration.ofMillis(400);
            try (ReadReplica reader = cluster.startReader("returning", near, distant, stopping)) {
                int port = reader.getHttpPort();
                cluster.awaitStatusCode(port, "/health/ready", 200);
                cluster.sellSeat(cluster.config.getReplica("a").httpPort(), 700);
                cluster.awaitSale(port, 700);
                assertThat(distant.streamRequests).isNotEmpty().allMatch(ReadFeedBlocksRequest::getCompress);

                near.state = "SERVING";
                cluster.awaitResponse(port, "/health/ready", _ -> !near.streamRequests.isEmpty());
                cluster.sellSeat(cluster.config.getReplica("a").httpPort(), 701);
                cluster.awaitSale(port, 701);
                cluster.awaitLoadCount(reader, 1);
            }
        }
    }

    @Test
    void dataDirectoryOfAVoterIsRefused() {
        assertThatThrownBy(() -> cluster.startReader(cluster.config.clusterId() + "-a"))
                .hasMessageContaining("a voter's data directory");
    }

    private static String formatHold(UUID requestId, int seat) {
        return "{\"requestId\":\"%s\",\"operation\":\"hold\",\"seats\":[%d],\"owner\":9,\"ttlMs\":600000}"
                .formatted(requestId, seat);
    }

    @Test
    void readerWithoutAQuorumRefusesReadsAndRecovers() throws Exception {
        String path = "/v1/owners/1/carts";
        try (ReadReplica loaded = cluster.startReader("loaded")) {
            int port = loaded.getHttpPort();
            cluster.awaitStatusCode(port, "/health/ready", 200);
            cluster.stopVoter("b");
            cluster.stopVoter("c");
            try (ReadReplica empty = cluster.startReader("empty")) {
                cluster.awaitStatusCode(port, "/health/ready", 503);
                for (String refusedPath : List.of(path, "/v1/events/999", "/v1/seat-map")) {
                    assertThat(cluster.sendGet(port, refusedPath).body()).contains("ms old; expected at most 2000");
                    assertThat(cluster.sendGet(empty.getHttpPort(), refusedPath).body())
                            .contains("loading");
                }
                HttpResponse<String> old = cluster.sendGet(port, path + "?maxStalenessMs=600000");
                assertThat(old.headers()
                                .firstValueAsLong("seatlog-staleness-ms")
                                .orElseThrow())
                        .isGreaterThan(ReaderFixture.MAX_STALENESS.toMillis());
                assertThat(cluster.sendPost(port, "/v1/commands", formatHold(RequestIds.createRequestId(), 900))
                                .body())
                        .containsAnyOf("NO_QUORUM", "OUTCOME_UNKNOWN");

                cluster.startVoter("b");
                cluster.startVoter("c");
                cluster.awaitStatusCode(port, path, 200);
                cluster.awaitStatusCode(empty.getHttpPort(), path, 200);
            }
        }
    }

    @Test
    void readerOfAReaderServesTheFeedAndOutlivesIt() throws Exception {
        cluster.sellSeat(voterPort, 100);
        ReadReplica upstream = cluster.startReader("upstream");
        cluster.awaitSale(upstream.getHttpPort(), 100);
        var address = new Endpoint(ReplicaConfig.DEFAULT_HOST, upstream.getGrpcPort());
        try (ReadReplica downstream = cluster.startReader("downstream", cluster.config, true, address)) {
            int port = downstream.getHttpPort();
            String listed =
                    "\"name\":\"downstream\",\"address\":\"127.0.0.1:%d\",\"state\":\"SERVING\",\"stalenessMs\":\\d+,\"source\":\"127.0.0.1:%d\""
                            .formatted(port, address.port());
            cluster.awaitResponse(
                    voterPort,
                    "/v1/readers",
                    response -> Pattern.compile(listed).matcher(response.body()).find());
            cluster.sellSeat(port, 101);
            cluster.awaitSale(port, 101);

            // It has copied the first sale from a voter's disk, and got the second from the other reader.
            List<Change> changes = new ArrayList<>();
            FeedQuery query = FeedQuery.startAtOldest().withSeats(List.of(100, 101));
            try (var feed = new FeedSubscription(ReaderFixture.createClientOptions(downstream.getGrpcPort()), query)) {
                while (changes.size() < 4) {
                    changes.addAll(feed.pollChanges(Duration.ofSeconds(60))
                            .orElseThrow()
                            .listChanges());
                }
            }
            assertThat(changes)
                    .map(change -> change.command().operation().name())
                    .containsExactly("HOLD", "PURCHASE", "HOLD", "PURCHASE");
            String ownership = "/v1/ownership?seat=100&time=" + System.currentTimeMillis();
            assertThat(cluster.awaitStatusCode(port, ownership, 200).body())
                    .contains("SOLD")
                    .isEqualTo(
                            cluster.awaitStatusCode(voterPort, ownership, 200).body());

            upstream.close();
            cluster.sellSeat(voterPort, 102);
            cluster.awaitSale(port, 102);
            cluster.awaitLoadCount(downstream, 1);
        } finally {
            upstream.close();
        }
    }
}
