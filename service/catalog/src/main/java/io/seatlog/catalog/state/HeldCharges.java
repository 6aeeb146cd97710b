package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.command.CorruptedStateException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;

/**
 * Finds an owner's holds that count against a limit, in the order of their deadlines. It scans the carts of a typical owner, and keeps an index for
 * one with many, which affects only the cost. Each {@link Lane} has its own instance.
 */
final class HeldCharges {
    private static final int MAX_SCANNED_CARTS = 32;

    /** One new hold in this many counts its owner's carts. */
    private static final int SAMPLE_INTERVAL = 64;

    private static final int BYTES_PER_CHARGE = 112;
    private static final Comparator<Charge> ORDER = Comparator.comparingInt(Charge::groupSlot)
            .thenComparingLong(Charge::deadlineMs)
            .thenComparingLong(Charge::cartId)
            .thenComparingLong(Charge::createdAtMs);

    /** The seats of one held cart in one limit group. */
    record Charge(int groupSlot, long deadlineMs, long cartId, long createdAtMs, int cartSlot, int seatCount) {}

    /** Exists until its owner has no held cart. */
    static final class Index {
        private final NavigableSet<Charge> charges = new TreeSet<>(ORDER);
        private int cartCount;
    }

    private final EventTable events;
    private final CartStore store;
    private final SparseOwnerMap<Index> indexes;
    private final LongAdder allocatedBytes;
    private final Cart storedCart = new Cart();

    HeldCharges(CatalogTables tables) {
        events = tables.events;
        store = tables.carts.store;
        indexes = tables.chargeIndexes;
        allocatedBytes = tables.chargeIndexBytes;
    }

    /** Returns the first charges of a group that have expired, and no more than make up {@code seatCount}. */
    List<Charge> listExpiredCharges(long owner, int groupSlot, long nowMs, int seatCount) {
        Index index = indexes.findValue(owner);
        Index searched = index != null ? index : buildIndex(owner);
        List<Charge> expired = new ArrayList<>();
        for (Charge charge : searched.charges.tailSet(new Charge(groupSlot, 0, 0, 0, 0, 0))) {
            if (index != null) {
                verifyCharge(charge);
            }
            if (seatCount <= 0 || charge.groupSlot != groupSlot || charge.deadlineMs > nowMs) {
                break;
            }
            expired.add(charge);
            seatCount -= charge.seatCount;
        }
        return expired;
    }

    private void verifyCharge(Charge charge) {
        if (!store.loadCart(charge.cartSlot, storedCart)
                || !listCharges(storedCart).contains(charge)) {
            throw new CorruptedStateException("the index of an owner's holds");
        }
    }

    private Index buildIndex(long owner) {
        var index = new Index();
        store.heldByOwner.visitCarts(owner, 0, slot -> {
            store.loadCart(slot, storedCart);
            index.charges.addAll(listCharges(storedCart));
            index.cartCount++;
            return true;
        });
        return index;
    }

    private List<Charge> listCharges(Cart cart) {
        List<Charge> charges = new ArrayList<>(1);
        for (int index = 0; index < cart.itemCount && !cart.isCredited; index++) {
            int groupSlot = getGroupSlot(cart, index);
            if (groupSlot != 0 && !hasGroup(charges, groupSlot)) {
                int seatCount = 0;
                for (int other = index; other < cart.itemCount; other++) {
                    seatCount += getGroupSlot(cart, other) == groupSlot ? PackedItem.getCount(cart.items[other]) : 0;
                }
                charges.add(
                        new Charge(groupSlot, cart.deadlineMs, cart.cartId, cart.createdAtMs, cart.slot, seatCount));
            }
        }
        return charges;
    }

    private static boolean hasGroup(List<Charge> charges, int groupSlot) {
        return !charges.isEmpty() && charges.stream().anyMatch(charge -> charge.groupSlot == groupSlot);
    }

    private int getGroupSlot(Cart cart, int index) {
        return events.peekItemEvent(cart.items[index]).getGroupSlot();
    }

    /** Must precede each change and the removal of a stored cart. No held cart changes its owner. */
    void removeCart(Cart cart) {
        Index index = indexes.findValue(cart.owner);
        if (index == null) {
            return;
        }
        store.loadCart(cart.slot, storedCart);
        if (storedCart.state == CartState.HELD) {
            List<Charge> charges = listCharges(storedCart);
            charges.forEach(index.charges::remove);
            allocatedBytes.add((long) -BYTES_PER_CHARGE * charges.size());
            if (--index.cartCount == 0) {
                indexes.removeValue(cart.owner, index);
            }
        }
    }

    /** Must follow each storing of a held cart. */
    void addCart(Cart cart) {
        Index index = indexes.findValue(cart.owner);
        if (index != null) {
            List<Charge> charges = listCharges(cart);
            index.charges.addAll(charges);
            index.cartCount++;
            allocatedBytes.add((long) BYTES_PER_CHARGE * charges.size());
        } else if (CatalogKeys.hashId(cart.cartId + cart.slot) % SAMPLE_INTERVAL == 0 && hasManyCarts(cart.owner)) {
            Index newIndex = buildIndex(cart.owner);
            indexes.putValue(cart.owner, newIndex);
            allocatedBytes.add((long) BYTES_PER_CHARGE * newIndex.charges.size());
        }
    }

    private boolean hasManyCarts(long owner) {
        int[] cartCount = {0};
        store.heldByOwner.visitCarts(owner, 0, _ -> ++cartCount[0] <= MAX_SCANNED_CARTS);
        return cartCount[0] > MAX_SCANNED_CARTS;
    }
}
