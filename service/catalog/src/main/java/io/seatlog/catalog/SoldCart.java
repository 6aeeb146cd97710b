package io.seatlog.catalog;

import java.util.List;

/** A cart that was sold elsewhere. An item in a seated section must name its seats. */
public record SoldCart(long cartId, long owner, List<Item> items) {
    /** @throws IllegalArgumentException with a message that starts with the field's name */
    public SoldCart {
        Checks.checkId("cartId", cartId);
        Checks.checkId("owner", owner);
        items = Checks.checkCartItems(items);
    }
}
