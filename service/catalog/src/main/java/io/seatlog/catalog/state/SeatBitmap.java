package io.seatlog.catalog.state;

import io.seatlog.command.CorruptedStateException;
import org.jspecify.annotations.Nullable;

/** One bit per seat of an event, in pages that are allocated at their first write. Each word is stored twice. */
final class SeatBitmap {
    static final int PAGE_WORDS = 64;

    private final int wordCount;
    private final long[] @Nullable [] pages;

    SeatBitmap(int seatCount) {
        wordCount = Math.ceilDiv(seatCount, Long.SIZE);
        pages = new long[Math.ceilDiv(wordCount, PAGE_WORDS)][];
    }

    int getWordCount() {
        return wordCount;
    }

    boolean hasPage(int firstWordIndex) {
        return pages[firstWordIndex / PAGE_WORDS] != null;
    }

    long getWord(int wordIndex) {
        long[] page = pages[wordIndex / PAGE_WORDS];
        if (page == null) {
            return 0;
        }
        int offset = 2 * (wordIndex & (PAGE_WORDS - 1));
        long word = page[offset];
        if (word != page[offset + 1]) {
            throw new CorruptedStateException("an event's seat bitmap");
        }
        return word;
    }

    void setWord(int wordIndex, long word) {
        int pageIndex = wordIndex / PAGE_WORDS;
        long[] page = pages[pageIndex];
        if (page == null) {
            page = new long[2 * Math.min(PAGE_WORDS, wordCount - pageIndex * PAGE_WORDS)];
            pages[pageIndex] = page;
        }
        int offset = 2 * (wordIndex & (PAGE_WORDS - 1));
        page[offset] = word;
        page[offset + 1] = word;
    }

    /** Returns the bits of a word that belong to the seats from {@code start} to {@code end}, exclusive. */
    static long computeMask(int wordIndex, int start, int end) {
        long mask = wordIndex == start >>> 6 ? -1L << start : -1L;
        return wordIndex == (end - 1) >>> 6 ? mask & (-1L >>> -end) : mask;
    }

    /** Changes the bits of a range, and asserts that each had the other value: no seat is taken or freed twice. */
    void changeRange(int start, int count, boolean value) {
        int end = start + count;
        for (int wordIndex = start >>> 6; wordIndex <= (end - 1) >>> 6; wordIndex++) {
            long mask = computeMask(wordIndex, start, end);
            long word = getWord(wordIndex);
            if ((word & mask) != (value ? 0 : mask)) {
                throw new IllegalStateException(
                        "one of " + count + " seats from offset " + start + " has the bit " + value + " already");
            }
            setWord(wordIndex, word ^ mask);
        }
    }

    boolean isRangeSet(int start, int count) {
        int end = start + count;
        for (int wordIndex = start >>> 6; wordIndex <= (end - 1) >>> 6; wordIndex++) {
            if ((~getWord(wordIndex) & computeMask(wordIndex, start, end)) != 0) {
                return false;
            }
        }
        return true;
    }
}
