package io.seatlog.core.execution;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A queue of hashes with consecutive sequence numbers, searchable by hash. Each entry links to the previous one in its slot,
 * and a search ends at the first link that has left the queue, so leaving it costs nothing.
 */
final class RequestHashQueue {
    private static final int MIN_CAPACITY = 64;
    private static final int SLOTS_PER_ENTRY = 2;
    private static final int SHRINK_FACTOR = 8;

    private long[] hashes = new long[MIN_CAPACITY];
    private long[] previousSequences = new long[MIN_CAPACITY];
    private long[] lastSequenceBySlot = new long[SLOTS_PER_ENTRY * MIN_CAPACITY];
    private int[] candidates = {};
    // An unused slot holds 0.
    private long firstSequence = 1;
    private long nextSequence = 1;

    long getNextSequence() {
        return nextSequence;
    }

    void addHashes(long[] newHashes) {
        int requiredCapacity = Math.max(MIN_CAPACITY, Math.toIntExact(nextSequence - firstSequence + newHashes.length));
        if (requiredCapacity > hashes.length || requiredCapacity < hashes.length / SHRINK_FACTOR) {
            resizeArrays(2 * Integer.highestOneBit(requiredCapacity));
        }
        for (long hash : newHashes) {
            linkEntry(nextSequence++, hash);
        }
    }

    /**
     * Returns the indexes below {@code searchedCount} for which {@link #findSequences} may find an entry. Without a branch
     * per hash, the cache misses overlap.
     */
    int[] selectCandidates(long[] searchedHashes, int searchedCount) {
        if (candidates.length < searchedCount) {
            candidates = new int[2 * searchedCount];
        }
        int occupiedCount = 0;
        for (int index = 0; index < searchedCount; index++) {
            candidates[occupiedCount] = index;
            occupiedCount += getQueuedFlag(lastSequenceBySlot[getSlot(searchedHashes[index])]);
        }
        int candidateCount = 0;
        for (int occupied = 0; occupied < occupiedCount; occupied++) {
            long hash = searchedHashes[candidates[occupied]];
            int position = getPosition(lastSequenceBySlot[getSlot(hash)]);
            int equalFlag = Long.numberOfLeadingZeros(hashes[position] ^ markVisible(hash)) / Long.SIZE;
            candidates[candidateCount] = candidates[occupied];
            candidateCount += equalFlag | getQueuedFlag(previousSequences[position]);
        }
        return Arrays.copyOf(candidates, candidateCount);
    }

    /** Returns 1 if {@code sequence} has not left the queue, and otherwise 0. */
    private int getQueuedFlag(long sequence) {
        return (int) ((firstSequence - 1 - sequence) >>> (Long.SIZE - 1));
    }

    /** Passes the sequence number of each visible entry with {@code hash} to {@code action}. */
    void findSequences(long hash, LongConsumer action) {
        for (long sequence = lastSequenceBySlot[getSlot(hash)];
                sequence >= firstSequence;
                sequence = previousSequences[getPosition(sequence)]) {
            if (hashes[getPosition(sequence)] == markVisible(hash)) {
                action.accept(sequence);
            }
        }
    }

    /** Excludes an entry of the queue from all later searches. */
    void hideEntry(long sequence) {
        hashes[getPosition(sequence)] = 0;
    }

    void removeEntriesBefore(long sequence) {
        firstSequence = sequence;
    }

    private void linkEntry(long sequence, long hash) {
        hashes[getPosition(sequence)] = markVisible(hash);
        previousSequences[getPosition(sequence)] = lastSequenceBySlot[getSlot(hash)];
        lastSequenceBySlot[getSlot(hash)] = sequence;
    }

    private void resizeArrays(int capacity) {
        long[] oldHashes = hashes;
        hashes = new long[capacity];
        previousSequences = new long[capacity];
        lastSequenceBySlot = new long[SLOTS_PER_ENTRY * capacity];
        for (long sequence = firstSequence; sequence < nextSequence; sequence++) {
            long hash = oldHashes[(int) sequence & (oldHashes.length - 1)];
            if (hash != 0) {
                linkEntry(sequence, hash);
            }
        }
    }

    private static long markVisible(long hash) {
        return hash | Long.MIN_VALUE;
    }

    private int getPosition(long sequence) {
        return (int) sequence & (hashes.length - 1);
    }

    private int getSlot(long hash) {
        return (int) hash & (lastSequenceBySlot.length - 1);
    }
}
