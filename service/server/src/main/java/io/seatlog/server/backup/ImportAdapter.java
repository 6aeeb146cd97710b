package io.seatlog.server.backup;

import com.google.common.base.Joiner;
import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogView.CartSummary;
import io.seatlog.catalog.CatalogView.EventSummary;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.catalog.state.HiddenState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.TreeSet;

/** Reduces events and carts to what an import can load, and records what that omits. Events must precede carts. */
final class ImportAdapter {
    /** @param items empty if the cart is omitted */
    record ImportedCart(long cartId, List<Item> items, boolean isTransferred) {}

    private enum Omission {
        ARCHIVED("Archived events, whose IDs become free"),
        CANCELLED("Events written as closed, since they are cancelled"),
        BLOCKED("Events written as closed, since they have blocked seats"),
        MAX_CARTS("Events that get the default maxCarts"),
        HELD("Events whose held carts are omitted"),
        REFUNDED("Events whose refunded carts are omitted"),
        SCANNED("Events whose scanned carts are written as unscanned");

        final String description;

        Omission(String description) {
            this.description = description;
        }
    }

    private final HiddenState hidden;
    private final Map<Omission, SortedSet<Long>> eventsByOmission = new EnumMap<>(Omission.class);
    private final Map<Long, Long> groupsByEvent = new HashMap<>();
    /** What no written cart accounts for so far. */
    private final Map<Long, Long> lostCountsByGroup;
    /** Indexes into {@link HiddenState#sortedCartIds}. */
    private final BitSet writtenCartIds = new BitSet();

    private final List<String> renumberings = new ArrayList<>();
    private long lastNewCartId = Long.MAX_VALUE;

    ImportAdapter(HiddenState hidden) {
        this.hidden = hidden;
        lostCountsByGroup = new HashMap<>(hidden.boughtCountsByGroup());
    }

    /** Returns true if it must stay closed, since the import would otherwise put more seats on sale. */
    boolean adaptEvent(EventSummary event) {
        long eventId = event.eventId();
        if (event.ticketLimit() != 0) {
            groupsByEvent.put(eventId, event.limitGroup() != 0 ? event.limitGroup() : -eventId);
        }
        boolean hasBlocks = hidden.eventsWithBlocks().contains(eventId);
        recordOmission(Omission.ARCHIVED, eventId, event.state() == EventState.ARCHIVED);
        recordOmission(Omission.CANCELLED, eventId, event.state() == EventState.CANCELLED);
        recordOmission(Omission.BLOCKED, eventId, hasBlocks);
        recordOmission(Omission.MAX_CARTS, eventId, hidden.eventsWithMaxCarts().contains(eventId));
        return hasBlocks || event.state() == EventState.CANCELLED;
    }

    ImportedCart adaptCart(long owner, CartSummary cart) {
        List<Item> soldItems = new ArrayList<>();
        for (Item item : cart.items()) {
            // A refund leaves the scanned items sold.
            boolean isScanned = cart.scannedEvents().contains(item.event());
            recordOmission(Omission.SCANNED, item.event(), isScanned);
            recordOmission(Omission.HELD, item.event(), cart.state() == CartState.HELD);
            recordOmission(Omission.REFUNDED, item.event(), cart.state() == CartState.REFUNDED && !isScanned);
            if (isScanned || cart.state() == CartState.SOLD) {
                soldItems.add(item);
            }
        }
        boolean isTransferred = soldItems.stream()
                .map(item -> new HiddenState.CartPart(cart.cartId(), owner, item.event()))
                .anyMatch(hidden.transferredParts()::contains);
        for (Item item : soldItems) {
            Long group = groupsByEvent.get(item.event());
            if (group != null && !isTransferred) {
                lostCountsByGroup.merge(group, (long) -item.count(), Long::sum);
            }
        }
        return new ImportedCart(
                soldItems.isEmpty() ? cart.cartId() : selectCartId(owner, cart.cartId()), soldItems, isTransferred);
    }

    /** A catalog can have several carts with one ID, and an import cannot. */
    private long selectCartId(long owner, long cartId) {
        int index = Arrays.binarySearch(hidden.sortedCartIds(), cartId);
        if (!writtenCartIds.get(index)) {
            writtenCartIds.set(index);
            return cartId;
        }
        do {
            lastNewCartId--;
        } while (Arrays.binarySearch(hidden.sortedCartIds(), lastNewCartId) >= 0);
        renumberings.add("cart " + cartId + " of owner " + owner + " is " + lastNewCartId);
        return lastNewCartId;
    }

    private void recordOmission(Omission omission, long eventId, boolean applies) {
        if (applies) {
            eventsByOmission.computeIfAbsent(omission, _ -> new TreeSet<>()).add(eventId);
        }
    }

    String describeOmissions() {
        var text = new StringJoiner(". ", "", ".").add("An import restores no versions and no retired limit groups");
        eventsByOmission.forEach((omission, eventIds) -> addList(text, omission.description, eventIds));
        addList(
                text,
                "Ticket limits that no longer count transferred or archived seats against their buyers",
                lostCountsByGroup.entrySet().stream()
                        .filter(entry -> entry.getValue() != 0)
                        .map(Map.Entry::getKey)
                        .sorted()
                        .map(group -> group < 0 ? "event " + -group : "group " + group)
                        .toList());
        addList(text, "New IDs, since an earlier cart has the same", renumberings);
        return text.toString();
    }

    private static void addList(StringJoiner text, String description, Collection<?> elements) {
        if (!elements.isEmpty()) {
            text.add(description + ": " + Joiner.on(", ").join(elements));
        }
    }
}
