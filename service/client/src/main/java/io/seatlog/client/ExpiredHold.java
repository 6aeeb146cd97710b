package io.seatlog.client;

import io.seatlog.api.CartItem;
import java.time.Instant;
import java.util.List;
import java.util.UUID;

/**
 * A hold that reached its expiry without a purchase or a release. It has either numbered seats or a cart.
 *
 * @param requestId of the hold, or of its last extension or exchange
 * @param seats the numbered seats of the hold that expired at this time
 * @param cartId 0 for numbered seats
 */
public record ExpiredHold(
        UUID requestId, long owner, Instant expiresAt, List<Integer> seats, long cartId, List<CartItem> items) {
    public ExpiredHold {
        seats = List.copyOf(seats);
        items = List.copyOf(items);
    }
}
