package io.seatlog.model;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CancelEvent;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.CloseEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.OpenEvent;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.ReadEvent;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.RetireLimitGroup;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogCommand.Unblock;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.ImportResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Draws catalog commands of every kind on a few small events, so that they contend. It learns carts from the results, and so
 * most commands fit their cart; the others have a wrong owner, version or event, or repeat an old command.
 */
public final class RandomCommands {
    /** Enough for the events that are on sale at once, but not for all that are never archived. */
    public static final long CATALOG_SEATS = 1_500;

    private static final int LIVE_EVENT_COUNT = 4;
    private static final long EVENTS_PER_STREAM = 3_000;
    private static final int OWNERS_PER_STREAM = 25;
    private static final int RECENT_COUNT = 12;
    private static final int MAX_HISTORY_SIZE = 200;

    private record KnownCart(
            long cartId, long owner, List<Long> events, long version, CartState state, List<Item> items) {}

    private final RandomGenerator random;
    private final int streamIndex;
    private final int streamCount;
    private final long eventOffset;
    private final long maxTtlMs;
    private final List<KnownCart> carts = new ArrayList<>();
    private final List<CatalogCommand> history = new ArrayList<>();
    private boolean hasPartialExchanges;
    private int ownerCount;
    private long lastEventId;
    private long lastCartId;

    public RandomCommands(RandomGenerator random, long maxTtlMs) {
        this(random, maxTtlMs, 0, 1);
    }

    /** One of several streams for a catalog of {@link #CATALOG_SEATS} each. It sometimes uses the events, carts and owners of the others. */
    public RandomCommands(RandomGenerator random, long maxTtlMs, int streamIndex, int streamCount) {
        this.streamIndex = streamIndex;
        this.streamCount = streamCount;
        eventOffset = streamIndex * EVENTS_PER_STREAM;
        this.random = random;
        this.maxTtlMs = maxTtlMs;
        ownerCount = random.nextInt(2, 30);
    }

    RandomCommands withOwnerCount(int count) {
        ownerCount = count;
        return this;
    }

    /** Also draws exchanges that keep some of a cart's items, and the flags of cluster version 2. */
    public RandomCommands withPartialExchanges() {
        hasPartialExchanges = true;
        return this;
    }

    public CatalogCommand drawCommand(long nowMs) {
        if (!history.isEmpty() && isDrawn(5)) {
            return history.get(random.nextInt(history.size()));
        }
        int percent = random.nextInt(100);
        CatalogCommand command;
        if (lastEventId < LIVE_EVENT_COUNT || percent < 2) {
            command = drawCreateEvent(nowMs);
        } else if (percent < 12) {
            command = drawEventChange(nowMs);
        } else if (percent < 15) {
            command = new ImportCarts(
                    random.ints(random.nextInt(1, 4))
                            .mapToObj(_ -> new SoldCart(drawNewCartId(), drawOwner(), drawItems(0, 80)))
                            .toList(),
                    hasPartialExchanges && lastCartId % 3 == 0);
        } else if (percent < 45 || carts.isEmpty()) {
            long notAfterMs = isDrawn(50)
                    ? 0
                    : Math.max(0, nowMs + (isDrawn(2) ? 400_000 : random.nextLong(-maxTtlMs / 10, 2 * maxTtlMs)));
            command = new Hold(
                    drawNewCartId(), drawOwner(), drawTtlMs(), drawOptionalChannel(), notAfterMs, drawItems(0, 25));
        } else {
            command = drawCartCommand();
        }
        if (history.size() < MAX_HISTORY_SIZE) {
            history.add(command);
        } else {
            history.set(random.nextInt(MAX_HISTORY_SIZE), command);
        }
        return command;
    }

