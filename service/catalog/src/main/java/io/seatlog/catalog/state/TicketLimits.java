package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Charges carts to their owners' limits.
 *
 * <p>Another fan's command frees an expired hold's seats without its owner's key, so the charge stays until the owner needs
 * it. It is then credited, and the owner's time rises to its deadline, so that no later command can buy it. Holds are
 * credited in the order of their deadlines, and no more than needed: those that a cleanup may have dropped come first.
 */
final class TicketLimits {
    private record ExpiredHold(long deadlineMs, long cartId, long createdAtMs, int slot) {}

    private static final Comparator<ExpiredHold> CREDIT_ORDER = Comparator.comparingLong(ExpiredHold::deadlineMs)
            .thenComparingLong(ExpiredHold::cartId)
            .thenComparingLong(ExpiredHold::createdAtMs);

    private final CatalogTables tables;
    private final LaneWriter writer;
    private final Cart otherCart = new Cart();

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
        return tables.ownerTimes.getTimeMs(owner);
    }

    void restoreHold(Cart cart) {
        if (cart.isCredited) {
            tables.ownerTimes.raiseTime(cart.owner, cart.deadlineMs);
        }
        chargeCart(cart, 1);
    }

    void dropHold(Cart cart) {
        if (cart.isCredited) {
            tables.ownerTimes.removeTime(cart.owner, cart.deadlineMs);
        }
        chargeCart(cart, -1);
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
        for (int index = 0; index < groupCount; index++) {
            int excess = computeExcess(owner, index);
            if (excess > 0) {
                needsCredit = true;
                for (ExpiredHold hold : listExpiredHolds(owner, nowMs)) {
                    excess -= loadCharge(hold, groupSlots[index]);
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
            if (computeExcess(owner, index) > 0) {
                for (ExpiredHold hold : listExpiredHolds(owner, nowMs)) {
                    if (computeExcess(owner, index) > 0 && loadCharge(hold, groupSlots[index]) > 0) {
                        chargeCart(otherCart, -1);
                        tables.ownerTimes.raiseTime(owner, otherCart.deadlineMs);
                        writer.creditCart(otherCart);
                    }
                }
            }
        }
    }

    private int computeExcess(long owner, int index) {
        tables.reportOwnerAccess(owner);
        return tables.counts.getTotalCount(owner, groupSlots[index])
                + demands[index]
                - tables.groups.getTicketLimit(groupSlots[index]);
    }

    private List<ExpiredHold> listExpiredHolds(long owner, long nowMs) {
        List<ExpiredHold> holds = new ArrayList<>();
        CartStore store = tables.carts.store;
        store.heldByOwner.visitCarts(owner, 0, slot -> {
            store.loadCart(slot, otherCart);
            if (otherCart.deadlineMs <= nowMs && !otherCart.isCredited) {
                holds.add(new ExpiredHold(otherCart.deadlineMs, otherCart.cartId, otherCart.createdAtMs, slot));
            }
            return true;
        });
        holds.sort(CREDIT_ORDER);
        return holds;
    }

    /** Loads {@link #otherCart}, and returns its seats in a group. */
    private int loadCharge(ExpiredHold hold, int groupSlot) {
        tables.carts.store.loadCart(hold.slot(), otherCart);
        int seatCount = 0;
        for (int index = 0; index < otherCart.itemCount; index++) {
            long item = otherCart.items[index];
            seatCount += tables.events.peekItemEvent(item).getGroupSlot() == groupSlot ? PackedItem.getCount(item) : 0;
        }
        return seatCount;
    }

    /** Adds a cart to its owner's counts, or subtracts it with a {@code sign} of -1. */
    void chargeCart(Cart cart, int sign) {
        boolean isHeld = cart.state == CartState.HELD;
        for (int index = 0; index < cart.itemCount && !cart.isCredited; index++) {
            chargeItem(cart.owner, cart.items[index], isHeld ? sign : 0, isHeld ? 0 : sign);
        }
    }

    void chargeItem(long owner, long item, int heldSign, int boughtSign) {
        if (PackedItem.hasFlag(item, PackedItem.CHARGED)) {
            tables.reportOwnerAccess(owner);
            int seatCount = PackedItem.getCount(item);
            int groupSlot = tables.events.peekItemEvent(item).getGroupSlot();
            writer.addCounts(owner, groupSlot, heldSign * seatCount, boughtSign * seatCount);
        }
    }
}
