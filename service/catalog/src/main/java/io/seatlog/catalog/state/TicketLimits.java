package io.seatlog.catalog.state;

import io.seatlog.catalog.state.HeldCharges.Charge;
import java.util.Arrays;
import java.util.List;

/**
 * Charges carts to their owners' limits.
 *
 * <p>Another fan's command frees an expired hold's seats without its owner's key, so the charge stays until the owner needs
 * it. It is then credited, and the owner's time rises to its deadline, so that no later command can buy it. Holds are
 * credited in the order of their deadlines, and no more than needed: those that a cleanup may have dropped come first.
 */
final class TicketLimits {
    private final CatalogTables tables;
    private final LaneWriter writer;
    private final Cart otherCart = new Cart();
    private final Prefetching prefetching = new Prefetching();

    // The net demand of the current command, per group.
    private int[] groupSlots = new int[4];
    private int[] demands = new int[4];
    private int groupCount;

    /** Whether {@link #findExceededGroup} has counted on expired holds. */
    private boolean needsCredit;

    TicketLimits(CatalogTables tables, LaneWriter writer) {
        this.writer = writer;
        this.tables = tables;
    }

    /** Returns the least effective time of the owner's commands. */
    long getOwnerTimeMs(long owner) {
        tables.reportOwnerAccess(owner);
        Long time = tables.ownerTimes.findValue(owner);
        return time == null ? 0 : Parity.decodeLong(time);
    }

    private void raiseOwnerTime(Cart creditedCart) {
        if (creditedCart.deadlineMs > getOwnerTimeMs(creditedCart.owner)) {
            tables.ownerTimes.putValue(creditedCart.owner, Parity.encodeLong(creditedCart.deadlineMs));
        }
    }

    void restoreHold(Cart cart) {
        if (cart.isCredited) {
            raiseOwnerTime(cart);
        }
        writer.heldCharges.restoreCart(cart);
    }

    void dropHold(Cart cart) {
        if (cart.isCredited) {
            tables.ownerTimes.removeValue(cart.owner, Parity.encodeLong(cart.deadlineMs));
        }

        writer.heldCharges.removeCart(cart);
    }

    void clearDemand() {
        groupCount = 0;
        needsCredit = false;
    }

    void addDemand(Event event, int seatCount) {
        int groupSlot = event.getGroupSlot();
        if (groupSlot == 0) {
            return;
        }
        int index = 0;
        while (index < groupCount && groupSlots[index] != groupSlot) {
            index++;
        }
        if (index == groupCount) {
            if (groupCount++ == groupSlots.length) {
                groupSlots = Arrays.copyOf(groupSlots, 2 * groupCount);
                demands = Arrays.copyOf(demands, 2 * groupCount);
            }
            groupSlots[index] = groupSlot;
            demands[index] = 0;
        }
        demands[index] += seatCount;
    }

    /** Returns the first group whose limit the demand would exceed, or 0. Changes no record. */
    int findExceededGroup(long owner, long nowMs) {
        if (groupCount > 1) {
            prefetching.consumeSum(tables.counts.loadOwnerEntries(owner, groupSlots, groupCount));
        }
        for (int index = 0; index < groupCount; index++) {
            int excess = computeExcess(owner, index);
            if (excess > 0) {
                needsCredit = true;
                for (Charge charge : listExpiredCharges(owner, index, nowMs)) {
                    excess -= charge.seatCount();
                }
                if (excess > 0) {
                    return groupSlots[index];
                }
            }
        }
        return 0;
    }

    /** Credits the expired holds that a demand needs which {@link #findExceededGroup} has accepted. */
    void creditExpiredHolds(long owner, long nowMs) {
        for (int index = 0; needsCredit && index < groupCount; index++) {
            for (Charge charge : listExpiredCharges(owner, index, nowMs)) {
                tables.carts.store.loadCart(charge.cartSlot(), otherCart);

                raiseOwnerTime(otherCart);
                writer.creditCart(otherCart);
            }
        }
    }

    private int computeExcess(long owner, int index) {
        tables.reportOwnerAccess(owner);
        return tables.counts.getBoughtCount(owner, groupSlots[index])
                + (int) writer.heldCharges.countSeats(owner, groupSlots[index])
                + demands[index]
                - tables.groups.getTicketLimit(groupSlots[index]);
    }

    /** Returns the holds to credit for the excess of the demand at {@code index}. They may not suffice. */
    private List<Charge> listExpiredCharges(long owner, int index, long nowMs) {
        int excess = computeExcess(owner, index);
        return excess <= 0 || excess > writer.heldCharges.countSeats(owner, groupSlots[index])
                ? List.of()
                : writer.heldCharges.listExpiredCharges(owner, groupSlots[index], nowMs, excess);
    }

    /** Adds a sold item to its buyer's count, or subtracts it with a {@code sign} of -1. Held items need no call. */
    void chargeSale(long owner, long item, int sign) {
        if (PackedItem.hasFlag(item, PackedItem.CHARGED)) {
            tables.reportOwnerAccess(owner);
            writer.addBoughtSeats(
                    owner, tables.events.peekItemEvent(item).getGroupSlot(), sign * PackedItem.getCount(item));
        }
    }
}
