package io.seatlog.catalog.state;

import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Item;
import io.seatlog.command.CorruptedStateException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One event, or its tombstone once it is archived. Only commands with the event's key may use it, unless noted. The
 * {@link EventTable} calls {@link #verifyFields} at each lookup.
 */
final class Event {
    private static final EventState[] STATES = EventState.values();
    private static final long[][] NO_TABLES = {};

    // These three are constant, and so readable without the key.
    private final long id;
    /** The index in the {@link EventTable}, which differs between replicas. */
    private final int slot;
    /** The slot in {@link LimitGroups}, or 0. It has its own parity bit, since the check sum needs the key. */
    private int groupSlot;

    private int stateOrdinal;
    private int maxCarts;

    /** 1 if {@link HoldPartitions#hasSpreadSection}, and otherwise 0. */
    private int spreadFlag;

    /** The held, sold and refunded carts with an item in this event. */
    private int cartCount;

    private int heldCartCount;

    /** Never decreases. Every hold whose deadline is not later has expired, even if it still takes its seats. */
    private long timeMs;

    /** A lower bound on the deadlines in the hold tables. */
    private long earliestDeadlineMs = HoldTable.NO_DEADLINE;

    private long opensAtMs;
    private long version;

    /** The sum of the fields above. Each change adds its difference, and so keeps earlier damage detectable. */
    private long checkSum;

    /** Null once the event is archived. */
    @Nullable
    EventSeats seats;

    // See HoldPartitions. Most events have only the first table, whose own field saves a cache miss.
    private long[] firstHolds = HoldTable.EMPTY;
    private long[][] laterHolds = NO_TABLES;

    /** See {@link ChangeSequence}. Affects only stale reads. */
    long changeNumber;

    /** The number of the last {@link NamedEvents} that had this event. */
    long namingNumber;

    Event(long id, int slot) {
        this.id = id;
        this.slot = slot;
        checkSum = id + slot + earliestDeadlineMs;
    }

    void verifyFields() {
        if (id
                        + slot
                        + groupSlot
                        + stateOrdinal
                        + maxCarts
                        + spreadFlag
                        + cartCount
                        + heldCartCount
                        + timeMs
                        + opensAtMs
                        + version
                        + earliestDeadlineMs
                != checkSum) {
            throw new CorruptedStateException("the event in slot " + slot);
        }
    }

    long getId() {
        return id;
    }

    int getSlot() {
        return slot;
    }

    int getGroupSlot() {
        return Parity.decodeInt(groupSlot);
    }

    void setGroupSlot(int value) {
        checkSum += Parity.encodeInt(value) - (long) groupSlot;
        groupSlot = Parity.encodeInt(value);
    }

    int getMaxCarts() {
        return maxCarts;
    }

    void setMaxCarts(int value) {
        checkSum += value - (long) maxCarts;
        maxCarts = value;
    }

    int getCartCount() {
        return cartCount;
    }

    int getHeldCartCount() {
        return heldCartCount;
    }

    void addCartCounts(int difference, int heldDifference) {
        checkSum += (long) difference + heldDifference;
        cartCount += difference;
        heldCartCount += heldDifference;
        if ((cartCount | heldCartCount) < 0) {
            throw new IllegalStateException(
                    "event " + id + " has " + cartCount + " carts, of which " + heldCartCount + " are held");
        }
    }

    long getTimeMs() {
        return timeMs;
    }

    void setTimeMs(long value) {
        checkSum += value - timeMs;
        timeMs = value;
    }

    /** Returns false if no deadline is up to {@code nowMs}. */
    boolean mayHaveExpiredHolds(long nowMs) {
        return earliestDeadlineMs <= nowMs;
    }

    long getEarliestDeadlineMs() {
        return earliestDeadlineMs;
    }

    void setEarliestDeadlineMs(long value) {
        checkSum += value - earliestDeadlineMs;
        earliestDeadlineMs = value;
    }

    int getPartitionCount() {
        return laterHolds.length + 1;
    }

    boolean hasSpreadSection() {
        return spreadFlag == 1;
    }

    /** Requires that the event has no holds. */
    void setPartitions(int count, boolean hasSpreadSection) {
        checkSum -= spreadFlag;
        spreadFlag = hasSpreadSection ? 1 : 0;
        checkSum += spreadFlag;
        laterHolds = count == 1 ? NO_TABLES : new long[count - 1][];
        Arrays.fill(laterHolds, HoldTable.EMPTY);
    }

    /** See {@link HoldTable}. */
    long[] getHolds(int partition) {
        return partition == 0 ? firstHolds : laterHolds[partition - 1];
    }

    /** Only for {@link EventTable#setHolds}, which counts the memory. */
    void setHolds(int partition, long[] holds) {
        if (partition == 0) {
            firstHolds = holds;
        } else {
            laterHolds[partition - 1] = holds;
        }
    }

    long getVersion() {
        return version;
    }

    void setVersion(long value) {
        checkSum += value - version;
        version = value;
    }

    boolean isArchived() {
        return stateOrdinal == EventState.ARCHIVED.ordinal();
    }

    EventState getState(long nowMs) {
        return opensAtMs > nowMs ? EventState.CLOSED : STATES[stateOrdinal];
    }

    boolean isOpen(long nowMs) {
        return opensAtMs <= nowMs && stateOrdinal == EventState.OPEN.ordinal();
    }

    /** Returns the state from the opening time on. */
    EventState getFinalState() {
        return STATES[stateOrdinal];
    }

    /** Returns the time after {@code nowMs} at which the event opens by itself, or 0. */
    long getPendingOpeningMs(long nowMs) {
        return opensAtMs > nowMs ? opensAtMs : 0;
    }

    /** @param openingMs 0 unless {@code state} is OPEN */
    void setState(EventState state, long openingMs) {
        checkSum += openingMs - opensAtMs + state.ordinal() - stateOrdinal;
        stateOrdinal = state.ordinal();
        opensAtMs = openingMs;
    }

    EventSeats getSeats() {
        if (seats == null) {
            throw new IllegalStateException("event " + id + " has no seats; its state is " + getState(0));
        }
        return seats;
    }

    /** Accepts a seat that another cart has, since an operator needs the export of exactly such a state. */
    void restoreItem(long item, boolean isSold) {
        if (!getSeats().restoreItem(item, isSold)) {
            System.getLogger(Event.class.getName())
                    .log(
                            System.Logger.Level.ERROR,
                            "The restored state has more carts than seats for " + unpackItem(item)
                                    + "; see docs/operations.md#divergence");
        }
    }

    Item unpackItem(long item) {
        EventLayout layout = getSeats().layout;
        int offset = PackedItem.getOffset(item);
        int section = layout.findSection(offset);
        return new Item(id, section, layout.getSeatNumber(section, offset), PackedItem.getCount(item));
    }
}
