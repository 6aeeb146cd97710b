package io.seatlog.applier;

import io.seatlog.command.CheckValues;
import io.seatlog.command.CorruptedStateException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The format of the chunks of an {@link EntryArena}. All fields are big-endian.
 *
 * <p>A chunk is its version (1 byte), the bucket number (7), the entry count (4), their check value (4) and the entries.
 * An entry is a check value of its other fields (2), the last 11 bytes of the request ID, the fingerprint
 * (8), the result length (1, or 255 and then 4) and the result. The bucket number supplies the first 5 bytes of the ID.
 * See journal/check-values.md for the size of the check value.
 */
final class EntryChunks {
    /** The bits of a request ID's high half that an entry stores: 8 of the timestamp, and the 16 below it. */
    static final int STORED_ID_BITS = 24;

    static final int OFFSET_BITS = 17;
    // With the 16-byte array header, full chunks fill a small ZGC page exactly; see journal/deduplication-table.md.
    static final int MAX_CHUNK_BYTES = (1 << OFFSET_BITS) - 16;
    static final int HEADER_BYTES = 16;

    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle SHORT_VIEW =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final long CHUNK_VERSION = 2;
    private static final int HEADER_CHECK_OFFSET = 12;
    private static final int ID_HIGH_OFFSET = Short.BYTES;
    private static final int ID_LOW_OFFSET = ID_HIGH_OFFSET + STORED_ID_BITS / Byte.SIZE;
    private static final int FINGERPRINT_OFFSET = ID_LOW_OFFSET + Long.BYTES;
    private static final int LENGTH_OFFSET = FINGERPRINT_OFFSET + Long.BYTES;
    private static final int EXTENDED_LENGTH = 255;
    private static final long CHECK_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private EntryChunks() {}

    static void writeHeader(byte[] chunk, long bucketNumber, int entryCount) {
        long firstWord = (CHUNK_VERSION << 56) | bucketNumber;
        LONG_VIEW.set(chunk, 0, firstWord);
        INT_VIEW.set(chunk, Long.BYTES, entryCount);
        INT_VIEW.set(chunk, HEADER_CHECK_OFFSET, computeHeaderCheck(firstWord, entryCount));
    }

    /** Verifies the header. */
    static long readBucketNumber(byte[] chunk) {
        if (chunk.length < HEADER_BYTES || chunk.length > MAX_CHUNK_BYTES) {
            throw new IllegalArgumentException("deduplication chunk has " + chunk.length + " bytes; expected "
                    + HEADER_BYTES + " to " + MAX_CHUNK_BYTES);
        }
        long firstWord = (long) LONG_VIEW.get(chunk, 0);
        if ((int) INT_VIEW.get(chunk, HEADER_CHECK_OFFSET) != computeHeaderCheck(firstWord, readEntryCount(chunk))) {
            throw new CorruptedStateException("the header of a chunk of stored results");
        }
        return firstWord << Byte.SIZE >>> Byte.SIZE;
    }

    private static int computeHeaderCheck(long firstWord, int entryCount) {
        return CheckValues.finishCheck(CheckValues.addWord(CheckValues.startCheck(firstWord), entryCount));
    }

    static int readEntryCount(byte[] chunk) {
        return (int) INT_VIEW.get(chunk, Long.BYTES);
    }

    static int countEntryBytes(int resultBytes) {
        return getResultOffset(resultBytes) + resultBytes;
    }

    /** Writes an entry whose result is a range of {@code results}. */
    static void writeEntry(
            byte[] chunk,
            int offset,
            long idHigh,
            long idLow,
            long fingerprint,
            byte[] results,
            int resultStart,
            int resultBytes) {
        INT_VIEW.set(chunk, offset + ID_HIGH_OFFSET, (int) idHigh << (Integer.SIZE - STORED_ID_BITS));
        LONG_VIEW.set(chunk, offset + ID_LOW_OFFSET, idLow);
        LONG_VIEW.set(chunk, offset + FINGERPRINT_OFFSET, fingerprint);
        chunk[offset + LENGTH_OFFSET] = (byte) Math.min(resultBytes, EXTENDED_LENGTH);
        if (resultBytes >= EXTENDED_LENGTH) {
            INT_VIEW.set(chunk, offset + LENGTH_OFFSET + 1, resultBytes);
        }
        copyBytes(results, resultStart, chunk, offset + getResultOffset(resultBytes), resultBytes);
        int storedIdBits = (int) idHigh & ((1 << STORED_ID_BITS) - 1);
        SHORT_VIEW.set(
                chunk, offset, computeEntryCheck(storedIdBits, idLow, fingerprint, results, resultStart, resultBytes));
    }