    public void recordResult(CatalogCommand command, CatalogResult result) {
        if (command instanceof CartCommand change && result instanceof CartResult cart) {
            Set<Long> events = new LinkedHashSet<>(change.events());
            events.addAll(Item.listEvents(cart.items()));
            long owner = command instanceof Transfer transfer ? transfer.newOwner() : change.owner();
            carts.removeIf(known -> known.cartId() == change.cartId());
            if (cart.state() == CartState.HELD || cart.state() == CartState.SOLD || isDrawn(20)) {
                carts.add(new KnownCart(
                        change.cartId(), owner, List.copyOf(events), cart.version(), cart.state(), cart.items()));
            }
        } else if (command instanceof ImportCarts importCarts && result instanceof ImportResult imported) {
            SoldCart cart = importCarts.carts().getFirst();
            if (imported.statuses().getFirst() == CatalogStatus.OK) {
                carts.add(new KnownCart(
                        cart.cartId(), cart.owner(), Item.listEvents(cart.items()), 1, CartState.SOLD, cart.items()));
            }
        }
        if (carts.size() > MAX_HISTORY_SIZE) {
            carts.removeFirst();
        }
    }

    private boolean isDrawn(int percent) {
        return random.nextInt(100) < percent;
    }

    private long drawOwner() {
        return random.nextInt(ownerCount) + 1L + (long) streamIndex * OWNERS_PER_STREAM;
    }

    private long drawTtlMs() {
        return random.nextLong(maxTtlMs) + 1;
    }

    private long drawNewCartId() {
        return lastCartId > 0 && isDrawn(4)
                ? random.nextLong(lastCartId * streamCount) + 1
                : lastCartId++ * streamCount + streamIndex + 1;
    }

    private long drawEventId() {
        long offset = streamCount > 1 && isDrawn(2) ? random.nextInt(streamCount) * EVENTS_PER_STREAM : eventOffset;
        return offset
                + (isDrawn(3) ? random.nextLong(lastEventId + 1) + 1 : lastEventId - random.nextInt(LIVE_EVENT_COUNT));
    }

    private String drawChannel() {
        return isDrawn(70) ? "presale" : "venue";
    }

    private String drawOptionalChannel() {
        return isDrawn(10) ? drawChannel() : "";
    }

    /** Section 0 has even rows, section 1 is general admission, and section 2 has uneven rows. */
    private CreateEvent drawCreateEvent(long nowMs) {
        List<Section> sections = List.of(
                Section.createSeated(random.nextInt(12, 90), random.nextInt(2, 12)),
                Section.createGeneral(random.nextInt(4, 30)),
                Section.createSeated(
                        random.ints(random.nextInt(2, 6), 3, 9).boxed().toList()));
        int capacity = sections.stream().mapToInt(Section::capacity).sum();
        long eventId = eventOffset + ++lastEventId;
        long group = isDrawn(50) ? eventId / 3 + (isDrawn(5) ? 0 : 1) : 0;
        int ticketLimit =
                group != 0 ? (int) (4 + group % 5) + (isDrawn(3) ? 1 : 0) : isDrawn(30) ? random.nextInt(1, 9) : 0;
        if (isDrawn(10)) {
            sections = List.of(Section.createSeated(2, 2), Section.createGeneral(2));
            capacity = 4;
        }
        return new CreateEvent(
                eventId,
                isDrawn(90) ? EventState.OPEN : EventState.CLOSED,
                isDrawn(10) ? nowMs + drawTtlMs() : 0,
                group,
                ticketLimit,
                isDrawn(50) ? capacity : 0,
                sections);
    }

    private CatalogCommand drawEventChange(long nowMs) {
        long eventId = drawEventId();
        long version = isDrawn(80) ? 0 : random.nextInt(1, 4);
        int percent = random.nextInt(100);
        if (percent < 25) {
            long oldEventId = eventOffset + Math.max(1, lastEventId - LIVE_EVENT_COUNT - random.nextInt(3));
            return new ArchiveEvent(isDrawn(8) ? eventId : oldEventId, version);
        }
        if (percent < 30) {
            return isDrawn(40) ? new CancelEvent(eventId, version) : new CloseEvent(eventId, version);
        }
        if (percent < 50) {
            return new OpenEvent(eventId, version, isDrawn(10) ? nowMs + drawTtlMs() : 0);
        }
        if (percent < 60) {
            return isDrawn(50)
                    ? new ReadEvent(eventId)
                    : new RetireLimitGroup(eventOffset / 3 + random.nextLong(lastEventId / 3 + 2) + 1);
        }
        List<Item> items = drawItems(eventId, 95);
        return percent < 80
                ? new Block(eventId, version, drawChannel(), items)
                : new Unblock(eventId, version, drawChannel(), items);
    }

