package io.seatlog.model;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.CartCommand;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.Hold;
import io.seatlog.catalog.CatalogCommand.ImportCarts;
import io.seatlog.catalog.CatalogCommand.Transfer;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.ImportResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.CatalogView;
import io.seatlog.catalog.CatalogView.SectionMap;
import io.seatlog.catalog.CatalogView.SectionSummary;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.SoldCart;
import io.seatlog.command.Epoch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Follows only the successful results, as a consumer of the feed would, and checks the promises without the catalog's rules: no
 * seat or quantity is taken twice, no limit is exceeded, and a cart changes as a whole. Meant for small catalogs.
 *
 * <p>Each check throws an IllegalStateException.
 */
public final class CatalogLedger {
    /** An item that a cart took; {@code deadlineMs} is the maximum once it is sold. */
    private static final class Ticket {
        final long cartId;
        final Item item;
        long deadlineMs;
        final long chargedOwner;
        boolean isTransferred;

        Ticket(long cartId, Item item, long deadlineMs, long chargedOwner) {
            this.cartId = cartId;
            this.item = item;
            this.deadlineMs = deadlineMs;
            this.chargedOwner = chargedOwner;
        }
    }

    private static final long SOLD = Long.MAX_VALUE;

    private final Map<Long, CreateEvent> definitions = new HashMap<>();
    private final Map<Long, List<Ticket>> ticketsByEvent = new TreeMap<>();
    private final Map<Long, List<Ticket>> ticketsByChargedOwner = new HashMap<>();

    private boolean isFirstVersion = true;

    /** From version 2 on, no new cart may have the ID of one with a sold item in an unarchived event. */
    public void setClusterVersion(int version) {
        isFirstVersion = version == Epoch.FIRST_CLUSTER_VERSION;
    }

    private void checkNewCartId(long cartId) {
        check(
                isFirstVersion
                        || ticketsByEvent.values().stream()
                                .flatMap(List::stream)
                                .noneMatch(ticket -> ticket.cartId == cartId && ticket.deadlineMs == SOLD),
                "cart %s was created again after its sale",
                cartId);
    }

    public void recordResult(CatalogCommand command, CatalogResult result) {
        if (!(result instanceof CatalogResult.Success success)
                || command.getOperation().isRead()) {
            return;
        }
        switch (command) {
            case CreateEvent create -> {
                check(
                        definitions.put(create.eventId(), create) == null,
                        "event %s was created twice",
                        create.eventId());
                ticketsByEvent.put(create.eventId(), new ArrayList<>());
            }
            case ArchiveEvent archive -> ticketsByEvent.remove(archive.eventId());
            case CartCommand change -> recordCartChange(change, (CartResult) result);
            case ImportCarts importCarts -> {
                for (int index = 0; index < importCarts.carts().size(); index++) {
                    SoldCart cart = importCarts.carts().get(index);
                    if (((ImportResult) result).statuses().get(index) == CatalogStatus.OK) {
                        checkNewCartId(cart.cartId());
                        addTickets(
                                cart.cartId(),
                                cart.owner(),
                                cart.items(),
                                SOLD,
                                success.timeMs(),
                                importCarts.areTransferred() ? cart.items() : List.of());
                    }
                }
            }
            default -> {}
        }
    }

