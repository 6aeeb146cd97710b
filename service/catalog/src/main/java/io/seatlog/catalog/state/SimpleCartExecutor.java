package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogOperation;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.ResultCodec;
import io.seatlog.command.ByteWriter;

/**
 * The fast path of {@link CartExecutor}, for four of five commands in an on-sale: a successful hold, extension, read, release or purchase of a cart
 * with one item. It leaves every other case and every failure to that class, and gives the same result and state. See
 * journal/catalog-fast-path.md.
 */
final class SimpleCartExecutor {
    private static final int HOLD = CatalogOperation.HOLD.ordinal();
    private static final int RELEASE = CatalogOperation.RELEASE.ordinal();
    private static final int PURCHASE = CatalogOperation.PURCHASE.ordinal();
    private static final int EXTEND = CatalogOperation.EXTEND.ordinal();

    private final CatalogTables tables;
    private final EventTable events;
    private final CartStore store;
    private final CartCells cells;
    private final Occupancy occupancy;
    private final TicketLimits limits;
    private final LaneWriter writer;
    private final Cart cart = new Cart();

    SimpleCartExecutor(CatalogTables tables, Occupancy occupancy, TicketLimits limits, LaneWriter writer) {
        this.tables = tables;
        this.occupancy = occupancy;
        this.limits = limits;
        this.writer = writer;
        events = tables.events;
        store = tables.carts.store;
        cells = store.cells;
    }

    /**
     * Returns false if {@link CartExecutor} must execute the request. At most the event's time has then advanced, as it does there.
     *
     * @param request {@linkplain CartRequest#isSimple simple}
     */
    boolean tryExecuteRequest(CartRequest request, long timestampMs, long startMs, ByteWriter output) {
        Event event = events.findEvent(request.getEventId(0));
        if (event == null) {
            return false;
        }
        long nowMs = Math.max(timestampMs, event.getTimeMs());
        if (!event.isOpen(nowMs)) {
            return false;
        }
        occupancy.advanceTime(event, nowMs);
        tables.reportCartAccess(request.getCartId());
        tables.reportOwnerAccess(request.getOwner());
        int slot = store.cartsById.findOnlyCart(request.getCartId(), cells);
        long deadlineMs = Math.max(startMs, nowMs) + request.getArgument();
        return request.getOperationOrdinal() == HOLD
                ? slot == 0 && tryHoldCart(request, event, deadlineMs, output)
                : slot > 0 && tryChangeCart(request, event, slot, deadlineMs, output);
    }

    private boolean tryHoldCart(CartRequest request, Event event, long deadlineMs, ByteWriter output) {
        long nowMs = event.getTimeMs();
        long owner = request.getOwner();
        long notAfterMs = request.getCondition();
        int section = request.getSection(0);
        int count = request.getSeatCount(0);
        int groupSlot = event.getGroupSlot();
        EventSeats seats = event.getSeats();
        // An owner without held carts has no time of its own, no held charges, and no index of them.
        if (store.heldByOwner.containsOwner(owner)
                || (notAfterMs != 0 && notAfterMs < nowMs)
                || notAfterMs > nowMs + CatalogLimits.MAX_NOT_AFTER_LEAD_MS
                || event.mayHaveExpiredHolds(nowMs)
                || event.getCartCount() >= event.getMaxCarts()
                || Allocator.checkPosition(seats.layout, section, request.getFirstSeat(0), count, false)
                        != CatalogStatus.OK
                || (groupSlot != 0
                        && tables.counts.getBoughtCount(owner, groupSlot) + count
                                > tables.groups.getTicketLimit(groupSlot))) {
            return false;
        }
        int offset = Allocator.findFreeOffset(seats, 0, section, request.getFirstSeat(0), count);
        if (offset < 0) {
            return false;
        }
        long item = Allocator.packNewItem(event, offset, count, 0);
        seats.changeItem(item, section, false, true);
        cart.startHold(request.getCartId(), owner, nowMs, deadlineMs, notAfterMs);
        cart.items[cart.itemCount++] = item;
        cells.insertCart(cart, writer.getFreeSlots());
        store.cartsById.addEntry(IdHashes.hashId(cart.cartId), cart.slot);
        store.heldByOwner.addCart(owner, cart.cartId, cart.slot);
        writer.markCart(cart.slot);
        occupancy.addCart(cart);
        writeResult(output, event, section, false);
        return true;
    }

    private boolean tryChangeCart(CartRequest request, Event event, int slot, long deadlineMs, ByteWriter output) {
        cells.loadCart(slot, cart);
        long item = cart.items[0];
        if (cart.state != CartState.HELD
                || cart.owner != request.getOwner()
                || cart.itemCount != 1
                || PackedItem.getEventSlot(item) != event.getSlot()
                || cart.deadlineMs <= event.getTimeMs()
                || (request.getCondition() != 0 && request.getCondition() != cart.version)
                || tables.ownerTimes.findValue(cart.owner) != null
                || tables.chargeIndexes.findValue(cart.owner) != null) {
            return false;
        }
        int operation = request.getOperationOrdinal();
        EventSeats seats = event.getSeats();
        int section = seats.layout.findSection(PackedItem.getOffset(item));
        if (operation == RELEASE) {
            occupancy.reclaimCart(cart);
            endHold(CartState.RELEASED);
            writer.removalQueue.addCart(cart);
        } else if (operation == PURCHASE) {
            limits.chargeSale(cart.owner, item, 1);
            occupancy.sellCart(cart);
            endHold(CartState.SOLD);
            store.soldByOwner.addCart(cart.owner, cart.cartId, slot);
        } else if (operation == EXTEND) {
            occupancy.extendHold(cart, Math.max(cart.deadlineMs, deadlineMs));
            cart.deadlineMs = Math.max(cart.deadlineMs, deadlineMs);
            saveStatus();
        }
        writeResult(output, event, section, operation == RELEASE);
        return true;
    }

    private void endHold(CartState state) {
        store.heldByOwner.removeCart(cart.owner, cart.cartId, cart.slot);
        cart.state = state;
        cart.deadlineMs = 0;
        saveStatus();
    }

    private void saveStatus() {
        cart.raiseVersion();
        cells.storeStatus(cart);
        writer.markCart(cart.slot);
    }

    private void writeResult(ByteWriter output, Event event, int section, boolean isFreed) {
        long item = cart.items[0];
        ResultCodec.startCartResult(output, event.getTimeMs(), cart.state, cart.version, cart.deadlineMs, isFreed, 1);
        int firstSeat = event.getSeats().layout.getSeatNumber(section, PackedItem.getOffset(item));
        ResultCodec.writeItem(output, event.getId(), section, firstSeat, PackedItem.getCount(item));
    }
}
