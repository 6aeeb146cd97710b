package io.seatlog.catalog.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What no view of a catalog shows, and an export must know.
 *
 * @param eventsWithBlocks they have a seat in a channel, be it free, held or sold
 * @param eventsWithMaxCarts their {@code maxCarts} is not the default
 * @param transferredParts they have a sold item that does not count against their owner's ticket limit
 * @param sortedCartIds those of all retained carts; an ID can repeat
 * @param boughtCountsByGroup the seats that count against any owner's limit. An event without a group has its ID, negated.
 */
public record HiddenState(
        Set<Long> eventsWithBlocks,
        SortedSet<Long> eventsWithMaxCarts,
        Set<CartPart> transferredParts,
        long[] sortedCartIds,
        Map<Long, Long> boughtCountsByGroup) {

    /** The items of a cart in one event. Carts in different events can have the same ID. */
    public record CartPart(long cartId, long owner, long eventId) {}

    /** Reads every record. */
    static HiddenState collectState(CatalogTables tables) {
        Set<Long> eventsWithBlocks = new HashSet<>();
        SortedSet<Long> eventsWithMaxCarts = new TreeSet<>();
        for (Event event : tables.events.listEvents()) {
            if (event.isArchived()) {
                continue;
            }
            if (event.getSeats().getChannels().stream()
                    .anyMatch(channel -> hasSeats(channel, event.getSeats().layout))) {
                eventsWithBlocks.add(event.getId());
            }
            if (event.getMaxCarts()
                    != Reservations.getDefaultMaxCarts(event.getSeats().layout.getCapacity())) {
                eventsWithMaxCarts.add(event.getId());
            }
        }
        Set<CartPart> transferredParts = new HashSet<>();
        LongStream.Builder cartIds = LongStream.builder();
        var cart = new Cart();
        for (int slot = 1; slot <= tables.carts.store.getLastSlot(); slot++) {
            if (tables.carts.store.loadCart(slot, cart)) {
                cartIds.add(cart.cartId);
                if (cart.wasSold()) {
                    addUnchargedParts(tables.events, cart, transferredParts);
                }
            }
        }
        Map<Long, Long> boughtCountsByGroup = new HashMap<>();
        tables.counts.visitCounts((groupId, count) -> boughtCountsByGroup.merge(groupId, (long) count, Long::sum));
        return new HiddenState(
                eventsWithBlocks,
                eventsWithMaxCarts,
                transferredParts,
                cartIds.build().sorted().toArray(),
                boughtCountsByGroup);
    }

    private static boolean hasSeats(Channel channel, EventLayout layout) {
        return IntStream.range(0, Math.ceilDiv(layout.getCapacity(), Long.SIZE))
                        .anyMatch(index -> SeatBitmap.getWord(channel.blockedSeats, index) != 0)
                || IntStream.range(0, layout.getSectionCount())
                        .anyMatch(section -> Parity.getLong(channel.quotas, section) != 0);
    }

    private static void addUnchargedParts(EventTable events, Cart cart, Set<CartPart> parts) {
        for (int index = 0; index < cart.itemCount; index++) {
            long item = cart.items[index];
            Event event = events.getItemEvent(item);
            if (!event.isArchived() && event.getGroupSlot() != 0 && !PackedItem.hasFlag(item, PackedItem.CHARGED)) {
                parts.add(new CartPart(cart.cartId, cart.owner, event.getId()));
            }
        }
    }
}
