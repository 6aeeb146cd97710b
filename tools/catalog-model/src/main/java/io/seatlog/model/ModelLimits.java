package io.seatlog.model;

import io.seatlog.model.ModelCart.Line;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The seats that count against each owner's limits. */
final class ModelLimits {
    private record Key(long owner, long group) {}

    private final Map<Key, Integer> boughtCounts = new HashMap<>();

    /** The held carts with a limited event that were not credited. */
    private final Map<Long, List<ModelCart>> heldCarts = new HashMap<>();

    /** The latest deadline that was credited to each owner. */
    private final Map<Long, Long> ownerTimes = new HashMap<>();

    long getOwnerTimeMs(long owner) {
        return ownerTimes.getOrDefault(owner, 0L);
    }

    void addHold(ModelCart cart) {
        for (Line line : cart.lines) {
            if (line.event.group != 0) {
                heldCarts.computeIfAbsent(cart.owner, _ -> new ArrayList<>(1)).add(cart);
                return;
            }
        }
    }

    void removeHold(ModelCart cart) {
        heldCarts.computeIfPresent(cart.owner, (_, carts) -> carts.remove(cart) && carts.isEmpty() ? null : carts);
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
        return cart.lines.stream()
                .mapToInt(line -> line.event.group == group ? line.item.count() : 0)
                .sum();
    }

    /** Credits the earliest holds until the owner has at most {@code maxCount} seats in the group. */
    void creditHolds(long owner, long group, int maxCount) {
        while (countSeats(owner, group, 0) > maxCount) {
            ModelCart earliest = heldCarts.getOrDefault(owner, List.of()).stream()
                    .filter(cart -> countInGroup(cart, group) > 0)
                    .min(Comparator.<ModelCart>comparingLong(cart -> cart.deadlineMs)
                            .thenComparingLong(cart -> cart.id)
                            .thenComparingLong(cart -> cart.createdAtMs))
                    .orElseThrow();
            ownerTimes.merge(owner, earliest.deadlineMs, Math::max);
            removeHold(earliest);
        }
    }
}
