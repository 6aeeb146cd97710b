package io.seatlog.applier;

import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries of one time bucket, in append-only chunks that are also the parts of a snapshot.
 *
 * <p>A chunk is its version (1 byte), the bucket number (7), the entry count (4) and the entries. An entry is the last 11
 * bytes of the request ID, the fingerprint (8, or 4 in version 0), the result length (1, or 255 and then 4) and the result.
 * All are big-endian. The bucket number supplies the first 5 bytes of the ID. An entry's address is its chunk's index and its
 * offset there.
 */
final class EntryArena {
    /** The bits of a request ID's high half that an entry stores: 8 of the timestamp, and the 16 below it. */
    static final int STORED_ID_BITS = 24;

    static final int ADDRESS_BITS = 33;

    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int OFFSET_BITS = 17;
    private static final int MIN_CHUNK_BYTES = 128;
    // With the 16-byte array header, full chunks fill a small ZGC page exactly; see journal/deduplication-table.md.
    private static final int MAX_CHUNK_BYTES = (1 << OFFSET_BITS) - 16;
    private static final int CHUNK_HEADER_BYTES = 12;
    private static final int ID_LOW_OFFSET = 3;
    private static final int FINGERPRINT_OFFSET = 11;
    private static final int LENGTH_OFFSET = FINGERPRINT_OFFSET + Long.BYTES;
    private static final byte CHUNK_VERSION = 1;
    private static final int EXTENDED_LENGTH = 255;
    private static final byte[] NO_CHUNK = {};

    private final long bucketNumber;
    private final List<byte[]> chunks = new ArrayList<>();
    private byte[] openChunk = NO_CHUNK;
    private int openOffset;
    private long openChunkAddress;
    private int sealedEntryCount;
    private int entryCount;
    private long allocatedBytes;
    private long allocatedBytesAtSnapshot;

    EntryArena(long bucketNumber) {
        this.bucketNumber = bucketNumber;
    }

    static long readBucketNumber(byte[] chunk) {
        if (chunk.length < CHUNK_HEADER_BYTES || chunk.length > MAX_CHUNK_BYTES) {
            throw new IllegalArgumentException("deduplication chunk has " + chunk.length + " bytes; expected "
                    + CHUNK_HEADER_BYTES + " to " + MAX_CHUNK_BYTES);
        }
        return (long) LONG_VIEW.get(chunk, 0) << Byte.SIZE >>> Byte.SIZE;
    }

    static int countEntryBytes(int resultBytes) {
        return getHeaderBytes(LENGTH_OFFSET, resultBytes) + resultBytes;
    }