    /** Like System.arraycopy, but without a call for up to 8 bytes. May write zeros after the range. */
    private static void copyBytes(byte[] source, int sourceOffset, byte[] target, int targetOffset, int byteCount) {
        if (byteCount <= Long.BYTES
                && sourceOffset <= source.length - Long.BYTES
                && targetOffset <= target.length - Long.BYTES) {
            long mask = ~(-1L >>> (4 * byteCount) >>> (4 * byteCount));
            LONG_VIEW.set(target, targetOffset, (long) LONG_VIEW.get(source, sourceOffset) & mask);
        } else {
            System.arraycopy(source, sourceOffset, target, targetOffset, byteCount);
        }
    }

    /**
     * Returns the top of a polynomial in the fields. One flipped bit adds a shifted power of the multiplier, and so always
     * changes it unless that power has 16 equal bits in a row. A CRC of the written bytes waited for their stores.
     */
    private static short computeEntryCheck(
            int storedIdBits, long idLow, long fingerprint, byte[] results, int resultStart, int resultBytes) {
        long sum = (((resultBytes + 1L) << STORED_ID_BITS) | storedIdBits) * CHECK_MULTIPLIER;
        sum = (sum + idLow) * CHECK_MULTIPLIER;
        sum = (sum + fingerprint) * CHECK_MULTIPLIER;
        int end = resultStart + resultBytes;
        for (int offset = resultStart; offset < end; offset += Long.BYTES) {
            sum = (sum + CheckValues.readWord(results, offset, Math.min(end, offset + Long.BYTES))) * CHECK_MULTIPLIER;
        }
        return (short) (sum >>> (Long.SIZE - Short.SIZE));
    }

    /** Must precede the other reads of an entry. Returns its size. */
    static int verifyEntry(byte[] chunk, int offset) {
        int remainingBytes = chunk.length - offset;
        // The length is not verified yet, so it can point beyond the chunk.
        if (remainingBytes > LENGTH_OFFSET && remainingBytes >= countEntryBytes(chunk[offset + LENGTH_OFFSET] & 0xFF)) {
            int resultBytes = readResultBytes(chunk, offset);
            if (resultBytes >= 0 && resultBytes <= remainingBytes - getResultOffset(resultBytes)) {
                short check = computeEntryCheck(
                        readStoredIdBits(chunk, offset),
                        readIdLow(chunk, offset),
                        readFingerprint(chunk, offset),
                        chunk,
                        offset + getResultOffset(resultBytes),
                        resultBytes);
                if ((short) SHORT_VIEW.get(chunk, offset) == check) {
                    return countEntryBytes(resultBytes);
                }
            }
        }
        throw new CorruptedStateException("a stored result");
    }

    /** Verifies a sealed chunk, and returns the offsets of its entries. */
    static int[] verifyChunk(byte[] chunk) {
        readBucketNumber(chunk);
        int[] offsets = new int[readEntryCount(chunk)];
        int offset = HEADER_BYTES;
        for (int entry = 0; entry < offsets.length; entry++) {
            offsets[entry] = offset;
            offset += verifyEntry(chunk, offset);
        }
        return offsets;
    }

    static int readStoredIdBits(byte[] chunk, int offset) {
        return (int) INT_VIEW.get(chunk, offset + ID_HIGH_OFFSET) >>> (Integer.SIZE - STORED_ID_BITS);
    }

    static long readIdLow(byte[] chunk, int offset) {
        return (long) LONG_VIEW.get(chunk, offset + ID_LOW_OFFSET);
    }

    static long readFingerprint(byte[] chunk, int offset) {
        return (long) LONG_VIEW.get(chunk, offset + FINGERPRINT_OFFSET);
    }

    static int readResultBytes(byte[] chunk, int offset) {
        int length = chunk[offset + LENGTH_OFFSET] & 0xFF;
        return length < EXTENDED_LENGTH ? length : (int) INT_VIEW.get(chunk, offset + LENGTH_OFFSET + 1);
    }

    /** Returns the result's offset within its entry. */
    static int getResultOffset(int resultBytes) {
        return LENGTH_OFFSET + 1 + (resultBytes < EXTENDED_LENGTH ? 0 : Integer.BYTES);
    }
}
