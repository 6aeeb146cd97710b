package io.seatlog.client;

import io.seatlog.api.CartChangeColumns;
import io.seatlog.api.CartInfo;
import io.seatlog.api.CartItem;
import java.nio.ByteBuffer;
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
        ByteBuffer requestIds = columns.getRequestIds().asReadOnlyByteBuffer();
        int itemOffset = 0;
        int transferCount = 0;
        for (int index = 0; index < columns.getCartIdsCount(); index++) {
            CartChangeColumns.Operation operation = columns.getOperations(index);
            int freedOffset = itemOffset + columns.getItemCounts(index);
            int endOffset = freedOffset + columns.getFreedItemCounts(index);
            changes.add(new CartChange(
                    new UUID(requestIds.getLong(), requestIds.getLong()),
                    operation,
                    columns.getCartIds(index),
                    columns.getOwners(index),
                    operation == CartChangeColumns.Operation.TRANSFER
                            ? columns.getNewOwners(transferCount++)
                            : columns.getOwners(index),
                    columns.getTimesMs(index),
                    columns.getCartStates(index),
                    columns.getVersions(index),
                    columns.getExpiriesMs(index),
                    decodeItems(columns, itemOffset, freedOffset),
                    decodeItems(columns, freedOffset, endOffset)));
            itemOffset = endOffset;
        }
    }

    private static List<CartItem> decodeItems(CartChangeColumns columns, int start, int end) {
        CartItem[] items = new CartItem[end - start];
        for (int index = start; index < end; index++) {
            CartItem.Builder item = CartItem.newBuilder()
                    .setEvent(columns.getItemEvents(index))
                    .setSection(columns.getItemSections(index))
                    .setCount(columns.getItemSeatCounts(index));
            if (columns.getItemFirstSeats(index) >= 0) {
                item.setFirstSeat(columns.getItemFirstSeats(index));
            }
            items[index - start] = item.build();
        }
        return List.of(items);
    }
}
