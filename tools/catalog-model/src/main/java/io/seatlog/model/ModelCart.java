package io.seatlog.model;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.Item;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cart of the model. */
final class ModelCart {
    static final class Line {
        final ModelEvent event;
        final Item item;
        final String channel;
        boolean isCharged = true;
        boolean isScanned;

        // For ModelHolds.
        @Nullable
        ModelCart heldCart;

        @Nullable
        Line previous;

        @Nullable
        Line next;

        long deadlineMs;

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
    final long createdAtMs;
    final long keepUntilMs;
    List<Line> lines = List.of();
    long owner;
    long version = 1;
    CartState state = CartState.HELD;
    long deadlineMs;

    /** An earlier cart with the same ID. */
    @Nullable
    ModelCart earlierCart;

    ModelCart(long id, long owner, long createdAtMs, long keepUntilMs) {
        this.id = id;
        this.owner = owner;
        this.createdAtMs = createdAtMs;
        this.keepUntilMs = keepUntilMs;
    }

    boolean wasSold() {
        return state == CartState.SOLD || state == CartState.REFUNDED;
    }

    boolean isInEvent(ModelEvent event) {
        return findFirstLine(event) != null;
    }

    /** Returns the first line of each event. */
    List<Line> listFirstLines() {
        return lines.size() == 1
                ? lines
                : lines.stream()
                        .filter(line -> line == findFirstLine(line.event))
                        .toList();
    }

    private @Nullable Line findFirstLine(ModelEvent event) {
        return findFirstLine(lines, event);
    }

    static @Nullable Line findFirstLine(List<Line> lines, ModelEvent event) {
        for (int index = 0; index < lines.size(); index++) {
            if (lines.get(index).event == event) {
                return lines.get(index);
            }
        }
        return null;
    }

    List<ModelEvent> listEvents() {
        return lines.size() == 1
                ? List.of(lines.getFirst().event)
                : lines.stream().map(line -> line.event).distinct().toList();
    }

    List<Item> listActiveItems() {
        if (lines.size() == 1) {
            return lines.getFirst().isActive() ? List.of(lines.getFirst().item) : List.of();
        }
        List<Item> items = new ArrayList<>(lines.size());
        for (Line line : lines) {
            if (line.isActive()) {
                items.add(line.item);
            }
        }
        return items;
    }

    long getVisibleUntilMs(boolean isFirstVersion, long epochStartMs) {
        if (wasSold()) {
            return isFirstVersion
                    ? createdAtMs + 48 * 3_600_000
                    : listEvents().stream()
                            .mapToLong(event -> !event.isArchived()
                                    ? Long.MAX_VALUE
                                    : event.timeMs + (event.timeMs < epochStartMs ? 0 : 30_001))
                            .max()
                            .orElseThrow();
        }
        return state == CartState.HELD ? Math.max(keepUntilMs, deadlineMs + 60_000) : keepUntilMs;
    }

    CartState getState(long nowMs) {
        return state == CartState.HELD && nowMs >= deadlineMs ? CartState.EXPIRED : state;
    }
}
