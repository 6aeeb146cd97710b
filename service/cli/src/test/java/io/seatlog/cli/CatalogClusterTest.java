package io.seatlog.cli;

import static io.seatlog.client.CatalogValues.createGeneralSection;
import static io.seatlog.client.CatalogValues.createSeatedSection;
import static io.seatlog.client.CatalogValues.selectBest;
import static io.seatlog.client.CatalogValues.selectSeats;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seatlog.api.CartInfo;
import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogRequest;
import io.seatlog.api.CatalogResponse;
import io.seatlog.api.EventInfo;
import io.seatlog.api.SectionInfo;
import io.seatlog.api.Status;
import io.seatlog.client.CartRef;
import io.seatlog.client.CatalogClient;
import io.seatlog.client.CatalogOutcome;
import io.seatlog.client.CatalogValues;
import io.seatlog.client.CatalogValues.Availability;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Java client and the import on a cluster of three replicas. Each test has IDs of its own. */
@Timeout(120)
@Tag("slow")
class CatalogClusterTest {
    private static final Duration TTL = Duration.ofMinutes(10);
    private static final String IMPORT_HEADER = "event,section,kind,capacity,cart,owner,first_seat,count\n";

    @TempDir
    static Path directory;

    private static InProcessCluster cluster;
    private static CatalogClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new InProcessCluster(directory, 100, 1, "sydney", "tokyo", "frankfurt");
        client = new CatalogClient(cluster.createClientOptions()
                .withRequestTimeout(InProcessCluster.TIMEOUT)
                .withMaxAttempts(100));
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void eachOutcomeGivesTheCartForTheNextCommand() throws Exception {
        requireSuccess(client.createEvent(1, createSeatedSection(List.of(2, 4))));
        requireSuccess(client.createEvent(2, createGeneralSection(10)));
        CatalogOutcome.Executed hold = requireSuccess(client.holdCart(1, 42, TTL, selectBest(1, 0, 3)));
        assertThat(hold.response().getItemsList()).containsExactly(selectSeats(1, 0, 2, 3));
        assertThat(hold.request().getHold().getNotAfterMs()).isGreaterThan(System.currentTimeMillis());
        assertThat(client.submit(hold.request()).join()).isEqualTo(hold);

        CartRef extended =
                requireSuccess(client.extendCart(hold.getCart(), TTL.plus(TTL))).getCart();
        assertThat(getStatus(client.extendCart(hold.getCart(), TTL))).isEqualTo(Status.VERSION_MISMATCH);
        CartRef sold = requireSuccess(client.purchaseCart(extended)).getCart();
        CartRef exchanged =
                requireSuccess(client.exchangeCart(sold, selectBest(2, 0, 2))).getCart();
        CartRef transferred = requireSuccess(client.transferCart(exchanged, 45)).getCart();

        assertThat(transferred).isEqualTo(new CartRef(1, 45, List.of(2L), 5));
        assertThat(CartRef.fromInfo(client.getCart(transferred).join())).isEqualTo(transferred);
        assertThat(getStatus(client.exchangeCart(sold, selectBest(1, 0, 1)))).isNotEqualTo(Status.OK);
        requireSuccess(client.scanCart(transferred, 2));
        assertThat(getStatus(client.refundCart(transferred))).isEqualTo(Status.ALREADY_SCANNED);
        cluster.waitForCurrentSeatMap(0);
        assertThat(client.listCarts(45, 0).join().getCartsList())
                .map(CartInfo::getScannedEventsList)
                .containsExactly(List.of(2L));
        assertThatThrownBy(() -> client.getCart(sold).join()).hasMessageContaining("NOT_FOUND");
        assertThatThrownBy(
                        () -> client.holdCart(2, 42, TTL, selectBest(1, 0, 0)).join())
                .hasRootCauseExactlyInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("items[0].count is 0");
    }

