package io.seatlog.cli;

import static io.seatlog.cli.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.seatlog.api.SeatState;
import io.seatlog.client.Change;
import io.seatlog.client.Changes;
import io.seatlog.client.CursorExpiredException;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.SeatCommand;
import io.seatlog.client.SeatMap;
import io.seatlog.client.SeatResult;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The seat map and the change feed, from the client library, HTTP and the command line to real replicas. */
@Timeout(180)
@Tag("slow")
class ReadSideTest {
    private static final Duration TTL = Duration.ofHours(1);

    @TempDir
    Path directory;

    private static HttpResponse<byte[]> sendGet(InProcessCluster cluster, String path) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                    HttpRequest.newBuilder(cluster.createUri(path)).build(), HttpResponse.BodyHandlers.ofByteArray());
        }
    }

    @Test
    void servesTheSeatMapAndTheFeedToEveryKindOfClient() throws Exception {
        try (var cluster = new InProcessCluster(directory, 3_000_000, 1, "sydney")) {
            String cursor = cluster.waitForCurrentSeatMap(0).getCursor();
            cluster.client.hold(42, TTL, 1, 2, 2_999_999).join();
            cluster.client.purchase(42, 2).join();
            cluster.client.hold(7, TTL, 3, 2).join();
            cluster.client.getSeat(1).join();
            cluster.client.hold(8, Duration.ofMillis(1), 4).join();

            SeatMap seatMap = cluster.waitForCurrentSeatMap(0);
            assertThat(IntStream.of(0, 1, 2, 4, 2_999_999).mapToObj(seatMap::getState))
                    .containsExactly(SeatState.FREE, SeatState.HELD, SeatState.SOLD, SeatState.FREE, SeatState.HELD);
            assertThat(seatMap.countSeats(SeatState.FREE)).isEqualTo(2_999_997);

            HttpResponse<byte[]> response = sendGet(cluster, "/v1/seat-map");
            assertThat(response.body())
                    .isEqualTo(seatMap.getPacked().getStates().toByteArray());
            assertThat(response.headers().firstValue("Seatlog-Staleness-Ms")).isPresent();
            assertThat(sendGet(cluster, "/v1/seat-map?firstSeat=1&seatCount=2").body())
                    .containsExactly(0b1001);
            for (var invalid : Map.of(
                            "seatCount=0", "seatCount is 0; expected 1 to 3000000",
                            "firstSeat=x", "firstSeat is \\\"x\\\"",
                            "first=1", "parameter is \\\"first\\\"")
                    .entrySet()) {
                response = sendGet(cluster, "/v1/seat-map?" + invalid.getKey());
                assertThat(response.statusCode()).isEqualTo(400);
                assertThat(response.body()).asString(StandardCharsets.UTF_8).contains(invalid.getValue());
            }

            assertThat(CliResult.runCommand("map", "--config", directory, "--seat-count", 6)
                            .output())
                    .contains("0 .h#...\n", "seats 0 to 5: 4 free (.), 1 held (h), 1 sold (#)");
            assertThat(CliResult.runCommand("map", "--config", directory, "--json")
                            .parseJson()
                            .path("held")
                            .asInt())
                    .isEqualTo(2);
            checkWatchCommand(cursor);
            checkChangesOverHttp(cluster);
            assertThat(CliResult.runCommand("owner", 2, "--config", directory).output())
                    .matches("SOLD at \\S+, owner 42; purchase at \\S+, request \\S+\n");
            assertThat(CliResult.runCommand("owner", 2, "--time", "2020-01-01T00:00Z", "--json", "--config", directory)
                            .parseJson())
                    .hasToString("{\"state\":\"FREE\",\"atMs\":1577836800000}");
            assertThat(readJson(cluster, "/v1/ownership?seat=1&time=" + System.currentTimeMillis())
                            .path("owner")
                            .asInt())
                    .isEqualTo(42);
            assertThat(readJson(cluster, "/v1/ownership?seat=3000000")
                            .path("error")
                            .asString())
                    .startsWith("seat is 3000000; expected 0 to 2999999");
        }
    }

    private void checkWatchCommand(String cursor) {
        CliResult text = CliResult.runCommand("watch", "--config", directory, "--cursor", cursor, "--duration", "1s");
        assertThat(text.output())
                .containsSubsequence(
                        "hold [1, 2, 2999999], owner 42: OK, until ",
                        "purchase [2], owner 42: OK\n",
                        "hold [3, 2], owner 7: SEAT_UNAVAILABLE, seat 2\n",
                        "cursor ");
        List<JsonNode> lines = CliResult.runCommand(
                        "watch", "--config", directory, "--cursor", cursor, "--duration", "1s", "--json")
                .output()
                .lines()
                .map(JsonMapper.shared()::readTree)
                .toList();
        assertThat(lines.stream()
                        .filter(line -> line.has("owner"))
                        .map(line -> line.path("owner").asInt()))
                .containsExactly(42, 42, 7, 8);
        assertThat(lines.getLast().has("cursor")).isTrue();

        CliResult invalid = CliResult.runCommand("watch", "--config", directory, "--cursor", "abc");
        assertThat(invalid.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
        assertThat(invalid.errors()).contains("cursor is \"abc\"");
    }

    @Test
    void exportedBackupAndTheFeedAfterItsCursorHaveEveryOwner() throws Exception {
        try (var cluster = new InProcessCluster(directory, 100_000, 1, "sydney")) {
            cluster.client.hold(Long.MAX_VALUE, TTL, 0, 99_999).join();
            cluster.client.purchase(Long.MAX_VALUE, 99_999).join();
            cluster.client.hold(8, Duration.ofMillis(1), 4).join();
            long expiresAtMs = cluster.client.getSeat(0).join().getExpiresAtMs();
            Path file = directory.resolve("tour.backup");
            String cursor = CliResult.runCommand("backup", file, "--config", directory, "--json")
                    .parseJson()
                    .path("cursor")
                    .asString();
            SeatResult laterResult =
                    cluster.client.refund(Long.MAX_VALUE, 99_999).join();

            assertThat(CliResult.runCommand("export-backup", file).output().lines())
                    .containsExactly(
                            "seat,state,owner,expires_at_ms",
                            "0,HELD,9223372036854775807," + expiresAtMs,
                            "99999,SOLD,9223372036854775807,");
            try (var feed = new FeedSubscription(cluster.createClientOptions(), cursor)) {
                List<Change> changes = List.of();
                while (changes.isEmpty()) {
                    changes = feed.pollChanges(TIMEOUT).orElseThrow().listChanges();
                }
                assertThat(changes.stream().<SeatResult>map(Change::result)).containsExactly(laterResult);
            }
        }
    }

    @Test
    void subscriberThatStopsReadingDelaysNoCommandAndMissesOnlyFailedOnes() throws Exception {
        try (var cluster = new InProcessCluster(directory, 3_000_000, 1, "sydney");
                var subscription = new FeedSubscription(cluster.createClientOptions())) {
            String cursor = subscription.pollChanges(TIMEOUT).orElseThrow().cursor();
            // 30 MB of feed exceed the flow control window, the send buffer and the retention together.
            int[] seats = IntStream.range(2_999_000, 2_999_064).toArray();
            List<SeatResult> expectedResults = new ArrayList<>();
            for (int round = 0; round < 100; round++) {
                assertThat(IntStream.range(0, 1000)
                                .mapToObj(_ -> cluster.client.release(1, seats))
                                .toList())
                        .allMatch(result -> result.join() instanceof SeatResult.Executed);
                expectedResults.add(cluster.client.hold(1, TTL, round).join());
            }
            List<SeatResult> results = new ArrayList<>();
            boolean omitsFailedCommands = false;
            while (results.size() < expectedResults.size()) {
                Changes changes = subscription.pollChanges(TIMEOUT).orElseThrow();
                omitsFailedCommands |= changes.omitsFailedCommands();
                changes.listChanges().stream()
                        .map(Change::result)
                        .filter(SeatResult.Executed::isSuccessful)
                        .forEach(results::add);
            }
            assertThat(results).containsExactlyElementsOf(expectedResults);
            assertThat(omitsFailedCommands).isTrue();
            assertThat(sendGet(cluster, "/v1/changes?failed=all&cursor=" + cursor)
                            .statusCode())
                    .isEqualTo(410);
        }
    }

    @Test
    void consumerIsToldOfChangesThatNoReplicaHas() throws Exception {
        try (var cluster = new InProcessCluster(directory, 10, 1, "sydney")) {
            String cursor = cluster.waitForCurrentSeatMap(0).getCursor();
            cluster.client.hold(1, TTL, 0).join();
            while (!new String(sendGet(cluster, "/metrics").body(), StandardCharsets.UTF_8)
                    .contains("\nseatlog_snapshots_saved_total 1")) {
                Thread.sleep(100);
            }
            // An earlier release leaves the same files.
            cluster.stopReplica(0);
            MoreFiles.deleteRecursively(directory.resolve("sydney/feed"));
            cluster.startReplica(0);
            SeatResult laterResult = cluster.client.hold(2, TTL, 1).join();

            try (var subscription = new FeedSubscription(cluster.createClientOptions(), cursor)) {
                assertThatThrownBy(() -> subscription.pollChanges(TIMEOUT))
                        .isInstanceOf(CursorExpiredException.class)
                        .hasMessageContaining("has expired");
            }
            CliResult result = CliResult.runCommand("watch", "--config", directory, "--cursor", cursor);
            assertThat(result.exitCode()).isEqualTo(ExitCode.CURSOR_EXPIRED);
            assertThat(result.errors()).contains(cursor + " has expired");
            assertThat(sendGet(cluster, "/v1/changes?cursor=" + cursor).statusCode())
                    .isEqualTo(410);
            assertThat(sendGet(cluster, "/metrics").body())
                    .asString(StandardCharsets.UTF_8)
                    .containsPattern("\nseatlog_feed_expired_cursors_total [1-9]")
                    .containsPattern("\nseatlog_feed_retained_seconds \\d{1,3}\\.");
            assertThat(CliResult.runCommand(
                                    "watch", "--config", directory, "--from", "oldest", "--duration", "2s", "--json")
                            .output())
                    .containsOnlyOnce("requestId")
                    .contains(laterResult.requestId().toString());
        }
    }

    private static JsonNode readJson(InProcessCluster cluster, String path) throws Exception {
        return JsonMapper.shared().readTree(sendGet(cluster, path).body());
    }

    private static List<Integer> listOwners(JsonNode page) {
        return page.path("changes")
                .valueStream()
                .map(change -> change.path("owner").asInt())
                .toList();
    }

    private static void checkChangesOverHttp(InProcessCluster cluster) throws Exception {
        assertThat(listOwners(readJson(cluster, "/v1/changes?from=oldest"))).containsExactly(42, 42, 8);
        assertThat(listOwners(readJson(cluster, "/v1/changes?from=2020-01-01T00:00:00+01:00&failed=recent&seat=3,4")))
                .containsExactly(7, 8);
        JsonNode firstPage = readJson(cluster, "/v1/changes?from=0&limit=1");
        assertThat(firstPage.path("changes").path(0).path("operation").asString())
                .isEqualTo("hold");
        assertThat(firstPage.path("hasMore").asBoolean()).isTrue();
        JsonNode lastPage = readJson(
                cluster, "/v1/changes?cursor=" + firstPage.path("cursor").asString());
        assertThat(listOwners(lastPage)).containsExactly(42, 8);
        assertThat(lastPage.path("hasMore").asBoolean()).isFalse();

        var _ = cluster.client.hold(9, TTL, 9);
        assertThat(listOwners(readJson(
                        cluster,
                        "/v1/changes?waitMs=20000&cursor="
                                + lastPage.path("cursor").asString())))
                .containsExactly(9);
        for (var invalid : Map.of(
                        "from=yesterday", "from is \"yesterday\"",
                        "cursor=", "cursor is empty",
                        "seat=-1", "seat is \"-1\"",
                        "event=7&seat=1", "section is missing")
                .entrySet()) {
            assertThat(readJson(cluster, "/v1/changes?" + invalid.getKey())
                            .path("error")
                            .asString())
                    .contains(invalid.getValue());
        }
    }

    @Test
    void refusesTheSubscriberBeyondTheLimitUntilOneLeaves() throws Exception {
        List<FeedSubscription> subscriptions = new ArrayList<>();
        try (var cluster = new InProcessCluster(directory, 10, 1, "sydney")) {
            for (int index = 0; index < 64; index++) {
                subscriptions.add(
                        new FeedSubscription(cluster.createClientOptions().withAttemptTimeout(TIMEOUT)));
                assertThat(subscriptions.getLast().pollChanges(TIMEOUT)).isPresent();
            }
            subscriptions.add(new FeedSubscription(cluster.createClientOptions()));
            while (!subscriptions.getLast().getLastFailure().contains("limit of 64 subscribers")) {
                assertThat(subscriptions.getLast().pollChanges(Duration.ofMillis(50)))
                        .isEmpty();
            }
            assertThat(sendGet(cluster, "/metrics").body())
                    .asString(StandardCharsets.UTF_8)
                    .contains("\nseatlog_feed_subscribers 64.0");
            subscriptions.removeFirst().close();
            assertThat(subscriptions.getLast().pollChanges(TIMEOUT)).isPresent();
        } finally {
            subscriptions.forEach(FeedSubscription::close);
        }
    }

    @Test
    void feedHasEveryResultOnceAndInSeatOrderAcrossFailovers() throws Exception {
        try (var cluster = new InProcessCluster(directory, 20, 16, "sydney", "tokyo", "frankfurt");
                var subscription = new FeedSubscription(cluster.createClientOptions())) {
            assertThat(subscription.pollChanges(TIMEOUT)).isPresent();
            var random = new Random(1);
            List<CompletableFuture<SeatResult>> results = new ArrayList<>();
            List<Change> changes = new ArrayList<>();
            for (int round = 0; round < 60; round++) {
                for (int index = 0; index < 50; index++) {
                    int seat = random.nextInt(19);
                    long owner = 1L + random.nextInt(2);
                    results.add(cluster.client.submit(
                            random.nextBoolean()
                                    ? SeatCommand.hold(owner, TTL, seat, seat + 1)
                                    : SeatCommand.release(owner, seat)));
                }
                if (round == 20) {
                    cluster.stopReplica(0);
                    cluster.startReplica(0);
                } else if (round == 40) {
                    cluster.stopReplica(1);
                }
                changes.addAll(subscription.pollChanges(TIMEOUT).orElseThrow().listChanges());
            }
            while (changes.size() < results.size()) {
                changes.addAll(subscription.pollChanges(TIMEOUT).orElseThrow().listChanges());
            }

            assertThat(changes.stream().<SeatResult>map(Change::result))
                    .containsExactlyInAnyOrderElementsOf(
                            results.stream().map(CompletableFuture::join).toList());
            assertResultsFollowFromOrder(changes);
        }
    }

    private static void assertResultsFollowFromOrder(List<Change> changes) {
        Map<Integer, Long> ownersBySeat = new HashMap<>();
        for (Change change : changes) {
            SeatCommand command = change.command();
            boolean isHold = !command.ttl().isZero();
            boolean shouldSucceed = command.seats().stream()
                    .allMatch(seat -> ownersBySeat.getOrDefault(seat, 0L) == (isHold ? 0 : command.owner()));
            assertThat(change.result().isSuccessful()).as("%s", change).isEqualTo(shouldSucceed);
            if (shouldSucceed) {
                command.seats().forEach(seat -> ownersBySeat.put(seat, isHold ? command.owner() : 0));
            }
        }
    }
}
