package io.seatlog.catalog.state;

import java.util.Arrays;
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
 * @param transferredCartIds they have a sold item that does not count against their owner's ticket limit
 * @param sortedCartIds those of all retained carts; an ID can repeat
 * @param boughtCountsByGroup the seats that count against any owner's limit. An event without a group has its ID, negated.
 */
public record HiddenState(
        Set<Long> eventsWithBlocks,
        SortedSet<Long> eventsWithMaxCarts,
        Set<Long> transferredCartIds,
        long[] sortedCartIds,
        Map<Long, Long> boughtCountsByGroup) {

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
        Set<Long> transferredCartIds = new HashSet<>();
        LongStream.Builder cartIds = LongStream.builder();
        var cart = new Cart();
        for (int slot = 1; slot <= tables.carts.store.getLastSlot(); slot++) {
            if (tables.carts.store.loadCart(slot, cart)) {
                cartIds.add(cart.cartId);
                if (cart.wasSold() && hasUnchargedItem(tables.events, cart)) {
                    transferredCartIds.add(cart.cartId);
                }
            }
        }
        Map<Long, Long> boughtCountsByGroup = new HashMap<>();
        tables.counts.visitCounts((groupId, count) -> boughtCountsByGroup.merge(groupId, (long) count, Long::sum));
        return new HiddenState(
                eventsWithBlocks,
                eventsWithMaxCarts,
                transferredCartIds,
                cartIds.build().sorted().toArray(),
                boughtCountsByGroup);
    }

    private static boolean hasSeats(Channel channel, EventLayout layout) {
        return IntStream.range(0, Math.ceilDiv(layout.getCapacity(), Long.SIZE))
                        .anyMatch(index -> SeatBitmap.getWord(channel.blockedSeats, index) != 0)
                || IntStream.range(0, layout.getSectionCount())
                        .anyMatch(section -> Parity.getLong(channel.quotas, section) != 0);
    }

    private static boolean hasUnchargedItem(EventTable events, Cart cart) {
        return Arrays.stream(cart.items, 0, cart.itemCount).anyMatch(item -> {
            Event event = events.getItemEvent(item);
            return !event.isArchived() && event.getGroupSlot() != 0 && !PackedItem.hasFlag(item, PackedItem.CHARGED);
        });
    }
}
