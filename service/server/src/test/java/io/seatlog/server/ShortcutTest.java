package io.seatlog.server;

import static io.seatlog.server.FrontEndFixture.ANY_PORT;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.server.HttpTestClient.Response;
import io.seatlog.server.catalog.StateClock;
import io.seatlog.server.catalog.ViewReader;
import io.seatlog.server.catalog.ViewRoutes;
import io.seatlog.server.http.Route;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A repeated stale read bypasses the router, and must get the response of a connection's first request. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShortcutTest implements StateClock {
    private static final long STATE_MILLIS = 1_800_000_000_000L;
    private static final String MAP = "/v1/events/7/sections/0";
    private static final String GZIP = "Accept-Encoding: br, gzip;q=0.5~";

    private final AtomicInteger routedCount = new AtomicInteger();
    private FrontEnd frontEnd;

    @Override
    public long readStateMillis() {
        return STATE_MILLIS;
    }

    @Override
    public long readCurrentMillis() {
        return STATE_MILLIS + 200;
    }

    @BeforeAll
    void startFrontEnd() throws IOException {
        var catalog = new Catalog(100_000);
        List<Section> sections =
                List.of(Section.createSeated(1000, 20), Section.createGeneral(5), Section.createSeated(20_000, 20));
        catalog.executeCommand(new CatalogCommand.CreateEvent(7, sections), STATE_MILLIS, STATE_MILLIS);
        var random = new Random(1);
        for (int cart = 1; cart < 300; cart++) {
            List<Item> items = List.of(Item.ofSeats(7, 0, random.nextInt(1000), 1));
            catalog.executeCommand(new CatalogCommand.Hold(cart, 42, 60_000, items), STATE_MILLIS, STATE_MILLIS);
        }
        List<Route> routes = new ViewRoutes(new ViewReader(catalog, this))
                .listRoutes().stream().map(this::countRequests).toList();
        frontEnd = FrontEnd.start(new InProcessLog(), FrontEndFixture.createOptions(ANY_PORT, ANY_PORT), routes);
    }

    private Route countRequests(Route route) {
        return new Route(
                route.method(),
                route.pathTemplate(),
                route.queryParameters(),
                route.cachePolicy(),
                route.access(),
                route.maxBodyBytes(),
                request -> {
                    routedCount.incrementAndGet();
                    return route.handler().handleRequest(request);
                },
                route.shortcut());
    }

    @AfterAll
    void stopFrontEnd() {
        frontEnd.close();
    }

    /** A tilde ends a header. */
    private static String formatGet(String target, String headers) {
        return ("GET " + target + " HTTP/1.1~Host: localhost~" + headers + "~").replace("~", "\r\n");
    }

    private Response sendFirstRequest(String request) throws IOException {
        try (var client = new HttpTestClient(frontEnd.getHttpPort())) {
            return client.sendRequest(request);
        }
    }

    /** Only a body that was sent several times is compressed. */
    private void makePopular(String request) throws IOException {
        for (int count = 0; count < 4; count++) {
            sendFirstRequest(request);
        }
    }

    @ParameterizedTest
    @CsvSource({"2199, no-cache", "2200, max-age=1"})
    void answerIsCacheableOnlyWithinTheCallersBound(long maxStalenessMillis, String expectedDirective)
            throws IOException {
        String request = formatGet(MAP + "?maxStalenessMs=" + maxStalenessMillis, "");
        try (var client = new HttpTestClient(frontEnd.getHttpPort())) {
            for (int count = 0; count < 2; count++) {
                assertThat(client.sendRequest(request).headers()).containsEntry("cache-control", expectedDirective);
            }
        }
    }

    @Test
    void headersOfAnObsoleteWebSocketHandshakeImplyNoBody() throws IOException {
        assertThat(sendFirstRequest(formatGet(MAP, "Sec-WebSocket-Key1: a~Sec-WebSocket-Key2: b~"))
                        .status())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /v1/events/7/sections/0                    | ''                         | ''                         | 200 | true
            /v1/events/7/sections/1                    | ''                         | ''                         | 200 | true
            /v1/events/007?maxStalenessMs=201          | ''                         | ''                         | 200 | true
            /v1/events/7/sections/0                    | Accept-Encoding: gzip~     | Accept-Encoding: gzip~     | 200 | true
            /v1/events/7/sections/2                    | Accept-Encoding: gzip~     | Accept-Encoding: gzip~     | 200 | true
            /v1/events/7/sections/0                    | X-Request-Id: 1~Cookie: a~ | X-Request-Id: 22~Cookie:~  | 200 | true
            /v1/events/7/sections/0                    | If-None-Match: *~          | If-None-Match: "other"~    | 200 | true
            /v1/events/7/sections/0                    | If-None-Match: "other"~    | If-None-Match: "a", *~     | 304 | true
            /v1/events/7/sections/0                    | If-None-Match: *~If-None-Match: "a"~ | If-None-Match: *~If-None-Match: "a"~ | 304 | false
            /v1/events/7/sections/2                    | ''                         | ''                         | 200 | false
            /v1/events/7/sections/0                    | Accept-Encoding: gzip~     | ''                         | 200 | false
            /v1/events/7/sections/0                    | Via: a~                    | Via: a~Origin: http://b~   | 403 | false
            /v1/events/7/sections/0                    | Origin: http://localhost~  | Origin: http://localhosu~  | 403 | false
            /v1/events/7/sections/0                    | Via: a~                    | Via: a~Content-Length: 99999~ | 413 | false
            /v1/events/7/sections/0?maxStalenessMs=199 | ''                         | ''                         | 503 | true
            /v1/events/7/sections/0?maxStalenessMs=    | ''                         | ''                         | 400 | false
            /v1/events/7/sections/0?x=1                | ''                         | ''                         | 400 | false
            /v1/events/7/sections/3                    | ''                         | ''                         | 404 | true
            /v1/events/7/sections/                     | ''                         | ''                         | 400 | false
            /v1/events/7/sections/4294967296           | ''                         | ''                         | 400 | false
            /v1/events/18446744073709551623            | ''                         | ''                         | 400 | false
            /v1/events/0                               | ''                         | ''                         | 400 | false
            /v1/owners/42/carts                        | ''                         | ''                         | 200 | false
            """)
    void secondRequestGetsTheResponseOfAFirstOne(
            String target, String firstHeaders, String headers, int status, boolean takesShortcut) throws IOException {
        String request = formatGet(target, headers);
        makePopular(request);
        Response expected = sendFirstRequest(request);

        try (var client = new HttpTestClient(frontEnd.getHttpPort())) {
            client.sendRequest(formatGet(MAP, firstHeaders));
            routedCount.set(0);
            assertThat(client.sendRequest(request)).isEqualTo(expected);
        }
        assertThat(expected.status()).isEqualTo(status);
        assertThat(!List.of(400, 403, 413).contains(status) && routedCount.get() == 0)
                .isEqualTo(takesShortcut);
    }

    @Test
    void compressedMapHasTheSameContentAndTag() throws IOException {
        makePopular(formatGet(MAP, ""));
        Response plain = sendFirstRequest(formatGet(MAP, "Accept-Encoding: gzip;q=0.0, deflate~"));
        Response compressed = sendFirstRequest(formatGet(MAP, GZIP));

        assertThat(plain.headers()).doesNotContainKey("Content-Encoding");
        assertThat(compressed.body()).isEqualTo(plain.body());
        assertThat(compressed.headers())
                .containsEntry("Content-Encoding", "gzip")
                .containsEntry("Vary", "authorization, accept-encoding")
                .containsEntry("ETag", plain.headers().get("ETag"));
        assertThat(Integer.parseInt(compressed.headers().get("Content-Length")))
                .isLessThan(plain.body().length() / 2);
    }

    @Test
    void responsesKeepTheOrderOfRequestsThatArriveInAnyPieces() throws IOException {
        String read = formatGet(MAP, "");
        // The body of the second is no request.
        List<String> requests = List.of(
                read,
                formatGet("/v1/events/7", "Content-Length: " + read.length() + "~") + read,
                formatGet("/v1/events/7/sections/1", ""),
                formatGet("/v1/seats/1", ""));
        var random = new Random(1);
        int[] indexes = random.ints(2000, 0, 30)
                .map(value -> value < requests.size() ? value : 0)
                .toArray();
        var text = new StringBuilder();
        for (int index : indexes) {
            text.append(requests.get(index));
        }
        var expectedBodies = new String[requests.size()];
        for (int index = 0; index < expectedBodies.length; index++) {
            expectedBodies[index] = sendFirstRequest(requests.get(index)).body();
        }

        try (var client = new HttpTestClient(frontEnd.getHttpPort())) {
            Thread.startVirtualThread(() -> sendPieces(client, text.toString(), random));
            for (int index : indexes) {
                assertThat(client.readResponse().body()).isEqualTo(expectedBodies[index]);
            }
        }
    }

    private static void sendPieces(HttpTestClient client, String text, Random random) {
        try {
            for (int start = 0; start < text.length(); Thread.sleep(1)) {
                int end = Math.min(text.length(), start + 1 + random.nextInt(400));
                client.sendText(text.substring(start, end));
                start = end;
            }
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
