package io.seatlog.catalog.state;

import static io.seatlog.catalog.state.Failures.blameCart;
import static io.seatlog.catalog.state.Failures.blameEventState;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a command may act on an existing cart. Until it has found that the command names the cart's owner and all
 * its events, it uses only what the cart's key guards.
 */
final class CartPreconditions {
    private final CatalogTables tables;
    private final NamedEvents named;
    private final CartFinder finder;

    CartPreconditions(CatalogTables tables, NamedEvents named, CartFinder finder) {
        this.tables = tables;
        this.named = named;
        this.finder = finder;
    }

    /** Returns null after loading the command's cart into {@code cart}. */
    @Nullable
    Failure loadCart(CartRequest request, Cart cart) {
        CatalogOperation operation = request.getOperation();
        CartFinder.Match match = finder.findCart(request.getCartId(), named, cart);
        if (match != CartFinder.Match.ONE) {
            return match == CartFinder.Match.NONE
                    ? reportAbsence(operation)
                    : new Failure(CatalogStatus.EVENTS_MISMATCH);
        }
        boolean hasOtherVersion = request.getCondition() != 0 && request.getCondition() != cart.version;
        // A repetition of these has the old owner or the old events, which say less than the version.
        if (hasOtherVersion && (operation == CatalogOperation.TRANSFER || operation == CatalogOperation.EXCHANGE)) {
            return blameCart(CatalogStatus.VERSION_MISMATCH, cart, null);
        }
        if (request.getOwner() != cart.owner) {
            return new Failure(CatalogStatus.NOT_OWNER);
        }
        CartState state = cart.getState(named.getTimeMs());
        if (cart.isCredited && state != CartState.EXPIRED) {
            throw new IllegalStateException("cart " + cart.cartId + " was credited to its owner, but is " + state);
        }
        CatalogStatus status = checkState(operation, state);
        if (status != CatalogStatus.OK || hasOtherVersion) {
            return blameCart(status != CatalogStatus.OK ? status : CatalogStatus.VERSION_MISMATCH, cart, state);
        }
        for (int index = 0; index < cart.itemCount; index++) {
            if (!named.containsEvent(tables.events.peekItemEvent(cart.items[index]))) {
                return Failures.blameEventId(
                        CatalogStatus.EVENTS_MISMATCH,
                        tables.events.getEventId(PackedItem.getEventSlot(cart.items[index])));
            }
        }
        return operation == CatalogOperation.SCAN
                ? checkScan(named.getEvent(request.getArgument()), cart)
                : checkEvents(operation, cart);
    }

    private Failure reportAbsence(CatalogOperation operation) {
        for (int index = 0; index < named.getCount(); index++) {
            Event event = named.getEventAt(index);
            if (event.isArchived()) {
                return blameEventState(CatalogStatus.EVENT_ARCHIVED, event, named.getTimeMs());
            }
        }
        return new Failure(
                switch (operation) {
                    case EXTEND, RELEASE, PURCHASE -> CatalogStatus.NOT_HELD;
                    case REFUND, TRANSFER, SCAN -> CatalogStatus.NOT_PURCHASED;
                    default -> CatalogStatus.CART_NOT_FOUND;
                });
    }

    private static CatalogStatus checkState(CatalogOperation operation, CartState state) {
        if (operation == CatalogOperation.READ_CART) {
            return CatalogStatus.OK;
        }
        boolean needsSale = operation == CatalogOperation.REFUND
                || operation == CatalogOperation.TRANSFER
                || operation == CatalogOperation.SCAN;
        return switch (state) {
            case HELD -> needsSale ? CatalogStatus.NOT_PURCHASED : CatalogStatus.OK;
            case SOLD ->
                needsSale || operation == CatalogOperation.EXCHANGE
                        ? CatalogStatus.OK
                        : CatalogStatus.ALREADY_PURCHASED;
            case RELEASED, EXPIRED -> needsSale ? CatalogStatus.NOT_PURCHASED : CatalogStatus.NOT_HELD;
            case REFUNDED -> CatalogStatus.ALREADY_REFUNDED;
        };
    }

    private @Nullable Failure checkScan(Event event, Cart cart) {
        int index = cart.findItem(event.getSlot());
        if (event.isArchived()) {
            return blameEventState(CatalogStatus.EVENT_ARCHIVED, event, named.getTimeMs());
        }
        if (index < 0) {
            return Failures.blameEventId(CatalogStatus.EVENTS_MISMATCH, event.getId());
        }
        if (PackedItem.hasFlag(cart.items[index], PackedItem.SCANNED)) {
            return Failures.blameEventId(CatalogStatus.ALREADY_SCANNED, event.getId());
        }
        return event.getState(named.getTimeMs()) == EventState.CANCELLED
                ? blameEventState(CatalogStatus.NOT_ON_SALE, event, named.getTimeMs())
                : null;
    }

    private @Nullable Failure checkEvents(CatalogOperation operation, Cart cart) {
        boolean isRead = operation == CatalogOperation.READ_CART;
        boolean ignoresEventStates =
                isRead || operation == CatalogOperation.RELEASE || operation == CatalogOperation.REFUND;
        // An exchange must drop those items, since it can neither take nor keep any in a cancelled event.
        boolean allowsCancelledEvents =
                operation == CatalogOperation.EXCHANGE && !ClusterVersions.hasFirstVersionRules(tables);
        boolean hasActiveItem = false;
        Event scannedEvent = null;
        for (int index = 0; index < cart.itemCount; index++) {
            Event event = tables.accessEvent(cart.items[index]);
            boolean isActive = CartItems.isActive(cart, cart.items[index], event);
            // A sale is all or none, so a held cart cannot go on without an archived event.
            if (!ignoresEventStates
                    && (isActive
                            ? !allowsCancelledEvents && event.getState(named.getTimeMs()) == EventState.CANCELLED
                            : !cart.wasSold())) {
                return blameEventState(CatalogStatus.NOT_ON_SALE, event, named.getTimeMs());
            }
            hasActiveItem |= isActive;
            scannedEvent = scannedEvent == null && !isActive && !event.isArchived() ? event : scannedEvent;
        }
        if (hasActiveItem || (isRead && scannedEvent != null)) {
            return null;
        }
        return scannedEvent != null
                ? Failures.blameEventId(CatalogStatus.ALREADY_SCANNED, scannedEvent.getId())
                : blameEventState(CatalogStatus.EVENT_ARCHIVED, tables.accessEvent(cart.items[0]), named.getTimeMs());
    }
}
