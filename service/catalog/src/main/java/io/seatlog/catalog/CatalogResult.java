package io.seatlog.catalog;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The result of an executed catalog command. A success and its command describe the whole change. */
public sealed interface CatalogResult {
    CatalogStatus status();

    /** A command that took effect. */
    sealed interface Success extends CatalogResult {
        /**
         * Returns the effective Unix time, at least the command's timestamp. It never decreases within an event, and
         * every hold in the command's events whose deadline is not later has expired.
         */
        long timeMs();

        @Override
        default CatalogStatus status() {
            return CatalogStatus.OK;
        }
    }

    /**
     * A command that changed no event and no cart.
     *
     * @param event the event that caused the failure, or 0
     * @param itemIndex the item of the command that caused it, or -1
     * @param version the current version of the command's cart or event if that caused it, or 0
     * @param cartState the cart's state if that caused it
     * @param eventState the state of {@code event} if that caused it
     */
    record Failure(
            CatalogStatus status,
            long event,
            int itemIndex,
            long version,
            @Nullable CartState cartState,
            @Nullable EventState eventState)
            implements CatalogResult {
        public Failure(CatalogStatus status) {
            this(status, 0, -1, 0, null, null);
        }
    }

    /**
     * The event after an event command.
     *
     * @param opensAtMs the time at which a closed event opens by itself, or 0
     */
    record EventResult(long timeMs, EventState state, long version, long opensAtMs) implements Success {}

    /**
     * The cart after a cart command. Its owner is the command's, or the {@code newOwner} of a transfer.
     *
     * @param expiresAtMs the deadline of a held or expired cart, otherwise 0
     * @param items what the command held, extended, sold, transferred, scanned or allocated in an exchange, with
     *     {@code firstSeat} for all seated items; after a read, all items of the cart
     * @param freedItems what a release, refund or exchange freed; an exchange frees before it allocates
     * @param scannedEvents after a read, the events for which the cart was scanned
     */
    record CartResult(
            long timeMs,
            CartState state,
            long version,
            long expiresAtMs,
            List<Item> items,
            List<Item> freedItems,
            List<Long> scannedEvents)
            implements Success {}

    /** The status of each cart of an import. Those with OK are now sold, at version 1. */
    record ImportResult(long timeMs, List<CatalogStatus> statuses) implements Success {
        public List<SoldCart> selectImportedCarts(CatalogCommand.ImportCarts command) {
            return IntStream.range(0, statuses.size())
                    .filter(index -> statuses.get(index) == CatalogStatus.OK)
                    .mapToObj(command.carts()::get)
                    .toList();
        }
    }

    /** A limit group was retired. */
    record RetirementResult(long timeMs) implements Success {}
}
