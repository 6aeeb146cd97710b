package io.seatlog.catalog.state;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;

/**
 * A multimap from the hashes of cart IDs to slots. An entry is one word with a parity bit and the whole hash, so that neither a
 * lookup of a new ID nor a rehash reads a cart. The first word of a segment is its size.
 */
final class CartIndex {
    /** What one more entry takes while the segments double. */
    static final int MAX_BYTES_PER_ENTRY = 32;

    private static final int SLOT_BITS = 31;
    private static final int MIN_CAPACITY = 4;

    /** Stands for all unused segments, and is too small for an entry. */
    private final long[] emptySegment = new long[2];

    private long[][] segments;
    private final LongAdder allocatedBytes = new LongAdder();

    /** @param segmentCount a power of two */
    CartIndex(int segmentCount) {
        segments = new long[segmentCount][];
        clearEntries();
    }

    long getAllocatedBytes() {
        return allocatedBytes.sum();
    }

    void splitSegments(int segmentCount) {
        long[][] oldSegments = segments;
        if (segmentCount == oldSegments.length) {
            return;
        }
        segments = new long[segmentCount][];
        clearEntries();
        for (int segmentIndex = 0; segmentIndex < oldSegments.length; segmentIndex++) {
            long[] segment = oldSegments[segmentIndex];
            // The heap need not hold both tables.
            oldSegments[segmentIndex] = new long[0];
            for (int index = 1; index < segment.length; index++) {
                long entry = Parity.getLong(segment, index);
                if (entry != 0) {
                    addEntry(getHash(entry), getSlot(entry));
                }
            }
        }
    }

    private int getSegmentIndex(int hash) {
        return hash & (segments.length - 1);
    }

    static long createEntry(int hash, int slot) {
        return (long) hash << SLOT_BITS | slot;
    }

    static int getHash(long entry) {
        return (int) (entry >>> SLOT_BITS);
    }

    /** @param match a result of {@link #findMatch} */
    static int getSlot(long match) {
        return (int) match & Integer.MAX_VALUE;
    }

    /**
     * Returns the next match for {@code hash}, or 0.
     *
     * @param previousMatch 0 for the first
     */
    long findMatch(int hash, long previousMatch) {
        long[] segment = segments[getSegmentIndex(hash)];
        int mask = segment.length - 2;
        int position = previousMatch == 0 ? Segments.computeHome(hash, mask + 1) : (int) (previousMatch >>> SLOT_BITS);
        for (; ; position++) {
            long entry = Parity.getLong(segment, 1 + (position & mask));
            if (entry == 0) {
                return 0;
            }
            if (getHash(entry) == hash) {
                return (position + 1L) << SLOT_BITS | getSlot(entry);
            }
        }
    }

    /** Returns the slot of the only cart with this ID, whose cell the caller must verify; 0 if there is none, or -1 if there are several. */
    int findOnlyCart(long cartId, CartCells cells) {
        int hash = IdHashes.hashId(cartId);
        long[] segment = segments[getSegmentIndex(hash)];
        int mask = segment.length - 2;
        int foundSlot = 0;
        for (int position = Segments.computeHome(hash, mask + 1); ; position = (position + 1) & mask) {
            long entry = Parity.getLong(segment, 1 + position);
            if (entry == 0) {
                return foundSlot;
            }
            if (getHash(entry) == hash && cells.hasCartId(getSlot(entry), cartId)) {
                foundSlot = foundSlot == 0 ? getSlot(entry) : -1;
            }
        }
    }

    boolean containsEntry(int hash, int slot) {
        long match = findMatch(hash, 0);
        while (match != 0 && getSlot(match) != slot) {
            match = findMatch(hash, match);
        }
        return match != 0;
    }

    /** For a restore: sizes an unused segment for as many entries as the previous one has, which saves a rehash per doubling. */
    void presizeSegment(int hash) {
        int segmentIndex = getSegmentIndex(hash);
        if (segments[segmentIndex] == emptySegment) {
            long entryCount = Parity.getLong(segments[Segments.getPreviousSegment(segmentIndex, segments.length)], 0);
            resizeSegment(segmentIndex, Segments.computeCapacity(entryCount, MIN_CAPACITY, segmentIndex));
        }
    }

