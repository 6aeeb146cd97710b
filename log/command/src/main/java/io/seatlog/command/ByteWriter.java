package io.seatlog.command;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable, reusable byte buffer. Fixed-width values are big-endian; varints are unsigned LEB128. */
public final class ByteWriter {
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    static final long VARINT_CONTINUATION_BITS = 0x8080808080808080L;
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] data;
    private int length;

    public ByteWriter(int initialCapacity) {
        data = new byte[initialCapacity];
    }

    public void writeByte(int value) {
        ensureCapacity(1);
        data[length++] = (byte) value;
    }

    public void writeLong(long value) {
        ensureCapacity(Long.BYTES);
        LONG_VIEW.set(data, length, value);
        length += Long.BYTES;
    }

    /** Returns the fewest bytes, from 0 to 8, in which {@link #writeUnsigned} can write {@code value}. */
    public static int countUnsignedBytes(long value) {
        return Long.BYTES - (Long.numberOfLeadingZeros(value) >>> 3);
    }

    /** Writes the low {@code byteCount} bytes of {@code value}, from 0 to 8. */
    public void writeUnsigned(long value, int byteCount) {
        ensureCapacity(Long.BYTES);
        LONG_VIEW.set(data, length, value << (Long.SIZE - Byte.SIZE * byteCount));
        length += byteCount;
    }

    /** Like {@link #writeUnsigned}, with the lowest byte first. */
    public void writeLittleEndian(long value, int byteCount) {
        ensureCapacity(Long.BYTES);
        LONG_VIEW.set(data, length, Long.reverseBytes(value));
        length += byteCount;
    }

    public void writeVarint(long value) {
        if (value >>> 7 == 0) {
            writeByte((int) value);
        } else {
            writeUnpredictableVarint(value);
        }
    }

    /** Like {@link #writeVarint}, and faster if some values have one byte and others more. Writing a whole word avoids a mispredicted branch. */
    public void writeUnpredictableVarint(long value) {
        ensureCapacity(MAX_VARINT_BYTES);
        long word = Long.expand(value, ~VARINT_CONTINUATION_BITS);
        if (value >>> (7 * Long.BYTES) != 0) {
            writeLongVarint(word, value >>> (7 * Long.BYTES));
            return;
        }
        int lastIndex = (Long.SIZE - 1 - Long.numberOfLeadingZeros(word | 1)) >>> 3;
        long continuationBits = VARINT_CONTINUATION_BITS & ((1L << (Byte.SIZE * lastIndex)) - 1);
        LONG_VIEW.set(data, length, Long.reverseBytes(word | continuationBits));
        length += lastIndex + 1;
    }

    private void writeLongVarint(long firstWord, long remainder) {
        LONG_VIEW.set(data, length, Long.reverseBytes(firstWord | VARINT_CONTINUATION_BITS));
        // The top bit of the value is also the ninth byte's continuation bit.
        data[length + Long.BYTES] = (byte) remainder;
        data[length + Long.BYTES + 1] = 1;
        length += Long.BYTES + 1 + (int) (remainder >>> 7);
    }

    /** Writes a zigzag varint, which is short for small values of either sign. */
    public void writeSignedVarint(long value) {
        writeVarint((value << 1) ^ (value >> 63));
    }

    public void writeBytes(byte[] source, int offset, int byteCount) {
        ensureCapacity(byteCount);
        System.arraycopy(source, offset, data, length, byteCount);
        length += byteCount;
    }

    /** Like {@link #writeBytes}, but faster for up to 16 bytes of varying length. */
    public void writeShortBytes(byte[] source, int offset, int byteCount) {
        if (byteCount > 2 * Long.BYTES || source.length - offset < 2 * Long.BYTES) {
            writeBytes(source, offset, byteCount);
            return;
        }
        ensureCapacity(2 * Long.BYTES);
        LONG_VIEW.set(data, length, (long) LONG_VIEW.get(source, offset));
        LONG_VIEW.set(data, length + Long.BYTES, (long) LONG_VIEW.get(source, offset + Long.BYTES));
        length += byteCount;
    }

    public int getLength() {
        return length;
    }

    /** Returns the backing array, which is valid up to {@link #getLength} and until the next write. */
    public byte[] getArray() {
        return data;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(data, length);
    }

    /** Discards the bytes from {@code newLength} on. */
    public void truncate(int newLength) {
        length = Math.min(length, newLength);
    }

    private void ensureCapacity(int byteCount) {
        if (data.length - length < byteCount) {
            data = Arrays.copyOf(data, Math.max(2 * data.length, length + byteCount));
        }
    }
}
