package io.seatlog.catalog.state;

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
import io.seatlog.catalog.CatalogResult;
import io.seatlog.catalog.CatalogResult.EventResult;
import io.seatlog.catalog.CatalogResult.Failure;
import io.seatlog.catalog.CatalogResult.RetirementResult;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Executes the commands on events and limit groups. */
final class EventExecutor {
    private final CatalogTables tables;
    private final Occupancy occupancy;
    private final LaneWriter writer;
    private final Runnable onGroupRetired;

    EventExecutor(CatalogTables tables, Occupancy occupancy, LaneWriter writer, Runnable onGroupRetired) {
        this.tables = tables;
        this.occupancy = occupancy;
        this.writer = writer;
        this.onGroupRetired = onGroupRetired;
    }

    CatalogResult executeCommand(EventCommand command, long timestampMs) {
        Event event = tables.events.findEvent(command.eventId());
        if (event == null) {
            return command instanceof CreateEvent create
                    ? createEvent(create, timestampMs)
                    : Failures.blameEventId(CatalogStatus.EVENT_NOT_FOUND, command.eventId());
        }
        long nowMs = Math.max(timestampMs, event.getTimeMs());
        occupancy.advanceTime(event, nowMs);
        CatalogStatus status = checkEvent(command, event, nowMs);
        if (status != CatalogStatus.OK) {
            return new Failure(status, event.getId(), -1, event.getVersion(), null, event.getState(nowMs));
        }
        switch (command) {
            case CreateEvent _, ReadEvent _ -> {
                return createResult(event, nowMs);
            }
            case ChannelCommand change -> {
                Failure failure = checkBlock(change, event);
                if (failure != null) {
                    return failure;
                }
                changeBlock(change, event);
            }
            case OpenEvent open -> event.setState(EventState.OPEN, open.opensAtMs());
            case CloseEvent _ -> event.setState(EventState.CLOSED, 0);
            case CancelEvent _ -> event.setState(EventState.CANCELLED, 0);
            case ArchiveEvent _ -> archiveEvent(event);
        }
        event.setVersion(event.getVersion() + 1);
        writer.markStatus(event);
        return createResult(event, nowMs);
    }

    private static CatalogStatus checkEvent(EventCommand command, Event event, long nowMs) {
        if (command instanceof ReadEvent) {
            return CatalogStatus.OK;
        }
        if (command instanceof CreateEvent) {
            return CatalogStatus.EVENT_EXISTS;
        }
        if (event.isArchived()) {
            return CatalogStatus.EVENT_ARCHIVED;
        }
        if (event.getState(nowMs) == EventState.CANCELLED && !(command instanceof ArchiveEvent)) {
            return CatalogStatus.EVENT_CANCELLED;
        }
        return command.version() == 0 || command.version() == event.getVersion()
                ? CatalogStatus.OK
                : CatalogStatus.VERSION_MISMATCH;
    }

    private static EventResult createResult(Event event, long nowMs) {
        return new EventResult(nowMs, event.getState(nowMs), event.getVersion(), event.getPendingOpeningMs(nowMs));
    }

    private CatalogResult createEvent(CreateEvent create, long nowMs) {
        tables.reportCatalogAccess();
        long maxCarts =
                create.maxCarts() != 0 ? create.maxCarts() : Reservations.getDefaultMaxCarts(create.getCapacity());
        long reservation = Reservations.computeReservation(create.getCapacity(), maxCarts);
        LimitGroups groups = tables.groups;
        int groupSlot = create.limitGroup() == 0 ? 0 : groups.findSlot(create.limitGroup());
        if (groupSlot != 0 && groups.isRetired(groupSlot)) {
            return new Failure(CatalogStatus.LIMIT_GROUP_RETIRED);
        }
        if (groupSlot != 0 && groups.getTicketLimit(groupSlot) != create.ticketLimit()) {
            return new Failure(CatalogStatus.LIMIT_MISMATCH);
        }
        if (tables.reservations.getReservedSeats() + reservation > tables.reservations.getCapacity()
                || tables.events.getEventCount() == EventTable.MAX_EVENT_COUNT) {
            return new Failure(CatalogStatus.CATALOG_FULL);
        }
        tables.reservations.addReservedSeats(reservation);
        Event event = tables.events.getOrCreateEvent(create.eventId());
        tables.events.setLayout(event, create.sections());
        event.setState(create.opensAtMs() != 0 ? EventState.OPEN : create.state(), create.opensAtMs());
        event.setMaxCarts((int) maxCarts);
        event.setVersion(1);
        if (create.ticketLimit() != 0) {
            groupSlot = groups.getOrCreateSlot(create.limitGroup() != 0 ? create.limitGroup() : -create.eventId());
            groups.setTicketLimit(groupSlot, create.ticketLimit());
            groups.addUnarchivedEvents(groupSlot, 1);
            event.setGroupSlot(groupSlot);
        }
        occupancy.advanceTime(event, nowMs);
        writer.markStatus(event);
        writer.markDefinition(event);
        return createResult(event, nowMs);
    }

