package io.seatlog.model;

import io.seatlog.model.ModelCart.Line;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** The seats that count against each owner's limits. */
final class ModelLimits {
    /** The held carts with a limited event that were not credited, linked by {@link ModelCart#nextOfOwner}. */
    private final PagedMap<ModelCart> heldCarts = new PagedMap<>();

    /** The owners that may have a count in {@link ModelGroup#boughtCounts}. */
    private final PagedMap<Boolean> buyers = new PagedMap<>();

    /** The latest deadline that was credited to each owner. */
    private final Long2LongHashMap ownerTimes = new Long2LongHashMap(0);

    long getOwnerTimeMs(long owner) {
        return ownerTimes.get(owner);
    }

    void addHold(ModelCart cart) {
        for (Line line : cart.getLines()) {
            if (line.event.group != null) {
                cart.nextOfOwner = heldCarts.put(cart.owner, cart);
                return;
            }
        }
    }

    void removeHold(ModelCart cart) {
        ModelCart previous = null;
        ModelCart current = heldCarts.get(cart.owner);
        while (current != null && current != cart) {
            previous = current;
            current = current.nextOfOwner;
        }
        if (current == null) {
            return;
        }
        if (previous != null) {
            previous.nextOfOwner = cart.nextOfOwner;
        } else {
            heldCarts.put(cart.owner, cart.nextOfOwner);
        }
        cart.nextOfOwner = null;
    }

    void addBought(long owner, Line line, int sign) {
        if (line.isCharged && line.event.group != null) {
            buyers.put(owner, true);
            line.event.group.boughtCounts.addAndGet(owner, (long) sign * line.count);
        }
    }

    /** Returns false if {@link #countSeats} is 0 for all groups. */
    boolean hasSeats(long owner) {
        return heldCarts.get(owner) != null || buyers.get(owner) != null;
    }

    /** Returns the bought seats, and the held ones whose deadline is after {@code nowMs}. */
    long countSeats(long owner, ModelGroup group, long nowMs) {
        long count = group.boughtCounts.get(owner);
        for (ModelCart cart = heldCarts.get(owner); cart != null; cart = cart.nextOfOwner) {
            count += cart.deadlineMs > nowMs ? countInGroup(cart, group) : 0;
        }
        return count;
    }

    private List<ModelCart> listHeldCarts(long owner) {
        List<ModelCart> carts = new ArrayList<>();
        for (ModelCart cart = heldCarts.get(owner); cart != null; cart = cart.nextOfOwner) {
            carts.add(cart);
        }
        return carts;
    }

    private static int countInGroup(ModelCart cart, ModelGroup group) {
        int count = 0;
        for (Line line : cart.getLines()) {
            count += line.event.group == group ? line.count : 0;
        }
        return count;
    }

    /** Credits the earliest holds until the owner has at most {@code maxCount} seats in the group. */
    void creditHolds(long owner, ModelGroup group, int maxCount) {
        while (heldCarts.get(owner) != null && countSeats(owner, group, 0) > maxCount) {
            ModelCart earliest = listHeldCarts(owner).stream()
                    .filter(cart -> countInGroup(cart, group) > 0)
                    .min(Comparator.<ModelCart>comparingLong(cart -> cart.deadlineMs)
                            .thenComparingLong(cart -> cart.id)
                            .thenComparingLong(cart -> cart.createdAtMs))
                    .orElseThrow();
            ownerTimes.put(owner, Math.max(ownerTimes.get(owner), earliest.deadlineMs));
            removeHold(earliest);
        }
    }
}