    /** Appends an entry whose result is a range of {@code results}, and returns its address. */
    long appendEntry(long idHigh, long idLow, long fingerprint, byte[] results, int resultStart, int resultBytes) {
        int headerBytes = getHeaderBytes(LENGTH_OFFSET, resultBytes);
        if (openChunk.length - openOffset < headerBytes + resultBytes) {
            startChunk(headerBytes + resultBytes);
        }
        byte[] chunk = openChunk;
        int offset = openOffset;
        INT_VIEW.set(chunk, offset, (int) idHigh << (Integer.SIZE - STORED_ID_BITS));
        LONG_VIEW.set(chunk, offset + ID_LOW_OFFSET, idLow);
        LONG_VIEW.set(chunk, offset + FINGERPRINT_OFFSET, fingerprint);
        chunk[offset + LENGTH_OFFSET] = (byte) Math.min(resultBytes, EXTENDED_LENGTH);
        if (resultBytes >= EXTENDED_LENGTH) {
            INT_VIEW.set(chunk, offset + LENGTH_OFFSET + 1, resultBytes);
        }
        copyBytes(results, resultStart, chunk, offset + headerBytes, resultBytes);
        openOffset = offset + headerBytes + resultBytes;
        entryCount++;
        return openChunkAddress + offset;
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

    private void startChunk(int entryBytes) {
        if (chunks.size() == 1 << (ADDRESS_BITS - OFFSET_BITS)) {
            throw new IllegalStateException("time bucket " + bucketNumber + " is full at " + allocatedBytes + " bytes");
        }
        sealChunk();
        // Sizes double anew after each snapshot, so the unused end of a sealed chunk is never most of the memory.
        int chunkBytes = Math.clamp(allocatedBytes - allocatedBytesAtSnapshot, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        boolean fitsTwoEntries = chunkBytes >= CHUNK_HEADER_BYTES + 2 * entryBytes;
        openChunk = new byte[fitsTwoEntries ? chunkBytes : CHUNK_HEADER_BYTES + entryBytes];
        LONG_VIEW.set(openChunk, 0, bucketNumber);
        openChunk[0] = CHUNK_VERSION;
        openOffset = CHUNK_HEADER_BYTES;
        openChunkAddress = (long) chunks.size() << OFFSET_BITS;
        chunks.add(openChunk);
        allocatedBytes += openChunk.length;
    }

    private void sealChunk() {
        if (openChunk != NO_CHUNK) {
            INT_VIEW.set(openChunk, Long.BYTES, entryCount - sealedEntryCount);
            sealedEntryCount = entryCount;
            openChunk = NO_CHUNK;
            openOffset = 0;
        }
    }

    /** Adds all chunks to {@code parts}. They never change afterwards. */
    void captureChunks(List<byte[]> parts) {
        sealChunk();
        allocatedBytesAtSnapshot = allocatedBytes;
        parts.addAll(chunks);
    }

    void restoreChunk(byte[] chunk) {
        int chunkEntryCount = readEntryCount(chunk);
        if (chunkEntryCount < 0 || chunkEntryCount > chunk.length / getHeaderBytes(getLengthOffset(chunk), 0)) {
            throw new IllegalArgumentException(
                    "deduplication chunk of " + chunk.length + " bytes has the entry count " + chunkEntryCount);
        }
        chunks.add(chunk);
        entryCount += chunkEntryCount;
        sealedEntryCount = entryCount;
        allocatedBytes += chunk.length;
        allocatedBytesAtSnapshot = allocatedBytes;
    }

    int getChunkCount() {
        return chunks.size();
    }

    /** Returns the addresses of the entries in a sealed chunk. */
    long[] listAddresses(int chunkIndex) {
        byte[] chunk = chunks.get(chunkIndex);
        long[] addresses = new long[readEntryCount(chunk)];
        int offset = CHUNK_HEADER_BYTES;
        for (int entry = 0; entry < addresses.length; entry++) {
            addresses[entry] = (long) chunkIndex << OFFSET_BITS | offset;
            int resultBytes = readResultBytes(chunk, offset);
            offset += getHeaderBytes(getLengthOffset(chunk), resultBytes) + resultBytes;
        }
        return addresses;
    }

    long getIdHigh(long address) {
        int storedBits = (int) INT_VIEW.get(getChunk(address), getOffset(address)) >>> (Integer.SIZE - STORED_ID_BITS);
        return bucketNumber << STORED_ID_BITS | storedBits;
    }

    long getIdLow(long address) {
        return (long) LONG_VIEW.get(getChunk(address), getOffset(address) + ID_LOW_OFFSET);
    }

    /** Whether the entry has the fingerprint of the command. */
    boolean matchesCommand(long address, BatchReader commands, int commandIndex) {
        byte[] chunk = getChunk(address);
        int offset = getOffset(address) + FINGERPRINT_OFFSET;
        long fingerprint =
                chunk[0] == CHUNK_VERSION ? (long) LONG_VIEW.get(chunk, offset) : (int) INT_VIEW.get(chunk, offset);
        return fingerprint == Hashes.computeFingerprint(commands, commandIndex)
                || fingerprint == Hashes.computeShortFingerprint(commands, commandIndex);
    }

    void copyResult(long address, ByteWriter results) {
        byte[] chunk = getChunk(address);
        int resultBytes = readResultBytes(chunk, getOffset(address));
        results.writeBytes(
                chunk, getOffset(address) + getHeaderBytes(getLengthOffset(chunk), resultBytes), resultBytes);
    }

    int getEntryCount() {
        return entryCount;
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    private byte[] getChunk(long address) {
        return chunks.get((int) (address >>> OFFSET_BITS));
    }

    private static int getOffset(long address) {
        return (int) address & ((1 << OFFSET_BITS) - 1);
    }

    private static int readEntryCount(byte[] chunk) {
        return (int) INT_VIEW.get(chunk, Long.BYTES);
    }

    private static int getLengthOffset(byte[] chunk) {
        return chunk[0] == CHUNK_VERSION ? LENGTH_OFFSET : FINGERPRINT_OFFSET + Integer.BYTES;
    }

    private static int readResultBytes(byte[] chunk, int offset) {
        int lengthOffset = offset + getLengthOffset(chunk);
        int length = chunk[lengthOffset] & 0xFF;
        return length < EXTENDED_LENGTH ? length : (int) INT_VIEW.get(chunk, lengthOffset + 1);
    }

    private static int getHeaderBytes(int lengthOffset, int resultBytes) {
        return lengthOffset + 1 + (resultBytes < EXTENDED_LENGTH ? 0 : Integer.BYTES);
    }
}
