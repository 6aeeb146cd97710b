package io.seatlog.model;

import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.model.ModelCart.Line;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Allocates the items of a hold, an exchange or an import in the model. */
final class ModelAllocator {
    private static final int NO_ITEM = Integer.MAX_VALUE;

    private final ModelEvents events;
    private final ModelLimits limits;

    // Of the current allocation. The groups are in the order of their first line or item.
    private final List<ModelGroup> groups = new ArrayList<>();
    private long allocationNumber;

    ModelAllocator(ModelEvents events, ModelLimits limits) {
        this.events = events;
        this.limits = limits;
    }

    /** Frees the cart's active lines, and returns the new ones; or changes nothing. The cart keeps its lines. */
    Line[] replaceLines(ModelCart cart, List<Item> items, String channel, long nowMs, boolean isImport) {
        if (events.isFirstVersion || cart.getLines().length == 0) {
            return replaceLines(cart, items, new Line[items.size()], channel, nowMs, isImport);
        }
        try {
            return replaceLines(cart, items, new Line[items.size()], channel, nowMs, isImport);
        } catch (Rejection _) {
            return replaceLines(cart, items, findKeptLines(cart, items), channel, nowMs, isImport);
        }
    }

    /** Allocates an imported cart that was transferred to its owner. */
    Line[] takeUnchargedLines(ModelCart cart, List<Item> items, long nowMs) {
        var lines = new Line[items.size()];
        for (int index = 0; index < lines.length; index++) {
            lines[index] = new Line(checkItem(cart, items.get(index), index, nowMs, true), items.get(index), "");
            lines[index].isCharged = false;
        }
        takeSeats(lines);
        return lines;
    }

    /** Returns a line for each item that is part of the cart already, and null for the others. */
    private static Line[] findKeptLines(ModelCart cart, List<Item> items) {
        record Source(ModelEvent event, Item item, String channel, boolean isCharged) {}
        Map<Source, Integer> remainingCounts = new LinkedHashMap<>();
        for (Line line : cart.getLines()) {
            if (line.isActive() && line.event.state != EventState.CANCELLED) {
                Item item = line.firstSeat != Item.NO_SEAT
                        ? line.createItem()
                        : Item.ofCount(line.event.id, line.section, CatalogLimits.MAX_CART_SEATS);
                remainingCounts.merge(
                        new Source(line.event, item, line.channel, line.isCharged && line.event.group != null),
                        line.count,
                        Integer::sum);
            }
        }
        var keptLines = new Line[items.size()];
        for (int maxSurplus : new int[] {0, Integer.MAX_VALUE}) {
            for (int index = 0; index < items.size(); index++) {
                Item item = items.get(index);
                for (var remaining : remainingCounts.entrySet()) {
                    Source source = remaining.getKey();
                    int surplus = remaining.getValue() - item.count();
                    if (keptLines[index] == null
                            && source.item.contains(item)
                            && surplus >= 0
                            && surplus <= maxSurplus) {
                        remaining.setValue(surplus);
                        var keptLine = new Line(source.event, item, source.channel);
                        keptLine.isCharged = source.isCharged;
                        keptLine.isAllocated = true;
                        keptLines[index] = keptLine;
                    }
                }
            }
        }
        return keptLines;
    }

    /** Completes and returns {@code lines}, which has the kept ones. */
    private Line[] replaceLines(
            ModelCart cart, List<Item> items, Line[] lines, String channel, long nowMs, boolean isImport) {
        allocationNumber++;
        groups.clear();
        for (Line line : cart.getLines()) {
            if (line.isActive() && line.isCharged) {
                addDemand(line.event.group, -line.count, NO_ITEM);
            }
        }
        for (int index = 0; index < lines.length; index++) {
            Item item = items.get(index);
            if (lines[index] == null) {
                lines[index] = new Line(checkItem(cart, item, index, nowMs, isImport), item, channel);
                addDemand(lines[index].event.group, item.count(), index);
            } else if (lines[index].isCharged) {
                addDemand(lines[index].event.group, item.count(), NO_ITEM);
            }
        }
        boolean hasOwnerSeats = !groups.isEmpty() && limits.hasSeats(cart.owner);
        for (ModelGroup group : groups) {
            long seatCount = group.demand + (hasOwnerSeats ? limits.countSeats(cart.owner, group, nowMs) : 0);
            if (group.firstItemIndex != NO_ITEM && seatCount > group.ticketLimit) {
                throw new Rejection(
                        CatalogStatus.LIMIT_EXCEEDED, items.get(group.firstItemIndex), group.firstItemIndex);
            }
        }
        cart.setActiveLinesFree(true);
        try {
            takeSeats(lines);
        } catch (Rejection rejection) {
            cart.setActiveLinesFree(false);
            throw rejection;
        }
        for (ModelGroup group : groups) {
            if (hasOwnerSeats && group.firstItemIndex != NO_ITEM) {
                limits.creditHolds(cart.owner, group, group.ticketLimit - group.demand);
            }
        }
        return lines;
    }

    /** Only a group with a new item, which has an {@code itemIndex}, must keep its limit. */
    private void addDemand(@Nullable ModelGroup group, int count, int itemIndex) {
        if (group == null) {
            return;
        }
        if (group.allocationNumber != allocationNumber) {
            group.allocationNumber = allocationNumber;
            group.demand = 0;
            group.firstItemIndex = NO_ITEM;
            groups.add(group);
        }
        group.demand += count;
        group.firstItemIndex = Math.min(group.firstItemIndex, itemIndex);
    }

    private ModelEvent checkItem(ModelCart cart, Item item, int index, long nowMs, boolean isImport) {
        ModelEvent event = events.getEvent(item.event());
        EventState state = event.getState(nowMs);
        if (state == EventState.CLOSED ? !isImport : state != EventState.OPEN) {
            throw new Rejection(new Failure(CatalogStatus.NOT_ON_SALE, event.id, index, 0, null, state));
        }
        CatalogStatus status = event.checkPosition(item, isImport);
        if (status != CatalogStatus.OK) {
            throw new Rejection(status, item, index);
        }
        if (event.soldCartCount + event.heldCartCount >= event.maxCarts && !cart.isInEvent(event)) {
            throw new Rejection(CatalogStatus.TOO_MANY_CARTS, item, index);
        }
        return event;
    }

    /** Takes the kept lines, then those that name their seats, then the others; or changes nothing. */
    private static void takeSeats(Line[] lines) {
        for (Line line : lines) {
            if (line.isAllocated) {
                line.setFree(false);
            }
        }
        for (int index = 0; index < lines.length; index++) {
            if (!lines[index].isAllocated && lines[index].firstSeat != Item.NO_SEAT) {
                takeLine(lines, index);
            }
        }
        for (int index = 0; index < lines.length; index++) {
            if (!lines[index].isAllocated) {
                takeLine(lines, index);
            }
        }
    }

    private static void takeLine(Line[] lines, int index) {
        Line line = lines[index];
        ModelSection section = line.event.sections[line.section];
        if (line.firstSeat == Item.NO_SEAT && !section.isGeneral) {
            line.firstSeat = section.findBestSeat(line.count, line.channel);
            line.isAllocated = line.firstSeat >= 0;
        } else {
            line.isAllocated = section.isFree(line.firstSeat, line.count, line.channel);
        }
        if (!line.isAllocated) {
            for (Line other : lines) {
                if (other.isAllocated) {
                    other.setFree(true);
                }
            }
            throw new Rejection(CatalogStatus.SEAT_UNAVAILABLE, line.createItem(), index);
        }
        section.setFree(line.firstSeat, line.count, line.channel, false);
    }
}
