package io.seatlog.client;

import io.seatlog.api.CartChangeColumns;
import io.seatlog.api.CartColumnReader;
import io.seatlog.api.CartInfo;
import io.seatlog.api.CartItem;
import java.util.List;
import java.util.UUID;

/**
 * What a successful command did to one cart. The values mean the same as in {@link io.seatlog.api.CatalogResponse}.
 *
 * @param newOwner differs from {@code owner} only after a transfer
 * @param expiresAtMs 0 unless the cart is held
 */
public record CartChange(
        UUID requestId,
        CartChangeColumns.Operation operation,
        long cartId,
        long owner,
        long newOwner,
        long timeMs,
        CartInfo.State state,
        long version,
        long expiresAtMs,
        List<CartItem> items,
        List<CartItem> freedItems) {
    static void decodeColumns(CartChangeColumns columns, List<CartChange> changes) {
        var reader = new CartColumnReader(columns);
        for (int index = 0; reader.moveToNext(); index++) {
            changes.add(new CartChange(
                    reader.getRequestId(),
                    columns.getOperations(index),
                    columns.getCartIds(index),
                    columns.getOwners(index),
                    reader.getNewOwner(),
                    columns.getTimesMs(index),
                    columns.getCartStates(index),
                    columns.getVersions(index),
                    columns.getExpiriesMs(index),
                    reader.listItems(),
                    reader.listFreedItems()));
        }
    }
}
