package io.seatlog.applier;

import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The first results of all request IDs whose timestamps lie in one interval of 256 ms. They expire together.
 *
 * <p>Each slice of 8 ms has its own index. IDs arrive roughly in timestamp order, so the indexes in use fit in the
 * processor's cache; see journal/applier-speed.md.
 */
final class TimeBucket {
    static final long DURATION_MICROS = 1000L << (EntryChunks.STORED_ID_BITS - 16);

    private static final int SLICE_BITS = 5;
    static final int SLICE_COUNT = 1 << SLICE_BITS;

    final long number;
    final EntryArena arena;
    private final IntSupplier expectedSliceEntryCount;
    private final @Nullable EntryIndex[] indexes = new EntryIndex[SLICE_COUNT];
    private long indexBytes;

    TimeBucket(long number, EntryArena arena, IntSupplier expectedSliceEntryCount) {
        this.number = number;
        this.arena = arena;
        this.expectedSliceEntryCount = expectedSliceEntryCount;
    }

    static long getNumberOfId(long idHigh) {
        return idHigh >>> EntryChunks.STORED_ID_BITS;
    }

    /** Compares the two copies of the number, since a wrong one hides all entries. */
    boolean hasNumber(long expectedNumber) {
        return number == expectedNumber && arena.bucketNumber == expectedNumber;
    }

    private static int getSlice(long idHigh) {
        return (int) (idHigh >>> (EntryChunks.STORED_ID_BITS - SLICE_BITS)) & (SLICE_COUNT - 1);
    }

    @Nullable
    EntryIndex findIndex(long idHigh) {
        return indexes[getSlice(idHigh)];
    }

    EntryIndex getOrCreateIndex(long idHigh) {
        int slice = getSlice(idHigh);
        EntryIndex index = indexes[slice];
        if (index == null) {
            index = new EntryIndex(arena, expectedSliceEntryCount, byteCount -> indexBytes += byteCount);
            indexes[slice] = index;
        }
        return index;
    }

    boolean hasIndexes() {
        return indexBytes > 0;
    }

    /** Includes the index of a restored bucket, which any lookup can build. */
    long getAllocatedBytes() {
        return arena.getAllocatedBytes()
                + (hasIndexes() ? indexBytes : (long) EntryIndex.BYTES_PER_ENTRY * arena.getEntryCount());
    }
}