    @Test
    void cartAsReadSufficesForCommandsAfterOneOfItsEventsIsArchived() throws Exception {
        requireSuccess(client.createEvent(5, createGeneralSection(10)));
        requireSuccess(client.createEvent(6, createGeneralSection(10)));
        CartRef held = requireSuccess(client.holdCart(5, 55, TTL, selectBest(5, 0, 1), selectBest(6, 0, 1)))
                .getCart();
        CartRef sold = requireSuccess(client.purchaseCart(held)).getCart();
        requireSuccess(client.archiveEvent(5, 0));
        cluster.waitForCurrentSeatMap(0);

        CartRef listed = CartRef.fromInfo(client.listCarts(55, 0).join().getCarts(0));
        assertThat(listed).isEqualTo(sold);
        assertThat(CartRef.fromInfo(client.getCart(listed).join())).isEqualTo(sold);
        var read =
                CatalogRequest.ReadCart.newBuilder().setCartId(5).setOwner(55).addAllEvents(listed.events());
        assertThat(requireSuccess(client.submit(
                                CatalogRequest.newBuilder().setReadCart(read).build()))
                        .getCart())
                .isEqualTo(sold);
        requireSuccess(client.scanCart(listed, 6));
    }

    @Test
    void channelsAndEventChangesWorkThroughTheClient() throws Exception {
        requireSuccess(client.createEvent(11, createSeatedSection(8, 4)));
        requireSuccess(client.blockSeats(11, 1, "press", selectSeats(11, 0, 4, 3)));
        CartRef cart = requireSuccess(client.holdCart(11, 42, TTL, "press", selectBest(11, 0, 1)))
                .getCart();
        requireSuccess(client.unblockSeats(11, 2, "press", selectSeats(11, 0, 6, 1)));
        cluster.waitForCurrentSeatMap(0);
        var map = client.getSectionMap(11, 0).join();
        assertThat(IntStream.range(3, 7).mapToObj(seat -> CatalogValues.getAvailability(map, seat)))
                .containsExactly(Availability.FREE, Availability.HELD, Availability.BLOCKED, Availability.FREE);

        requireSuccess(client.closeEvent(11, 3));
        assertThat(getStatus(client.openEvent(11, 3))).isEqualTo(Status.VERSION_MISMATCH);
        requireSuccess(client.openEvent(11, 4, Instant.now().plus(TTL)));
        assertThat(getStatus(client.holdCart(12, 42, TTL, selectBest(11, 0, 1))))
                .isEqualTo(Status.NOT_ON_SALE);
        requireSuccess(client.cancelEvent(11, 0));
        requireSuccess(client.releaseCart(cart));
        requireSuccess(client.archiveEvent(11, 0));
        assertThat(requireSuccess(client.readEventVersion(11)).response().getEventState())
                .isEqualTo(EventInfo.State.ARCHIVED);
        assertThat(getStatus(client.retireLimitGroup(11))).isEqualTo(Status.LIMIT_GROUP_NOT_FOUND);
    }

    @Test
    void bestAvailableGivesEachSeatOnceWhileEachReplicaRestarts() throws Exception {
        int holdsPerRound = 2_000;
        requireSuccess(client.createEvent(21, createSeatedSection(3 * holdsPerRound, 100)));
        List<CompletableFuture<CatalogOutcome>> holds = new ArrayList<>();
        for (int replica = 0; replica < 3; replica++) {
            for (int index = 0; index < holdsPerRound; index++) {
                holds.add(client.holdCart(100_000 + holds.size(), 44, TTL, selectBest(21, 0, 1)));
                if (index == holdsPerRound / 2) {
                    cluster.stopReplica(replica);
                }
            }
            holds.forEach(CompletableFuture::join);
            cluster.startReplica(replica);
            TestDeployment.requireSuccess(CliResult.runCommand("status", "--wait", "60s", "--config", directory));
        }

        assertThat(holds)
                .map(hold -> requireSuccess(hold).response())
                .flatMap(CatalogResponse::getItemsList)
                .map(CartItem::getFirstSeat)
                .doesNotHaveDuplicates()
                .hasSize(3 * holdsPerRound);
    }