    /** @param eventId 0 for any events */
    private List<Item> drawItems(long eventId, int namedPercent) {
        List<Item> items = new ArrayList<>();
        for (int count = isDrawn(70) ? 1 : isDrawn(90) ? random.nextInt(2, 4) : 10; count > 0; count--) {
            int section = isDrawn(1) ? 3 : random.nextInt(3);
            boolean isNamed = section == 1 ? isDrawn(1) : isDrawn(namedPercent);
            var item = new Item(
                    eventId != 0 ? eventId : drawEventId(),
                    section,
                    isNamed ? random.nextInt(isDrawn(80) ? 8 : 70) : Item.NO_SEAT,
                    isDrawn(50) ? 1 : random.nextInt(1, 5));
            if (items.stream().noneMatch(item::overlaps)) {
                items.add(item);
            }
        }
        return items;
    }

    /** Returns parts of {@code oldItems}, {@code newItems}, or both. */
    private List<Item> mixItems(List<Item> oldItems, List<Item> newItems) {
        List<Item> items = new ArrayList<>();
        for (Item item : oldItems) {
            int skippedCount = isDrawn(70) ? 0 : random.nextInt(item.count());
            if (isDrawn(60)) {
                items.add(new Item(
                        item.event(),
                        item.section(),
                        item.firstSeat() + (item.hasSeats() ? skippedCount : 0),
                        item.count() - skippedCount));
            }
        }
        if (items.isEmpty() || (items.size() < 10 && isDrawn(40))) {
            newItems.stream()
                    .filter(item -> oldItems.stream().noneMatch(item::overlaps))
                    .forEach(items::add);
        }
        return items.isEmpty() ? newItems : items;
    }

    private CartCommand drawCartCommand() {
        KnownCart cart = carts.get(
                carts.size() - 1 - random.nextInt(isDrawn(85) ? Math.min(RECENT_COUNT, carts.size()) : carts.size()));
        long cartId = cart.cartId();
        long owner = isDrawn(3) ? drawOwner() : cart.owner();
        List<Long> events = isDrawn(5) || cart.events().size() > 40 ? List.of(drawEventId()) : cart.events();
        long version = isDrawn(5) ? random.nextInt(1, 4) : cart.version();
        long optionalVersion = isDrawn(70) ? 0 : version;
        int percent = random.nextInt(100);
        if (percent < 10) {
            return new ReadCart(cartId, owner, events);
        }
        if (percent < 28) {
            String channel = drawOptionalChannel();
            List<Item> items = drawItems(0, 25);
            return hasPartialExchanges
                    ? new Exchange(cartId, owner, events, version, channel, mixItems(cart.items(), items), isDrawn(20))
                    : new Exchange(cartId, owner, events, version, channel, items);
        }
        if ((cart.state() == CartState.HELD) != isDrawn(10)) {
            return percent < 43
                    ? new Extend(cartId, owner, events, optionalVersion, drawTtlMs())
                    : percent < 65
                            ? new Release(cartId, owner, events, optionalVersion)
                            : new Purchase(cartId, owner, events, optionalVersion);
        }
        return percent < 50
                ? new Transfer(cartId, owner, events, version, streamCount > 1 ? owner + 1 : owner % ownerCount + 1)
                : percent < 68
                        ? new Scan(cartId, owner, events, optionalVersion, events.get(random.nextInt(events.size())))
                        : new Refund(cartId, owner, events, optionalVersion);
    }
}
