package io.seatlog.catalog.state;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.command.CorruptedStateException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts and finds an owner's holds that count against a limit. It scans the carts of a typical owner, and keeps an index for
 * one with many carts or charges, which affects only the cost. Each {@link Lane} has its own instance.
 */
final class HeldCharges {
    private static final int MAX_SCANNED_CARTS = 4;

    /** One hold in this many counts its owner's carts even without a limit, so that no index is built from very many. */
    private static final int SAMPLE_INTERVAL = 64;

    static final int BYTES_PER_INDEX = 400;

    /** With its entry in {@link Index#seatCounts}. */
    static final int BYTES_PER_CHARGE = 200;

    private static final Comparator<Charge> ORDER = Comparator.comparingInt(Charge::groupSlot)
            .thenComparingLong(Charge::deadlineMs)
            .thenComparingLong(Charge::cartId)
            .thenComparingLong(Charge::createdAtMs);

    /** The seats of one held cart in one limit group. */
    record Charge(int groupSlot, long deadlineMs, long cartId, long createdAtMs, int cartSlot, int seatCount) {}

    /** Exists until its owner has no held cart. */
    static final class Index {
        private final NavigableSet<Charge> charges = new TreeSet<>(ORDER);

        /** By group slot, with parity bits. */
        private final Map<Integer, Long> seatCounts = new HashMap<>();

        private int cartCount;

        private long getSeatCount(int groupSlot) {
            return Parity.decodeLong(seatCounts.getOrDefault(groupSlot, 0L));
        }

        /** @param sign 1 to add a cart, or -1 to remove it */
        private void changeCart(List<Charge> cartCharges, int sign) {
            cartCount += sign;
            for (Charge charge : cartCharges) {
                if (!(sign > 0 ? charges.add(charge) : charges.remove(charge))) {
                    throw describeCorruption();
                }
                long seatCount = getSeatCount(charge.groupSlot) + (long) sign * charge.seatCount;
                seatCounts.compute(charge.groupSlot, (_, _) -> seatCount == 0 ? null : Parity.encodeLong(seatCount));
            }
        }
    }

    private final EventTable events;
    private final CartStore store;
    private final SparseOwnerMap<Index> indexes;
    private final LongAdder allocatedBytes;
    private final Cart storedCart = new Cart();

    /**
     * What this lane has added to the sum of {@link Cart#countWideCharges} over all carts outside an index. A later, small command can index
     * those, also once they have expired, and has not reserved that memory.
     */
    long unindexedChargeCount;

    HeldCharges(CatalogTables tables) {
        events = tables.events;
        store = tables.carts.store;
        indexes = tables.chargeIndexes;
        allocatedBytes = tables.chargeIndexBytes;
    }

    /** Includes the expired holds that were not credited yet. */
    long countSeats(long owner, int groupSlot) {
        return store.heldByOwner.getRoot(IdHashes.hashId(owner)) == 0 ? 0 : countStoredSeats(owner, groupSlot);
    }

