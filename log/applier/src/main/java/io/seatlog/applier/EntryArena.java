package io.seatlog.applier;

import static io.seatlog.applier.EntryChunks.HEADER_BYTES;
import static io.seatlog.applier.EntryChunks.MAX_CHUNK_BYTES;
import static io.seatlog.applier.EntryChunks.OFFSET_BITS;

import io.seatlog.command.BatchReader;
import io.seatlog.command.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The entries of one time bucket, in append-only {@link EntryChunks} that are also the parts of a snapshot. An entry's
 * address is its chunk's index and its offset there.
 */
final class EntryArena {
    static final int ADDRESS_BITS = 33;

    private static final int MIN_CHUNK_BYTES = 128;
    private static final byte[] NO_CHUNK = {};

    final long bucketNumber;
    private final List<byte[]> chunks = new ArrayList<>();
    private byte[] openChunk = NO_CHUNK;
    private int openOffset;
    private long openChunkAddress;
    private int sealedEntryCount;
    private int entryCount;
    private long allocatedBytes;
    private long allocatedBytesAtSnapshot;
    private int capturedChunkCount;

    EntryArena(long bucketNumber) {
        this.bucketNumber = bucketNumber;
    }

    /** Appends an entry whose result is a range of {@code results}, and returns its address. */
    long appendEntry(long idHigh, long idLow, long fingerprint, byte[] results, int resultStart, int resultBytes) {
        int entryBytes = EntryChunks.countEntryBytes(resultBytes);
        if (openChunk.length - openOffset < entryBytes) {
            startChunk(entryBytes);
        }
        int offset = openOffset;
        EntryChunks.writeEntry(openChunk, offset, idHigh, idLow, fingerprint, results, resultStart, resultBytes);
        openOffset = offset + entryBytes;
        entryCount++;
        return openChunkAddress + offset;
    }

    private void startChunk(int entryBytes) {
        if (chunks.size() == 1 << (ADDRESS_BITS - OFFSET_BITS)) {
            throw new IllegalStateException("time bucket " + bucketNumber + " is full at " + allocatedBytes + " bytes");
        }
        sealChunk();
        // Sizes double anew after each snapshot, so the unused end of a sealed chunk is never most of the memory.
        int chunkBytes = Math.clamp(allocatedBytes - allocatedBytesAtSnapshot, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
        boolean fitsTwoEntries = chunkBytes >= HEADER_BYTES + 2 * entryBytes;
        openChunk = new byte[fitsTwoEntries ? chunkBytes : HEADER_BYTES + entryBytes];
        openOffset = HEADER_BYTES;
        openChunkAddress = (long) chunks.size() << OFFSET_BITS;
        chunks.add(openChunk);
        allocatedBytes += openChunk.length;
    }

    private void sealChunk() {
        if (openChunk != NO_CHUNK) {
            EntryChunks.writeHeader(openChunk, bucketNumber, entryCount - sealedEntryCount);
            sealedEntryCount = entryCount;
            openChunk = NO_CHUNK;
            openOffset = 0;
        }
    }

    /** Adds all chunks to {@code parts}. They never change afterwards. */
    void captureChunks(List<byte[]> parts) {
        sealChunk();
        allocatedBytesAtSnapshot = allocatedBytes;
        capturedChunkCount = chunks.size();
        listCapturedChunks(parts);
    }

    /** Adds the chunks of the last {@link #captureChunks}, or the restored ones. */
    void listCapturedChunks(List<byte[]> parts) {
        parts.addAll(chunks.subList(0, capturedChunkCount));
    }

    /** Adds the chunks that {@link #listCapturedChunks} omits, and will still omit. They never change afterwards. */
    void sealRecentChunks(List<byte[]> parts) {
        sealChunk();
        allocatedBytesAtSnapshot = allocatedBytes;
        parts.addAll(chunks.subList(capturedChunkCount, chunks.size()));
    }

    void restoreChunk(byte[] chunk) {
        chunks.add(chunk);
        capturedChunkCount = chunks.size();
        entryCount += EntryChunks.readEntryCount(chunk);
        sealedEntryCount = entryCount;
        allocatedBytes += chunk.length;
        allocatedBytesAtSnapshot = allocatedBytes;
    }

    int getChunkCount() {
        return chunks.size();
    }

    /** Verifies a sealed chunk, and returns the addresses of its entries. */
    long[] listAddresses(int chunkIndex) {
        return Arrays.stream(EntryChunks.verifyChunk(chunks.get(chunkIndex)))
                .mapToLong(offset -> (long) chunkIndex << OFFSET_BITS | offset)
                .toArray();
    }

    /** Verifies the entry, so that a damaged ID cannot hide it. The other reads of an entry must follow this one. */
    boolean hasRequestId(long address, long idHigh, long idLow) {
        EntryChunks.verifyEntry(getChunk(address), getOffset(address));
        return getIdLow(address) == idLow && getIdHigh(address) == idHigh;
    }

    long getIdHigh(long address) {
        return bucketNumber << EntryChunks.STORED_ID_BITS
                | EntryChunks.readStoredIdBits(getChunk(address), getOffset(address));
    }

    long getIdLow(long address) {
        return EntryChunks.readIdLow(getChunk(address), getOffset(address));
    }

    /** Whether the entry has the fingerprint of the command. */
    boolean matchesCommand(long address, BatchReader commands, int commandIndex) {
        long fingerprint = EntryChunks.readFingerprint(getChunk(address), getOffset(address));
        return fingerprint == Hashes.computeFingerprint(commands, commandIndex)
                || fingerprint == Hashes.computeShortFingerprint(commands, commandIndex);
    }

    void copyResult(long address, ByteWriter results) {
        byte[] chunk = getChunk(address);
        int resultBytes = EntryChunks.readResultBytes(chunk, getOffset(address));
        results.writeBytes(chunk, getOffset(address) + EntryChunks.getResultOffset(resultBytes), resultBytes);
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
}
