package io.seatlog.catalog.state;

import io.seatlog.catalog.CatalogCommand.CreateEvent;
import io.seatlog.catalog.CatalogKeys;
import io.seatlog.catalog.CommandCodec;
import io.seatlog.catalog.EventState;
import io.seatlog.catalog.Section;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.command.CorruptedStateException;
import io.seatlog.command.RecordTable;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All events that were ever created. Each has a small status record, which most commands change, and definition records,
 * which only creating, blocking and archiving change: its limit group, its layout, and each channel's quotas and seats.
 */
final class EventTable implements RecordTable {
    /** A {@link PackedItem} has 24 bits for the slot. */
    static final int MAX_EVENT_COUNT = (1 << 24) - 1;

    private static final int STATUS = 0;
    private static final int GROUP = 1;
    private static final int LAYOUT = 2;
    private static final int CHANNEL = 3;
    private static final int CHANNEL_PAGE = 4;
    private static final int PAGE_WORDS = 64;

    /** What remains of an archived event, with its share of the indexes and a limit group. */
    static final long BYTES_PER_EVENT = 400;

    final ChangeSequence changes = new ChangeSequence();
    final SlotMarks statusMarks = new SlotMarks();
    final SlotMarks definitionMarks = new SlotMarks();

    private final LimitGroups groups;
    private final LongAdder allocatedBytes = new LongAdder();
    private final LongAdder holdBytes = new LongAdder();
    private final List<List<Event>> partitions = new ArrayList<>();
    private final BlockWriter blocks = new BlockWriter(1);
    private final int[] changedSlots = new int[Prefetching.WINDOW_SIZE];
    private final Prefetching prefetching = new Prefetching();
    private final ByteWriter payload = new ByteWriter(64);

    /** During a restore: the channel records of each event ID. Decoded, those of events that a later record archives could exhaust the heap. */
    private final Map<Long, ByteWriter> restoredChannels = new HashMap<>();

    private IdIndex slots = new IdIndex();

    // By slot, from 1.
    private Event[] events = new Event[2];
    private long[] eventIds = new long[2];
    private int eventCount;

    EventTable(LimitGroups groups, int partitionCount) {
        this.groups = groups;
        setPartitionCount(partitionCount);
    }

    void setPartitionCount(int partitionCount) {
        partitions.clear();
        for (int partition = 0; partition < partitionCount; partition++) {
            partitions.add(new ArrayList<>());
        }
        listEvents().forEach(this::addToPartition);
    }

    private void addToPartition(Event event) {
        partitions.get(CatalogKeys.hashId(event.getId()) % partitions.size()).add(event);
    }

    List<Event> listEvents() {
        return IntStream.rangeClosed(1, eventCount).mapToObj(this::getEvent).toList();
    }

    int getEventCount() {
        return eventCount;
    }

    /** Includes what the events allocate at their first sale, and omits {@link #getHoldBytes}. */
    long getAllocatedBytes() {
        return BYTES_PER_EVENT * eventCount + allocatedBytes.sum();
    }

    long getHoldBytes() {
        return holdBytes.sum();
    }

    /** Returns an event's slot, or 0. */
    int findSlot(long eventId) {
        return slots.findSlot(eventId);
    }

    @Nullable
    Event findEvent(long eventId) {
        int slot = slots.findSlot(eventId);
        return slot == 0 ? null : getEvent(slot);
    }

    /** For a thread without the catalog's monitor. It may miss an event. */
    @Nullable
    Event findUnverifiedEvent(long eventId) {
        try {
            Event event = events[slots.findSlot(eventId)];
            return event != null && event.getId() == eventId ? event : null;
        } catch (CorruptedStateException | ArrayIndexOutOfBoundsException _) {
            return null;
        }
    }

    boolean hasSlot(int slot) {
        return slot > 0 && slot <= eventCount;
    }

