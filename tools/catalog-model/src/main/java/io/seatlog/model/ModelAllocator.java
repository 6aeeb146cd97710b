package io.seatlog.model;

import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.model.ModelCart.Line;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Allocates the items of a hold, an exchange or an import in the model. */
final class ModelAllocator {
    private final ModelEvents events;
    private final ModelLimits limits;

    ModelAllocator(ModelEvents events, ModelLimits limits) {
        this.events = events;
        this.limits = limits;
    }

    /** Frees the cart's active lines, and returns the new ones; or changes nothing. The cart keeps its lines. */
    List<Line> replaceLines(ModelCart cart, List<Item> items, String channel, long nowMs, boolean isImport) {
        try {
            return replaceLines(cart, items, Map.of(), channel, nowMs, isImport);
        } catch (Rejection rejection) {
            if (events.isFirstVersion || cart.lines.isEmpty()) {
                throw rejection;
            }
            return replaceLines(cart, items, findKeptLines(cart, items), channel, nowMs, isImport);
        }
    }

    /** Allocates an imported cart that was transferred to its owner. */
    List<Line> takeUnchargedLines(ModelCart cart, List<Item> items, long nowMs) {
        for (int index = 0; index < items.size(); index++) {
            checkItem(cart, items.get(index), index, nowMs, true);
        }
        List<Line> lines = takeSeats(items, Map.of(), "");
        lines.forEach(line -> line.isCharged = false);
        return lines;
    }

    /** Returns the items that are part of the cart already, by index. */
    private static Map<Integer, Line> findKeptLines(ModelCart cart, List<Item> items) {
        record Source(ModelEvent event, Item item, String channel, boolean isCharged) {}
        Map<Source, Integer> remainingCounts = new LinkedHashMap<>();
        for (Line line : cart.lines) {
            if (line.isActive() && line.event.state != EventState.CANCELLED) {
                Item item = line.item.hasSeats()
                        ? line.item
                        : Item.ofCount(line.event.id, line.item.section(), CatalogLimits.MAX_CART_SEATS);
                remainingCounts.merge(
                        new Source(line.event, item, line.channel, line.isCharged && line.event.group != 0),
                        line.item.count(),
                        Integer::sum);
            }
        }
        Map<Integer, Line> keptLines = new HashMap<>();
        for (int maxSurplus : new int[] {0, Integer.MAX_VALUE}) {
            for (int index = 0; index < items.size(); index++) {
                Item item = items.get(index);
                for (var remaining : remainingCounts.entrySet()) {
                    Source source = remaining.getKey();
                    int surplus = remaining.getValue() - item.count();
                    if (!keptLines.containsKey(index)
                            && source.item.contains(item)
                            && surplus >= 0
                            && surplus <= maxSurplus) {
                        remaining.setValue(surplus);
                        var keptLine = new Line(source.event, item, source.channel);
                        keptLine.isCharged = source.isCharged;
                        keptLines.put(index, keptLine);
                    }
                }
            }
        }
        return keptLines;
    }

    private List<Line> replaceLines(
            ModelCart cart,
            List<Item> items,
            Map<Integer, Line> keptLines,
            String channel,
            long nowMs,
            boolean isImport) {
        List<Line> oldLines = cart.lines.isEmpty()
                ? List.of()
                : cart.lines.stream().filter(Line::isActive).toList();
        Map<Long, Integer> demands = new LinkedHashMap<>(2);
        for (Line line : oldLines) {
            if (line.isCharged && line.event.group != 0) {
                demands.merge(line.event.group, -line.item.count(), Integer::sum);
            }
        }
        for (int index = 0; index < items.size(); index++) {
            Line keptLine = keptLines.get(index);
            ModelEvent event =
                    keptLine != null ? keptLine.event : checkItem(cart, items.get(index), index, nowMs, isImport);
            if (event.group != 0 && (keptLine == null || keptLine.isCharged)) {
                demands.merge(event.group, items.get(index).count(), Integer::sum);
            }
        }
        Map<Long, Integer> allowedCounts =
                demands.isEmpty() ? Map.of() : checkLimits(cart.owner, items, keptLines.keySet(), demands, nowMs);
        oldLines.forEach(line -> line.setFree(true));
        try {
            List<Line> lines = takeSeats(items, keptLines, channel);
            allowedCounts.forEach((group, count) -> limits.creditHolds(cart.owner, group, count));
            return lines;
        } catch (Rejection rejection) {
            oldLines.forEach(line -> line.setFree(false));
            throw rejection;
        }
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
        if (!cart.isInEvent(event) && event.soldCartCount + event.holds.getCount() >= event.maxCarts) {
            throw new Rejection(CatalogStatus.TOO_MANY_CARTS, item, index);
        }
        return event;
    }

    /** Returns how many seats the owner may have before the command, per group of the new items. */
    private Map<Long, Integer> checkLimits(
            long owner, List<Item> items, Set<Integer> keptIndexes, Map<Long, Integer> demands, long nowMs) {
        Map<Long, Integer> allowedCounts = new LinkedHashMap<>(2);
        demands.forEach((group, demand) -> {
            for (int index = 0; index < items.size(); index++) {
                ModelEvent event = events.getEvent(items.get(index).event());
                if (event.group == group && !keptIndexes.contains(index)) {
                    if (limits.countSeats(owner, group, nowMs) + demand > event.ticketLimit) {
                        throw new Rejection(CatalogStatus.LIMIT_EXCEEDED, items.get(index), index);
                    }
                    allowedCounts.put(group, event.ticketLimit - demand);
                }
            }
        });
        return allowedCounts;
    }

    private List<Line> takeSeats(List<Item> items, Map<Integer, Line> keptLines, String channel) {
        Line[] lines = new Line[items.size()];
        keptLines.forEach((index, line) -> {
            lines[index] = line;
            line.setFree(false);
        });
        for (boolean isNamed : new boolean[] {true, false}) {
            for (int index = 0; index < items.size(); index++) {
                Item item = items.get(index);
                if (item.hasSeats() != isNamed || lines[index] != null) {
                    continue;
                }
                ModelEvent event = events.getEvent(item.event());
                ModelSection section = event.sections.get(item.section());
                if (!isNamed && !section.isGeneral()) {
                    item = new Item(
                            event.id, item.section(), section.findBestSeat(item.count(), channel), item.count());
                }
                if (!(section.isGeneral() || item.hasSeats()) || !section.isFree(item, channel)) {
                    Arrays.stream(lines).filter(Objects::nonNull).forEach(line -> line.setFree(true));
                    throw new Rejection(CatalogStatus.SEAT_UNAVAILABLE, item, index);
                }
                lines[index] = new Line(event, item, channel);
                lines[index].setFree(false);
            }
        }
        return List.of(lines);
    }
}