    @Test
    void documentedImportLoadsAndIsSafeToRepeat() throws Exception {
        String text = Manual.readTestedBlocks("catalog.md", "csv").getFirst();

        assertThat(runImport(text).output().lines())
                .containsExactly(
                        "events: 2 created, 0 existing, 0 failed, 2 opened", "carts: 2 created, 0 existing, 0 failed");
        assertThat(readEvent(101).getSectionsList()).map(SectionInfo::getSold).containsExactly(2, 4);
        assertThat(readEvent(101).getState()).isEqualTo(EventInfo.State.OPEN);
        assertThat(readEvent(102).getOpensAtMs())
                .isEqualTo(Instant.parse("2031-03-01T09:00:00Z").toEpochMilli());
        assertThat(readMetrics()).contains("seatlog_catalog_commands_total{operation=\"import_carts\",status=\"OK\"}");

        CliResult repetition = runImport(text.replaceFirst("(.*,9001,.*\n)(.*,9001,.*\n)", "$2$1"));
        assertThat(repetition.exitCode()).as(repetition.errors()).isZero();
        assertThat(repetition.output()).contains("0 created, 2 existing, 0 failed, 0 opened");

        requireSuccess(client.closeEvent(101, 0));
        CliResult afterClosing = runImport(text);
        assertThat(afterClosing.exitCode()).isEqualTo(ExitCode.EXECUTED_WITH_FAILURE);
        assertThat(afterClosing.errors()).contains("event 101 remains CLOSED");
        assertThat(readEvent(101).getState()).isEqualTo(EventInfo.State.CLOSED);
    }

    @Test
    void importResumesWithTheCartsThatAreMissing() throws Exception {
        var rows = new StringBuilder(IMPORT_HEADER + "201,0,seated,2000\n");
        String firstPart = "";
        for (int cart = 0; cart < 1_000; cart++) {
            firstPart = cart == 300 ? rows.toString() : firstPart;
            rows.append("201,0,,,%d,%d,%d,2\n".formatted(200_000 + cart, 1_000 + cart, 2 * cart));
        }
        runImport(firstPart);

        assertThat(runImport(rows.toString()).output()).contains("carts: 700 created, 300 existing, 0 failed");
        assertThat(readEvent(201).getSections(0).getSold()).isEqualTo(2_000);
    }

    @Test
    void importLeavesAnEventClosedIfACartFailsAndSkipsOneWithAnotherLayout() throws Exception {
        requireSuccess(client.createEvent(302, createSeatedSection(20, 20)));

        CliResult result = runImport(IMPORT_HEADER + """
                301,0,seated,10
                302,0,seated,10
                301,0,,,3001,42,0,2
                301,0,,,3002,43,2,2
                303,0,,,3002,43,2,2
                302,0,,,3003,43,1,2
                """);

        assertThat(result.exitCode()).isEqualTo(ExitCode.EXECUTED_WITH_FAILURE);
        assertThat(result.errors())
                .contains("line 5: cart 3002 failed: EVENT_NOT_FOUND", "line 3: event 302 failed", "301 is not opened");
        assertThat(readEvent(301).getState()).isEqualTo(EventInfo.State.CLOSED);
        assertThat(readEvent(302).getSections(0).getSold()).isZero();
    }

    @Test
    void invalidImportChangesNothing() throws Exception {
        CliResult result = runImport(IMPORT_HEADER + "401,0,seated,10\n401,0,,,4001,42,0,two\n");

        assertThat(result.exitCode()).isEqualTo(ExitCode.INVALID_INPUT);
        assertThat(result.errors()).contains("line 3: count is \"two\"");
        assertThat(getStatus(client.readEventVersion(401))).isEqualTo(Status.EVENT_NOT_FOUND);
    }

    private static CliResult runImport(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("import.csv"), text);
        return CliResult.runCommand("import", file, "--config", directory, "--timeout", "60s");
    }

    private static EventInfo readEvent(long eventId) throws InterruptedException {
        long nowMillis = System.currentTimeMillis();
        requireSuccess(client.readEventVersion(eventId));
        while (true) {
            EventInfo event = client.getEvent(eventId).join();
            if (event.getAsOfMs() > nowMillis) {
                return event;
            }
            Thread.sleep(20);
        }
    }

    private static String readMetrics() throws IOException {
        try (InputStream input = cluster.createUri("/metrics").toURL().openStream()) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private static CatalogOutcome.Executed requireSuccess(CompletableFuture<CatalogOutcome> call) {
        return call.join().requireSuccess();
    }

    private static Status getStatus(CompletableFuture<CatalogOutcome> call) {
        return ((CatalogOutcome.Executed) call.join()).getStatus();
    }
}
