package io.seatlog.client;

import io.seatlog.api.CartInfo;
import io.seatlog.api.CartItem;
import java.util.List;

/**
 * What a command needs to know about an existing cart. Get it from {@link CatalogOutcome.Executed#getCart}, and save it
 * with the order.
 *
 * @param events all events of the cart
 * @param version the version that an extension, a transfer or an exchange expects, so that it happens only once
 */
public record CartRef(long cartId, long owner, List<Long> events, long version) {
    public CartRef {
        events = List.copyOf(events);
    }

    /** Refers to a cart as a read has found it. */
    public static CartRef fromInfo(CartInfo cart) {
        // A replica of release 0.5.0 sends no events.
        List<Long> events = cart.getEventsCount() > 0
                ? cart.getEventsList()
                : cart.getItemsList().stream()
                        .map(CartItem::getEvent)
                        .distinct()
                        .toList();
        return new CartRef(cart.getCartId(), cart.getOwner(), events, cart.getVersion());
    }
}