    Event getEvent(int slot) {
        Event event = events[slot];
        event.verifyFields();
        return event;
    }

    /** Verifies nothing, so it is safe while another lane changes the event. */
    Event peekEvent(int slot) {
        return events[slot];
    }

    /** Does not load the event. */
    long getEventId(int slot) {
        return Parity.getLong(eventIds, slot);
    }

    /** Like {@link #peekEvent}. */
    Event peekItemEvent(long item) {
        return events[PackedItem.getEventSlot(item)];
    }

    Event getItemEvent(long item) {
        return getEvent(PackedItem.getEventSlot(item));
    }

    /** The threads of a restore may call this concurrently. */
    int getOrCreateSlot(long eventId) {
        int slot = slots.findSlot(eventId);
        return slot != 0 ? slot : getOrCreateEvent(eventId).getSlot();
    }

    /** Verifies nothing, since another thread of a restore may be changing the event. */
    synchronized Event getOrCreateEvent(long eventId) {
        Event event = events[slots.findSlot(eventId)];
        if (event == null) {
            event = new Event(eventId, ++eventCount);
            changes.markEvent(event);
            if (eventCount == events.length) {
                Event[] newEvents = Arrays.copyOf(events, 2 * eventCount);
                long[] newIds = Arrays.copyOf(eventIds, 2 * eventCount);
                // Stale reads take no lock.
                VarHandle.storeStoreFence();
                events = newEvents;
                eventIds = newIds;
            }
            events[eventCount] = event;
            Parity.setLong(eventIds, eventCount, eventId);
            slots.addSlot(eventId, eventCount);
            addToPartition(event);
        }
        return event;
    }

    /** Gives the event a layout in which all seats are free, or none. */
    void setLayout(Event event, @Nullable List<Section> sections) {
        if (event.seats != null) {
            event.seats.releaseBytes();
        }
        event.seats = sections == null ? null : new EventSeats(new EventLayout(sections), allocatedBytes);
        if (event.seats == null) {
            event.setPartitions(1, false);
        } else {
            EventLayout layout = event.seats.layout;
            event.setPartitions(HoldPartitions.countPartitions(layout), HoldPartitions.hasSpreadSection(layout));
        }
    }

    void setHolds(Event event, int partition, long[] holds) {
        long[] oldHolds = event.getHolds(partition);
        if (holds != oldHolds) {
            holdBytes.add((long) Long.BYTES * (holds.length - oldHolds.length));
            event.setHolds(partition, holds);
        }
    }

    long loadSlot(long eventId) {
        return slots.loadEntry(eventId);
    }

    long loadEventId(int slot) {
        return Prefetching.loadWord(eventIds, slot);
    }

    @Override
    public int getPartitionCount() {
        return partitions.size();
    }

    @Override
    public void writePartition(int partition, BlockSink sink) {
        for (Event event : partitions.get(partition)) {
            event.verifyFields();
            writeStatus(event, sink);
            writeDefinition(event, sink);
        }
        blocks.flushBlocks(sink);
    }

    @Override
    public boolean writeChanges(BlockSink sink) {
        int slot = 0;
        while (!blocks.isFull() && (slot = definitionMarks.pollSlot()) >= 0) {
            writeDefinition(getEvent(slot), sink);
        }
        boolean isComplete = false;
        while (!blocks.isFull() && !isComplete) {
            isComplete = writeChangedStatuses(sink);
        }
        blocks.flushBlocks(sink);
        return isComplete && slot < 0;
    }

    /** Writes one window of them, and returns whether none remain. */
    private boolean writeChangedStatuses(BlockSink sink) {
        int count = 0;
        while (count < changedSlots.length && (changedSlots[count] = statusMarks.pollSlot()) >= 0) {
            count++;
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Event event = events[changedSlots[index]];
            sum += event.getSlot() + event.getVersion() + event.getPendingOpeningMs(0);
        }
        prefetching.consumeSum(sum);
        for (int index = 0; index < count; index++) {
            writeStatus(getEvent(changedSlots[index]), sink);
        }
        return count < changedSlots.length;
    }

