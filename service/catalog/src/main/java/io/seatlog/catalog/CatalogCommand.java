package io.seatlog.catalog;

import static io.seatlog.catalog.CatalogLimits.MAX_BLOCK_ITEMS;
import static io.seatlog.catalog.CatalogLimits.MAX_CARTS_PER_EVENT;
import static io.seatlog.catalog.CatalogLimits.MAX_EVENT_CAPACITY;
import static io.seatlog.catalog.CatalogLimits.MAX_IMPORT_CARTS;
import static io.seatlog.catalog.CatalogLimits.MAX_IMPORT_ITEMS;
import static io.seatlog.catalog.CatalogLimits.MAX_LISTED_ROWS;
import static io.seatlog.catalog.CatalogLimits.MAX_SECTIONS;
import static io.seatlog.catalog.CatalogLimits.MAX_TICKET_LIMIT;
import static io.seatlog.catalog.CatalogLimits.MAX_TIME_MS;
import static io.seatlog.catalog.CatalogLimits.MAX_TTL_MS;

import java.util.List;

/**
 * A valid command on events and carts. An optional number is 0 when absent, and an optional channel is empty.
 *
 * <p>The constructors throw an IllegalArgumentException whose message starts with the field's name and gives its value.
 */
public sealed interface CatalogCommand {
    CatalogOperation getOperation();

    /** A command on one event. */
    sealed interface EventCommand extends CatalogCommand {
        long eventId();

        /** Returns the version that the event must have, or 0 for any. */
        long version();
    }

    /** A change of the seats that are blocked for a channel. */
    sealed interface ChannelCommand extends EventCommand {
        String channel();

        List<Item> items();
    }

    /** A command on one cart. */
    sealed interface CartCommand extends CatalogCommand {
        long cartId();

        long owner();

        /** Returns events that must include all of the cart's, also the scanned and archived ones. */
        List<Long> events();

        /** Returns the version that the cart must have, or 0 for any. */
        long version();
    }

    /**
     * @param state OPEN or CLOSED; with {@code opensAtMs}, the event is closed until then and open afterwards
     * @param limitGroup events of one group share their {@code ticketLimit}; without a group it applies to this event
     * @param maxCarts how many held, sold and refunded carts the event retains; 0 for twice its capacity plus 1,000
     */
    record CreateEvent(
            long eventId,
            EventState state,
            long opensAtMs,
            long limitGroup,
            int ticketLimit,
            int maxCarts,
            List<Section> sections)
            implements EventCommand {
        public CreateEvent {
            Checks.checkId("eventId", eventId);
            if (state != EventState.OPEN && state != EventState.CLOSED) {
                throw new IllegalArgumentException("state is " + state + "; expected OPEN or CLOSED");
            }
            Checks.checkRange("opensAtMs", opensAtMs, 0, MAX_TIME_MS);
            Checks.checkOptionalId("limitGroup", limitGroup);
            Checks.checkRange("ticketLimit", ticketLimit, limitGroup == 0 ? 0 : 1, MAX_TICKET_LIMIT);
            Checks.checkSize("sections", sections, MAX_SECTIONS);
            sections = List.copyOf(sections);
            long capacity = sections.stream().mapToLong(Section::capacity).sum();
            Checks.checkRange("sections' total capacity", capacity, 1, MAX_EVENT_CAPACITY);
            long rowCount = sections.stream()
                    .mapToLong(section -> section.rowLengths().size())
                    .sum();
            Checks.checkRange("sections' number of rowLengths", rowCount, 0, MAX_LISTED_ROWS);
            if (maxCarts != 0) {
                Checks.checkRange("maxCarts", maxCarts, capacity, MAX_CARTS_PER_EVENT);
            }
        }

        /** Creates an open event without a ticket limit. */
        public CreateEvent(long eventId, List<Section> sections) {
            this(eventId, EventState.OPEN, 0, 0, 0, 0, sections);
        }

        public int getCapacity() {
            return sections.stream().mapToInt(Section::capacity).sum();
        }

        @Override
        public long version() {
            return 0;
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.CREATE_EVENT;
        }
    }

