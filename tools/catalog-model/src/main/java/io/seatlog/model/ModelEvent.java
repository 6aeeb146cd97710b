package io.seatlog.model;

import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An event of the model. */
final class ModelEvent {
    final long id;
    /** Null without a ticket limit. */
    final @Nullable ModelGroup group;

    final long maxCarts;
    final long reservedSeats;
    final ModelSection[] sections;
    final Set<String> channels = new HashSet<>();

    /** See {@link ModelHolds}. */
    final Queue<ModelCart> dueCarts = new PriorityQueue<>(1, Comparator.comparingLong(cart -> cart.deadlineMs));

    /** No due cart has an earlier deadline. */
    private long nextDeadlineMs = Long.MAX_VALUE;

    EventState state;
    long opensAtMs;
    long version = 1;
    long timeMs;
    int soldCartCount;
    int heldCartCount;

    /** The number of the last cart command that named this event. */
    long commandNumber;

    /** For {@link ModelCart#setLines}. */
    int firstLineIndex;

    ModelEvent(CreateEvent create, @Nullable ModelGroup group) {
        id = create.eventId();
        this.group = group;
        long defaultMaxCarts = 2L * create.getCapacity() + 1_000;
        maxCarts = create.maxCarts() == 0 ? defaultMaxCarts : create.maxCarts();
        reservedSeats = create.getCapacity() + Math.max(0, (maxCarts - defaultMaxCarts) / 2);
        sections = create.sections().stream().map(ModelSection::new).toArray(ModelSection[]::new);
        opensAtMs = create.opensAtMs();
        state = opensAtMs > 0 ? EventState.OPEN : create.state();
    }

    boolean isArchived() {
        return state == EventState.ARCHIVED;
    }

    EventState getState(long nowMs) {
        return nowMs < opensAtMs ? EventState.CLOSED : state;
    }

    void advanceTime(long nowMs) {
        if (isArchived()) {
            return;
        }
        timeMs = Math.max(timeMs, nowMs);
        if (timeMs >= nextDeadlineMs) {
            expireCarts();
        }
    }

    private void expireCarts() {
        while (!dueCarts.isEmpty() && dueCarts.element().deadlineMs <= timeMs) {
            heldCartCount--;
            for (ModelCart.Line line : dueCarts.remove().getLines()) {
                if (line.event == this) {
                    line.setFree(true);
                }
            }
        }
        nextDeadlineMs = dueCarts.isEmpty() ? Long.MAX_VALUE : dueCarts.element().deadlineMs;
    }

    void addDueCart(ModelCart cart) {
        dueCarts.add(cart);
        nextDeadlineMs = Math.min(nextDeadlineMs, cart.deadlineMs);
    }

    CatalogStatus checkPosition(Item item, boolean needsSeats) {
        if (item.section() >= sections.length) {
            return CatalogStatus.SECTION_NOT_FOUND;
        }
        ModelSection section = sections[item.section()];
        if (item.hasSeats()
                ? section.isGeneral || item.firstSeat() + item.count() > section.capacity
                : needsSeats && !section.isGeneral) {
            return CatalogStatus.SEAT_NOT_FOUND;
        }
        return CatalogStatus.OK;
    }
}
