package io.seatlog.command;

import static io.seatlog.command.ByteWriter.VARINT_CONTINUATION_BITS;

import java.util.Arrays;

/** A reusable cursor over the encodings of {@link ByteWriter}. Malformed input throws IllegalArgumentException. */
public final class ByteReader {

    private byte[] data = {};
    private int position;
    private int limit;

    public static ByteReader wrap(byte[] data) {
        return new ByteReader().reset(data, 0, data.length);
    }

    /** Points this reader at {@code source} from {@code start} to {@code end}, exclusive. */
    public ByteReader reset(byte[] source, int start, int end) {
        // The comparison avoids a garbage collector write barrier per command.
        if (data != source) {
            data = source;
        }
        position = start;
        limit = end;
        return this;
    }

    /** Returns the next byte, unsigned. */
    public int readByte() {
        return data[skipBytes(1)] & 0xFF;
    }

    /** Returns the next byte, unsigned, without advancing, or -1 at the end. */
    public int peekByte() {
        return position < limit ? data[position] & 0xFF : -1;
    }

    /** Returns the next 8 bytes without advancing. Those beyond the end of the input are undefined. */
    public long peekLittleEndianWord() {
        byte[] source = data;
        int start = position;
        if (source.length - start < Long.BYTES) {
            source = Arrays.copyOfRange(source, start, start + Long.BYTES);
            start = 0;
        }
        return Long.reverseBytes((long) ByteWriter.LONG_VIEW.get(source, start));
    }

    public long readLong() {
        return (long) ByteWriter.LONG_VIEW.get(data, skipBytes(Long.BYTES));
    }

    /** Reads a value of {@code byteCount} bytes, from 0 to 8. */
    public long readUnsigned(int byteCount) {
        int start = skipBytes(byteCount);
        if (position >= Long.BYTES) {
            // One masked load has no branch that depends on byteCount. Two shifts, because Java ignores a shift by 64.
            long mask = ~(-1L << (4 * byteCount) << (4 * byteCount));
            return (long) ByteWriter.LONG_VIEW.get(data, position - Long.BYTES) & mask;
        }
        long value = 0;
        for (int offset = start; offset < position; offset++) {
            value = value << Byte.SIZE | (data[offset] & 0xFF);
        }
        return value;
    }

    public long readVarint() {
        int start = position;
        if (start < limit && data[start] >= 0) {
            position = start + 1;
            return data[start];
        }
        return readUnpredictableVarint();
    }

    /** Like {@link #readVarint}, and faster if some values have one byte and others more. Decoding a whole word avoids a mispredicted branch. */
    public long readUnpredictableVarint() {
        int start = position;
        if (data.length - start >= Long.BYTES) {
            long word = Long.reverseBytes((long) ByteWriter.LONG_VIEW.get(data, start));
            long finalByteFlags = ~word & VARINT_CONTINUATION_BITS;
            int end = start + (Long.numberOfTrailingZeros(finalByteFlags) >>> 3) + 1;
            if (finalByteFlags != 0 && end <= limit) {
                position = end;
                return Long.compress(word & (finalByteFlags ^ (finalByteFlags - 1)), ~VARINT_CONTINUATION_BITS);
            }
            return readLongVarint(word, end);
        }
        return readVarintBytewise();
    }

    /** Random IDs have 9 bytes. */
    private long readLongVarint(long firstWord, int end) {
        if (end <= limit && data[end - 1] >= 0) {
            position = end;
            return Long.compress(firstWord, ~VARINT_CONTINUATION_BITS) | (long) data[end - 1] << (7 * Long.BYTES);
        }
        return readVarintBytewise();
    }

    private long readVarintBytewise() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new IllegalArgumentException("varint before offset " + position + " is longer than 10 bytes");
    }

    /** Advances past {@code count} varints, with no branch that depends on their lengths unless they exceed a word. */
    public void skipVarints(int count) {
        while (count > 0 && limit - position >= Long.BYTES) {
            long finalByteFlags =
                    ~Long.reverseBytes((long) ByteWriter.LONG_VIEW.get(data, position)) & VARINT_CONTINUATION_BITS;
            int finalByteCount = Long.bitCount(finalByteFlags);
            if (finalByteCount >= count) {
                position += (Long.numberOfTrailingZeros(Long.expand(1L << (count - 1), finalByteFlags)) >>> 3) + 1;
                return;
            }
            position += Long.BYTES;
            count -= finalByteCount;
        }
        while (count > 0) {
            count -= readByte() < 0x80 ? 1 : 0;
        }
    }

    /** Reads a varint that must equal {@code expected}, such as a format version. */
    public void expectVarint(String fieldName, long expected) {
        long actual = readVarint();
        if (actual != expected) {
            throw new IllegalArgumentException(fieldName + " is " + actual + "; expected " + expected);
        }
    }

    public long readSignedVarint() {
        long value = readVarint();
        return (value >>> 1) ^ -(value & 1);
    }

    /** Reads the count of elements that follow. Each takes at least one byte, so the count is safe to allocate. */
    public int readCount() {
        long count = readVarint();
        if (count < 0 || count > getRemaining()) {
            throw new IllegalArgumentException(
                    "count " + count + " exceeds the remaining " + getRemaining() + " bytes");
        }
        return (int) count;
    }

    public byte[] readBytes(int byteCount) {
        int start = skipBytes(byteCount);
        return Arrays.copyOfRange(data, start, position);
    }

    public boolean hasSameRemaining(ByteReader other) {
        return Arrays.equals(data, position, limit, other.data, other.position, other.limit);
    }

    /** Points {@code slice} at the next {@code byteCount} bytes, and returns it. */
    public ByteReader readSlice(int byteCount, ByteReader slice) {
        int start = skipBytes(byteCount);
        return slice.reset(data, start, position);
    }

    public void copyRemainingTo(ByteWriter target) {
        target.writeShortBytes(data, position, limit - position);
        position = limit;
    }

    /** Advances by {@code byteCount} and returns the previous position. */
    public int skipBytes(int byteCount) {
        int start = position;
        if (byteCount > limit - start) {
            throw new IllegalArgumentException(
                    "expected " + byteCount + " bytes at offset " + start + ", but the input ends at " + limit);
        }
        position = start + byteCount;
        return start;
    }

    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return limit - position;
    }
}
