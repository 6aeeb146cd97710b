package io.seatlog.model;

import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.Item;

/** Ends a command of the model with a failure. It has no stack trace, since failures are frequent. */
final class Rejection extends RuntimeException {
    private static final long serialVersionUID = 1;

    @SuppressWarnings("serial") // Never serialized.
    final Failure failure;

    Rejection(Failure failure) {
        super(null, null, false, false);
        this.failure = failure;
    }

    Rejection(CatalogStatus status) {
        this(new Failure(status));
    }

    Rejection(CatalogStatus status, long eventId) {
        this(new Failure(status, eventId, -1, 0, null, null));
    }

    Rejection(CatalogStatus status, Item item, int itemIndex) {
        this(new Failure(status, item.event(), itemIndex, 0, null, null));
    }

    Rejection(CatalogStatus status, ModelEvent event, long nowMs) {
        this(new Failure(status, event.id, -1, 0, null, event.getState(nowMs)));
    }
}
