package io.seatlog.model;

import io.seatlog.model.ModelCart.Line;
import org.jspecify.annotations.Nullable;

/** The carts that hold seats in one event, in a linked list by deadline. A cart's first line in that event is its node. */
final class ModelHolds {
    private @Nullable Line first;
    private @Nullable Line last;
    private int count;

    int getCount() {
        return count;
    }

    long getFirstDeadlineMs() {
        return first == null ? Long.MAX_VALUE : first.deadlineMs;
    }

    /**
     * Searches from the end, where most new deadlines belong.
     *
     * @param replacedLine a node with the same deadline, which saves the search
     */
    void addHold(ModelCart cart, Line line, @Nullable Line replacedLine) {
        line.heldCart = cart;
        line.deadlineMs = cart.deadlineMs;
        Line previous = replacedLine == null ? last : replacedLine;
        Line next = replacedLine == null ? null : replacedLine.next;
        while (previous != null && previous.deadlineMs > line.deadlineMs) {
            next = previous;
            previous = previous.previous;
        }
        linkLines(previous, line);
        linkLines(line, next);
        count++;
    }

    /** Does nothing if the line is no node. */
    void removeHold(Line line) {
        if (line.heldCart != null) {
            linkLines(line.previous, line.next);
            line.heldCart = null;
            line.previous = null;
            line.next = null;
            count--;
        }
    }

    /** Removes and returns a cart whose deadline is not after {@code timeMs}. */
    @Nullable
    ModelCart pollExpiredCart(long timeMs) {
        if (first == null || first.deadlineMs > timeMs) {
            return null;
        }
        ModelCart cart = first.heldCart;
        removeHold(first);
        return cart;
    }

    private void linkLines(@Nullable Line previous, @Nullable Line next) {
        if (previous == null) {
            first = next;
        } else {
            previous.next = next;
        }
        if (next == null) {
            last = previous;
        } else {
            next.previous = previous;
        }
    }
}
