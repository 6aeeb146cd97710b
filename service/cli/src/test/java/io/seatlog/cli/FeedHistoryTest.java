package io.seatlog.cli;

import static io.seatlog.cli.InProcessCluster.TIMEOUT;
import static io.seatlog.cli.TestDeployment.requireSuccess;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.CartChange;
import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.SectionLayout;
import io.seatlog.client.CatalogClient;
import io.seatlog.client.Changes;
import io.seatlog.client.ExpiredHold;
import io.seatlog.client.FeedQuery;
import io.seatlog.client.FeedSubscription;
import io.seatlog.client.SeatResult;
import io.seatlog.config.ClusterConfig;
import io.seatlog.config.ConfigFile;
import io.seatlog.server.SeatServer;
import io.seatlog.server.backup.BackupFile;
import io.seatlog.server.feed.FeedBackups;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What users do with the history of a real replica. */
@Timeout(120)
@Tag("slow")
class FeedHistoryTest {
    private static final Duration LONG_TTL = Duration.ofHours(1);
    private static final Duration SHORT_TTL = Duration.ofMillis(1500);
    private static final SectionLayout SECTION = SectionLayout.newBuilder()
            .setKind(SectionLayout.Kind.SEATED)
            .setCapacity(10)
            .build();
    private static final CartItem TWO_SEATS =
            CartItem.newBuilder().setEvent(7).setCount(2).build();

    @TempDir
    Path directory;

    private static void purchaseCart(CatalogClient catalog, long cartId) {
        var purchase = CatalogRequest.ChangeCart.newBuilder()
                .setCartId(cartId)
                .setOwner(42)
                .addEvents(7);
        catalog.submit(CatalogRequest.newBuilder().setPurchase(purchase).build())
                .join();
    }

