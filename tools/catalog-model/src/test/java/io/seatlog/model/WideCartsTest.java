package io.seatlog.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.ReadEvent;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogCommand.Unblock;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.state.Catalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares carts on dozens of events with the model. Their sections have many bitmap words, and fill up. */
class WideCartsTest {
    private static final long CATALOG_SEATS = 10_000_000;
    private static final long MAX_TTL_MS = 20_000;
    private static final int EVENT_COUNT = 60;

    /** The catalog's slots of these events are equal modulo this. */
    private static final int SLOT_DISTANCE = 2_048;

    private record KnownCart(long cartId, long owner, List<Long> events, long version) {}

    private final CatalogModel model = new CatalogModel(CATALOG_SEATS);
    private final Catalog catalog = new Catalog(CATALOG_SEATS);
    private final List<Long> eventIds = new ArrayList<>();
    private final List<KnownCart> carts = new ArrayList<>();
    private final Random random = new Random();
    private long nowMs = 1_800_000_000_000L;
    private long lastCartId;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void resultsMatchTheModel(long seed) {
        random.setSeed(seed);
        int clusterVersion = 1 + (int) (seed % 2);
        model.setClusterVersion(clusterVersion);
        catalog.setClusterVersion(clusterVersion);
        createEvents();
        int wideCount = 0;
        int unavailableCount = 0;
        for (int index = 0; index < 12_000; index++) {
            nowMs += random.nextInt(200);
            CatalogCommand command = drawCommand();
            CatalogResult result = execute(command);
            if (command instanceof CartCommand change && result instanceof CartResult cart) {
                recordResult(change, cart);
                wideCount += cart.items().size() + cart.freedItems().size() > 10 ? 1 : 0;
            }
            unavailableCount += result.status() == CatalogStatus.SEAT_UNAVAILABLE ? 1 : 0;
            catalog.onWatermarkAdvanced((nowMs - 1) * 1000);
            if (index % 2_500 == 2_499) {
                catalog.restoreSnapshot(catalog.captureSnapshot());
            }
        }
        eventIds.forEach(eventId -> execute(new ReadEvent(eventId)));
        assertThat(wideCount).isGreaterThan(300);
        assertThat(unavailableCount).isGreaterThan(100);

        nowMs += 200_000;
        eventIds.forEach(eventId -> execute(new ReadEvent(eventId)));
        LongStream.range(0, 1_000).forEach(_ -> catalog.onWatermarkAdvanced(++nowMs * 1000));
        assertThat(catalog.getSize().pendingBytes()).isZero();
    }

    private CatalogResult execute(CatalogCommand command) {
        CatalogResult expected = model.executeCommand(command, nowMs, nowMs);
        assertThat(catalog.executeCommand(command, nowMs, nowMs))
                .as(command::toString)
                .isEqualTo(expected);
        return expected;
    }

    private void createEvents() {
        for (long eventId = 1; eventId <= SLOT_DISTANCE + EVENT_COUNT / 2; eventId++) {
            if ((eventId - 1) % SLOT_DISTANCE >= EVENT_COUNT / 2) {
                execute(new CreateEvent(eventId, List.of(Section.createGeneral(1))));
                continue;
            }
            List<Section> sections = List.of(
                    Section.createSeated(random.nextInt(100, 400), random.nextInt(5, 80)),
                    Section.createGeneral(random.nextInt(100, 400)),
                    Section.createSeated(random.ints(30, 3, 20).boxed().toList()));
            long group = eventId % 3 == 0 ? 0 : 1 + eventId % 17;
            execute(new CreateEvent(eventId, EventState.OPEN, 0, group, group == 0 ? 0 : 24, 0, sections));
            eventIds.add(eventId);
        }
    }

    private void recordResult(CartCommand command, CartResult result) {
        carts.removeIf(cart -> cart.cartId == command.cartId());
        Set<Long> events = new LinkedHashSet<>(command.events());
        events.addAll(Item.listEvents(result.items()));
        if (result.state() == CartState.HELD || result.state() == CartState.SOLD) {
            long owner = command instanceof Transfer transfer ? transfer.newOwner() : command.owner();
            carts.add(new KnownCart(command.cartId(), owner, List.copyOf(events), result.version()));
        }
    }

    private long drawEventId() {
        return eventIds.get(random.nextInt(eventIds.size()));
    }

    private long drawOwner() {
        return random.nextBoolean() ? random.nextInt(1, 12) : random.nextInt(1, 3_000);
    }

    /** Some items repeat the previous event, or an earlier one. */
    private List<Item> drawItems() {
        List<Item> items = new ArrayList<>();
        long eventId = drawEventId();
        for (int remaining = random.nextInt(1, random.nextBoolean() ? 6 : 50); remaining > 0; remaining--) {
            eventId = random.nextInt(4) == 0 ? eventId : drawEventId();
            int count = random.nextInt(1, random.nextInt(20) == 0 ? 6 : 3);
            Item item = random.nextInt(60) == 0
                    ? new Item(eventId, 0, random.nextInt(90), count)
                    : Item.ofCount(eventId, random.nextInt(3), count);
            if (items.stream()
                    .noneMatch(other -> other.event() == item.event() && other.hasSeats() && item.hasSeats())) {
                items.add(item);
            }
        }
        return items;
    }

    private CatalogCommand drawCommand() {
        int permille = random.nextInt(1_000);
        if (permille < 400 || carts.isEmpty()) {
            return new Hold(++lastCartId, drawOwner(), random.nextLong(1, MAX_TTL_MS), drawItems());
        }
        if (permille < 410) {
            List<Item> items = List.of(new Item(drawEventId(), 0, random.nextInt(90), 3));
            long eventId = items.getFirst().event();
            return random.nextBoolean()
                    ? new Block(eventId, 0, "venue", items)
                    : new Unblock(eventId, 0, "venue", items);
        }
        if (permille == 410 && random.nextInt(4) == 0) {
            return new ArchiveEvent(drawEventId(), 0);
        }
        int recentCount = random.nextInt(4) == 0 ? carts.size() : Math.min(carts.size(), 10);
        KnownCart cart = carts.get(carts.size() - 1 - random.nextInt(recentCount));
        List<Long> events = new ArrayList<>(cart.events);
        Collections.shuffle(events, random);
        return switch (random.nextInt(12)) {
            case 0, 1, 2 -> new Release(cart.cartId, cart.owner, events, 0);
            case 3, 4 -> new Purchase(cart.cartId, cart.owner, events, 0);
            case 5 -> new Extend(cart.cartId, cart.owner, events, 0, random.nextLong(1, MAX_TTL_MS));
            case 6, 7 -> new Exchange(cart.cartId, cart.owner, events, cart.version, "", drawItems());
            case 8 -> new Refund(cart.cartId, cart.owner, events, 0);
            case 9 -> new Transfer(cart.cartId, cart.owner, events, cart.version, cart.owner + 1);
            case 10 -> new Scan(cart.cartId, cart.owner, events, 0, events.getFirst());
            default -> new ReadCart(cart.cartId, cart.owner, events);
        };
    }
}
