package io.seatlog.catalog.state;

import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import org.jspecify.annotations.Nullable;

/** One event, or its tombstone once it is archived. Only commands with the event's key may use it, unless noted. */
final class Event {
    /** The numbers of an event, each with a parity bit. */
    enum Field {
        /** Constant, so readable without the key. */
        ID,
        /** Constant. The index in the {@link EventTable}, which differs between replicas. */
        SLOT,
        /** Constant. The slot in {@link LimitGroups}, or 0. */
        GROUP_SLOT,
        STATE,
        /** Never decreases. Every hold whose deadline is not later has been reclaimed. */
        TIME_MS,
        OPENS_AT_MS,
        MAX_CARTS,
        /** The held, sold and refunded carts with an item in this event. */
        CART_COUNT,
        HELD_CART_COUNT,
        VERSION
    }

    private static final int FIELD_COUNT = Field.values().length;
    private static final EventState[] STATES = EventState.values();

    private final long[] fields = new long[FIELD_COUNT];

    /** Null once the event is archived. */
    @Nullable
    EventSeats seats;

    /** See {@link HoldQueue}. Only {@link EventTable#setHolds} replaces it. */
    long[] holds = HoldQueue.EMPTY;

    /** Affects only the caches of stale reads. */
    long changeCount;

    /** The number of the last {@link NamedEvents} that had this event. */
    long namingNumber;

    Event(long id, int slot) {
        setField(Field.ID, id);
        setField(Field.SLOT, slot);
    }

    /** Returns a sum of words from the objects that a command reads first, for a prefetch. */
    long loadHeaders() {
        return fields[0] + fields[FIELD_COUNT - 1] + holds.length + (seats == null ? 0 : seats.loadHeaders());
    }

    long getField(Field field) {
        return Parity.getLong(fields, field.ordinal());
    }

    void setField(Field field, long value) {
        Parity.setLong(fields, field.ordinal(), value);
    }

    void addToField(Field field, long difference) {
        Parity.addLong(fields, field.ordinal(), difference);
    }

    long getId() {
        return getField(Field.ID);
    }

    int getSlot() {
        return (int) getField(Field.SLOT);
    }

    int getGroupSlot() {
        return (int) getField(Field.GROUP_SLOT);
    }

    long getTimeMs() {
        return getField(Field.TIME_MS);
    }

    boolean isArchived() {
        return getField(Field.STATE) == EventState.ARCHIVED.ordinal();
    }

    EventState getState(long nowMs) {
        return getPendingOpeningMs(nowMs) > 0 ? EventState.CLOSED : STATES[(int) getField(Field.STATE)];
    }

    /** Returns the time after {@code nowMs} at which the event opens by itself, or 0. */
    long getPendingOpeningMs(long nowMs) {
        long opensAtMs = getField(Field.OPENS_AT_MS);
        return opensAtMs > nowMs ? opensAtMs : 0;
    }

    /** @param opensAtMs 0 unless {@code state} is OPEN */
    void setState(EventState state, long opensAtMs) {
        setField(Field.STATE, state.ordinal());
        setField(Field.OPENS_AT_MS, opensAtMs);
    }

    EventSeats getSeats() {
        if (seats == null) {
            throw new IllegalStateException("event " + getId() + " has no seats; its state is " + getState(0));
        }
        return seats;
    }

    Item unpackItem(long item) {
        EventLayout layout = getSeats().layout;
        int offset = PackedItem.getOffset(item);
        int section = layout.findSection(offset);
        int firstSeat = layout.isGeneral(section) ? Item.NO_SEAT : offset - layout.getStart(section);
        return new Item(getId(), section, firstSeat, PackedItem.getCount(item));
    }
}
