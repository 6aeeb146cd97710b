package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.state.CartCells.FreeSlots;
import java.util.stream.Stream;

/**
 * One {@link Lane}'s share of the state that no key guards: free slots, change marks and the queue of the cleanup.
 */
final class LaneWriter {
    final RemovalQueue removalQueue = new RemovalQueue();
    final HeldCharges heldCharges;

    private final CatalogTables tables;

    /** The first lane takes slots from the store itself. */
    private final boolean hasOwnSlots;

    private final FreeSlots ownSlots = new FreeSlots();
    private final LongStack changedCarts = new LongStack();
    private final LongStack changedEvents = new LongStack();
    private final LongStack changedDefinitions = new LongStack();
    private final LongStack changedCounts = new LongStack();

    LaneWriter(CatalogTables tables, boolean hasOwnSlots) {
        this.tables = tables;
        this.hasOwnSlots = hasOwnSlots;
        heldCharges = new HeldCharges(tables);
    }

    /** Before any lane starts, takes all slots that the next commands can need, so that no cart's slot depends on the timing of the lanes. */
    void reserveSlots(int cellCount, int extensionCount) {
        if (hasOwnSlots) {
            CartStore store = tables.carts.store;
            store.cells.reserveSlots(store.freeSlots, ownSlots, cellCount, extensionCount);
        }
    }

    FreeSlots getFreeSlots() {
        return hasOwnSlots ? ownSlots : tables.carts.store.freeSlots;
    }

    void saveCart(Cart cart) {
        if (cart.slot != 0) {
            heldCharges.removeCart(cart);
        }
        tables.carts.store.storeCart(cart, getFreeSlots());
        if (cart.state == CartState.HELD) {
            heldCharges.addCart(cart);
        }
        changedCarts.pushValue(cart.slot);
    }

    /** Like {@link #saveCart} for a stored cart, of which only the state, the deadline and the version have changed. */
    void saveStatus(Cart cart) {
        heldCharges.removeCart(cart);
        tables.carts.store.storeStatus(cart);
        if (cart.state == CartState.HELD) {
            heldCharges.addCart(cart);
        }
        changedCarts.pushValue(cart.slot);
    }

    /** Needs only the owner's key. */
    void creditCart(Cart cart) {
        heldCharges.removeCart(cart);
        cart.isCredited = true;
        tables.carts.store.cells.storeCredit(cart);
        heldCharges.addCart(cart);
        changedCarts.pushValue(cart.slot);
    }

    void markCart(int slot) {
        changedCarts.pushValue(slot);
    }

    void markStatus(Event event) {
        changedEvents.pushValue(event.getSlot());
    }

    void markDefinition(Event event) {
        changedDefinitions.pushValue(event.getSlot());
    }

    void addBoughtSeats(long owner, int groupSlot, int difference) {
        tables.counts.addBoughtSeats(owner, groupSlot, difference);
        if (!isCountMarked(owner, groupSlot)) {
            changedCounts.pushValue(groupSlot);
            changedCounts.pushValue(owner);
        }
    }

    /** Finds the marks of the current cart, which would otherwise take more memory than its items. */
    private boolean isCountMarked(long owner, int groupSlot) {
        int endDepth = Math.min(changedCounts.getSize(), 2 * CatalogLimits.MAX_CART_EVENTS);
        for (int depth = 0; depth < endDepth && changedCounts.peekValue(depth) == owner; depth += 2) {
            if (changedCounts.peekValue(depth + 1) == groupSlot) {
                return true;
            }
        }
        return false;
    }

    /** Passes the marks and the unused slots to the tables, after all lanes have ended. */
    void publishChanges() {
        tables.carts.marks.addPendingSlots(changedCarts);
        tables.events.statusMarks.addPendingSlots(changedEvents);
        tables.events.definitionMarks.addPendingSlots(changedDefinitions);
        while (!changedCounts.isEmpty()) {
            tables.counts.markCount(changedCounts.popValue(), (int) changedCounts.popValue());
        }
        ownSlots.moveSlots(tables.carts.store.freeSlots);
    }

    /** For a restore. After a lane has failed, this still has slots of the old state. */
    void discardChanges() {
        ownSlots.clearSlots();
        heldCharges.unindexedChargeCount = 0;
        Stream.of(changedCarts, changedEvents, changedDefinitions, changedCounts)
                .forEach(LongStack::clearValues);
    }
}
