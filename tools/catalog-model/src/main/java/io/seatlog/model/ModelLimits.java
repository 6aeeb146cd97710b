package io.seatlog.model;

import io.seatlog.model.ModelCart.Line;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** The seats that count against each owner's limits. */
final class ModelLimits {
    private record Key(long owner, long group) {}

    private final Map<Key, Integer> boughtCounts = new HashMap<>();

    /** The held carts with a limited event that were not credited. */
    private final Long2ObjectHashMap<List<ModelCart>> heldCarts = new Long2ObjectHashMap<>();

    /** The latest deadline that was credited to each owner. */
    private final Long2LongHashMap ownerTimes = new Long2LongHashMap(0);

    long getOwnerTimeMs(long owner) {
        return ownerTimes.get(owner);
    }

    void addHold(ModelCart cart) {
        for (Line line : cart.lines) {
            if (line.event.group != 0) {
                heldCarts
                        .computeIfAbsent(cart.owner, (long _) -> new ArrayList<>(1))
                        .add(cart);
                return;
            }
        }
    }

    void removeHold(ModelCart cart) {
        List<ModelCart> carts = heldCarts.get(cart.owner);
        if (carts != null && carts.remove(cart) && carts.isEmpty()) {
            heldCarts.remove(cart.owner);
        }
    }

    void addBought(long owner, Line line, int sign) {
        if (line.isCharged && line.event.group != 0) {
            boughtCounts.merge(
                    new Key(owner, line.event.group),
                    sign * line.item.count(),
                    (first, second) -> first + second == 0 ? null : first + second);
        }
    }

    /** Returns the bought seats, and the held ones whose deadline is after {@code nowMs}. */
    int countSeats(long owner, long group, long nowMs) {
        int count = boughtCounts.getOrDefault(new Key(owner, group), 0);
        for (ModelCart cart : heldCarts.getOrDefault(owner, List.of())) {
            count += cart.deadlineMs > nowMs ? countInGroup(cart, group) : 0;
        }
        return count;
    }

    private static int countInGroup(ModelCart cart, long group) {
        int count = 0;
        for (Line line : cart.lines) {
            count += line.event.group == group ? line.item.count() : 0;
        }
        return count;
    }

    /** Credits the earliest holds until the owner has at most {@code maxCount} seats in the group. */
    void creditHolds(long owner, long group, int maxCount) {
        while (heldCarts.containsKey(owner) && countSeats(owner, group, 0) > maxCount) {
            ModelCart earliest = heldCarts.getOrDefault(owner, List.of()).stream()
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
