package io.seatlog.model;

/** A set of seats as one bit each. Unlike a BitSet, the bare array costs one cache miss instead of two. */
final class SeatBits {
    private SeatBits() {}

    /** The set ends with a clear bit. */
    static long[] createEmpty(int capacity) {
        return new long[capacity / Long.SIZE + 1];
    }

    static boolean isSet(long[] words, int seat) {
        return (words[seat >> 6] >>> seat & 1) != 0;
    }

    static void setRange(long[] words, int firstSeat, int count, boolean value) {
        for (int seat = firstSeat, end = firstSeat + count; seat < end; seat = (seat | 63) + 1) {
            long mask = -1L >>> -Math.min(end - seat, Long.SIZE) << seat;
            words[seat >> 6] = value ? words[seat >> 6] | mask : words[seat >> 6] & ~mask;
        }
    }

    /** Returns the lowest seat from {@code startSeat} on whose bit is {@code value}, or -1. */
    static int findNext(long[] words, int startSeat, boolean value) {
        long inversion = value ? 0 : -1;
        int index = startSeat >> 6;
        long word = (words[index] ^ inversion) & -1L << startSeat;
        while (word == 0) {
            if (++index == words.length) {
                return -1;
            }
            word = words[index] ^ inversion;
        }
        return index * Long.SIZE + Long.numberOfTrailingZeros(word);
    }
}