    private void recordCartChange(CartCommand command, CartResult result) {
        long deadlineMs = result.state() == CartState.HELD ? result.expiresAtMs() : SOLD;
        List<Ticket> freedTickets = findTickets(command, result.freedItems(), result.timeMs());
        for (Ticket ticket : freedTickets) {
            getTickets(ticket.item.event()).remove(ticket);
            if (!ticket.isTransferred) {
                ticketsByChargedOwner
                        .getOrDefault(ticket.chargedOwner, new ArrayList<>())
                        .remove(ticket);
            }
        }
        if (result.state() == CartState.RELEASED) {
            // The result omits the items in archived events.
            ticketsByChargedOwner
                    .getOrDefault(command.owner(), new ArrayList<>())
                    .removeIf(ticket -> ticket.cartId == command.cartId()
                            && ticket.deadlineMs != SOLD
                            && !ticketsByEvent.containsKey(ticket.item.event()));
        }
        switch (command) {
            case Hold hold -> {
                checkNewCartId(hold.cartId());
                addAllocation(command, hold.items(), result, deadlineMs, List.of());
            }
            case CatalogCommand.Exchange exchange ->
                addAllocation(
                        command,
                        exchange.items(),
                        result,
                        deadlineMs,
                        freedTickets.stream()
                                .filter(ticket -> ticket.isTransferred && !isFirstVersion)
                                .map(ticket -> ticket.item)
                                .toList());
            default -> {
                for (Ticket ticket : findTickets(command, result.items(), result.timeMs())) {
                    check(deadlineMs >= ticket.deadlineMs, "%s shortened a hold: %s", command, result);
                    ticket.deadlineMs = deadlineMs;
                    ticket.isTransferred |= command instanceof Transfer;
                    // A hold that another command took for expired must not come back with an earlier timestamp.
                    checkLimit(ticket.chargedOwner, getDefinition(ticket.item), deadlineMs - 1);
                }
            }
        }
        if (!(command instanceof CatalogCommand.Scan) && result.state() != CartState.REFUNDED) {
            checkWholeCart(command, result, deadlineMs);
        }
    }

    /** No item of the cart in the command's events may have been left behind with another deadline. */
    private void checkWholeCart(CartCommand command, CartResult result, long deadlineMs) {
        for (long eventId : command.events()) {
            for (Ticket ticket : ticketsByEvent.getOrDefault(eventId, List.of())) {
                check(
                        ticket.cartId != command.cartId()
                                || ticket.deadlineMs <= result.timeMs()
                                || (ticket.deadlineMs == deadlineMs && result.state() != CartState.RELEASED),
                        "%s changed only a part of its cart: %s lacks %s",
                        command,
                        result,
                        ticket.item);
            }
        }
    }

    private void addAllocation(
            CartCommand command,
            List<Item> requested,
            CartResult result,
            long deadlineMs,
            List<Item> transferredItems) {
        boolean isComplete = requested.size() == result.items().size();
        for (int index = 0; isComplete && index < requested.size(); index++) {
            Item expected = requested.get(index);
            Item actual = result.items().get(index);
            isComplete = expected.equals(
                    expected.hasSeats() ? actual : Item.ofCount(actual.event(), actual.section(), actual.count()));
        }
        check(isComplete, "%s allocated only a part of its cart, or other items: %s", command, result);
        addTickets(command.cartId(), command.owner(), result.items(), deadlineMs, result.timeMs(), transferredItems);
    }

    private List<Ticket> getTickets(long eventId) {
        List<Ticket> tickets = ticketsByEvent.get(eventId);
        if (tickets == null) {
            throw new IllegalStateException("a cart changed in event " + eventId + ", which is unknown or archived");
        }
        return tickets;
    }

    private List<Ticket> findTickets(CartCommand command, List<Item> items, long timeMs) {
        List<Ticket> found = new ArrayList<>();
        for (Item item : items) {
            found.add(getTickets(item.event()).stream()
                    .filter(ticket -> ticket.cartId == command.cartId() && ticket.item.equals(item))
                    .filter(ticket -> ticket.deadlineMs > timeMs && !found.contains(ticket))
                    .findFirst()
                    .orElseThrow(() -> new IllegalStateException(command + " acted on " + item + ", which it lacks")));
        }
        return found;
    }

