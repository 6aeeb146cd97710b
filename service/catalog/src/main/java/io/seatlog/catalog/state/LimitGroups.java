package io.seatlog.catalog.state;

import io.seatlog.command.ByteReader;
import io.seatlog.command.RecordTable;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The limit groups, under the catalog's key. An event with a ticket limit and no group has a private group, whose ID is the
 * event's, negated. The only records are the IDs of the retired groups; the rest follows from the events.
 */
final class LimitGroups implements RecordTable {
    private static final int ABSOLUTE_ID = 0;
    private static final int IS_PRIVATE = 1;
    private static final int TICKET_LIMIT = 2;
    private static final int UNARCHIVED_EVENT_COUNT = 3;
    private static final int IS_RETIRED = 4;
    /** A restore has found the group retired. {@link #isRetired} cannot tell before its end, since no group is in use yet. */
    private static final int IS_OBSOLETE = 5;

    private static final int FIELD_COUNT = 6;

    private final LongStack changedSlots = new LongStack();
    private final BlockWriter blocks = new BlockWriter(1);
    private IdIndex sharedSlots = new IdIndex();
    private IdIndex privateSlots = new IdIndex();
    private long[] fields = new long[4 * FIELD_COUNT];
    private int lastSlot;
    private boolean hasObsoleteGroups;

    /** Returns a group's slot, or 0. */
    int findSlot(long groupId) {
        return (groupId < 0 ? privateSlots : sharedSlots).findSlot(Math.abs(groupId));
    }

    /** The threads of a restore may call this and {@link #setTicketLimit} concurrently. */
    int getOrCreateSlot(long groupId) {
        int slot = findSlot(groupId);
        return slot != 0 ? slot : createSlot(groupId);
    }

    private synchronized int createSlot(long groupId) {
        int slot = findSlot(groupId);
        if (slot == 0) {
            slot = ++lastSlot;
            if (fields.length == slot * FIELD_COUNT) {
                long[] newFields = Arrays.copyOf(fields, 2 * fields.length);
                // Stale reads take no lock.
                VarHandle.storeStoreFence();
                fields = newFields;
            }
            setField(slot, ABSOLUTE_ID, Math.abs(groupId));
            setField(slot, IS_PRIVATE, groupId < 0 ? 1 : 0);
            (groupId < 0 ? privateSlots : sharedSlots).addSlot(Math.abs(groupId), slot);
        }
        return slot;
    }

    long getId(int slot) {
        return getField(slot, IS_PRIVATE) == 0 ? getField(slot, ABSOLUTE_ID) : -getField(slot, ABSOLUTE_ID);
    }

    /** Constant while the group has an event, so readable with the key of that event. */
    int getTicketLimit(int slot) {
        return (int) getField(slot, TICKET_LIMIT);
    }

    synchronized void setTicketLimit(int slot, int ticketLimit) {
        setField(slot, TICKET_LIMIT, ticketLimit);
    }

    boolean isInUse(int slot) {
        return getField(slot, UNARCHIVED_EVENT_COUNT) > 0;
    }

    void addUnarchivedEvents(int slot, int difference) {
        Parity.addLong(fields, slot * FIELD_COUNT + UNARCHIVED_EVENT_COUNT, difference);
    }

    /** No result depends on the counts of a retired group. A private group retires when its event is archived. */
    boolean isRetired(int slot) {
        return getField(slot, IS_RETIRED) != 0 || (getField(slot, IS_PRIVATE) != 0 && !isInUse(slot));
    }

    boolean hasObsoleteGroups() {
        return hasObsoleteGroups;
    }

    boolean isObsolete(int slot) {
        return hasObsoleteGroups && getField(slot, IS_OBSOLETE) != 0;
    }

    /** Ends the event's private group, if a restore has met it. */
    synchronized void markArchivedEvent(long eventId) {
        int slot = findSlot(-eventId);
        if (slot != 0) {
            markObsolete(slot);
        }
    }

    private void markObsolete(int slot) {
        setField(slot, IS_OBSOLETE, 1);
        hasObsoleteGroups = true;
    }

    void retireGroup(int slot) {
        setField(slot, IS_RETIRED, 1);
        changedSlots.pushValue(slot);
    }

    long loadGroup(int slot) {
        return Prefetching.loadWord(fields, slot * FIELD_COUNT + TICKET_LIMIT);
    }

    private long getField(int slot, int field) {
        return Parity.getLong(fields, slot * FIELD_COUNT + field);
    }

    private void setField(int slot, int field, long value) {
        Parity.setLong(fields, slot * FIELD_COUNT + field, value);
    }

    @Override
    public int getPartitionCount() {
        return 1;
    }

    @Override
    public void writePartition(int partition, BlockSink sink) {
        for (int slot = 1; slot <= lastSlot; slot++) {
            if (getField(slot, IS_RETIRED) != 0) {
                blocks.startRecord(0, sink).writeVarint(getId(slot));
            }
        }
        blocks.flushBlocks(sink);
    }

    @Override
    public boolean writeChanges(BlockSink sink) {
        while (!changedSlots.isEmpty() && !blocks.isFull()) {
            blocks.startRecord(0, sink).writeVarint(getId((int) changedSlots.popValue()));
        }
        blocks.flushBlocks(sink);
        return changedSlots.isEmpty();
    }

    @Override
    public void discardChanges() {
        changedSlots.clearValues();
    }

    @Override
    public void clearRecords() {
        discardChanges();
        sharedSlots = new IdIndex();
        privateSlots = new IdIndex();
        fields = new long[4 * FIELD_COUNT];
        lastSlot = 0;
        hasObsoleteGroups = false;
    }

    @Override
    public synchronized void restoreBlock(ByteReader block) {
        while (block.getRemaining() > 0) {
            int slot = getOrCreateSlot(block.readVarint());
            setField(slot, IS_RETIRED, 1);
            markObsolete(slot);
        }
    }
}
