package io.seatlog.applier;

import java.util.function.IntSupplier;

/**
 * Maps request IDs to addresses in one {@link EntryArena}, by extendible hashing.
 *
 * <p>The leading bits of a hash select a segment, which is a linear-probing table of bounded size. Only a full segment
 * is rehashed, so no insertion is slow however large the index is. A slot holds the leading 30 bits of the hash and the
 * address, so neither a miss nor a rehash reads the arena. An empty slot is 0, which is no entry's address.
 */
final class EntryIndex {
    static final long NOT_FOUND = 0;

    private static final long ADDRESS_MASK = (1L << EntryArena.ADDRESS_BITS) - 1;
    private static final int MAX_SEGMENT_SLOTS = 16_000;
    private static final int MAX_DEPTH = 16;
    private static final int MIN_CAPACITY = 8;
    private static final double TARGET_LOAD = 0.72;
    private static final double MAX_LOAD = 0.8;
    private static final int MAX_GROWTH_FACTOR = 16;

    /** The slots of all hashes that share their leading {@code depth} bits. */
    private static final class Segment {
        final long[] slots;
        final int depth;
        final int maxEntryCount;
        int entryCount;

        Segment(int slotCount, int depth) {
            slots = new long[slotCount];
            this.depth = depth;
            maxEntryCount = (int) (slotCount * MAX_LOAD);
        }

        int getHomePosition(long hash) {
            long fraction = (hash & ~ADDRESS_MASK) << depth >>> 32;
            return (int) ((fraction * slots.length) >>> 32);
        }

        int getNextPosition(int position) {
            return position + 1 == slots.length ? 0 : position + 1;
        }

        int findEmptyPosition(long hash) {
            int position = getHomePosition(hash);
            while (slots[position] != 0) {
                position = getNextPosition(position);
            }
            return position;
        }
    }

    private final EntryArena arena;
    private final IntSupplier expectedEntryCount;
    private Segment[] directory = {new Segment(0, 0)};
    private int directoryDepth;
    private long allocatedBytes;
    private int emptyPosition;

    /** @param expectedEntryCount estimates the final entry count; a good estimate saves rehashing and memory */
    EntryIndex(EntryArena arena, IntSupplier expectedEntryCount) {
        this.arena = arena;
        this.expectedEntryCount = expectedEntryCount;
        replaceSegment(0, Math.max(MIN_CAPACITY, arena.getEntryCount()));
    }

    /** Loads the first slot that a lookup of {@code hash} reads. */
    long loadHomeSlot(long hash) {
        Segment segment = getSegment(hash);
        return segment.slots[segment.getHomePosition(hash)];
    }

    /** Returns the address of the entry with this request ID, or {@link #NOT_FOUND}. */
    long findAddress(long hash, long idHigh, long idLow) {
        Segment segment = getSegment(hash);
        int position = segment.getHomePosition(hash);
        for (long slot = segment.slots[position]; slot != 0; slot = segment.slots[position]) {
            long address = slot & ADDRESS_MASK;
            if ((slot ^ hash) >>> EntryArena.ADDRESS_BITS == 0
                    && arena.getIdLow(address) == idLow
                    && arena.getIdHigh(address) == idHigh) {
                return address;
            }
            position = segment.getNextPosition(position);
        }
        emptyPosition = position;
        return NOT_FOUND;
    }

    /** Inserts the request ID that the last call of {@link #findAddress} did not find, without probing again. */
    void insertAfterMiss(long hash, long address) {
        writeSlot(getSegment(hash), emptyPosition, (hash & ~ADDRESS_MASK) | address);
    }

    void insertAddress(long hash, long address) {
        Segment segment = getSegment(hash);
        writeSlot(segment, segment.findEmptyPosition(hash), (hash & ~ADDRESS_MASK) | address);
    }

    private void writeSlot(Segment segment, int position, long slot) {
        segment.slots[position] = slot;
        if (++segment.entryCount > segment.maxEntryCount) {
            replaceSegment(slot, chooseCapacity(segment));
        }
    }

    private int chooseCapacity(Segment fullSegment) {
        int capacity = expectedEntryCount.getAsInt() >> fullSegment.depth;
        // Approaching the estimate in steps bounds both the pause and the memory that a wrong estimate wastes.
        while (capacity > (long) MAX_GROWTH_FACTOR * fullSegment.entryCount) {
            capacity /= MAX_GROWTH_FACTOR / 2;
        }
        return Math.max(capacity, fullSegment.entryCount + fullSegment.entryCount / 3);
    }

    /** Rehashes the segment of {@code hash} into as many segments as {@code capacity} entries need. */
    private void replaceSegment(long hash, int capacity) {
        Segment oldSegment = getSegment(hash);
        int depth = oldSegment.depth;
        int slotCount = (int) (capacity / TARGET_LOAD);
        while (slotCount > MAX_SEGMENT_SLOTS && depth < MAX_DEPTH) {
            slotCount = Math.ceilDiv(slotCount, 2);
            depth++;
        }
        deepenDirectory(depth);
        int oldSpan = 1 << (directoryDepth - oldSegment.depth);
        int newSpan = 1 << (directoryDepth - depth);
        int start = getDirectoryIndex(hash) & -oldSpan;
        for (int index = start; index < start + oldSpan; index++) {
            directory[index] = index % newSpan == 0 ? new Segment(slotCount, depth) : directory[index - 1];
        }
        allocatedBytes += Long.BYTES * ((long) slotCount * (oldSpan / newSpan) - oldSegment.slots.length);
        for (long slot : oldSegment.slots) {
            if (slot != 0) {
                insertAddress(slot, slot & ADDRESS_MASK);
            }
        }
    }

    private void deepenDirectory(int depth) {
        if (depth > directoryDepth) {
            var deeperDirectory = new Segment[1 << depth];
            for (int index = 0; index < deeperDirectory.length; index++) {
                deeperDirectory[index] = directory[index >>> (depth - directoryDepth)];
            }
            directory = deeperDirectory;
            directoryDepth = depth;
        }
    }

    private Segment getSegment(long hash) {
        return directory[getDirectoryIndex(hash)];
    }

    private int getDirectoryIndex(long hash) {
        return (int) (hash >>> 32 >>> (32 - directoryDepth));
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }
}