    private long countStoredSeats(long owner, int groupSlot) {
        Index index = indexes.findValue(owner);
        if (index != null) {
            return index.getSeatCount(groupSlot);
        }
        if (hasManyCarts(owner) || countWideCharges(owner) > MAX_SCANNED_CARTS) {
            return keepIndex(owner).getSeatCount(groupSlot);
        }
        long[] seatCount = {0};
        store.heldByOwner.visitCarts(owner, 0, slot -> {
            store.loadCart(slot, storedCart);
            seatCount[0] += storedCart.isCredited ? 0 : countCartSeats(storedCart, groupSlot);
            return true;
        });
        return seatCount[0];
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
            throw describeCorruption();
        }
    }

    private static CorruptedStateException describeCorruption() {
        return new CorruptedStateException("the index of an owner's holds");
    }

    private Index keepIndex(long owner) {
        Index index = buildIndex(owner);
        indexes.putValue(owner, index);
        unindexedChargeCount -= countWideCharges(owner);
        allocatedBytes.add(BYTES_PER_INDEX + (long) BYTES_PER_CHARGE * index.charges.size());
        return index;
    }

    private Index buildIndex(long owner) {
        var index = new Index();
        store.heldByOwner.visitCarts(owner, 0, slot -> {
            store.loadCart(slot, storedCart);
            index.changeCart(listCharges(storedCart), 1);
            return true;
        });
        return index;
    }

    private List<Charge> listCharges(Cart cart) {
        List<Charge> charges = new ArrayList<>(1);
        for (int index = 0; index < cart.itemCount && !cart.isCredited; index++) {
            int groupSlot = getGroupSlot(cart, index);
            if (groupSlot != 0 && !hasGroup(charges, groupSlot)) {
                int seatCount = countCartSeats(cart, groupSlot);
                charges.add(
                        new Charge(groupSlot, cart.deadlineMs, cart.cartId, cart.createdAtMs, cart.slot, seatCount));
            }
        }
        return charges;
    }

    private int countCartSeats(Cart cart, int groupSlot) {
        int seatCount = 0;
        for (int index = 0; index < cart.itemCount; index++) {
            seatCount += getGroupSlot(cart, index) == groupSlot ? PackedItem.getCount(cart.items[index]) : 0;
        }
        return seatCount;
    }

    private static boolean hasGroup(List<Charge> charges, int groupSlot) {
        for (int index = 0; index < charges.size(); index++) {
            if (charges.get(index).groupSlot == groupSlot) {
                return true;
            }
        }
        return false;
    }

    private int getGroupSlot(Cart cart, int index) {
        return events.peekItemEvent(cart.items[index]).getGroupSlot();
    }

    /** Must precede each change and the removal of a stored cart. No held cart changes its owner. */
    void removeCart(Cart cart) {
        Index index = indexes.findValue(cart.owner);
        if (index == null) {
            unindexedChargeCount -= cart.storedWideChargeCount;
            return;
        }
        store.loadCart(cart.slot, storedCart);
        if (storedCart.state == CartState.HELD) {
            changeIndex(index, storedCart, -1);
            if (index.cartCount == 0) {
                indexes.removeValue(cart.owner, index);
                allocatedBytes.add(-BYTES_PER_INDEX);
            }
        }
    }

    private void changeIndex(Index index, Cart cart, int sign) {
        List<Charge> charges = listCharges(cart);
        index.changeCart(charges, sign);
        allocatedBytes.add((long) sign * BYTES_PER_CHARGE * charges.size());
    }

    /** Must follow each storing of a held cart. */
    void addCart(Cart cart) {
        Index index = indexes.findValue(cart.owner);
        if (index != null) {
            changeIndex(index, cart, 1);
        } else {
            unindexedChargeCount += cart.storedWideChargeCount;
            if (isSampled(cart)) {
                indexLargeOwner(cart.owner);
            }
        }
    }

    /** Like {@link #addCart}, but an index has all carts of its owner from the start. */
    void restoreCart(Cart cart) {
        unindexedChargeCount += cart.storedWideChargeCount;
        if (isSampled(cart) || cart.storedWideChargeCount > 0) {
            indexLargeOwner(cart.owner);
        }
    }

    private static boolean isSampled(Cart cart) {
        return CatalogKeys.hashId(cart.cartId + cart.slot) % SAMPLE_INTERVAL == 0;
    }

    private void indexLargeOwner(long owner) {
        if (indexes.findValue(owner) == null && hasManyCarts(owner)) {
            keepIndex(owner);
        }
    }

    private int countWideCharges(long owner) {
        int[] chargeCount = {0};
        store.heldByOwner.visitCarts(owner, 0, slot -> {
            store.loadCart(slot, storedCart);
            chargeCount[0] += storedCart.storedWideChargeCount;
            return true;
        });
        return chargeCount[0];
    }

    private boolean hasManyCarts(long owner) {
        int[] cartCount = {0};
        store.heldByOwner.visitCarts(owner, 0, _ -> ++cartCount[0] <= MAX_SCANNED_CARTS);
        return cartCount[0] > MAX_SCANNED_CARTS;
    }
}
