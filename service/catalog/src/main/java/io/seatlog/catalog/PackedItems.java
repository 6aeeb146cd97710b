package io.seatlog.catalog;

import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;

/**
 * The items of the current change of a {@link CartPacker}. Not thread-safe.
 *
 * <p>A packed item is an event code and a location. The code is twice the XOR with the previous event, or one more than twice the event's index
 * in a hash table of the latest ones. The location is the varints of the section, first seat and count, which are handled as one little-endian word.
 */
final class PackedItems {
    private static final long FINAL_BYTE_BITS = 0x8080808080808080L;
    private static final int EVENT_INDEX_BITS = 10;
    private static final int EVENT_TABLE_SIZE = 1 << EVENT_INDEX_BITS;

    private final long[] lastEvents = new long[EVENT_TABLE_SIZE];
    private long lastEvent;
    private long[] events = new long[16];
    private long[] locations = new long[16];
    private int itemCount;
    private boolean hasRequestedSeats;

    private void setItemCount(int count) {
        itemCount = count;
        if (events.length < count) {
            events = new long[2 * count];
            locations = new long[2 * count];
        }
    }

    /** Returns the bits of {@code word} through the end of its first {@code count} varints, or all bits if they do not end in it. */
    private static long maskVarints(long word, int count) {
        long finalByteFlag = Long.expand(1L << (count - 1), ~word & FINAL_BYTE_BITS);
        return finalByteFlag ^ (finalByteFlag - 1);
    }

    /** A location ends with a count, which is not 0. */
    private static int countBytes(long location) {
        return ByteWriter.countUnsignedBytes(location);
    }

    private static long readLocation(ByteReader input) {
        long word = input.peekLittleEndianWord();
        long mask = maskVarints(word, 3);
        input.skipBytes(Long.bitCount(mask) >>> 3);
        return word & mask;
    }

    private static void writeLocation(ByteWriter output, long location) {
        output.writeLittleEndian(location, countBytes(location));
    }

    /** Replaces the first seat with {@link Item#NO_SEAT}, whose encoding is one zero byte. */
    private static long clearFirstSeat(long location) {
        long sectionMask = maskVarints(location, 1);
        long count = location >>> Long.bitCount(maskVarints(location, 2));
        return (location & sectionMask) | count << (Long.bitCount(sectionMask) + Byte.SIZE);
    }

    /** Reads the rest of a result. Returns false if the items cannot be packed. */
    boolean readItems(ByteReader result, int count) {
        setItemCount(count);
        hasRequestedSeats = false;
        long[] itemEvents = events;
        long[] itemLocations = locations;
        for (int index = 0; index < count; index++) {
            long event = result.readUnpredictableVarint();
            long location = readLocation(result);
            // The limits of the catalog keep a location below 8 bytes.
            if (event < 0 || countBytes(location) == Long.BYTES) {
                return false;
            }
            itemEvents[index] = event;
            itemLocations[index] = location;
        }
        return count > 0 && result.getRemaining() == 0;
    }

    private static boolean matchEvent(ByteReader payload, long event) {
        int start = payload.getPosition();
        // A varint with more bytes than necessary would not be restored.
        return payload.readUnpredictableVarint() == event && event >>> (7 * (payload.getPosition() - start - 1)) != 0;
    }

    /** Reads the {@code count} items of a hold. Returns whether they are these, all with or all without their first seats. */
    boolean matchRequestedItems(ByteReader payload, long count) {
        boolean areSame = true;
        boolean areSameWithoutSeats = true;
        for (int index = 0; index < itemCount; index++) {
            if (count != itemCount || !matchEvent(payload, events[index])) {
                return false;
            }
            long location = readLocation(payload);
            areSame &= location == locations[index];
            areSameWithoutSeats &= location == clearFirstSeat(locations[index]);
            if (!areSame && !areSameWithoutSeats) {
                return false;
            }
        }
        hasRequestedSeats = !areSameWithoutSeats;
        return true;
    }

    boolean hasRequestedSeats() {
        return hasRequestedSeats;
    }

    /** Reads {@code count} events. Returns whether they are those of the items, each once per run of items. */
    boolean matchNamedEvents(ByteReader payload, long count) {
        long[] itemEvents = events;
        int eventCount = 0;
        for (int index = 0; index < itemCount; index++) {
            if (startsRun(itemEvents, index) && (eventCount++ == count || !matchEvent(payload, itemEvents[index]))) {
                return false;
            }
        }
        return eventCount == count;
    }

    private static boolean startsRun(long[] events, int index) {
        return index == 0 || events[index] != events[index - 1];
    }

    private static int getEventIndex(long event) {
        return (int) ((event * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - EVENT_INDEX_BITS));
    }

    void packItems(ByteWriter output, CartPacker.ItemVisitor visitor) {
        long[] table = lastEvents;
        for (int index = 0; index < itemCount; index++) {
            long event = events[index];
            long location = locations[index];
            long difference = event ^ lastEvent;
            int tableIndex = getEventIndex(event);
            // All bits are set if the table has the event and the difference is large. A branch would be unpredictable.
            long tableMask = (((table[tableIndex] ^ event) - 1) & (EVENT_TABLE_SIZE - difference)) >> (Long.SIZE - 1);
            lastEvent = event;
            table[tableIndex] = event;
            output.writeUnpredictableVarint(((2L * tableIndex + 1) & tableMask) | ((2 * difference) & ~tableMask));
            writeLocation(output, location);
            visitItem(event, location, visitor);
        }
    }

    private static void visitItem(long event, long location, CartPacker.ItemVisitor visitor) {
        long sectionMask = maskVarints(location, 1);
        long countMask = ~maskVarints(location, 2);
        visitor.visitItem(
                event,
                decodeVarint(location, sectionMask),
                decodeVarint(location, ~(sectionMask | countMask)) - 1,
                decodeVarint(location, countMask));
    }

    private static int decodeVarint(long word, long mask) {
        return (int) Long.compress(word, mask & ~FINAL_BYTE_BITS);
    }

    /** Loads {@code count} packed items, and appends them to {@code result}. */
    void unpackItems(ByteReader input, int count, ByteWriter result) {
        setItemCount(count);
        long[] table = lastEvents;
        for (int index = 0; index < count; index++) {
            long code = input.readUnpredictableVarint();
            long tableMask = -(code & 1);
            long event = (table[(int) (code >>> 1) & (EVENT_TABLE_SIZE - 1)] & tableMask)
                    | ((lastEvent ^ (code >>> 1)) & ~tableMask);
            long location = readLocation(input);
            lastEvent = event;
            table[getEventIndex(event)] = event;
            events[index] = event;
            locations[index] = location;
            result.writeUnpredictableVarint(event);
            writeLocation(result, location);
        }
    }

    void writeRequestedItems(ByteWriter payload, boolean includesSeats) {
        payload.writeVarint(itemCount);
        for (int index = 0; index < itemCount; index++) {
            payload.writeUnpredictableVarint(events[index]);
            writeLocation(payload, includesSeats ? locations[index] : clearFirstSeat(locations[index]));
        }
    }

    void writeNamedEvents(ByteWriter payload) {
        long[] itemEvents = events;
        int eventCount = 0;
        for (int index = 0; index < itemCount; index++) {
            eventCount += startsRun(itemEvents, index) ? 1 : 0;
        }
        payload.writeVarint(eventCount);
        for (int index = 0; index < itemCount; index++) {
            if (startsRun(itemEvents, index)) {
                payload.writeUnpredictableVarint(itemEvents[index]);
            }
        }
    }
}
