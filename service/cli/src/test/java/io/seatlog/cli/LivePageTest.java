package io.seatlog.cli;

import static io.seatlog.client.CatalogValues.createGeneralSection;
import static io.seatlog.client.CatalogValues.createSeatedSection;
import static io.seatlog.client.CatalogValues.selectBest;
import static io.seatlog.client.CatalogValues.selectSeats;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import io.seatlog.client.CatalogClient;
import io.seatlog.server.Release;
import java.awt.image.BufferedImage;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Loads the live page of a real replica in headless Chromium. Skipped if {@code chromium} is not on the PATH. */
@Timeout(240)
@Tag("slow")
class LivePageTest {
    private static final int MAX_LOAD_COUNT = 10;
    private static final int SOLD_COLOR = 0xFFFF4F8B;
    private static final int HELD_COLOR = 0xFFFFC24B;

    private static final Optional<Path> CHROMIUM = Arrays.stream(
                    System.getenv("PATH").split(File.pathSeparator))
            .map(entry -> Path.of(entry, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();

    @TempDir
    Path directory;

    /** Returns the document after its scripts have run, and saves a screenshot. */
    private String loadPage(URI uri, int virtualMillis) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                CHROMIUM.orElseThrow().toString(),
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-first-run",
                "--ignore-certificate-errors",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE " + uri.getHost(),
                "--user-data-dir=" + directory.resolve("profile"),
                "--window-size=1280,800",
                // Virtual time stands still while a request is pending, so a slow machine changes nothing.
                "--virtual-time-budget=" + virtualMillis,
                "--screenshot=" + directory.resolve("page.png"),
                "--dump-dom",
                uri.toString()));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox");
        }
        Path documentFile = directory.resolve("page.html");
        Path logFile = directory.resolve("chromium.log");
        Process browser = new ProcessBuilder(command)
                .redirectOutput(documentFile.toFile())
                .redirectError(logFile.toFile())
                .start();
        try {
            assertThat(browser.waitFor()).as(Files.readString(logFile)).isZero();
        } finally {
            browser.destroyForcibly();
        }
        return Files.readString(documentFile);
    }

    /** Reloads, because the page shows a state that is up to a second old, and no rate for the second in which it starts. */
    private String waitForPage(URI uri, String... expectedTexts) throws Exception {
        Predicate<String> isComplete = document -> Arrays.stream(expectedTexts).allMatch(document::contains)
                && (!document.contains("id=\"throughput\">–") || document.contains("refuses all commands"));
        String document = loadPage(uri, 1500);
        for (int loadCount = 1; loadCount < MAX_LOAD_COUNT && !isComplete.test(document); loadCount++) {
            document = loadPage(uri, 1500);
        }
        assertThat(document).contains(expectedTexts);
        return document;
    }

    private long countPixels(int color) throws Exception {
        BufferedImage image = ImageIO.read(directory.resolve("page.png").toFile());
        return Arrays.stream(image.getRGB(0, 0, image.getWidth(), image.getHeight(), null, 0, image.getWidth()))
                .filter(pixel -> pixel == color)
                .count();
    }

    /** Replaces fetch, because a pending network request would stop the browser's virtual time. */
    @Test
    void showsNothingAsCurrentOnceTheReplicaStopsAnswering() throws Exception {
        assumeTrue(CHROMIUM.isPresent(), "chromium is not on the PATH");
        String fetchScript = """
                <script>
                const responses = [
                  Response.json({name: "a", state: "SERVING", seatCount: 4, events: [],
                    regions: [{name: "a", suspected: false}, {name: "b", suspected: false}],
                    samples: [[7, 7], null, [7, 7]].map((commandsPerSecond, index) =>
                      ({timeMs: 1000 * index, commandsPerSecond, p50Ms: null, p99Ms: null}))}),
                  new Response(new Uint8Array(1), {headers: {"seatlog-staleness-ms": "100"}}),
                  Response.json({readers: [{name: "<i>", address: "r:1", state: "SERVING", stalenessMs: 9, source: "a"}]})];
                responses.forEach((response) => response.headers.set("seatlog-response", "1"));
                // A proxy's error is not the replica's answer.
                responses.push(Response.json({error: "upstream timeout"}, {status: 504}));
                window.fetch = async () => responses.shift() ?? new Promise(() => {});
                </script>""";
        assertThat(loadPageWithScript(fetchScript, 3800))
                .contains("id=\"free-count\">4<", ">This replica does not answer<", ">Unknown<", ">&lt;i&gt;<")
                .doesNotContain(">Reachable<", ">Serving<", "id=\"throughput\">14<", "9 ms old")
                .containsPattern("as of [2-9][.\\d]* s ago");
    }

    @Test
    void keepsShowingAReaderThatHasFallenSilent() throws Exception {
        assumeTrue(CHROMIUM.isPresent(), "chromium is not on the PATH");
        String fetchScript = """
                <script>
                const readers = [{name: "edge", address: "r:1", state: "SERVING"}];
                const headers = {"seatlog-response": "1", "seatlog-staleness-ms": "100"};
                window.fetch = async ({pathname}) => Response.json({
                  "/v1/overview": {name: "a", state: "SERVING", seatCount: 4, events: [{eventId: "7"}], regions: [], samples: []},
                  "/v1/events/7": {eventId: 7, state: "OPEN", sections: [{capacity: 9000, sold: 8999, held: 0, blocked: 1, free: 0}]},
                }[pathname] ?? {readers: readers.splice(0)}, {headers});
                </script>""";

        assertThat(loadPageWithScript(fetchScript, 2800))
                .containsSubsequence(">edge<", ">Unreachable<")
                .contains(">A reader does not serve<", "&gt;99.9% of 9,000 sold<", "id=\"blocked-count\">1<");
    }

    @Test
    void saysOverTlsThatCommandsAreRefusedWithoutAQuorum() throws Exception {
        assumeTrue(CHROMIUM.isPresent(), "chromium is not on the PATH");
        try (var deployment = TestDeployment.createWithTls(directory.resolve("cluster"))) {
            deployment.initializeReplicas();
            deployment.startReplicas();
            String token = Files.readString(deployment.directory.resolve("security/client-token"))
                    .strip();
            var uri = URI.create("https://user:%s@127.0.0.1:%d/?event=99"
                    .formatted(token, deployment.config.getReplica("sydney").httpPort()));
            waitForPage(uri, ">Live<", ">This replica has no such event.<");

            deployment.stopReplica("tokyo");
            deployment.stopReplica("frankfurt");
            while (!CliResult.runCommand("status", "--config", deployment.configFile)
                    .output()
                    .contains("NO_QUORUM")) {
                Thread.sleep(100);
            }
            waitForPage(uri, ">No quorum: this replica refuses all commands<");
        }
    }

    private String loadPageWithScript(String fetchScript, int virtualMillis) throws Exception {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            try (exchange;
                    var file = getClass()
                            .getResourceAsStream("/io/seatlog/server/page" + path.substring(path.lastIndexOf('/')))) {
                exchange.getResponseHeaders().set("Content-Type", URLConnection.guessContentTypeFromName(path));
                exchange.sendResponseHeaders(200, 0);
                file.transferTo(exchange.getResponseBody());
                if (path.endsWith(".html")) {
                    exchange.getResponseBody().write(fetchScript.getBytes(StandardCharsets.UTF_8));
                }
            }
        });
        server.start();
        try {
            return loadPage(
                    URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/index.html"), virtualMillis);
        } finally {
            server.stop(0);
        }
    }

    @Test
    void showsTheRegionsAndTheSeats() throws Exception {
        assumeTrue(CHROMIUM.isPresent(), "chromium is not on the PATH");
        try (var cluster = new InProcessCluster(directory, 100, 1, "sydney", "tokyo", "frankfurt")) {
            cluster.client
                    .hold(1, Duration.ofHours(1), IntStream.range(0, 60).toArray())
                    .join();
            cluster.client.purchase(1, IntStream.range(0, 40).toArray()).join();
            cluster.stopReplica(2);

            String document = waitForPage(
                    cluster.createUri("/"),
                    "id=\"sold-count\">40<",
                    "id=\"held-count\">20<",
                    "id=\"free-count\">40<",
                    ">Live<",
                    "epoch 1 · cluster version " + Release.getMaxClusterVersion() + "<",
                    ">member 0 · " + cluster.createUri("/").getAuthority() + "<",
                    ">Serving<",
                    ">Reachable<",
                    ">Unreachable<");
            assertThat(document)
                    .containsSubsequence(">sydney</h2>", ">Serving<", ">tokyo<", ">Reachable<", ">frankfurt<", ">Unr")
                    .containsPattern("id=\"throughput\">\\d");
            assertThat(countPixels(HELD_COLOR)).isGreaterThan(2000);
            assertThat((double) countPixels(SOLD_COLOR) / countPixels(HELD_COLOR))
                    .isBetween(1.8, 2.2);

            try (var catalog = new CatalogClient(cluster.createClientOptions())) {
                catalog.createEvent(7, createSeatedSection(30, 10), createGeneralSection(70))
                        .join()
                        .requireSuccess();
                catalog.blockSeats(7, 1, "press", selectSeats(7, 0, 0, 10))
                        .join()
                        .requireSuccess();
                catalog.holdCart(1, 1, Duration.ofHours(1), selectBest(7, 1, 30))
                        .join()
                        .requireSuccess();
                catalog.createEvent(8, createGeneralSection(5)).join().requireSuccess();
            }
            waitForPage(cluster.createUri("/?event=8"), ">Event 8: open<", "id=\"free-count\">5<");
            waitForPage(
                    cluster.createUri("/?event="), ">Numbered seats</span>", "id=\"sold-count\">40<", ">Event 8</b>");
            waitForPage(
                    cluster.createUri("/"),
                    ">Event 7: open<",
                    "/?event=8\"",
                    ">Open · 0% of 100 sold<",
                    "id=\"held-count\">30<",
                    "id=\"free-count\">60<");
            assertThat(countPixels(HELD_COLOR)).isGreaterThan(3000);
        }
    }
}
