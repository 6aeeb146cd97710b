package io.seatlog.model;

import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Draws valid commands that take as much memory as they can, each {@link Shape} in another part of the catalog. */
public final class ExtremeCommands {
    /** Longer than any test. */
    public static final long LONG_TTL_MS = 3_600_000;

    private static final int GENERAL_CAPACITY = 40_000;
    private static final int SEATED_CAPACITY = 500_000;

    public enum Shape {
        SMALL_HOLDS,
        EXPIRING_HOLDS,
        /** Up to 256 items in 64 events, each with its own ticket limit. */
        WIDE_HOLDS,
        /** Like {@link #WIDE_HOLDS}, with five carts per owner. */
        RESELLER_HOLDS,
        IMPORTS,
        /** Channels, and best-available holds in them. */
        CHANNELS,
        EVENTS
    }

    private final SplittableRandom random;
    private final List<Long> eventIds = new ArrayList<>();
    private final List<Hold> heldCarts = new ArrayList<>();
    private long lastEventId;
    private long lastCartId;
    private long firstGeneralId;
    private long seatedId;
    private long sectionedId;

    public ExtremeCommands(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns the events that the following commands use. They take 3,200,000 of the catalog's seats. */
    public List<CatalogCommand> createEvents() {
        List<CatalogCommand> commands = new ArrayList<>();
        firstGeneralId = lastEventId + 1;
        for (int index = 0; index < CatalogLimits.MAX_CART_EVENTS; index++) {
            commands.add(createEvent(CatalogLimits.MAX_TICKET_LIMIT, List.of(Section.createGeneral(GENERAL_CAPACITY))));
        }
        commands.add(createEvent(0, List.of(Section.createSeated(SEATED_CAPACITY, 1 + random.nextInt(2)))));
        seatedId = lastEventId;
        commands.add(createSectionedEvent());
        sectionedId = lastEventId;
        return commands;
    }

    private CreateEvent createSectionedEvent() {
        return createEvent(0, Collections.nCopies(CatalogLimits.MAX_SECTIONS, Section.createGeneral(1)));
    }

    private CreateEvent createEvent(int ticketLimit, List<Section> sections) {
        eventIds.add(++lastEventId);
        return new CreateEvent(lastEventId, EventState.OPEN, 0, 0, ticketLimit, 0, sections);
    }

    public Shape drawShape() {
        return Shape.values()[random.nextInt(Shape.values().length)];
    }

    public CatalogCommand drawGrowingCommand(Shape shape) {
        long cartId = ++lastCartId;
        return switch (shape) {
            case SMALL_HOLDS -> new Hold(cartId, cartId, LONG_TTL_MS, drawItems(1));
            case EXPIRING_HOLDS -> new Hold(cartId, cartId, 1, drawItems(1 + random.nextInt(20)));
            case WIDE_HOLDS -> new Hold(cartId, cartId, LONG_TTL_MS, drawItems(1 + random.nextInt(256)));
            case RESELLER_HOLDS -> new Hold(cartId, 1 + cartId / 5, LONG_TTL_MS, drawItems(64));
            case IMPORTS -> drawImport(1 << random.nextInt(9));
            case CHANNELS -> drawChannelCommand(cartId);
            case EVENTS -> createSectionedEvent();
        };
    }

    private List<Item> drawItems(int itemCount) {
        int firstIndex = random.nextInt(CatalogLimits.MAX_CART_EVENTS);
        return IntStream.range(firstIndex, firstIndex + itemCount)
                .mapToObj(index -> Item.ofCount(firstGeneralId + index % CatalogLimits.MAX_CART_EVENTS, 0, 1))
                .toList();
    }

    private ImportCarts drawImport(int cartCount) {
        int itemCount = 1 + random.nextInt(Math.min(256, CatalogLimits.MAX_IMPORT_ITEMS / cartCount));
        return new ImportCarts(LongStream.generate(() -> ++lastCartId)
                .limit(cartCount)
                .mapToObj(cartId -> new SoldCart(cartId, cartId, drawItems(itemCount)))
                .toList());
    }

    private CatalogCommand drawChannelCommand(long cartId) {
        String channel = "channel-" + random.nextInt(CatalogLimits.MAX_CHANNELS_PER_EVENT);
        int section = random.nextInt(CatalogLimits.MAX_SECTIONS);
        return switch (random.nextInt(3)) {
            case 0 -> new Block(sectionedId, 0, channel, List.of(Item.ofCount(sectionedId, section, 1)));
            case 1 ->
                new Block(seatedId, 0, channel, List.of(Item.ofSeats(seatedId, 0, random.nextInt(SEATED_CAPACITY), 1)));
            default -> new Hold(cartId, cartId, LONG_TTL_MS, channel, 0, List.of(Item.ofCount(seatedId, 0, 1)));
        };
    }

    /** Call this for each command of {@link #drawGrowingCommand} that has succeeded. */
    public void recordSuccess(CatalogCommand command) {
        if (command instanceof Hold hold && hold.ttlMs() == LONG_TTL_MS) {
            heldCarts.add(hold);
        }
    }

    /** Returns, for about every {@code interval}th held cart, commands that succeed in their order and end its hold. */
    public List<List<CatalogCommand>> endHolds(int interval) {
        List<List<CatalogCommand>> sequences = new ArrayList<>();
        heldCarts.removeIf(hold -> random.nextInt(interval) == 0 && sequences.add(endHold(hold)));
        return sequences;
    }

    private List<CatalogCommand> endHold(Hold hold) {
        List<Long> events = Item.listEvents(hold.items());
        var purchase = new Purchase(hold.cartId(), hold.owner(), events, 0);
        return switch (random.nextInt(5)) {
            case 0 -> List.of(new Release(hold.cartId(), hold.owner(), events, 0));
            case 1 -> List.of(purchase, new Refund(hold.cartId(), hold.owner(), events, 0));
            case 2 -> List.of(purchase, new Transfer(hold.cartId(), hold.owner(), events, 2, hold.owner() + 1));
            default -> List.of(purchase, new ReadCart(hold.cartId(), hold.owner(), events));
        };
    }

    /** Returns the archiving of all events so far, also of those whose creation was refused. */
    public List<CatalogCommand> archiveEvents() {
        List<CatalogCommand> commands = eventIds.stream()
                .<CatalogCommand>map(eventId -> new ArchiveEvent(eventId, 0))
                .toList();
        eventIds.clear();
        return commands;
    }
}