    /** Opens the event now, or closes it until {@code opensAtMs}. */
    record OpenEvent(long eventId, long version, long opensAtMs) implements EventCommand {
        public OpenEvent {
            Checks.checkId("eventId", eventId);
            Checks.checkOptionalId("version", version);
            Checks.checkRange("opensAtMs", opensAtMs, 0, MAX_TIME_MS);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.OPEN_EVENT;
        }
    }

    /** Stops new allocations, and discards {@code opensAtMs}. */
    record CloseEvent(long eventId, long version) implements EventCommand {
        public CloseEvent {
            Checks.checkId("eventId", eventId);
            Checks.checkOptionalId("version", version);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.CLOSE_EVENT;
        }
    }

    /** Afterwards only releases, refunds and exchanges that drop its items succeed in this event. */
    record CancelEvent(long eventId, long version) implements EventCommand {
        public CancelEvent {
            Checks.checkId("eventId", eventId);
            Checks.checkOptionalId("version", version);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.CANCEL_EVENT;
        }
    }

    /** Afterwards nothing changes the event or any cart's items in it. */
    record ArchiveEvent(long eventId, long version) implements EventCommand {
        public ArchiveEvent {
            Checks.checkId("eventId", eventId);
            Checks.checkOptionalId("version", version);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.ARCHIVE_EVENT;
        }
    }

    /** Reads the event's state and version linearizably. */
    record ReadEvent(long eventId) implements EventCommand {
        public ReadEvent {
            Checks.checkId("eventId", eventId);
        }

        @Override
        public long version() {
            return 0;
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.READ_EVENT;
        }
    }

    /** Reserves free seats for the holds that name {@code channel}. A seated item must name its seats. */
    record Block(long eventId, long version, String channel, List<Item> items) implements ChannelCommand {
        public Block {
            items = checkChannelFields(eventId, version, channel, items);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.BLOCK;
        }
    }

    /** Returns a channel's seats to general sale; those in a cart return once they are freed. */
    record Unblock(long eventId, long version, String channel, List<Item> items) implements ChannelCommand {
        public Unblock {
            items = checkChannelFields(eventId, version, channel, items);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.UNBLOCK;
        }
    }

    /** Drops the counts of a limit group whose events are all archived. */
    record RetireLimitGroup(long limitGroup) implements CatalogCommand {
        public RetireLimitGroup {
            Checks.checkId("limitGroup", limitGroup);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.RETIRE_LIMIT_GROUP;
        }
    }

    /**
     * Creates a held cart. Named seats are allocated first, then the other items in their order.
     *
     * @param channel if not empty, the items come only from the seats that are blocked for it
     * @param notAfterMs the hold fails after this Unix time, and the cart's record stays until then, so that no repetition
     *     holds again
     */
    record Hold(long cartId, long owner, long ttlMs, String channel, long notAfterMs, List<Item> items)
            implements CartCommand {
        public Hold {
            Checks.checkId("cartId", cartId);
            Checks.checkId("owner", owner);
            Checks.checkRange("ttlMs", ttlMs, 1, MAX_TTL_MS);
            Checks.checkChannel(channel, false);
            Checks.checkRange("notAfterMs", notAfterMs, 0, MAX_TIME_MS);
            items = Checks.checkCartItems(items);
        }

        public Hold(long cartId, long owner, long ttlMs, List<Item> items) {
            this(cartId, owner, ttlMs, "", 0, items);
        }

        @Override
        public List<Long> events() {
            return Item.listEvents(items);
        }

        @Override
        public long version() {
            return 0;
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.HOLD;
        }
    }

    /** Makes the hold last {@code ttlMs} from now, unless it lasts longer already. */
    record Extend(long cartId, long owner, List<Long> events, long version, long ttlMs) implements CartCommand {
        public Extend {
            events = Checks.checkCartFields(cartId, owner, events, version);
            Checks.checkRange("ttlMs", ttlMs, 1, MAX_TTL_MS);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.EXTEND;
        }
    }

    /** Frees a held cart. */
    record Release(long cartId, long owner, List<Long> events, long version) implements CartCommand {
        public Release {
            events = Checks.checkCartFields(cartId, owner, events, version);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.RELEASE;
        }
    }

    /** Sells a held cart. */
    record Purchase(long cartId, long owner, List<Long> events, long version) implements CartCommand {
        public Purchase {
            events = Checks.checkCartFields(cartId, owner, events, version);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.PURCHASE;
        }
    }

