package io.seatlog.catalog.state;

/**
 * Finds the cart that a command means. The rule gives the same answer before and after a cleanup has dropped a cart, although
 * the command need not have the key of any of that cart's events.
 */
final class CartFinder {
    enum Match {
        NONE,
        ONE,
        /** The caller has reused the ID, and named events of both carts. */
        AMBIGUOUS
    }

    private static final int INVISIBLE = 0;
    private static final int VISIBLE_BY_TIME = 1;
    private static final int SHARES_EVENT = 2;

    private final CatalogTables tables;

    CartFinder(CatalogTables tables) {
        this.tables = tables;
    }

    /** Like {@link #findCart} for a command that creates a cart. In a replay, the voter has found the ID unused. */
    Match findPredecessor(long cartId, NamedEvents named, Cart cart) {
        return tables.isReplaying ? Match.NONE : findCart(cartId, named, cart);
    }

    /** Loads {@code cart} if the result is {@link Match#ONE}, and otherwise leaves it undefined. */
    Match findCart(long cartId, NamedEvents named, Cart cart) {
        tables.reportCartAccess(cartId);
        CartStore store = tables.carts.store;
        int bestSlot = 0;
        int bestRank = INVISIBLE;
        boolean isTied = false;
        int hash = IdHashes.hashId(cartId);
        for (long match = 0; (match = store.cartsById.findMatch(hash, match)) != 0; ) {
            int slot = CartIndex.getSlot(match);
            store.loadCart(slot, cart);
            int rank = cart.cartId == cartId ? rankCart(cart, named) : INVISIBLE;
            isTied = rank == bestRank || (isTied && rank < bestRank);
            if (rank > bestRank) {
                bestRank = rank;
                bestSlot = slot;
            }
        }
        if (bestRank == INVISIBLE) {
            return Match.NONE;
        }
        if (cart.slot != bestSlot) {
            store.loadCart(bestSlot, cart);
        }
        return isTied ? Match.AMBIGUOUS : Match.ONE;
    }

    private int rankCart(Cart cart, NamedEvents named) {
        boolean isVisibleByTime = named.getTimeMs() < CartRetention.getVisibleUntilMs(tables, cart);
        for (int index = 0; index < cart.itemCount && (isVisibleByTime || cart.wasSold()); index++) {
            Event event = tables.events.peekItemEvent(cart.items[index]);
            if (named.containsEvent(event) && !event.isArchived()) {
                return SHARES_EVENT;
            }
        }
        return isVisibleByTime ? VISIBLE_BY_TIME : INVISIBLE;
    }
}
