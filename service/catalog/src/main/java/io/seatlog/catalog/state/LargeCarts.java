package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand.Exchange;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.command.Command;

/** Estimates the items of a command's cart, before it is proposed. It reads the state without a lock, so only admission may use it. */
final class LargeCarts {
    /** A smaller cart takes about 10 microseconds at most, which the log's admission tolerates. */
    static final int MIN_ITEMS = 17;

    /** An item has at least four bytes, so a shorter exchange needs no decoding. */
    private static final int MIN_PAYLOAD_BYTES = 4 * MIN_ITEMS;

    private LargeCarts() {}

    /** Returns 0 for fewer than {@link #MIN_ITEMS}. */
    static int estimateItems(CartStore store, CatalogOperation operation, Command command) {
        try {
            int itemCount = switch (operation) {
                case HOLD -> hasLongPayload(command) ? GrowthBounds.readItemCount(command.readPayload()) : 0;
                case EXCHANGE -> countNewItems(command) + countStoredItems(store, command);
                case EXTEND, RELEASE, PURCHASE, REFUND, TRANSFER, SCAN, READ_CART -> countStoredItems(store, command);
                default -> 0;
            };
            return itemCount < MIN_ITEMS ? 0 : itemCount;
        } catch (RuntimeException _) {
            // The payload is malformed, or the executor is replacing a table.
            return 0;
        }
    }

    private static boolean hasLongPayload(Command command) {
        return command.readPayload().getRemaining() >= MIN_PAYLOAD_BYTES;
    }

    private static int countNewItems(Command command) {
        return hasLongPayload(command)
                ? ((Exchange) CommandCodec.readPayload(command.readPayload()))
                        .items()
                        .size()
                : 0;
    }

    /** A lookup costs two cache misses, which most clusters never pay. */
    private static int countStoredItems(CartStore store, Command command) {
        if (!store.cells.hasStoredLargeCart) {
            return 0;
        }
        long cartId = CommandCodec.readSubjectId(command);
        int hash = IdHashes.hashId(cartId);
        for (long match = 0; (match = store.cartsById.findMatch(hash, match)) != 0; ) {
            if (store.cells.peekCartId(CartIndex.getSlot(match)) == cartId) {
                return store.cells.peekItemCount(CartIndex.getSlot(match));
            }
        }
        return 0;
    }
}