    private static JsonNode readJson(URI uri) throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            return JsonMapper.shared()
                    .readTree(http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                            .body());
        }
    }

    /** Reads from the oldest change. A page can end early on a slow machine. */
    private static List<JsonNode> readPages(InProcessCluster cluster, String parameters) throws Exception {
        List<JsonNode> changes = new ArrayList<>();
        for (String start = "from=oldest"; ; ) {
            JsonNode page = readJson(cluster.createUri("/v1/changes?" + start + "&" + parameters));
            page.path("changes").forEach(changes::add);
            if (!page.path("hasMore").asBoolean()) {
                return changes;
            }
            start = "cursor=" + page.path("cursor").asString();
        }
    }

    /** Returns a time after every command so far, and before every later one. */
    private static long separateCommands(InProcessCluster cluster) throws Exception {
        long timeMillis = cluster.waitForCurrentSeatMap(0).getAsOf().toEpochMilli();
        cluster.waitForCurrentSeatMap(0);
        return timeMillis;
    }

    @Test
    void backupAndArchiveRestoreTheStateBeforeAMistake() throws Exception {
        Path backup = directory.resolve("tour.backup");
        Path archive = directory.resolve("archive");
        Path advanced = directory.resolve("advanced.backup");
        SeatResult purchase;
        long timeMillis;
        long archiveEndMillis;
        try (var cluster = new InProcessCluster(directory, 10, 1, "sydney");
                var catalog = new CatalogClient(cluster.createClientOptions().withRequestTimeout(TIMEOUT))) {
            cluster.client.hold(42, LONG_TTL, 1).join();
            catalog.createEvent(7, SECTION).join();
            requireSuccess(CliResult.runCommand("backup", backup, "--config", directory));
            requireSuccess(CliResult.runCommand("backup-feed", archive, "--config", directory));
            purchase = cluster.client.purchase(42, 1).join();
            catalog.holdCart(9, 42, LONG_TTL, TWO_SEATS).join();
            purchaseCart(catalog, 9);
            timeMillis = separateCommands(cluster);
            cluster.client.refund(42, 1).join();
            catalog.cancelEvent(7, 0).join();

            assertThat(CliResult.runCommand("advance-backup", backup, advanced, "--feed", archive, "--time", timeMillis)
                            .errors())
                    .contains("lacks the changes after");
            long endMillis = separateCommands(cluster);
            CliResult archived = CliResult.runCommand("backup-feed", archive, "--config", directory, "--json");
            requireSuccess(archived);
            archiveEndMillis = archived.parseJson().at("/ranges/0/throughMs").asLong();
            assertThat(archiveEndMillis).isGreaterThanOrEqualTo(endMillis);
            assertThat(readPages(cluster, "event=7&section=0&seat=1").get(1).toString())
                    .contains(
                            "\"operation\":\"purchase\",\"cartId\":9,\"owner\":42",
                            "\"items\":[{\"event\":7,\"section\":0,\"firstSeat\":0,\"count\":2}]",
                            "\"timeMs\":");
        }

        // The end that backup-feed prints is valid.
        requireSuccess(CliResult.runCommand(
                "advance-backup",
                backup,
                directory.resolve("end.backup"),
                "--feed",
                archive,
                "--time",
                archiveEndMillis));
        assertThat(CliResult.runCommand("advance-backup", backup, advanced, "--feed", archive, "--time", 1000)
                        .errors())
                .contains("has commands until");
        requireSuccess(
                CliResult.runCommand("advance-backup", backup, advanced, "--feed", archive, "--time", timeMillis));
        checkRestoredCluster(advanced, purchase);
    }

    @Test
    void advancedBackupHasTheCapacityOfItsTime() throws Exception {
        Path backup = directory.resolve("tour.backup");
        Path archive = directory.resolve("archive");
        long timeMillis;
        try (var cluster = new InProcessCluster(directory, 10, 1, "sydney")) {
            requireSuccess(CliResult.runCommand("backup", backup, "--config", directory));
            timeMillis = separateCommands(cluster);
            requireSuccess(
                    CliResult.runCommand("capacity", "seat_count=50", "catalog_seats=10000001", "--config", directory));
            requireSuccess(CliResult.runCommand("backup-feed", archive, "--config", directory));
        }
        Path earlier = directory.resolve("earlier.backup");
        FeedBackups.advanceBackup(backup, archive, Instant.ofEpochMilli(timeMillis), earlier);
        assertThat(BackupFile.verifyFile(earlier).header().getSeatCount()).isEqualTo(10);

        for (Path feed : List.of(archive, directory.resolve("sydney/feed"))) {
            Path latest = directory.resolve(feed.getFileName() + ".backup");
            FeedBackups.advanceBackup(backup, feed, null, latest);
            assertThat(BackupFile.verifyFile(latest).header().getSeatCount()).isEqualTo(50);
            assertThat(BackupFile.verifyFile(latest).header().getCatalogSeats()).isEqualTo(10_000_001);
            requireSuccess(CliResult.runCommand("export-backup", latest));
        }
    }

    private void checkRestoredCluster(Path backup, SeatResult purchase) throws Exception {
        ClusterConfig config = BackupFile.verifyFile(backup)
                .applyTo(ClusterConfig.create(
                        ConfigFile.loadConfig(directory.resolve("cluster.toml")).replicas()));
        Path configFile = directory.resolve("restored.toml");
        ConfigFile.saveConfig(config, configFile);
        SeatServer.restoreDataDirectory(config, "sydney", directory.resolve("restored"), backup);
        try (var _ = SeatServer.start(config, "sydney", directory.resolve("restored"))) {
            // The retry of a request from the feed gets its first result.
            assertThat(CliResult.runCommand(
                                    "purchase",
                                    1,
                                    "--owner",
                                    42,
                                    "--request-id",
                                    purchase.requestId(),
                                    "--config",
                                    configFile,
                                    "--timeout",
                                    "60s")
                            .output())
                    .startsWith("OK");
            assertThat(CliResult.runCommand("get", 1, "--config", configFile).output())
                    .contains("SOLD");
            assertThat(CliResult.runCommand("owner", 1, "--config", configFile, "--timeout", "60s")
                            .exitCode())
                    .isEqualTo(ExitCode.CURSOR_EXPIRED);
            JsonNode event = readJson(URI.create(
                    "http://127.0.0.1:" + config.replicas().getFirst().httpPort() + "/v1/events/7"));
            assertThat(event.path("state").asString()).isEqualTo("OPEN");
            assertThat(event.at("/sections/0/sold").asInt()).isEqualTo(2);
        }
    }

    @Test
    void noticeOfEachExpiredHoldArrivesOnceFromAnyCursor() throws Exception {
        try (var cluster = new InProcessCluster(directory, 10, 1, "sydney");
                var catalog = new CatalogClient(cluster.createClientOptions().withRequestTimeout(TIMEOUT))) {
            catalog.createEvent(7, SECTION).join();
            cluster.client.hold(1, Duration.ofMillis(1), 0).join();
            Thread.sleep(20);
            cluster.client.hold(2, LONG_TTL, 0).join();
            cluster.client.hold(3, SHORT_TTL, 1, 2, 3, 4).join();
            cluster.client.purchase(3, 1).join();
            cluster.client.extend(3, LONG_TTL, 2).join();
            catalog.holdCart(8, 42, LONG_TTL, TWO_SEATS).join();
            purchaseCart(catalog, 8);
            catalog.holdCart(9, 42, SHORT_TTL, TWO_SEATS).join();
            List<String> expectedNotices = List.of("1 [0] 0", "3 [3, 4] 0", "42 [] 9");

            Map<String, Integer> noticeCountsByCursor = new LinkedHashMap<>();
            assertThat(readNotices(cluster, FeedQuery.startAtOldest(), 3, noticeCountsByCursor))
                    .isEqualTo(expectedNotices);
            List<String> cursors = List.copyOf(noticeCountsByCursor.keySet());
            for (String cursor :
                    List.of(cursors.get(1), cursors.get(cursors.size() / 2), cursors.get(cursors.size() - 2))) {
                List<String> laterNotices = expectedNotices.subList(noticeCountsByCursor.get(cursor), 3);
                assertThat(readNotices(
                                cluster, FeedQuery.startAfter(cursor), laterNotices.size(), new LinkedHashMap<>()))
                        .isEqualTo(laterNotices);
            }
            assertThat(CliResult.runCommand(
                                    "watch",
                                    "--config",
                                    directory,
                                    "--from",
                                    "oldest",
                                    "--expiries",
                                    "1m",
                                    "--duration",
                                    "2s",
                                    "--json")
                            .output())
                    .containsOnlyOnce("\"seats\":[3,4]")
                    .containsPattern("\"operation\":\"expire\".*\"cartId\":9");
            assertThat(readPages(cluster, "event=7&expiriesMaxTtlMs=60000").stream()
                            .filter(change ->
                                    change.path("operation").asString().equals("expire")))
                    .singleElement()
                    .matches(notice -> notice.path("cartId").asLong() == 9
                            && notice.at("/items/0/count").asInt() == 2);
            try (var feed = new FeedSubscription(cluster.createClientOptions(), FeedQuery.startAtOldest())) {
                List<CartChange> changes = new ArrayList<>();
                while (changes.size() < 3) {
                    changes.addAll(feed.pollChanges(TIMEOUT).orElseThrow().listCartChanges());
                }
                assertThat(changes.stream()
                                .map(change -> change.operation() + " " + change.cartId() + " " + change.newOwner()
                                        + " " + change.items().getFirst().getFirstSeat()))
                        .containsExactly("HOLD 8 42 0", "PURCHASE 8 42 0", "HOLD 9 42 2");
            }
        }
    }

    private static List<String> readNotices(
            InProcessCluster cluster, FeedQuery query, int noticeCount, Map<String, Integer> noticeCountsByCursor)
            throws Exception {
        List<String> notices = new ArrayList<>();
        try (var subscription = new FeedSubscription(cluster.createClientOptions(), query.withExpiries(LONG_TTL))) {
            while (notices.size() < noticeCount) {
                Changes changes = subscription.pollChanges(TIMEOUT).orElseThrow();
                for (ExpiredHold hold : changes.listExpiredHolds()) {
                    notices.add(hold.owner() + " " + hold.seats() + " " + hold.cartId());
                }
                noticeCountsByCursor.put(changes.cursor(), notices.size());
            }
        }
        return notices;
    }
}