    /** Frees the items of a sold cart that are neither scanned nor archived. */
    record Refund(long cartId, long owner, List<Long> events, long version) implements CartCommand {
        public Refund {
            events = Checks.checkCartFields(cartId, owner, events, version);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.REFUND;
        }
    }

    /** Gives a sold cart to {@code newOwner}. Its seats keep counting against their buyer's limit, permanently. */
    record Transfer(long cartId, long owner, List<Long> events, long version, long newOwner) implements CartCommand {
        public Transfer {
            events = Checks.checkCartFields(cartId, owner, events, version);
            Checks.checkId("version", version);
            Checks.checkId("newOwner", newOwner);
            if (newOwner == owner) {
                throw new IllegalArgumentException("newOwner is " + newOwner + ", which is also the owner");
            }
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.TRANSFER;
        }
    }

    /**
     * Replaces the items of a held or sold cart that are neither scanned nor archived. The new items may use their seats.
     *
     * @param events the cart's events before the exchange
     * @param keepsSeatCount fails rather than leave a sold cart with fewer seats; needs cluster version 2
     */
    record Exchange(
            long cartId,
            long owner,
            List<Long> events,
            long version,
            String channel,
            List<Item> items,
            boolean keepsSeatCount)
            implements CartCommand {
        public Exchange {
            events = Checks.checkCartFields(cartId, owner, events, version);
            Checks.checkId("version", version);
            Checks.checkChannel(channel, false);
            items = Checks.checkCartItems(items);
        }

        public Exchange(long cartId, long owner, List<Long> events, long version, String channel, List<Item> items) {
            this(cartId, owner, events, version, channel, items, false);
        }

        public Exchange withKeepsSeatCount(boolean value) {
            return value == keepsSeatCount ? this : new Exchange(cartId, owner, events, version, channel, items, value);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.EXCHANGE;
        }
    }

    /**
     * Admits a sold cart to one of its events.
     *
     * @param event 0 stands for the only element of {@code events}
     */
    record Scan(long cartId, long owner, List<Long> events, long version, long event) implements CartCommand {
        public Scan {
            events = Checks.checkCartFields(cartId, owner, events, version);
            event = event == 0 && events.size() == 1 ? events.getFirst() : event;
            if (!events.contains(event)) {
                throw new IllegalArgumentException("event is " + event + "; expected one of events " + events);
            }
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.SCAN;
        }
    }

    /** Reads a cart linearizably. */
    record ReadCart(long cartId, long owner, List<Long> events) implements CartCommand {
        public ReadCart {
            events = Checks.checkCartFields(cartId, owner, events, 0);
        }

        @Override
        public long version() {
            return 0;
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.READ_CART;
        }
    }

    /**
     * Creates sold carts in open or closed events, in order. Each cart succeeds or fails by itself.
     *
     * @param areTransferred their seats count against no ticket limit; needs cluster version 2
     */
    record ImportCarts(List<SoldCart> carts, boolean areTransferred) implements CatalogCommand {
        public ImportCarts {
            Checks.checkSize("carts", carts, MAX_IMPORT_CARTS);
            carts = List.copyOf(carts);
            int itemCount = carts.stream().mapToInt(cart -> cart.items().size()).sum();
            Checks.checkRange("carts' number of items", itemCount, 1, MAX_IMPORT_ITEMS);
        }

        public ImportCarts(List<SoldCart> carts) {
            this(carts, false);
        }

        @Override
        public CatalogOperation getOperation() {
            return CatalogOperation.IMPORT_CARTS;
        }
    }

    private static List<Item> checkChannelFields(long eventId, long version, String channel, List<Item> items) {
        Checks.checkId("eventId", eventId);
        Checks.checkOptionalId("version", version);
        Checks.checkChannel(channel, true);
        Checks.checkSize("items", items, MAX_BLOCK_ITEMS);
        for (int index = 0; index < items.size(); index++) {
            if (items.get(index).event() != eventId) {
                throw new IllegalArgumentException("items[%d].event is %d; expected %d"
                        .formatted(index, items.get(index).event(), eventId));
            }
        }
        Checks.checkDisjoint(items);
        return List.copyOf(items);
    }
}
