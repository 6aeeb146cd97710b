package io.seatlog.model;

import io.seatlog.catalog.CatalogCommand.ArchiveEvent;
import io.seatlog.catalog.CatalogCommand.Block;
import io.seatlog.catalog.CatalogCommand.CancelEvent;
import io.seatlog.catalog.CatalogCommand.ChannelCommand;
import io.seatlog.catalog.CatalogCommand.CloseEvent;
import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogCommand.EventCommand;
import io.seatlog.catalog.CatalogCommand.OpenEvent;
import io.seatlog.catalog.CatalogCommand.ReadEvent;
import io.seatlog.catalog.CatalogLimits;
import io.seatlog.catalog.CatalogResult.EventResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The events and limit groups of the model, and the commands on them. */
final class ModelEvents {
    private static final int CACHE_SIZE = 4_096;

    private final Long2ObjectHashMap<ModelEvent> eventsById = new Long2ObjectHashMap<>();

    /** By the low bits of the ID. A cart looks up dozens of events. */
    private final @Nullable ModelEvent[] cachedEvents = new ModelEvent[CACHE_SIZE];

    final ModelHolds holds = new ModelHolds();
    private final Map<Long, ModelGroup> groupsById = new HashMap<>();
    private long unreservedSeats;

    /** Whether the rules of cluster version 1 apply, also to carts. */
    boolean isFirstVersion = true;

    ModelEvents(long capacitySeats) {
        unreservedSeats = capacitySeats;
    }

    @Nullable
    ModelEvent findEvent(long eventId) {
        int index = (int) eventId & (CACHE_SIZE - 1);
        ModelEvent event = cachedEvents[index];
        if (event == null || event.id != eventId) {
            event = eventsById.get(eventId);
            cachedEvents[index] = event;
        }
        return event;
    }

    ModelEvent getEvent(long eventId) {
        ModelEvent event = findEvent(eventId);
        if (event == null) {
            throw new Rejection(CatalogStatus.EVENT_NOT_FOUND, eventId);
        }
        return event;
    }

    EventResult executeCommand(EventCommand command, long timestampMs) {
        boolean isNew = command instanceof CreateEvent && !eventsById.containsKey(command.eventId());
        ModelEvent event = isNew ? createEvent((CreateEvent) command) : getEvent(command.eventId());
        long nowMs = Math.max(timestampMs, event.timeMs);
        holds.queueDueCarts(nowMs);
        event.advanceTime(nowMs);
        if (!isNew && !(command instanceof ReadEvent)) {
            changeEvent(command, event, nowMs);
        }
        return new EventResult(
                nowMs, event.getState(nowMs), event.version, event.opensAtMs > nowMs ? event.opensAtMs : 0);
    }

    private ModelEvent createEvent(CreateEvent create) {
        ModelGroup group = create.ticketLimit() == 0
                ? null
                : groupsById.getOrDefault(create.limitGroup(), new ModelGroup(create.ticketLimit()));
        var event = new ModelEvent(create, group);
        if (group != null && group.isRetired) {
            throw new Rejection(CatalogStatus.LIMIT_GROUP_RETIRED);
        }
        if (group != null && group.ticketLimit != create.ticketLimit()) {
            throw new Rejection(CatalogStatus.LIMIT_MISMATCH);
        }
        if (event.reservedSeats > unreservedSeats) {
            throw new Rejection(CatalogStatus.CATALOG_FULL);
        }
        unreservedSeats -= event.reservedSeats;
        if (group != null && create.limitGroup() != 0) {
            groupsById.put(create.limitGroup(), group);
        }
        eventsById.put(event.id, event);
        return event;
    }

    private void changeEvent(EventCommand command, ModelEvent event, long nowMs) {
        CatalogStatus status = CatalogStatus.OK;
        if (command instanceof CreateEvent) {
            status = CatalogStatus.EVENT_EXISTS;
        } else if (event.isArchived()) {
            status = CatalogStatus.EVENT_ARCHIVED;
        } else if (event.state == EventState.CANCELLED && !(command instanceof ArchiveEvent)) {
            status = CatalogStatus.EVENT_CANCELLED;
        } else if (command.version() != 0 && command.version() != event.version) {
            status = CatalogStatus.VERSION_MISMATCH;
        }
        if (status != CatalogStatus.OK) {
            throw new Rejection(new Failure(status, event.id, -1, event.version, null, event.getState(nowMs)));
        }
        if (command instanceof ChannelCommand change) {
            changeBlock(change, event);
        } else {
            event.opensAtMs = command instanceof OpenEvent open ? open.opensAtMs() : 0;
            event.state = switch (command) {
                case OpenEvent _ -> EventState.OPEN;
                case CloseEvent _ -> EventState.CLOSED;
                case CancelEvent _ -> EventState.CANCELLED;
                default -> EventState.ARCHIVED;
            };
            unreservedSeats += event.isArchived() ? event.reservedSeats : 0;
        }
        event.version++;
    }

    private void changeBlock(ChannelCommand command, ModelEvent event) {
        boolean isBlock = command instanceof Block;
        if (isBlock
                && !event.channels.contains(command.channel())
                && event.channels.size() == CatalogLimits.MAX_CHANNELS_PER_EVENT) {
            throw new Rejection(CatalogStatus.TOO_MANY_CHANNELS, event.id);
        }
        String source = isBlock ? "" : command.channel();
        String target = isBlock ? command.channel() : "";
        Map<Integer, Integer> countsBySection = new HashMap<>();
        for (int index = 0; index < command.items().size(); index++) {
            Item item = command.items().get(index);
            CatalogStatus status = event.checkPosition(item, true);
            int sectionCount = countsBySection.merge(item.section(), item.count(), Integer::sum);
            if (status == CatalogStatus.OK && !canMove(event.sections[item.section()], item, sectionCount, source)) {
                status = isBlock ? CatalogStatus.SEAT_UNAVAILABLE : CatalogStatus.NOT_BLOCKED;
            }
            if (status != CatalogStatus.OK) {
                throw new Rejection(status, item, index);
            }
        }
        command.items().forEach(item -> event.sections[item.section()].moveToChannel(item, source, target));
        event.channels.add(command.channel());
    }

    private boolean canMove(ModelSection section, Item item, int sectionCount, String source) {
        if (section.isGeneral) {
            return sectionCount
                    <= (source.isEmpty() || isFirstVersion
                            ? section.getFreeQuantity(source)
                            : section.getQuota(source));
        }
        return source.isEmpty()
                ? section.isFree(item.firstSeat(), item.count(), source)
                : IntStream.range(item.firstSeat(), item.firstSeat() + item.count())
                        .allMatch(seat -> section.getChannel(seat).equals(source));
    }

    void retireGroup(long groupId) {
        ModelGroup group = groupsById.get(groupId);
        if (group == null) {
            throw new Rejection(CatalogStatus.LIMIT_GROUP_NOT_FOUND);
        }
        if (eventsById.values().stream().anyMatch(event -> event.group == group && !event.isArchived())) {
            throw new Rejection(CatalogStatus.LIMIT_GROUP_IN_USE);
        }
        if (group.isRetired) {
            throw new Rejection(CatalogStatus.LIMIT_GROUP_RETIRED);
        }
        group.isRetired = true;
    }
}
