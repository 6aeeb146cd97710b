package io.seatlog.catalog.state;

import io.seatlog.command.CorruptedStateException;

/** Non-negative numbers that are stored with a parity bit, so that reading a flipped bit throws. Zero encodes 0. */
final class Parity {
    private Parity() {}

    static long encodeLong(long value) {
        if (value < 0) {
            throw new IllegalStateException("the catalog cannot store the negative value " + value);
        }
        return value << 1 | (Long.bitCount(value) & 1);
    }

    static long decodeLong(long word) {
        if ((Long.bitCount(word) & 1) != 0) {
            throw new CorruptedStateException("a counter or an index of the catalog");
        }
        return word >>> 1;
    }

    static int encodeInt(int value) {
        return (int) encodeLong(value);
    }

    static int decodeInt(int word) {
        return (int) decodeLong(Integer.toUnsignedLong(word));
    }

    static long getLong(long[] words, int index) {
        return decodeLong(words[index]);
    }

    static void setLong(long[] words, int index, long value) {
        words[index] = encodeLong(value);
    }

    /** Also asserts that the counter does not become negative. */
    static void addLong(long[] words, int index, long difference) {
        words[index] = encodeLong(decodeLong(words[index]) + difference);
    }
}
