package io.seatlog.command;

import java.util.Arrays;

/**
 * The changed slots of a {@link RecordTable}, in one bit each. They are polled in ascending order with wraparound, so a slot
 * that changes continuously is written once per pass, and memory is read sequentially.
 */
public final class ChangeMarks {
    private final long[] words;

    /** One bit per element of {@link #words} that is nonzero. */
    private final long[] summary;

    private int markCount;

    /** The sum of the marked indexes. With the count, it reveals a flipped bit, which could omit a change from a checkpoint. */
    private long indexSum;

    private int cursor;

    public ChangeMarks(int slotCount) {
        words = new long[Math.ceilDiv(slotCount, Long.SIZE)];
        summary = new long[Math.ceilDiv(words.length, Long.SIZE)];
    }

    /** Returns these marks with room for {@code slotCount} slots, and clears them here. */
    public ChangeMarks moveMarks(int slotCount) {
        var moved = new ChangeMarks(slotCount);
        while (!isEmpty()) {
            moved.markIndex(pollIndex());
        }
        return moved;
    }

    public void markIndex(int index) {
        int wordIndex = index >>> 6;
        long word = words[wordIndex];
        int newCount = (int) (~word >>> index) & 1;
        markCount += newCount;
        indexSum += index & -newCount;
        words[wordIndex] = word | 1L << index;
        summary[wordIndex >>> 6] |= 1L << wordIndex;
    }

    public boolean isMarked(int index) {
        return (words[index >>> 6] >>> index & 1) != 0;
    }

    /** Loads the word of a mark, and returns it so that the caller can keep the load alive. */
    public long prefetchMark(int index) {
        return words[index >>> 6];
    }

    public boolean isEmpty() {
        return markCount == 0;
    }

    /** Clears the next mark and returns its index, or returns -1 if there is none. */
    public int pollIndex() {
        if (markCount == 0) {
            return -1;
        }
        int wordIndex = cursor >>> 6;
        long candidates = words[wordIndex] & -1L << cursor;
        if (candidates == 0) {
            wordIndex = findNextWord(wordIndex);
            candidates = words[wordIndex];
        }
        int index = wordIndex << 6 | Long.numberOfTrailingZeros(candidates);
        words[wordIndex] &= ~(1L << index);
        if (words[wordIndex] == 0) {
            summary[wordIndex >>> 6] &= ~(1L << wordIndex);
        }
        markCount--;
        indexSum -= index;
        if (candidates == 0 || (markCount == 0 && indexSum != 0)) {
            throw describeCorruption();
        }
        cursor = (index + 1) >>> 6 < words.length ? index + 1 : 0;
        return index;
    }

    public void clearMarks() {
        for (int summaryIndex = 0; summaryIndex < summary.length; summaryIndex++) {
            if (summary[summaryIndex] != 0) {
                summary[summaryIndex] = 0;
                Arrays.fill(words, summaryIndex << 6, Math.min(words.length, (summaryIndex + 1) << 6), 0);
            }
        }
        markCount = 0;
        indexSum = 0;
    }

    private int findNextWord(int wordIndex) {
        int summaryIndex = wordIndex >>> 6;
        long candidates = summary[summaryIndex] & -2L << wordIndex;
        for (int remaining = summary.length; candidates == 0; remaining--) {
            if (remaining == 0) {
                throw describeCorruption();
            }
            summaryIndex = (summaryIndex + 1) % summary.length;
            candidates = summary[summaryIndex];
        }
        return summaryIndex << 6 | Long.numberOfTrailingZeros(candidates);
    }

    private static CorruptedStateException describeCorruption() {
        return new CorruptedStateException("the set of changed records");
    }
}
