package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.Item;
import org.jspecify.annotations.Nullable;

/** Creates failures with the details of their cause. */
final class Failures {
    private Failures() {}

    static Failure blameEventId(CatalogStatus status, long eventId) {
        return new Failure(status, eventId, -1, 0, null, null);
    }

    static Failure blameEventState(CatalogStatus status, Event event, long nowMs) {
        return new Failure(status, event.getId(), -1, 0, null, event.getState(nowMs));
    }

    static Failure blameItem(CatalogStatus status, Item item, int itemIndex) {
        return new Failure(status, item.event(), itemIndex, 0, null, null);
    }

    static Failure blameItem(CatalogStatus status, CartRequest request, int reference) {
        return new Failure(status, request.getEventId(reference), reference - request.getItemStart(), 0, null, null);
    }

    static Failure blameCart(CatalogStatus status, Cart cart, @Nullable CartState state) {
        return new Failure(status, 0, -1, cart.version, state, null);
    }
}
