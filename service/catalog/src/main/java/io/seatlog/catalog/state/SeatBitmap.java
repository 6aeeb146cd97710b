package io.seatlog.catalog.state;

import io.seatlog.command.CorruptedStateException;

/** One bit per seat of an event, in a bare array that has each word twice. {@link #EMPTY} reads as zeros. */
final class SeatBitmap {
    static final long[] EMPTY = {};

    private SeatBitmap() {}

    static long[] createBitmap(int seatCount) {
        return new long[2 * Math.ceilDiv(seatCount, Long.SIZE)];
    }

    static long countBytes(int seatCount) {
        return 2L * Long.BYTES * Math.ceilDiv(seatCount, Long.SIZE);
    }

    static int getWordCount(long[] bitmap) {
        return bitmap.length / 2;
    }

    static long getWord(long[] bitmap, int wordIndex) {
        if (bitmap.length == 0) {
            return 0;
        }
        long word = bitmap[2 * wordIndex];
        if (word != bitmap[2 * wordIndex + 1]) {
            throw new CorruptedStateException("an event's seat bitmap");
        }
        return word;
    }

    static void setWord(long[] bitmap, int wordIndex, long word) {
        bitmap[2 * wordIndex] = word;
        bitmap[2 * wordIndex + 1] = word;
    }

    /** Returns the bits of a word that belong to the seats from {@code start} to {@code end}, exclusive. */
    static long computeMask(int wordIndex, int start, int end) {
        long mask = wordIndex == start >>> 6 ? -1L << start : -1L;
        return wordIndex == (end - 1) >>> 6 ? mask & (-1L >>> -end) : mask;
    }

    /** Changes the bits of a range, and asserts that each had the other value: no seat is taken or freed twice. */
    static void changeRange(long[] bitmap, int start, int count, boolean value) {
        int end = start + count;
        for (int offset = start; ; offset = (offset | 63) + 1) {
            int length = Math.min(end - offset, Long.SIZE - (offset & 63));
            long mask = -1L >>> -length << offset;
            long word = getWord(bitmap, offset >>> 6);
            if ((word & mask) != (value ? 0 : mask)) {
                throw describeRepetition(start, count, value);
            }
            setWord(bitmap, offset >>> 6, word ^ mask);
            if (offset + length == end) {
                return;
            }
        }
    }

    private static IllegalStateException describeRepetition(int start, int count, boolean value) {
        return new IllegalStateException(
                "one of " + count + " seats from offset " + start + " has the bit " + value + " already");
    }

    static boolean isRangeSet(long[] bitmap, int start, int count) {
        int end = start + count;
        for (int wordIndex = start >>> 6; wordIndex <= (end - 1) >>> 6; wordIndex++) {
            if ((~getWord(bitmap, wordIndex) & computeMask(wordIndex, start, end)) != 0) {
                return false;
            }
        }
        return true;
    }

    static long loadSeat(long[] bitmap, int offset) {
        return Prefetching.loadWord(bitmap, 2 * (offset >>> 6));
    }
}
