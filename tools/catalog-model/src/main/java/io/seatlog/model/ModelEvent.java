package io.seatlog.model;

import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogStatus;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** An event of the model. */
final class ModelEvent {
    final long id;
    /** The limit group, the negated event ID for a limit of this event alone, or 0. */
    final long group;

    final int ticketLimit;
    final long maxCarts;
    final long reservedSeats;
    final List<ModelSection> sections;
    final Set<String> channels = new HashSet<>();

    /** Remove a cart before changing its deadline or its lines. */
    final ModelHolds holds = new ModelHolds();

    EventState state;
    long opensAtMs;
    long version = 1;
    long timeMs;
    int soldCartCount;

    ModelEvent(CreateEvent create) {
        id = create.eventId();
        ticketLimit = create.ticketLimit();
        group = create.limitGroup() == 0 && ticketLimit > 0 ? -id : create.limitGroup();
        long defaultMaxCarts = 2L * create.getCapacity() + 1_000;
        maxCarts = create.maxCarts() == 0 ? defaultMaxCarts : create.maxCarts();
        reservedSeats = create.getCapacity() + Math.max(0, (maxCarts - defaultMaxCarts) / 2);
        sections = create.sections().stream().map(ModelSection::new).toList();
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
        for (ModelCart cart = holds.pollExpiredCart(timeMs); cart != null; cart = holds.pollExpiredCart(timeMs)) {
            for (ModelCart.Line line : cart.lines) {
                if (line.event == this) {
                    line.setFree(true);
                }
            }
        }
    }

    CatalogStatus checkPosition(Item item, boolean needsSeats) {
        if (item.section() >= sections.size()) {
            return CatalogStatus.SECTION_NOT_FOUND;
        }
        ModelSection section = sections.get(item.section());
        if (item.hasSeats()
                ? section.isGeneral() || item.firstSeat() + item.count() > section.layout.capacity()
                : needsSeats && !section.isGeneral()) {
            return CatalogStatus.SEAT_NOT_FOUND;
        }
        return CatalogStatus.OK;
    }
}