    private ByteWriter startRecord(int type, Event event, BlockSink sink) {
        ByteWriter output = blocks.startRecord(0, sink);
        output.writeByte(type);
        output.writeVarint(event.getId());
        return output;
    }

    private void writeStatus(Event event, BlockSink sink) {
        ByteWriter output = startRecord(STATUS, event, sink);
        output.writeVarint(event.getFinalState().ordinal());
        output.writeVarint(event.getVersion());
        output.writeVarint(event.getTimeMs());
        output.writeVarint(event.getPendingOpeningMs(0));
    }

    private void writeDefinition(Event event, BlockSink sink) {
        if (event.getGroupSlot() != 0) {
            ByteWriter output = startRecord(GROUP, event, sink);
            output.writeSignedVarint(groups.getId(event.getGroupSlot()));
            output.writeVarint(groups.getTicketLimit(event.getGroupSlot()));
        }
        EventSeats seats = event.seats;
        if (seats == null) {
            // The status of an archived event overrides its remaining records.
            return;
        }
        CommandCodec.writePayload(payload, new CreateEvent(event.getId(), seats.layout.listDefinitions()));
        ByteWriter output = startRecord(LAYOUT, event, sink);
        output.writeVarint(event.getMaxCarts());
        output.writeVarint(payload.getLength());
        output.writeBytes(payload.getArray(), 0, payload.getLength());
        for (int pool = 1; pool <= seats.getChannels().size(); pool++) {
            writeChannel(event, pool, seats.getChannels().get(pool - 1), sink);
        }
    }

    private void writeChannel(Event event, int pool, Channel channel, BlockSink sink) {
        ByteWriter output = startRecord(CHANNEL, event, sink);
        output.writeByte(pool);
        byte[] name = channel.getName().getBytes(StandardCharsets.US_ASCII);
        output.writeByte(name.length);
        output.writeBytes(name, 0, name.length);
        for (int section = 0; section < channel.quotas.length; section++) {
            output.writeVarint(Parity.getLong(channel.quotas, section));
        }
        long[] bitmap = channel.blockedSeats;
        for (int start = 0; start < SeatBitmap.getWordCount(bitmap); start += PAGE_WORDS) {
            if (IntStream.range(start, getPageEnd(bitmap, start))
                    .anyMatch(index -> SeatBitmap.getWord(bitmap, index) != 0)) {
                output = startRecord(CHANNEL_PAGE, event, sink);
                output.writeByte(pool);
                output.writeVarint(start);
                for (int index = start; index < getPageEnd(bitmap, start); index++) {
                    output.writeVarint(SeatBitmap.getWord(bitmap, index));
                }
            }
        }
    }

    private static int getPageEnd(long[] bitmap, int start) {
        return Math.min(SeatBitmap.getWordCount(bitmap), start + PAGE_WORDS);
    }

    @Override
    public void discardChanges() {
        statusMarks.clearMarks();
        definitionMarks.clearMarks();
    }

    @Override
    public void clearRecords() {
        discardChanges();
        events = new Event[2];
        eventIds = new long[2];
        eventCount = 0;
        allocatedBytes.reset();
        holdBytes.reset();
        partitions.forEach(List::clear);
        restoredChannels.clear();
        slots = new IdIndex();
    }

