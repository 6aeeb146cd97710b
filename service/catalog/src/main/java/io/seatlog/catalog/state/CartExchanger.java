package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.CartResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import java.util.HashSet;
import java.util.List;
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
        keepInactiveItems(oldCart);
        int keptCount = newCart.itemCount;
        Failure failure = keptCount == 0 ? null : checkAgainstKeptItems(request, named);
        failure = failure != null ? failure : allocator.checkItems(named, request, oldCart, false);
        if (failure != null) {
            return failure;
        }
        changeActiveSeats(oldCart, false);
        failure = allocator.allocateItems(named, request, channel, newCart);
        if (failure != null) {
            changeActiveSeats(oldCart, true);
            return failure;
        }
        limits.creditExpiredHolds(oldCart.owner, named.getTimeMs());
        if (oldCart.wasSold()) {
            moveCharges(oldCart, keptCount);
        }
        moveBetweenEvents(named, oldCart);
        newCart.raiseVersion();
        writer.saveCart(newCart);
        return new CartResult(
                named.getTimeMs(),
                newCart.state,
                newCart.version,
                newCart.deadlineMs,
                CartItems.listItems(tables.events, newCart, keptCount, false),
                CartItems.listItems(tables.events, oldCart, 0, false),
                List.of());
    }

    /** Starts the new cart, and the demand with a credit for the other items. */
    private void keepInactiveItems(Cart oldCart) {
        tables.carts.store.loadCart(oldCart.slot, newCart);
        newCart.itemCount = 0;
        limits.clearDemand();
        for (int index = 0; index < oldCart.itemCount; index++) {
            long item = oldCart.items[index];
            Event event = tables.accessEvent(item);
            if (!CartItems.isActive(oldCart, item, event)) {
                newCart.items[newCart.itemCount++] = item;
            } else if (PackedItem.hasFlag(item, PackedItem.CHARGED)) {
                limits.addDemand(event, -PackedItem.getCount(item));
            }
        }
    }

    private @Nullable Failure checkAgainstKeptItems(CartRequest request, NamedEvents named) {
        int seatCount = 0;
        Set<Long> eventIds = new HashSet<>();
        for (int item = request.getItemStart(); item < request.getReferenceCount(); item++) {
            Event event = named.getEvent(request.getEventId(item));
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

    private void moveCharges(Cart oldCart, int keptCount) {

        for (int index = 0; index < oldCart.itemCount; index++) {
            long item = oldCart.items[index];
            if (CartItems.isActive(oldCart, item, tables.accessEvent(item))) {
                limits.chargeSale(oldCart.owner, item, -1);
            }
        }
        for (int index = keptCount; index < newCart.itemCount; index++) {
            limits.chargeSale(newCart.owner, newCart.items[index], 1);
        }
    }

    private void moveBetweenEvents(NamedEvents named, Cart oldCart) {
        for (int index = 0; index < named.getCount(); index++) {
            Event event = named.getEventAt(index);
            boolean wasInEvent = oldCart.findItem(event.getSlot()) >= 0;
            boolean isInEvent = newCart.findItem(event.getSlot()) >= 0;
            if (isInEvent && !wasInEvent) {
                occupancy.addCart(event, newCart);
            } else if (wasInEvent && !isInEvent) {
                occupancy.removeCart(event, oldCart);
            }
        }
    }
}
