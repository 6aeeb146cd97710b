package io.seatlog.model;

import io.seatlog.catalog.CartState;
import io.seatlog.catalog.Item;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cart of the model. */
final class ModelCart {
    /** An item of a cart. It copies the item's fields, which halves the objects that a collection has to move. */
    static final class Line {
        final ModelEvent event;
        final int section;
        int firstSeat;
        final int count;
        final String channel;
        boolean isCharged = true;
        boolean isScanned;
        boolean isFirstOfEvent;

        /** During its allocation, whether it has its seats. */
        boolean isAllocated;

        Line(ModelEvent event, Item item, String channel) {
            this.event = event;
            section = item.section();
            firstSeat = item.firstSeat();
            count = item.count();
            this.channel = channel;
        }

        Item createItem() {
            return new Item(event.id, section, firstSeat, count);
        }

        boolean isActive() {
            return !isScanned && !event.isArchived();
        }

        void setFree(boolean isFree) {
            event.sections[section].setFree(firstSeat, count, channel, isFree);
        }
    }

    private static final Line[] NO_LINES = {};

    final long id;
    final long createdAtMs;
    final long keepUntilMs;
    private Line[] lines = NO_LINES;
    long owner;
    long version = 1;
    CartState state = CartState.HELD;
    long deadlineMs;

    /** An earlier cart with the same ID. */
    @Nullable
    ModelCart earlierCart;

    /** For {@link ModelLimits}. */
    @Nullable
    ModelCart nextOfOwner;

    // For ModelHolds.
    ModelHolds.@Nullable Bucket bucket;
    int bucketIndex;

    ModelCart(long id, long owner, long createdAtMs, long keepUntilMs) {
        this.id = id;
        this.owner = owner;
        this.createdAtMs = createdAtMs;
        this.keepUntilMs = keepUntilMs;
    }

    Line[] getLines() {
        return lines;
    }

    Stream<Line> streamLines() {
        return Arrays.stream(lines);
    }

    void setLines(Line... newLines) {
        lines = newLines;
        for (int index = lines.length - 1; index >= 0; index--) {
            lines[index].event.firstLineIndex = index;
        }
        for (int index = 0; index < lines.length; index++) {
            lines[index].isFirstOfEvent = lines[index].event.firstLineIndex == index;
        }
    }

    void setActiveLinesFree(boolean isFree) {
        for (Line line : lines) {
            if (line.isActive()) {
                line.setFree(isFree);
            }
        }
    }

    boolean hasActiveLine() {
        for (Line line : lines) {
            if (line.isActive()) {
                return true;
            }
        }
        return false;
    }

    boolean wasSold() {
        return state == CartState.SOLD || state == CartState.REFUNDED;
    }

    boolean isInEvent(ModelEvent event) {
        return streamLines().anyMatch(line -> line.event == event);
    }

    List<ModelEvent> listEvents() {
        return lines.length == 1
                ? List.of(lines[0].event)
                : streamLines()
                        .filter(line -> line.isFirstOfEvent)
                        .map(line -> line.event)
                        .toList();
    }

    List<Item> listActiveItems() {
        if (lines.length == 1) {
            return lines[0].isActive() ? List.of(lines[0].createItem()) : List.of();
        }
        var items = new Item[lines.length];
        int count = 0;
        for (Line line : lines) {
            if (line.isActive()) {
                items[count++] = line.createItem();
            }
        }
        return List.of(count == items.length ? items : Arrays.copyOf(items, count));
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