    void addEntry(int hash, int slot) {
        int segmentIndex = getSegmentIndex(hash);
        long[] segment = segments[segmentIndex];
        if (Segments.isFull(Parity.getLong(segment, 0), segment.length - 1, segmentIndex)) {
            segment = resizeSegment(segmentIndex, Math.max(MIN_CAPACITY, 2 * (segment.length - 1)));
        }
        Parity.addLong(segment, 0, 1);
        Parity.setLong(segment, 1 + findPosition(segment, hash, 0), createEntry(hash, slot));
    }

    /** Returns the position of {@code entry}, which must exist unless it is 0. */
    private static int findPosition(long[] segment, int hash, long entry) {
        int mask = segment.length - 2;
        for (int position = Segments.computeHome(hash, mask + 1); ; position = (position + 1) & mask) {
            long storedEntry = Parity.getLong(segment, 1 + position);
            if (storedEntry == entry) {
                return position;
            }
            if (storedEntry == 0) {
                throw new IllegalStateException("the cart in slot " + getSlot(entry) + " is not in the index");
            }
        }
    }

    private long[] resizeSegment(int segmentIndex, int capacity) {
        long[] oldSegment = segments[segmentIndex];
        long[] segment = new long[1 + capacity];
        segment[0] = oldSegment[0];
        for (int index = 1; index < oldSegment.length; index++) {
            if (oldSegment[index] != 0) {
                segment[1 + findPosition(segment, getHash(Parity.getLong(oldSegment, index)), 0)] = oldSegment[index];
            }
        }
        segments[segmentIndex] = segment;
        allocatedBytes.add((long) Long.BYTES * (segment.length - oldSegment.length));
        return segment;
    }

    void removeEntry(int hash, int slot) {
        long[] segment = segments[getSegmentIndex(hash)];
        int mask = segment.length - 2;
        int gap = findPosition(segment, hash, createEntry(hash, slot));
        for (int next = (gap + 1) & mask; segment[1 + next] != 0; next = (next + 1) & mask) {
            int home = Segments.computeHome(getHash(Parity.getLong(segment, 1 + next)), mask + 1);
            // Without a branch: the word at the gap is overwritten again if the entry stays.
            segment[1 + gap] = segment[1 + next];
            gap += (next - gap) & ~((((next - home) & mask) - ((next - gap) & mask)) >> 31);
        }
        segment[1 + gap] = 0;
        Parity.addLong(segment, 0, -1);
        if (Segments.isSparse(Parity.getLong(segment, 0), mask + 1)) {
            resizeSegment(getSegmentIndex(hash), (mask + 1) / 2);
        }
    }

    /** Visits the slots whose hash is {@code partition} modulo {@code partitionCount}, a power of two. */
    void visitPartition(int partition, int partitionCount, IntConsumer visitor) {
        for (int segmentIndex = getSegmentIndex(partition);
                segmentIndex < segments.length;
                segmentIndex += partitionCount) {
            long[] segment = segments[segmentIndex];
            for (int index = 1; index < segment.length; index++) {
                long entry = Parity.getLong(segment, index);
                // One comparison, since a branch on an empty entry is unpredictable.
                if ((((getHash(entry) ^ partition) & (partitionCount - 1)) | ((entry - 1) >>> 63)) == 0) {
                    visitor.accept(getSlot(entry));
                }
            }
        }
    }

    /** Loads the segments' headers, and then their entries. A probe often continues in the next line. */
    long loadEntries(int[] hashes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += segments[getSegmentIndex(hashes[index])].length;
        }
        int[] homes = new int[count];
        for (int index = 0; index < count; index++) {
            homes[index] = Segments.computeHome(hashes[index], segments[getSegmentIndex(hashes[index])].length - 1);
        }
        for (int index = 0; index < count; index++) {
            long[] segment = segments[getSegmentIndex(hashes[index])];
            sum += segment[1 + homes[index]]
                    + segment[(homes[index] + Prefetching.LINE_WORDS - 2) & (segment.length - 2)];
        }
        return sum;
    }

    void clearEntries() {
        Arrays.fill(segments, emptySegment);
        allocatedBytes.reset();
    }
}
