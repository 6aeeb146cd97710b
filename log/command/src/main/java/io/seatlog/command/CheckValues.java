package io.seatlog.command;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * 32-bit check values for small records in memory. A damaged record passes with a probability of about 2^-32.
 * Snapshots store the values, so the functions must never change.
 *
 * <p>Start from the record's identity, so that a zeroed or misplaced record fails too:
 * {@code finishCheck(addWord(addWord(startCheck(index), first), second))}. Compute a new check value from the values
 * that are written or were just verified: reading other fields back would make their damage valid.
 */
public final class CheckValues {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    // The fractional part of the golden ratio.
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private CheckValues() {}

    public static long startCheck(long identity) {
        return (identity + 1) * MULTIPLIER;
    }

    /** Returns the next state. It differs whenever exactly one of the arguments does. */
    public static long addWord(long state, long word) {
        long product = (state ^ word) * MULTIPLIER;
        return product ^ (product >>> 29);
    }

    /** Adds {@code byteCount} and that many bytes of {@code data}. */
    public static long addBytes(long state, byte[] data, int offset, int byteCount) {
        int end = offset + byteCount;
        for (; end - offset > Long.BYTES; offset += Long.BYTES) {
            state = addWord(state, (long) LONG_VIEW.get(data, offset));
        }
        return addWord(state, readWord(data, offset, end)) + byteCount;
    }

    /** Returns the bytes from {@code offset} to {@code end}, which are at most 8, as a little-endian word. */
    public static long readWord(byte[] data, int offset, int end) {
        if (offset <= data.length - Long.BYTES) {
            // Two shifts, because one cannot shift by 64 bits.
            int halfBitCount = 4 * (end - offset);
            return (long) LONG_VIEW.get(data, offset) & ~((-1L << halfBitCount) << halfBitCount);
        }
        long word = 0;
        for (int index = end - 1; index >= offset; index--) {
            word = (word << Byte.SIZE) | (data[index] & 0xFF);
        }
        return word;
    }

    /** Returns the check value, which is never 0. */
    public static int finishCheck(long state) {
        int check = (int) ((state * MULTIPLIER) >>> 32);
        return check == 0 ? 1 : check;
    }

    /** Returns {@code content} followed by its check value, for a snapshot's header. */
    public static byte[] appendCheck(byte[] content) {
        return appendCheck(content, content.length);
    }

    /** Like {@link #appendCheck(byte[])}, for the first {@code byteCount} bytes. */
    public static byte[] appendCheck(byte[] content, int byteCount) {
        byte[] checked = Arrays.copyOf(content, byteCount + Integer.BYTES);
        INT_VIEW.set(checked, byteCount, computeCheck(content, byteCount));
        return checked;
    }

    /**
     * Returns the content of a result of {@link #appendCheck}.
     *
     * @throws CorruptedStateException with {@code description} if the check value is wrong
     */
    public static byte[] removeCheck(byte[] checked, String description) {
        verifyCheck(checked, description);
        return Arrays.copyOf(checked, checked.length - Integer.BYTES);
    }

    /** Like {@link #removeCheck}, without a copy. */
    public static void verifyCheck(byte[] checked, String description) {
        int byteCount = checked.length - Integer.BYTES;
        if (byteCount < 0 || (int) INT_VIEW.get(checked, byteCount) != computeCheck(checked, byteCount)) {
            throw new CorruptedStateException(description);
        }
    }

    private static int computeCheck(byte[] content, int byteCount) {
        return finishCheck(addBytes(startCheck(0), content, 0, byteCount));
    }
}
