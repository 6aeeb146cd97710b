package io.seatlog.cli.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.api.CatalogRequest;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.CatalogView.EventSummary;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import io.seatlog.catalog.state.Catalog;
import io.seatlog.client.CatalogOutcome;
import io.seatlog.mapping.RequestMapper;
import io.seatlog.mapping.ResponseMapper;
import io.seatlog.model.RandomCommands;
import io.seatlog.server.backup.StateExport;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Takes random histories through the export and the import, and compares both catalogs by what they sell. */
class ExportImportPropertyTest {
    private static final int SEED_COUNT = 150;
    private static final long DAY_MS = 86_400_000;
    private static final long FIRST_PROBE_ID = 1L << 40;

    @TempDir
    Path directory;

    private final Set<String> reachedCases = new TreeSet<>();
    private Catalog source;
    private Catalog target;
    private String omissions;
    private long nowMs;
    private long lastProbeId = FIRST_PROBE_ID;

    @Test
    void everySoldSeatArrivesAndEachOmissionIsNamed() throws IOException {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                executeHistory(seed);
                String csv = copyCatalog();
                compareCarts();
                compareCartRows(csv);
                compareEvents();
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed + ": " + omissions, failure);
            }
        }
        assertThat(reachedCases)
                .contains(
                        "transferred",
                        "scheduled",
                        "New IDs",
                        "blocked seats",
                        "cancelled",
                        "Archived",
                        "maxCarts",
                        "held carts",
                        "unscanned",
                        "buyers");
    }

    @Test
    void boughtCartIsNotTakenForATransferredOneWithTheSameId() throws IOException {
        source = new Catalog(RandomCommands.CATALOG_SEATS);
        nowMs = 1_800_000_000_000L;
        for (long eventId = 1; eventId <= 2; eventId++) {
            nowMs += 100 * DAY_MS;
            List<Section> sections = List.of(Section.createSeated(10, 10));
            source.executeCommand(
                    new CatalogCommand.CreateEvent(eventId, EventState.OPEN, 0, 0, 4, 100, sections), nowMs, nowMs);
            var cart = new SoldCart(7, 1, List.of(Item.ofSeats(eventId, 0, 0, 3)));
            source.executeCommand(new CatalogCommand.ImportCarts(List.of(cart)), nowMs, nowMs);
        }
        source.executeCommand(new CatalogCommand.Transfer(7, 1, List.of(2L), 1, 2), nowMs, nowMs);

        assertThat(listCartRows(copyCatalog())).hasSize(2);

        assertThat(findAllowedCount(target, target.findEvent(1, nowMs).orElseThrow(), 1))
                .isEqualTo(1);
        assertThat(findAllowedCount(target, target.findEvent(2, nowMs).orElseThrow(), 2))
                .isEqualTo(4);
    }

    private void executeHistory(int seed) {
        var random = new SplittableRandom(seed);
        var commands = new RandomCommands(random, 2_000);
        source = new Catalog(RandomCommands.CATALOG_SEATS);
        source.setClusterVersion(1 + seed % 2);
        if (source.getClusterVersion() > 1) {
            commands.withPartialExchanges();
        }
        nowMs = 1_800_000_000_000L;
        for (int remainingCount = random.nextInt(50, 1_500); remainingCount > 0; remainingCount--) {
            nowMs += random.nextInt(400) == 0 ? 3 * DAY_MS : random.nextLong(1, 60);
            CatalogCommand command = commands.drawCommand(nowMs);
            commands.recordResult(command, source.executeCommand(command, nowMs, nowMs));
            source.onWatermarkAdvanced((nowMs - 1) * 1000);
            if (random.nextInt(50) == 0) {
                repeatCartId(random.nextLong(1, 10));
            } else if (random.nextInt(100) == 0) {
                takeWholeChannel(random.nextBoolean(), random.nextBoolean());
            }
        }
    }

    /** No view shows such a channel. */
    private void takeWholeChannel(boolean isSeated, boolean isSold) {
        long eventId = Math.max(1, source.listEventIds().length);
        List<Item> items = List.of(isSeated ? Item.ofSeats(eventId, 0, 1, 1) : Item.ofCount(eventId, 1, 1));
        long cartId = ++lastProbeId;
        source.executeCommand(new CatalogCommand.Block(eventId, 0, "whole", items), nowMs, nowMs);
        source.executeCommand(new Hold(cartId, cartId, DAY_MS / 2, "whole", 0, items), nowMs, nowMs);
        if (isSold) {
            source.executeCommand(new CatalogCommand.Purchase(cartId, cartId, List.of(eventId), 0), nowMs, nowMs);
        }
    }

    /** Cluster version 1 accepts an old cart's ID again in another event. */
    private void repeatCartId(long owner) {
        for (CartSummary cart : source.listCarts(owner, 0, 1, nowMs)) {
            List<Item> items = List.of(Item.ofCount(source.listEventIds().length, 1, 1));
            source.executeCommand(
                    new CatalogCommand.ImportCarts(List.of(new SoldCart(cart.cartId(), owner, items))), nowMs, nowMs);
        }
    }

    private String copyCatalog() throws IOException {
        var csv = new StringWriter();
        new StateExport(StateExport.Content.IMPORT, csv, notice -> omissions = notice).writeCatalog(source, nowMs);
        if (csv.toString().contains(",true\n")) {
            reachedCases.add("transferred");
        }
        target = new Catalog(RandomCommands.CATALOG_SEATS);
        target.setClusterVersion(2);
        List<String> notices = new ArrayList<>();
        var importer = new Importer(
                ImportPlan.checkFiles(
                        List.of(Files.writeString(directory.resolve("all.csv"), csv.toString())), 1_000, notices::add),
                this::submitRequest,
                _ -> CompletableFuture.failedFuture(
                        new AssertionError("an import into an empty catalog needs no read")),
                new RateRange(1e9, 1e9),
                new SalesDetector(OptionalLong::empty),
                Duration.ofHours(1),
                notices::add);
        importer.runImport();
        assertThat(importer.events.failed + importer.carts.failed)
                .as("%s", notices)
                .isZero();
        return csv.toString();
    }

    /** The copy has all that the rows of carts say, including which of them are transferred. */
    private void compareCartRows(String csv) throws IOException {
        var secondCsv = new StringWriter();
        new StateExport(StateExport.Content.IMPORT, secondCsv, _ -> {}).writeCatalog(target, nowMs);
        assertThat(listCartRows(secondCsv.toString())).containsExactlyInAnyOrderElementsOf(listCartRows(csv));
    }

    private static List<String> listCartRows(String csv) {
        return csv.lines().filter(row -> row.split(",", -1)[2].isEmpty()).toList();
    }

    private CompletableFuture<CatalogOutcome> submitRequest(CatalogRequest request) {
        CatalogResult result = target.executeCommand(RequestMapper.toCommand(request), nowMs, nowMs);
        return completedFuture(new CatalogOutcome.Executed(
                request, ResponseMapper.toResponse(result).build()));
    }

    private void compareCarts() {
        List<String> expected = new ArrayList<>();
        for (long owner : source.listCartOwners()) {
            for (CartSummary cart : source.listCarts(owner, 0, Integer.MAX_VALUE, nowMs)) {
                List<Item> soldItems = new ArrayList<>();
                for (Item item : cart.items()) {
                    if (cart.scannedEvents().contains(item.event())) {
                        requireNamed("unscanned", item.event());
                    } else if (cart.state() != CartState.SOLD) {
                        requireNamed(cart.state() == CartState.HELD ? "held carts" : "refunded carts", item.event());
                        continue;
                    }
                    soldItems.add(item);
                }
                if (!soldItems.isEmpty()) {
                    expected.add(owner + " " + cart.cartId() + " " + soldItems);
                }
            }
        }
        List<String> imported = new ArrayList<>();
        for (long owner : target.listCartOwners()) {
            for (CartSummary cart : target.listCarts(owner, 0, Integer.MAX_VALUE, nowMs)) {
                Matcher oldId = Pattern.compile("cart (\\d+) of owner " + owner + " is " + cart.cartId() + "\\b")
                        .matcher(omissions);
                if (oldId.find()) {
                    reachedCases.add("New IDs");
                }
                imported.add(owner + " " + (oldId.hasMatch() ? oldId.group(1) : cart.cartId()) + " " + cart.items());
            }
        }
        assertThat(imported).containsExactlyInAnyOrderElementsOf(expected);
    }

    private void compareEvents() {
        List<EventSummary> openEvents = new ArrayList<>();
        for (long eventId : source.listEventIds()) {
            EventSummary original = source.findEvent(eventId, nowMs).orElseThrow();
            if (original.state() == EventState.ARCHIVED) {
                requireNamed("Archived", eventId);
                continue;
            }
            EventSummary copy = target.findEvent(eventId, nowMs).orElseThrow();
            assertThat(listLayoutsAndSales(copy)).isEqualTo(listLayoutsAndSales(original));
            assertThat(List.of(copy.limitGroup(), copy.ticketLimit()))
                    .isEqualTo(List.of(original.limitGroup(), original.ticketLimit()));
            if (copy.state() != original.state() || copy.opensAtMs() != original.opensAtMs()) {
                assertThat(List.of(copy.state(), copy.opensAtMs())).isEqualTo(List.of(EventState.CLOSED, 0L));
                requireNamed(original.state() == EventState.CANCELLED ? "cancelled" : "blocked seats", eventId);
            } else if (copy.state() == EventState.OPEN || copy.opensAtMs() != 0) {
                reachedCases.add(copy.opensAtMs() != 0 ? "scheduled" : "open");
                openEvents.add(original);
            }
        }
        if (omissions.contains("maxCarts")) {
            reachedCases.add("maxCarts");
        }
        // All holds have expired by then, and each scheduled sale has begun.
        nowMs += DAY_MS;
        openEvents.forEach(this::compareLimits);
        refundAllCarts(source);
        for (EventSummary event : openEvents) {
            assertThat(source.findEvent(event.eventId(), nowMs).orElseThrow().sections())
                    .as("the seats of event %d that the copy sells to the public", event.eventId())
                    .allMatch(section -> section.blockedCount() == 0);
        }
    }

    private static List<String> listLayoutsAndSales(EventSummary event) {
        return event.sections().stream()
                .map(section -> section.layout() + " " + section.soldCount())
                .toList();
    }

    /** An owner may buy no less in the copy, and more only if the export says so. */
    private void compareLimits(EventSummary event) {
        for (long owner = 1; owner <= 30 && event.ticketLimit() != 0; owner++) {
            int originalCount = findAllowedCount(source, event, owner);
            int copyCount = findAllowedCount(target, event, owner);
            if (originalCount >= 0 && copyCount != originalCount) {
                assertThat(copyCount).isGreaterThan(originalCount);
                requireNamed(
                        "buyers", event.limitGroup() != 0 ? "group " + event.limitGroup() : "event " + event.eventId());
            }
        }
    }

    /** Returns -1 if the event takes no more carts. The limit is checked before the channel, which has no seats. */
    private int findAllowedCount(Catalog catalog, EventSummary event, long owner) {
        for (int count = 1; count <= event.ticketLimit(); count++) {
            var hold = new Hold(++lastProbeId, owner, 1, "absent", 0, List.of(Item.ofCount(event.eventId(), 0, count)));
            CatalogStatus status = catalog.executeCommand(hold, nowMs, nowMs).status();
            if (status == CatalogStatus.TOO_MANY_CARTS) {
                requireNamed("maxCarts", event.eventId());
                return -1;
            }
            if (status == CatalogStatus.LIMIT_EXCEEDED) {
                return count - 1;
            }
            assertThat(status).isEqualTo(CatalogStatus.SEAT_UNAVAILABLE);
        }
        return event.ticketLimit();
    }

    private void refundAllCarts(Catalog catalog) {
        for (long owner : catalog.listCartOwners()) {
            for (CartSummary cart : catalog.listCarts(owner, 0, Integer.MAX_VALUE, nowMs)) {
                catalog.executeCommand(new CatalogCommand.Refund(cart.cartId(), owner, cart.events(), 0), nowMs, nowMs);
            }
        }
    }

    private void requireNamed(String keyword, Object subject) {
        Matcher list = Pattern.compile(keyword + "[^.:]*: ([^.]*)").matcher(omissions);
        assertThat(list.find()).as(keyword).isTrue();
        assertThat(Arrays.asList(list.group(1).split(", ", -1))).as(keyword).contains(subject.toString());
        reachedCases.add(keyword);
    }
}
