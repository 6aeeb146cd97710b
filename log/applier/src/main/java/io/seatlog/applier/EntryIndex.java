package io.seatlog.applier;

import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * Maps the request IDs of one time slice to addresses in its {@link EntryArena}, by extendible hashing.
 *
 * <p>The leading bits of a hash select an {@link IndexSegment} of bounded size. Only a full segment is rehashed, so no
 * insertion is slow however large the index is.
 */
final class EntryIndex implements IndexSegment.Directory {
    private static final int MAX_SEGMENT_SLOTS = 16_000;
    private static final int MAX_DEPTH = 16;
    private static final int MIN_CAPACITY = 8;
    private static final int MAX_INITIAL_CAPACITY = 1 << 16;
    private static final double TARGET_LOAD = 0.72;
    private static final int MAX_GROWTH_FACTOR = 16;

    static final int BYTES_PER_ENTRY = (int) (Long.BYTES / TARGET_LOAD);

    private final EntryArena arena;
    private final IntSupplier expectedEntryCount;
    private final LongConsumer onAllocation;
    private IndexSegment[] directory;

    /**
     * @param expectedEntryCount a good estimate saves rehashing and memory
     * @param onAllocation receives each change of the size in bytes
     */
    EntryIndex(EntryArena arena, IntSupplier expectedEntryCount, LongConsumer onAllocation) {
        this.arena = arena;
        this.expectedEntryCount = expectedEntryCount;
        this.onAllocation = onAllocation;
        directory = new IndexSegment[] {new IndexSegment(this, arena, 0, 0)};
        replaceSegment(0, Math.clamp(expectedEntryCount.getAsInt(), MIN_CAPACITY, MAX_INITIAL_CAPACITY));
    }

    @Override
    public void growSegment(long hash) {
        IndexSegment fullSegment = getSegment(hash);
        int capacity = expectedEntryCount.getAsInt() >> fullSegment.depth;
        // Approaching the estimate in steps bounds both the pause and the memory that a wrong estimate wastes.
        while (capacity > (long) MAX_GROWTH_FACTOR * fullSegment.getEntryCount()) {
            capacity /= MAX_GROWTH_FACTOR / 2;
        }
        replaceSegment(hash, Math.max(capacity, fullSegment.getEntryCount() + fullSegment.getEntryCount() / 3));
    }

    /** Rehashes the segment of {@code hash} into as many segments as {@code capacity} entries need. */
    private void replaceSegment(long hash, int capacity) {
        IndexSegment oldSegment = getSegment(hash);
        int depth = oldSegment.depth;
        int slotCount = (int) (capacity / TARGET_LOAD);
        while (slotCount > MAX_SEGMENT_SLOTS && depth < MAX_DEPTH) {
            slotCount = Math.ceilDiv(slotCount, 2);
            depth++;
        }
        deepenDirectory(depth);
        int oldSpan = directory.length >> oldSegment.depth;
        int newSpan = directory.length >> depth;
        int start = getDirectoryIndex(hash) & -oldSpan;
        for (int index = start; index < start + oldSpan; index++) {
            directory[index] =
                    index % newSpan == 0 ? new IndexSegment(this, arena, slotCount, depth) : directory[index - 1];
        }
        onAllocation.accept(Long.BYTES * ((long) slotCount * (oldSpan / newSpan) - oldSegment.slots.length));
        oldSegment.moveEntries();
    }

    private void deepenDirectory(int depth) {
        int directoryDepth = Integer.numberOfTrailingZeros(directory.length);
        if (depth > directoryDepth) {
            var deeperDirectory = new IndexSegment[1 << depth];
            for (int index = 0; index < deeperDirectory.length; index++) {
                deeperDirectory[index] = directory[index >>> (depth - directoryDepth)];
            }
            directory = deeperDirectory;
        }
    }

    @Override
    public IndexSegment getSegment(long hash) {
        return directory[getDirectoryIndex(hash)];
    }

    private int getDirectoryIndex(long hash) {
        return (int) (((hash >>> 32) * directory.length) >>> 32);
    }
}
