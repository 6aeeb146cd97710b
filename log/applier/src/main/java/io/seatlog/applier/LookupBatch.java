package io.seatlog.applier;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The hashes and index segments of the next lookups, collected so that their cache misses overlap.
 *
 * <p>Java has no prefetch instruction, and a load stays in the processor's reorder buffer until its data arrives. The
 * loads therefore get a loop of their own, with very few instructions; see journal/applier-speed.md.
 */
final class LookupBatch {
    private static final int SLOTS_PER_CACHE_LINE = 8;

    private @Nullable IndexSegment[] segments = new IndexSegment[8];
    private long[] hashes = new long[8];
    private int[] positions = new int[8];
    private int count;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchSink;

    /** @param index null for a command that needs no lookup */
    void addLookup(@Nullable EntryIndex index, long hash) {
        if (count == hashes.length) {
            segments = Arrays.copyOf(segments, 2 * count);
            hashes = Arrays.copyOf(hashes, 2 * count);
            positions = Arrays.copyOf(positions, 2 * count);
        }
        if (index != null) {
            IndexSegment segment = index.getSegment(hash);
            segments[count] = segment;
            positions[count] = segment.getHomePosition(hash);
        }
        hashes[count++] = hash;
    }

    /** Loads the first cache line of each probe sequence, and the next, in which it often ends. */
    void prefetchSlots() {
        long sum = 0;
        for (int lookup = 0; lookup < count; lookup++) {
            IndexSegment segment = segments[lookup];
            if (segment != null) {
                long[] slots = segment.slots;
                int position = positions[lookup];
                sum += slots[position] + slots[Math.min(position + SLOTS_PER_CACHE_LINE, slots.length - 1)];
            }
        }
        prefetchSink = sum;
    }

    /** Returns the current segment of a lookup; an earlier insertion may have replaced the collected one. */
    IndexSegment getSegment(int lookup) {
        IndexSegment segment = Objects.requireNonNull(segments[lookup]);
        return segment.isReplaced() ? segment.directory.getSegment(hashes[lookup]) : segment;
    }

    boolean isEmpty(int lookup) {
        return segments[lookup] == null;
    }

    /** Probes the current segment as {@link IndexSegment#findPosition} does, and remembers the position. */
    int findPosition(int lookup, long idHigh, long idLow, PendingCommands pendingCommands) {
        positions[lookup] = getSegment(lookup).findPosition(hashes[lookup], idHigh, idLow, pendingCommands);
        return positions[lookup];
    }

    /** The fast path for a new request ID. If it returns false, use {@link #findPosition}. Must precede that method. */
    boolean insertIfHashIsNew(int lookup, long address) {
        IndexSegment segment = segments[lookup];
        if (segment == null || segment.isReplaced()) {
            return false;
        }
        int position = segment.insertIfHashIsNew(positions[lookup], hashes[lookup], address);
        positions[lookup] = position;
        return position >= 0;
    }

    /** Returns the position that {@link #findPosition} found, or -1 if a rehash may have moved the slot since. */
    int getFoundPosition(int lookup) {
        return Objects.requireNonNull(segments[lookup]).isReplaced() ? -1 : positions[lookup];
    }

    long getHash(int lookup) {
        return hashes[lookup];
    }

    long[] copyHashes() {
        return Arrays.copyOf(hashes, count);
    }

    /** Removes all lookups. A stale segment would keep the memory of an expired bucket reachable. */
    void clearLookups() {
        Arrays.fill(segments, 0, count, null);
        count = 0;
    }
}
