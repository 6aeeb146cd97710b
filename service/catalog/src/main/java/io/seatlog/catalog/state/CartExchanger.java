package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replaces the active items of a held or sold cart, all or none. */
final class CartExchanger {
    private final CatalogTables tables;
    private final Occupancy occupancy;
    private final TicketLimits limits;
    private final Allocator allocator;
    private final LaneWriter writer;
    private final Cart newCart = new Cart();

    CartExchanger(
            CatalogTables tables, Occupancy occupancy, TicketLimits limits, Allocator allocator, LaneWriter writer) {
        this.writer = writer;
        this.tables = tables;
        this.occupancy = occupancy;
        this.limits = limits;
        this.allocator = allocator;
    }

    CatalogResult exchangeItems(CartRequest request, String channel, NamedEvents named, Cart oldCart) {
        copyInactiveItems(oldCart);
        int inactiveCount = newCart.itemCount;
        Failure failure = inactiveCount == 0 ? null : checkAgainstInactiveItems(request, named);
        if (failure != null) {
            return failure;
        }
        if (request.keepsSeatCount() && oldCart.wasSold() && hasFewerSeats(request, oldCart)) {
            return new Failure(CatalogStatus.REFUND_DENIED);
        }
        // Keeping is only the fallback, since it moves no charge and no general admission; see ClusterVersions.
        failure = replaceSeats(request, channel, named, oldCart, null);
        if (failure != null && !ClusterVersions.hasFirstVersionRules(tables)) {
            failure = replaceSeats(request, channel, named, oldCart, findKeptItems(request, named, oldCart));
        }
        if (failure != null) {
            return failure;
        }
        limits.creditExpiredHolds(oldCart.owner, named.getTimeMs());
        if (oldCart.wasSold()) {
            moveCharges(oldCart, inactiveCount);
        }
        moveBetweenEvents(oldCart);
        newCart.raiseVersion();
        writer.saveCart(newCart);
        return new CartResult(
                named.getTimeMs(),
                newCart.state,
                newCart.version,
                newCart.deadlineMs,
                CartItems.listItems(tables.events, newCart, inactiveCount, false),
                CartItems.listItems(tables.events, oldCart, 0, false),
                List.of());
    }

    /** Starts the new cart. */
    private void copyInactiveItems(Cart oldCart) {
        tables.carts.store.loadCart(oldCart.slot, newCart);
        newCart.itemCount = 0;
        for (int index = 0; index < oldCart.itemCount; index++) {
            if (!isActive(oldCart, oldCart.items[index])) {
                newCart.items[newCart.itemCount++] = oldCart.items[index];
            }
        }
    }

    private boolean isActive(Cart cart, long item) {
        return CartItems.isActive(cart, item, tables.accessEvent(item));
    }

    private boolean hasFewerSeats(CartRequest request, Cart oldCart) {
        int difference = 0;
        for (int item = request.getItemStart(); item < request.getReferenceCount(); item++) {
            difference += request.getSeatCount(item);
        }
        for (int index = 0; index < oldCart.itemCount; index++) {
            difference -= isActive(oldCart, oldCart.items[index]) ? PackedItem.getCount(oldCart.items[index]) : 0;
        }
        return difference < 0;
    }

    /** Frees the active items and appends the requested ones to the new cart, or changes nothing. */
    private @Nullable Failure replaceSeats(
            CartRequest request, String channel, NamedEvents named, Cart oldCart, long @Nullable [] keptItems) {
        limits.clearDemand();
        for (int index = 0; index < oldCart.itemCount; index++) {
            if (isActive(oldCart, oldCart.items[index])) {
                addDemand(oldCart.items[index], -1);
            }
        }
        for (int item = 0; keptItems != null && item < keptItems.length; item++) {
            addDemand(keptItems[item], 1);
        }
        Failure failure = allocator.checkItems(named, request, oldCart, keptItems, false);
        if (failure == null) {
            changeActiveSeats(oldCart, false);
            failure = allocator.allocateItems(named, request, channel, keptItems, newCart);
            if (failure != null) {
                changeActiveSeats(oldCart, true);
            }
        }
        return failure;
    }

    private void addDemand(long item, int sign) {
        if (PackedItem.hasFlag(item, PackedItem.CHARGED)) {
            limits.addDemand(tables.accessEvent(item), sign * PackedItem.getCount(item));
        }
    }