    /** @param transferredItems what an exchange may have kept, or an import added, without a charge to {@code owner} */
    private void addTickets(
            long cartId, long owner, List<Item> items, long deadlineMs, long timeMs, List<Item> transferredItems) {
        List<Ticket> chargedTickets = ticketsByChargedOwner.computeIfAbsent(owner, _ -> new ArrayList<>());
        for (Item item : items) {
            List<Ticket> tickets = getTickets(item.event());
            tickets.removeIf(ticket -> ticket.deadlineMs <= timeMs);
            var newTicket = new Ticket(cartId, item, deadlineMs, owner);
            int takenCount = item.count();
            for (Ticket ticket : tickets) {
                check(
                        !ticket.item.overlaps(item),
                        "carts %s and %s both have a seat of %s",
                        ticket.cartId,
                        cartId,
                        item);
                takenCount += ticket.item.section() == item.section() ? ticket.item.count() : 0;
            }
            CreateEvent event = getDefinition(item);
            check(takenCount <= event.sections().get(item.section()).capacity(), "%s oversells its section", item);
            tickets.add(newTicket);
            newTicket.isTransferred = transferredItems.stream().anyMatch(transferred -> transferred.contains(item));
            if (event.ticketLimit() > 0 && !newTicket.isTransferred) {
                chargedTickets.add(newTicket);
                checkLimit(owner, event, timeMs);
            }
        }
    }

    private CreateEvent getDefinition(Item item) {
        return Objects.requireNonNull(definitions.get(item.event()));
    }

    private void checkLimit(long owner, CreateEvent event, long timeMs) {
        int seatCount = 0;
        for (Ticket ticket : ticketsByChargedOwner.getOrDefault(owner, List.of())) {
            CreateEvent other = getDefinition(ticket.item);
            boolean isInGroup = other == event || (event.limitGroup() != 0 && other.limitGroup() == event.limitGroup());
            seatCount += isInGroup && ticket.deadlineMs > timeMs ? ticket.item.count() : 0;
        }
        check(
                seatCount <= event.ticketLimit(),
                "owner %s has %s seats in the group of event %s, whose limit is %s",
                owner,
                seatCount,
                event.eventId(),
                event.ticketLimit());
    }

    /** Compares all sections of {@code view} at a time that is not before any command's. */
    public void checkView(CatalogView view, long nowMs) {
        ticketsByEvent.forEach((eventId, tickets) -> {
            List<SectionSummary> summaries =
                    view.findEvent(eventId, nowMs).orElseThrow().sections();
            for (int section = 0; section < summaries.size(); section++) {
                SectionMap map = view.findSectionMap(eventId, section, nowMs).orElseThrow();
                check(map.summary().equals(summaries.get(section)), "event %s has two summaries", eventId);
                checkSection(eventId, section, map, tickets, nowMs);
            }
        });
    }

    private static void checkSection(long eventId, int section, SectionMap map, List<Ticket> tickets, long nowMs) {
        SectionSummary summary = map.summary();
        int[] expectedStates = new int[summary.layout().capacity()];
        int[] takenCounts = new int[3];
        for (Ticket ticket : tickets) {
            Item item = ticket.item;
            if (item.section() == section && ticket.deadlineMs > nowMs) {
                int state = ticket.deadlineMs == SOLD ? 2 : 1;
                takenCounts[state] += item.count();
                if (item.hasSeats()) {
                    Arrays.fill(expectedStates, item.firstSeat(), item.firstSeat() + item.count(), state);
                }
            }
        }
        int blockedCount = 0;
        for (int seat = 0; seat < expectedStates.length && map.states().length > 0; seat++) {
            int state = (map.states()[seat / 4] >> (2 * (seat % 4))) & 3;
            blockedCount += state / 3;
            check(
                    state % 3 == expectedStates[seat],
                    "seat %s of event %s, section %s has the state %s",
                    seat,
                    eventId,
                    section,
                    state);
        }
        check(
                summary.heldCount() == takenCounts[1]
                        && summary.soldCount() == takenCounts[2]
                        && Math.min(summary.freeCount(), summary.blockedCount()) >= 0
                        && (map.states().length == 0 || summary.blockedCount() == blockedCount)
                        && summary.freeCount() + summary.blockedCount() + takenCounts[1] + takenCounts[2]
                                == expectedStates.length,
                "event %s, section %s has %s, but its carts hold %s seats and bought %s",
                eventId,
                section,
                summary,
                takenCounts[1],
                takenCounts[2]);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is no dependency.
    private static void check(boolean isValid, String format, Object... arguments) {
        if (!isValid) {
            throw new IllegalStateException(format.formatted(arguments));
        }
    }
}
