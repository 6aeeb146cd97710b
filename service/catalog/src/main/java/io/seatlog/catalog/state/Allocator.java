package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.Failures.blameItem;

import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the new items of a hold, an exchange or an import, and takes their seats, all or none. */
final class Allocator {
    private static final long UNALLOCATED = 0;

    private final CatalogTables tables;
    private final TicketLimits limits;

    Allocator(CatalogTables tables, TicketLimits limits) {
        this.tables = tables;
        this.limits = limits;
    }

    /** @param needsSeats whether an item in a seated section must name its seats */
    static @Nullable Failure checkPosition(EventLayout layout, Item item, int itemIndex, boolean needsSeats) {
        if (item.section() >= layout.getSectionCount()) {
            return blameItem(CatalogStatus.SECTION_NOT_FOUND, item, itemIndex);
        }
        boolean isValid = layout.isGeneral(item.section())
                ? !item.hasSeats()
                : item.hasSeats() ? item.firstSeat() + item.count() <= layout.getCapacity(item.section()) : !needsSeats;
        return isValid ? null : blameItem(CatalogStatus.SEAT_NOT_FOUND, item, itemIndex);
    }

    /**
     * Checks everything but the availability of the seats. The caller has cleared the demand of {@link TicketLimits}, and
     * subtracted what the command frees.
     *
     * @param oldCart the cart before an exchange
     */
    @Nullable
    Failure checkItems(NamedEvents named, List<Item> items, long owner, @Nullable Cart oldCart, boolean isImport) {
        long nowMs = named.getTimeMs();
        for (int index = 0; index < items.size(); index++) {
            Item item = items.get(index);
            Event event = named.getEvent(item.event());
            EventState state = event.getState(nowMs);
            if (state != EventState.OPEN && !(isImport && state == EventState.CLOSED)) {
                return new Failure(CatalogStatus.NOT_ON_SALE, item.event(), index, 0, null, state);
            }
            Failure failure = checkPosition(event.getSeats().layout, item, index, isImport);
            if (failure != null) {
                return failure;
            }
            if (event.getCartCount() >= event.getMaxCarts()
                    && (oldCart == null || oldCart.findItem(event.getSlot()) < 0)) {
                return blameItem(CatalogStatus.TOO_MANY_CARTS, item, index);
            }
            limits.addDemand(event, item.count());
        }
        int exceededGroup = limits.findExceededGroup(owner, nowMs);
        for (int index = 0; exceededGroup != 0 && index < items.size(); index++) {
            if (named.getEvent(items.get(index).event()).getGroupSlot() == exceededGroup) {
                return blameItem(CatalogStatus.LIMIT_EXCEEDED, items.get(index), index);
            }
        }
        return null;
    }

    /** Takes the seats of checked items, and appends them to the cart. After a failure, both are as before. */
    @Nullable
    Failure allocateItems(NamedEvents named, List<Item> items, String channel, Cart cart) {
        int start = cart.itemCount;
        Arrays.fill(cart.items, start, start + items.size(), UNALLOCATED);
        // Named seats go first, so that a best available run cannot take them.
        for (int pass = 0; pass < 2; pass++) {
            for (int index = 0; index < items.size(); index++) {
                Item item = items.get(index);
                if (item.hasSeats() == (pass == 0)) {
                    cart.items[start + index] = takeSeats(named.getEvent(item.event()), item, channel, cart.wasSold());
                    if (cart.items[start + index] == UNALLOCATED) {
                        undoAllocations(cart, start + items.size());
                        return blameItem(CatalogStatus.SEAT_UNAVAILABLE, item, index);
                    }
                }
            }
        }
        cart.itemCount += items.size();
        return null;
    }

    private static long takeSeats(Event event, Item item, String channel, boolean isSold) {
        EventSeats seats = event.getSeats();
        int pool = seats.findPool(channel);
        int offset = pool == EventSeats.NO_POOL ? -1 : findFreeOffset(seats, pool, item);
        if (offset < 0) {
            return UNALLOCATED;
        }
        long packedItem = PackedItem.packItem(event.getSlot(), offset, item.count(), pool)
                | (event.getGroupSlot() == 0 ? 0 : PackedItem.CHARGED);
        seats.layout.expectSection(item.section());
        seats.takeItem(packedItem, isSold);
        return packedItem;
    }

    private static int findFreeOffset(EventSeats seats, int pool, Item item) {
        int start = seats.layout.getStart(item.section());
        if (item.hasSeats()) {
            return seats.isRangeFree(pool, start + item.firstSeat(), item.count()) ? start + item.firstSeat() : -1;
        }
        if (seats.layout.isGeneral(item.section())) {
            return seats.countFreeGeneral(pool, item.section()) >= item.count() ? start : -1;
        }
        return seats.findBestRun(pool, item.section(), item.count());
    }

    private void undoAllocations(Cart cart, int end) {
        for (int index = cart.itemCount; index < end; index++) {
            if (cart.items[index] != UNALLOCATED) {
                tables.accessEvent(cart.items[index]).getSeats().freeItem(cart.items[index], cart.wasSold());
            }
        }
    }
}