    /** Takes constant time: the {@link Cleaner} drops the event's carts later. */
    private void archiveEvent(Event event) {
        tables.reportCatalogAccess();
        tables.reservations.addReservedSeats(-Reservations.computeReservation(event));
        event.setState(EventState.ARCHIVED, 0);
        occupancy.dropHolds(event);
        tables.events.setLayout(event, null);
        if (event.getGroupSlot() != 0) {
            tables.groups.addUnarchivedEvents(event.getGroupSlot(), -1);
            onGroupRetired.run();
        }
    }

    CatalogResult retireGroup(long groupId, long timestampMs) {
        tables.reportCatalogAccess();
        int slot = tables.groups.findSlot(groupId);
        if (slot == 0) {
            return new Failure(CatalogStatus.LIMIT_GROUP_NOT_FOUND);
        }
        if (tables.groups.isRetired(slot)) {
            return new Failure(CatalogStatus.LIMIT_GROUP_RETIRED);
        }
        if (tables.groups.isInUse(slot)) {
            return new Failure(CatalogStatus.LIMIT_GROUP_IN_USE);
        }
        tables.groups.retireGroup(slot);
        onGroupRetired.run();
        return new RetirementResult(timestampMs);
    }

    private @Nullable Failure checkBlock(ChannelCommand command, Event event) {
        EventSeats seats = event.getSeats();
        boolean isBlock = command instanceof Block;
        int pool = seats.findPool(command.channel());
        if (isBlock
                && pool == EventSeats.NO_POOL
                && seats.getChannels().size() == CatalogLimits.MAX_CHANNELS_PER_EVENT) {
            return Failures.blameEventId(CatalogStatus.TOO_MANY_CHANNELS, command.eventId());
        }
        Map<Integer, Integer> generalCounts = new HashMap<>();
        for (int index = 0; index < command.items().size(); index++) {
            Item item = command.items().get(index);
            CatalogStatus status =
                    Allocator.checkPosition(seats.layout, item.section(), item.firstSeat(), item.count(), true);
            if (status != CatalogStatus.OK) {
                return Failures.blameItem(status, item, index);
            }
            // An unblock does not ask whether seats are taken.
            if (isBlock || !item.hasSeats()) {
                reclaimItem(event, item);
            }
            if (!canMoveSeats(seats, isBlock ? 0 : pool, item, generalCounts)) {
                return Failures.blameItem(
                        isBlock ? CatalogStatus.SEAT_UNAVAILABLE : CatalogStatus.NOT_BLOCKED, item, index);
            }
        }
        return null;
    }

    private void reclaimItem(Event event, Item item) {
        EventLayout layout = event.getSeats().layout;
        int start = layout.getStart(item.section()) + (item.hasSeats() ? item.firstSeat() : 0);
        int count = item.hasSeats() ? item.count() : layout.getCapacity(item.section());
        occupancy.reclaimHolds(event, item.section(), start, start + count, Integer.MAX_VALUE);
    }

    /** @param generalCounts the quantity that earlier items move, per section */
    private boolean canMoveSeats(EventSeats seats, int sourcePool, Item item, Map<Integer, Integer> generalCounts) {
        if (sourcePool == EventSeats.NO_POOL) {
            return false;
        }
        if (!item.hasSeats()) {
            int movableCount = sourcePool == 0 || ClusterVersions.hasFirstVersionRules(tables)
                    ? seats.countFreeGeneral(sourcePool, item.section())
                    : seats.getChannels().get(sourcePool - 1).getQuota(item.section());
            return generalCounts.merge(item.section(), item.count(), Integer::sum) <= movableCount;
        }
        int offset = seats.layout.getStart(item.section()) + item.firstSeat();
        return sourcePool == 0
                ? seats.isRangeFree(0, offset, item.count())
                : SeatBitmap.isRangeSet(seats.getChannels().get(sourcePool - 1).blockedSeats, offset, item.count());
    }

    private void changeBlock(ChannelCommand command, Event event) {
        EventSeats seats = event.getSeats();
        int pool = seats.findPool(command.channel());
        if (pool == EventSeats.NO_POOL) {
            pool = seats.addChannel(new Channel(command.channel(), seats.layout));
        }
        for (Item item : command.items()) {
            int offset = seats.layout.getStart(item.section()) + item.firstSeat();
            seats.changeBlock(pool, item.section(), offset, item.count(), command instanceof Block);
        }
        writer.markDefinition(event);
    }
}
