package io.seatlog.server.feed;

import static io.seatlog.server.feed.FeedFixture.CURSORS;
import static io.seatlog.server.feed.FeedFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.seatlog.api.CartColumnReader;
import io.seatlog.api.ChangeBatch;
import io.seatlog.api.WatchRequest;
import io.seatlog.api.WatchRequest.FailedCommands;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Inventory;
import io.seatlog.command.BatchBuilder;
import io.seatlog.command.LogStatus;
import io.seatlog.server.FrontEnd;
import io.seatlog.server.InProcessLog;
import io.seatlog.server.connection.FrontEndOptions;
import io.seatlog.server.connection.MemoryBudget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One instance extends a cart of 256 items many times. No cursor lies within it, and its JSON has 25 MB. */
@Timeout(120)
@Tag("slow")
class LargeInstanceTest {
    private static final long EVENT = Long.MAX_VALUE;
    private static final int SUCCESS_COUNT = 1_500;
    private static final String TARGET = "/v1/changes?limit=1&cursor=" + CURSORS.formatCursor(2 * SECOND);

    private final Closer closer = Closer.create();
    private FeedFixture replica;

    @BeforeEach
    void executeInstance(@TempDir Path directory) throws InterruptedException {
        replica = new FeedFixture(directory, 64 << 20, new Inventory(1, 1_000));
        closer.register(replica::close);
        replica.executeCommand(SECOND, new CreateEvent(EVENT, List.of(Section.createSeated(1_000, 10))));
        replica.executeCommand(2 * SECOND, new Hold(1, 1, 60_000, Collections.nCopies(256, Item.ofCount(EVENT, 0, 1))));
        var builder = new BatchBuilder();
        for (int index = 0; index < SUCCESS_COUNT; index++) {
            replica.addCommand(builder, new Extend(1, 1, List.of(EVENT), 0, 60_000));
            for (int count = 0; count < index % 3; count++) {
                replica.addCommand(builder, new Extend(2, 1, List.of(EVENT), 0, 60_000));
            }
        }
        replica.executeBatch(3 * SECOND, builder.build(), null);
        replica.advanceWatermark(3 * SECOND);
    }

    @AfterEach
    void closeResources() throws IOException {
        closer.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILED_COMMANDS_NONE", "FAILED_COMMANDS_ALL"})
    void readerContinuesExactlyAfterItsBlockWasCollected(FailedCommands failedCommands) throws Exception {
        FeedReader reader = replica.openReader(WatchRequest.newBuilder().setFailedCommands(failedCommands), 2 * SECOND);
        List<String> requestIds = new ArrayList<>();
        int batchCount = 0;
        for (ChangeBatch.Builder batch; (batch = reader.pollBatch(1)) != null; batchCount++) {
            CartColumnReader.listCatalogChanges(batch.build())
                    .forEach(change -> requestIds.add(change.getRequest().getRequestId()));
            System.gc();
        }
        assertThat(batchCount).isGreaterThan(3);
        assertThat(requestIds)
                .hasSize((failedCommands == FailedCommands.FAILED_COMMANDS_ALL ? 2 : 1) * SUCCESS_COUNT)
                .doesNotHaveDuplicates()
                .isSorted();
    }

    @Test
    void pageArrivesInChunksAndTheConnectionStaysUsable() throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + startFrontEnd() + TARGET));
        try (var client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            for (int count = 0; count < 2; count++) {
                var response = client.send(request.build(), BodyHandlers.ofString());
                assertThat(response.headers().allValues("transfer-encoding")).containsExactly("chunked");
                checkPage(response.body());
            }
        }
    }

    @Test
    void consumerThatDoesNotReadHoldsOnlyAPartOfThePage() throws Exception {
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), startFrontEnd())) {
            long startBytes = MemoryBudget.RESPONSES.getUsedBytes();
            socket.getOutputStream().write(("GET " + TARGET + " HTTP/1.0\r\n\r\n").getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");

            assertThat(MemoryBudget.RESPONSES.getUsedBytes() - startBytes).isLessThan(5 << 20);
            String response = new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
            checkPage(response.substring(response.indexOf("\r\n\r\n")));
        }
    }

    private static void checkPage(String body) {
        JsonNode page = JsonMapper.shared().readTree(body);
        assertThat(page.get("changes").size()).isEqualTo(SUCCESS_COUNT);
        assertThat(page.get("cursor").stringValue()).isEqualTo(CURSORS.formatCursor(3 * SECOND));
    }

    private int startFrontEnd() throws IOException {
        var status = new LogStatus(LogStatus.State.SERVING, List.of(), Map.of(), List.of());
        var host = new ReplicaFeedHost(() -> status, () -> 3 * SECOND, () -> 3 * SECOND, () -> 3 * SECOND, () -> 0);
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
        closer.register(executor::shutdownNow);
        var route = new ChangesRoute(
                new FeedQueries(replica.feed, CURSORS, host, FeedFixture.RETRY_WINDOW_MILLIS),
                new QueryRunner(executor, executor));
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        FrontEnd frontEnd = FrontEnd.start(
                new InProcessLog(),
                new FrontEndOptions("sydney", List.of("sydney"), 1, address, address, List.of()),
                List.of(route.createRoute()));
        closer.register(frontEnd::close);
        return frontEnd.getHttpPort();
    }
}
