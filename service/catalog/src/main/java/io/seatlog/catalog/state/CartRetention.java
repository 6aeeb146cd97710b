package io.seatlog.catalog.state;

import io.seatlog.command.Command;
import io.seatlog.command.Epoch;

/**
 * Decides how long a cart keeps its ID. A sold cart keeps it until all its events are archived. A command need not have those events' keys, so
 * it takes an archiving into account only once every replica must have executed that first.
 */
final class CartRetention {
    private static final long ARCHIVING_DELAY_MS = Command.MAX_REORDERING_MICROS / 1000 + 1;

    /** Under cluster version 1, a sold cart is visible this long after its creation, and later only through its unarchived events. */
    private static final long FIRST_VERSION_RESERVATION_MS = 48 * 3_600_000L;

    private CartRetention() {}

    /** Returns the time from which {@code cart} is invisible to a command that names none of its events. */
    static long getVisibleUntilMs(CatalogTables tables, Cart cart) {
        if (!cart.wasSold()) {
            return cart.getUnsoldVisibleUntilMs();
        }
        return tables.clusterVersion == Epoch.FIRST_CLUSTER_VERSION
                ? cart.createdAtMs + FIRST_VERSION_RESERVATION_MS
                : getArchivedMs(tables, cart);
    }

    /** Returns the time from which no command sees {@code cart}, under this cluster version or a later one. */
    static long getRemovalMs(CatalogTables tables, Cart cart) {
        return Math.max(getVisibleUntilMs(tables, cart), cart.wasSold() ? getArchivedMs(tables, cart) : 0);
    }

    private static long getArchivedMs(CatalogTables tables, Cart cart) {
        long archivedMs = 0;
        for (int index = 0; index < cart.itemCount; index++) {
            // Another lane may be changing an unarchived event. Archiving runs alone, and is the last change.
            Event event = tables.events.peekItemEvent(cart.items[index]);
            if (!event.isArchived()) {
                return Long.MAX_VALUE;
            }
            event.verifyFields();
            // An earlier epoch has executed everywhere, and release 0.5.0 may have dropped its carts without the delay.
            long delayMs = event.getTimeMs() < tables.epochStartMs ? 0 : ARCHIVING_DELAY_MS;
            archivedMs = Math.max(archivedMs, event.getTimeMs() + delayMs);
        }
        return archivedMs;
    }
}