    /** An event's definition records are always written together, the layout first, and restored in that order. */
    @Override
    public void restoreBlock(ByteReader block) {
        while (block.getRemaining() > 0) {
            int type = block.readByte();
            Event event = getOrCreateEvent(block.readVarint());
            switch (type) {
                case STATUS -> {
                    EventState state = EventState.values()[(int) block.readVarint()];
                    event.setVersion(block.readVarint());
                    event.setTimeMs(block.readVarint());
                    event.setState(state, block.readVarint());
                    if (event.isArchived()) {
                        setLayout(event, null);
                        restoredChannels.remove(event.getId());
                        groups.markArchivedEvent(event.getId());
                    }
                }
                case GROUP -> {
                    event.setGroupSlot(groups.getOrCreateSlot(block.readSignedVarint()));
                    groups.setTicketLimit(event.getGroupSlot(), (int) block.readVarint());
                }
                case LAYOUT -> {
                    event.setMaxCarts((int) block.readVarint());
                    var create =
                            (CreateEvent) CommandCodec.readPayload(ByteReader.wrap(block.readBytes(block.readCount())));
                    setLayout(event, create.sections());
                    restoredChannels.remove(event.getId());
                }
                case CHANNEL, CHANNEL_PAGE -> keepChannelRecord(event, type, block);
                default ->
                    throw new IllegalArgumentException("event " + event.getId() + " has the record type " + type);
            }
        }
    }

    private void keepChannelRecord(Event event, int type, ByteReader block) {
        EventLayout layout = event.getSeats().layout;
        ByteWriter records = restoredChannels.computeIfAbsent(event.getId(), _ -> new ByteWriter(64));
        records.writeByte(type);
        records.writeByte(block.readByte());
        int valueCount = layout.getSectionCount();
        if (type == CHANNEL) {
            byte[] name = block.readBytes(block.readByte());
            records.writeByte(name.length);
            records.writeBytes(name, 0, name.length);
        } else {
            int start = (int) block.readVarint();
            records.writeVarint(start);
            valueCount = Math.min(PAGE_WORDS, Math.ceilDiv(layout.getCapacity(), Long.SIZE) - start);
        }
        for (int index = 0; index < valueCount; index++) {
            records.writeVarint(block.readVarint());
        }
    }

    private static void restoreChannels(Event event, ByteReader records) {
        SortedMap<Integer, Channel> channels = new TreeMap<>();
        while (records.getRemaining() > 0) {
            int type = records.readByte();
            int pool = records.readByte();
            Channel channel = type == CHANNEL ? readChannel(event.getSeats().layout, records) : channels.get(pool);
            if (channel == null) {
                throw new IllegalArgumentException(
                        "event " + event.getId() + " has blocked seats without their channel");
            }
            channels.put(pool, channel);
            if (type == CHANNEL_PAGE) {
                readChannelPage(channel, records);
            }
        }
        channels.values().forEach(event.getSeats()::addChannel);
    }

    /** Only the pages with a blocked seat follow. */
    private static Channel readChannel(EventLayout layout, ByteReader records) {
        var channel = new Channel(new String(records.readBytes(records.readByte()), StandardCharsets.US_ASCII), layout);
        for (int section = 0; section < channel.quotas.length; section++) {
            Parity.setLong(channel.quotas, section, records.readVarint());
        }
        return channel;
    }

    private static void readChannelPage(Channel channel, ByteReader records) {
        int start = (int) records.readVarint();
        for (int index = start; index < getPageEnd(channel.blockedSeats, start); index++) {
            SeatBitmap.setWord(channel.blockedSeats, index, records.readVarint());
        }
    }

    /** Completes each event, with all its seats free. */
    void finishRestore() {
        for (Event event : listEvents()) {
            if (event.getVersion() == 0) {
                throw new IllegalArgumentException("event " + event.getId() + " has no status record");
            }
            if (event.getState(0) == EventState.ARCHIVED) {
                setLayout(event, null);
                continue;
            }
            ByteWriter records = restoredChannels.remove(event.getId());
            if (records != null) {
                restoreChannels(event, new ByteReader().reset(records.getArray(), 0, records.getLength()));
            }
            if (event.getGroupSlot() != 0) {
                groups.addUnarchivedEvents(event.getGroupSlot(), 1);
            }
        }
        restoredChannels.clear();
    }
}
