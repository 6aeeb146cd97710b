package io.seatlog.model;

import io.seatlog.model.ModelCart.Line;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Expires held carts in each event by that event's time. A cart enters the queues of its events only once some event's time has reached its
 * deadline, and most carts end before that.
 */
final class ModelHolds {
    /** The carts with one deadline. A cart that ends leaves null. */
    static final class Bucket {
        private final long deadlineMs;
        private final List<@Nullable ModelCart> carts = new ArrayList<>();

        private Bucket(long deadlineMs) {
            this.deadlineMs = deadlineMs;
        }
    }

    private final Long2ObjectHashMap<Bucket> bucketsByDeadline = new Long2ObjectHashMap<>();
    private final Queue<Bucket> buckets = new PriorityQueue<>(Comparator.comparingLong(bucket -> bucket.deadlineMs));

    /** Remove the cart before changing its deadline or its lines. */
    void addHold(ModelCart cart) {
        Bucket bucket = bucketsByDeadline.get(cart.deadlineMs);
        if (bucket == null) {
            bucket = new Bucket(cart.deadlineMs);
            bucketsByDeadline.put(cart.deadlineMs, bucket);
            buckets.add(bucket);
        }
        cart.bucket = bucket;
        cart.bucketIndex = bucket.carts.size();
        bucket.carts.add(cart);
        for (Line line : cart.getLines()) {
            line.event.heldCartCount += line.isFirstOfEvent ? 1 : 0;
        }
    }

    /** Requires a cart that has expired in none of its events. */
    void removeHold(ModelCart cart) {
        Bucket bucket = cart.bucket;
        cart.bucket = null;
        if (bucket != null) {
            bucket.carts.set(cart.bucketIndex, null);
        } else {
            cart.listEvents().forEach(event -> event.dueCarts.remove(cart));
        }
        for (Line line : cart.getLines()) {
            line.event.heldCartCount -= line.isFirstOfEvent ? 1 : 0;
        }
    }

    /** Must precede {@link ModelEvent#advanceTime} with this time. */
    void queueDueCarts(long timeMs) {
        while (!buckets.isEmpty() && buckets.element().deadlineMs <= timeMs) {
            Bucket bucket = buckets.remove();
            bucketsByDeadline.remove(bucket.deadlineMs);
            for (ModelCart cart : bucket.carts) {
                if (cart != null) {
                    cart.bucket = null;
                    cart.listEvents().forEach(event -> event.addDueCart(cart));
                }
            }
        }
    }
}