    /** Returns, by reference, each requested item that is part of an old one, with that one's pool and charge. */
    private long[] findKeptItems(CartRequest request, NamedEvents named, Cart oldCart) {
        Map<Long, Integer> remainingCounts = countKeepableSeats(named, oldCart);
        long[] keptItems = new long[request.getReferenceCount()];
        // Equal counts go first, so that a smaller item does not use up part of a larger one's general admission.
        for (boolean needsEqualCount : new boolean[] {true, false}) {
            for (int item = request.getItemStart(); item < keptItems.length; item++) {
                int count = request.getSeatCount(item);
                for (Map.Entry<Long, Integer> remaining : remainingCounts.entrySet()) {
                    long oldItem = remaining.getKey();
                    int shift = findShift(request, item, oldItem);
                    if (keptItems[item] == Allocator.UNALLOCATED
                            && shift >= 0
                            && (needsEqualCount ? count == remaining.getValue() : count <= remaining.getValue())) {
                        remaining.setValue(remaining.getValue() - count);
                        keptItems[item] = PackedItem.selectSeats(oldItem, shift, count);
                    }
                }
            }
        }
        return keptItems;
    }

    /** Returns the count of each item, in the cart's order. General admission with the same section, pool and charge is one item. */
    private Map<Long, Integer> countKeepableSeats(NamedEvents named, Cart cart) {
        Map<Long, Integer> counts = new LinkedHashMap<>();
        for (int index = 0; index < cart.itemCount; index++) {
            long item = cart.items[index];
            Event event = tables.accessEvent(item);
            if (isActive(cart, item) && event.getState(named.getTimeMs()) != EventState.CANCELLED) {
                long key = event.unpackItem(item).hasSeats() ? item : PackedItem.selectSeats(item, 0, 1);
                counts.merge(key, PackedItem.getCount(item), Integer::sum);
            }
        }
        return counts;
    }

    /** Returns the position of a requested item's seats in {@code oldItem}, which is 0 for general admission, or a negative number. */
    private int findShift(CartRequest request, int item, long oldItem) {
        Event event = tables.accessEvent(oldItem);
        if (request.getEventId(item) != event.getId()) {
            return -1;
        }
        Item old = event.unpackItem(oldItem);
        // A request for the best available seats has the first seat -1, and so matches only general admission.
        int shift = request.getFirstSeat(item) - old.firstSeat();
        boolean isWithin = old.hasSeats() ? shift + request.getSeatCount(item) <= old.count() : shift == 0;
        return isWithin && request.getSection(item) == old.section() ? shift : -1;
    }

    private @Nullable Failure checkAgainstInactiveItems(CartRequest request, NamedEvents named) {
        int seatCount = 0;
        Set<Long> eventIds = new HashSet<>();
        for (int item = request.getItemStart(); item < request.getReferenceCount(); item++) {
            Event event = named.getReferencedEvent(item);
            if (!event.isArchived() && newCart.findItem(event.getSlot()) >= 0) {
                return Failures.blameItem(CatalogStatus.ALREADY_SCANNED, request, item);
            }
            seatCount += request.getSeatCount(item);
            eventIds.add(event.getId());
        }
        int eventCount = eventIds.size();
        for (int index = 0; index < newCart.itemCount; index++) {
            seatCount += PackedItem.getCount(newCart.items[index]);
            eventCount += newCart.isFirstOfEvent(index) ? 1 : 0;
        }
        return seatCount > CatalogLimits.MAX_CART_SEATS || eventCount > CatalogLimits.MAX_CART_EVENTS
                ? new Failure(CatalogStatus.CART_TOO_LARGE)
                : null;
    }

    private void changeActiveSeats(Cart cart, boolean isTaken) {
        for (int index = 0; index < cart.itemCount; index++) {
            long item = cart.items[index];
            Event event = tables.accessEvent(item);
            if (CartItems.isActive(cart, item, event)) {
                event.getSeats().changeItem(item, cart.wasSold(), isTaken);
            }
        }
    }

    private void moveCharges(Cart oldCart, int inactiveCount) {

        for (int index = 0; index < oldCart.itemCount; index++) {
            long item = oldCart.items[index];
            if (CartItems.isActive(oldCart, item, tables.accessEvent(item))) {
                limits.chargeSale(oldCart.owner, item, -1);
            }
        }
        for (int index = inactiveCount; index < newCart.itemCount; index++) {
            limits.chargeSale(newCart.owner, newCart.items[index], 1);
        }
    }

    private void moveBetweenEvents(Cart oldCart) {
        // The new cart enters first, since an archived event of both no longer counts the old one.
        occupancy.addCart(newCart);
        occupancy.removeCart(oldCart);
    }
}
