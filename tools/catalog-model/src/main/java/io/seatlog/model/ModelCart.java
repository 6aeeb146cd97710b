package io.seatlog.model;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.Item;
import java.util.ArrayList;
import java.util.List;

/** A cart of the model. */
final class ModelCart {
    static final class Line {
        final ModelEvent event;
        final Item item;
        final String channel;
        boolean isCharged = true;
        boolean isScanned;

        Line(ModelEvent event, Item item, String channel) {
            this.event = event;
            this.item = item;
            this.channel = channel;
        }

        boolean isActive() {
            return !isScanned && !event.isArchived();
        }

        void setFree(boolean isFree) {
            event.sections.get(item.section()).setFree(item, channel, isFree);
        }
    }

    final long id;
    final long sequence;
    final long createdAtMs;
    final long keepUntilMs;
    List<Line> lines = new ArrayList<>(1);
    long owner;
    long version = 1;
    CartState state = CartState.HELD;
    long deadlineMs;

    ModelCart(long id, long sequence, long owner, long createdAtMs, long keepUntilMs) {
        this.id = id;
        this.sequence = sequence;
        this.owner = owner;
        this.createdAtMs = createdAtMs;
        this.keepUntilMs = keepUntilMs;
    }

    boolean wasSold() {
        return state == CartState.SOLD || state == CartState.REFUNDED;
    }

    boolean isInEvent(ModelEvent event) {
        for (Line line : lines) {
            if (line.event == event) {
                return true;
            }
        }
        return false;
    }

    List<ModelEvent> listEvents() {
        return lines.size() == 1
                ? List.of(lines.getFirst().event)
                : lines.stream().map(line -> line.event).distinct().toList();
    }

    List<Item> listActiveItems() {
        List<Item> items = new ArrayList<>(lines.size());
        for (Line line : lines) {
            if (line.isActive()) {
                items.add(line.item);
            }
        }
        return items;
    }

    long getVisibleUntilMs() {
        if (wasSold()) {
            return createdAtMs + 48 * 3_600_000;
        }
        return state == CartState.HELD ? Math.max(keepUntilMs, deadlineMs + 60_000) : keepUntilMs;
    }

    CartState getState(long nowMs) {
        return state == CartState.HELD && nowMs >= deadlineMs ? CartState.EXPIRED : state;
    }
}
