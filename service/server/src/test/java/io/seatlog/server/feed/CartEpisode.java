package io.seatlog.server.feed;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CancelEvent;
import io.seatlog.catalog.CatalogCommand.CloseEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogCommand.Extend;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.Purchase;
import io.seatlog.catalog.CatalogCommand.ReadCart;
import io.seatlog.catalog.CatalogCommand.Refund;
import io.seatlog.catalog.CatalogCommand.Release;
import io.seatlog.catalog.CatalogCommand.Scan;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogCommand.Unblock;
import io.seatlog.catalog.CatalogView;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.CatalogView.SectionMap;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.Section;
import io.seatlog.catalog.SoldCart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One cart ID, two owners and three events that nothing else uses. The cart starts with a seat in each of the first two events. */
final class CartEpisode {
    static final long MAX_TTL_MILLIS = 200_000;

    private static final int SEAT_COUNT = 2;
    private static final String CHANNEL = "presale";

    enum Action {
        HOLD,
        IMPORT,
        EXTEND,
        RELEASE,
        PURCHASE,
        REFUND,
        TRANSFER,
        EXCHANGE,
        SCAN,
        READ,
        BLOCK,
        UNBLOCK,
        CLOSE,
        CANCEL,
        ARCHIVE,
        WAIT_DAYS
    }

    record OwnedCart(long owner, CartSummary cart) {}

    /** @param seats the state, owner and expiry of each seat in an unarchived event */
    record State(List<OwnedCart> carts, Map<Item, String> seats, List<Object> events) {}

    final long cartId;

    private final Random random;
    private final List<Long> eventIds;
    private final String channel;
    private @Nullable OwnedCart lastRead;

    CartEpisode(long cartId, boolean usesChannel, Random random) {
        this.cartId = cartId;
        this.random = random;
        eventIds = List.of(3 * cartId, 3 * cartId + 1, 3 * cartId + 2);
        channel = usesChannel ? CHANNEL : "";
    }

    List<CatalogCommand> listSetupCommands() {
        List<CatalogCommand> commands = new ArrayList<>();
        for (long eventId : eventIds) {
            commands.add(new CreateEvent(eventId, List.of(Section.createSeated(SEAT_COUNT, SEAT_COUNT))));
            if (!channel.isEmpty()) {
                commands.add(new Block(eventId, 0, channel, List.of(Item.ofSeats(eventId, 0, 0, SEAT_COUNT))));
            }
        }
        return commands;
    }

    List<Item> listSeats() {
        return eventIds.stream()
                .flatMap(eventId -> Stream.of(createSeat(eventId, 0), createSeat(eventId, 1)))
                .toList();
    }

    private static Item createSeat(long eventId, int seat) {
        return Item.ofSeats(eventId, 0, seat, 1);
    }

    /** Takes the fields of a cart from the owner's list alone. Returns null for {@link Action#WAIT_DAYS}. */
    @Nullable
    CatalogCommand createCommand(Action action, State state) {
        lastRead = state.carts.isEmpty() ? lastRead : state.carts.getLast();
        long eventId = eventIds.get(random.nextInt(2));
        // A repetition names only the event in which the cart was not created.
        List<Item> newItems = lastRead == null
                ? List.of(createSeat(eventIds.get(0), 0), createSeat(eventIds.get(1), 0))
                : List.of(createSeat(eventIds.get(2), 1));
        return switch (action) {
            case HOLD -> new Hold(cartId, 2 * cartId, MAX_TTL_MILLIS / 2, channel, 0, newItems);
            case IMPORT -> new ImportCarts(List.of(new SoldCart(cartId, 2 * cartId, newItems)));
            case BLOCK -> new Block(eventId, 0, CHANNEL, List.of(createSeat(eventId, random.nextInt(SEAT_COUNT))));
            case UNBLOCK -> new Unblock(eventId, 0, CHANNEL, List.of(createSeat(eventId, 0)));
            case CLOSE -> new CloseEvent(eventId, 0);
            case CANCEL -> new CancelEvent(eventId, 0);
            case ARCHIVE -> new ArchiveEvent(eventId, 0);
            case WAIT_DAYS -> null;
            default -> createCartCommand(action, Optional.ofNullable(lastRead).orElseThrow());
        };
    }

    private CatalogCommand createCartCommand(Action action, OwnedCart read) {
        CartSummary cart = read.cart;
        List<Item> unscannedItems = cart.items().stream()
                .filter(item -> !cart.scannedEvents().contains(item.event()))
                .toList();
        Item item = (unscannedItems.isEmpty() ? cart.items() : unscannedItems).getFirst();
        return switch (action) {
            case EXTEND -> new Extend(cartId, read.owner, cart.events(), 0, MAX_TTL_MILLIS);
            case RELEASE -> new Release(cartId, read.owner, cart.events(), 0);
            case PURCHASE -> new Purchase(cartId, read.owner, cart.events(), 0);
            case REFUND -> new Refund(cartId, read.owner, cart.events(), 0);
            case TRANSFER -> new Transfer(cartId, read.owner, cart.events(), cart.version(), read.owner ^ 1);
            case SCAN -> new Scan(cartId, read.owner, cart.events(), 0, item.event());
            case EXCHANGE -> {
                List<Item> items = drawItems(item);
                // A seat that the cart keeps needs no channel.
                yield new Exchange(
                        cartId,
                        read.owner,
                        cart.events(),
                        cart.version(),
                        items.equals(List.of(item)) ? "" : channel,
                        items);
            }
            default -> new ReadCart(cartId, read.owner, cart.events());
        };
    }

    private List<Item> drawItems(Item oldItem) {
        Item otherSeat = createSeat(oldItem.event(), 1 - oldItem.firstSeat());
        Item otherEvent = createSeat(eventIds.get(oldItem.event() == eventIds.get(2) ? 0 : 2), 0);
        return List.of(List.of(oldItem), List.of(otherSeat), List.of(otherEvent), List.of(oldItem, otherEvent))
                .get(random.nextInt(4));
    }

    State readState(CatalogView view, long nowMillis) {
        List<OwnedCart> carts = new ArrayList<>();
        for (long owner : new long[] {2 * cartId, 2 * cartId + 1}) {
            view.listCarts(owner, 0, 10, nowMillis).forEach(cart -> carts.add(new OwnedCart(owner, cart)));
        }
        Map<Item, String> seats = new HashMap<>();
        for (Item seat : listSeats()) {
            view.findSectionMap(seat.event(), 0, nowMillis)
                    .ifPresent(map -> seats.put(seat, describeSeat(seat, map, carts)));
        }
        List<Object> events = new ArrayList<>();
        eventIds.forEach(eventId -> events.add(view.findEvent(eventId, nowMillis)
                .map(event -> List.of(event.state(), event.version(), event.sections()))));
        return new State(carts, seats, events);
    }

    private static String describeSeat(Item seat, SectionMap map, List<OwnedCart> carts) {
        var text = new StringBuilder(
                List.of("FREE", "HELD", "SOLD", "BLOCKED").get((map.states()[0] >> (2 * seat.firstSeat())) & 3));
        for (OwnedCart owned : carts) {
            CartSummary cart = owned.cart;
            // A refund leaves the scanned items sold.
            if (cart.items().contains(seat)
                    && (cart.state() != CartState.REFUNDED
                            || cart.scannedEvents().contains(seat.event()))) {
                text.append(" ").append(owned.owner).append(" ").append(cart.expiresAtMs());
            }
        }
        return text.toString();
    }
}
