package io.seatlog.storage;

import static io.seatlog.storage.Sectors.PAYLOAD_BYTES;
import static io.seatlog.storage.Sectors.PAYLOAD_INDEX;
import static io.seatlog.storage.Sectors.SECTOR_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The records of the next sync, already laid out in sectors. The payload of a group is: its size on disk, its record count,
 * its highest retainUntil, then each record's length and bytes, then zeros up to a block boundary.
 */
final class GroupBuffer {
    private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

    private final int blockBytes;
    private final Sectors sectors = new Sectors();
    private final ByteBuffer lengthField = ByteBuffer.allocate(Integer.BYTES);
    private ByteBuffer buffer;
    private int payloadBytes = HEADER_BYTES;
    private int recordCount;
    private long retainUntil = Long.MIN_VALUE;

    GroupBuffer(int blockBytes) {
        this.blockBytes = blockBytes;
        this.buffer = ByteBuffer.allocate(blockBytes);
    }

    boolean isEmpty() {
        return recordCount == 0;
    }

    long getRetainUntil() {
        return retainUntil;
    }

    int getSizeOnDisk() {
        return computeSizeOnDisk(payloadBytes);
    }

    void add(byte[] record, int recordBytes, long recordRetainUntil) {
        int requiredBytes = computeSizeOnDisk(payloadBytes + Integer.BYTES + recordBytes);
        if (requiredBytes > buffer.capacity()) {
            buffer = ByteBuffer.wrap(Arrays.copyOf(buffer.array(), Math.max(requiredBytes, 2 * buffer.capacity())));
        }
        putPayload(lengthField.putInt(0, recordBytes).array(), Integer.BYTES);
        putPayload(record, recordBytes);
        recordCount++;
        retainUntil = Math.max(retainUntil, recordRetainUntil);
    }

    /** Returns an array whose first {@link #getSizeOnDisk} bytes are to be written at {@code groupOffset}. */
    byte[] seal(long segmentId, int groupOffset) {
        int size = getSizeOnDisk();
        buffer.position(PAYLOAD_INDEX).putInt(size).putInt(recordCount).putLong(retainUntil);
        Arrays.fill(buffer.array(), Math.min(getWriteIndex(), size), size, (byte) 0);
        for (int index = 0; index < size; index += SECTOR_BYTES) {
            sectors.seal(buffer, index, segmentId, groupOffset);
        }
        return buffer.array();
    }

    void clear() {
        payloadBytes = HEADER_BYTES;
        recordCount = 0;
        retainUntil = Long.MIN_VALUE;
    }

    private void putPayload(byte[] bytes, int byteCount) {
        for (int done = 0; done < byteCount; ) {
            int length = Math.min(byteCount - done, PAYLOAD_BYTES - payloadBytes % PAYLOAD_BYTES);
            buffer.put(getWriteIndex(), bytes, done, length);
            payloadBytes += length;
            done += length;
        }
    }

    private int getWriteIndex() {
        return payloadBytes / PAYLOAD_BYTES * SECTOR_BYTES + PAYLOAD_INDEX + payloadBytes % PAYLOAD_BYTES;
    }

    private int computeSizeOnDisk(int payloadLength) {
        return Blocks.roundUp(Math.ceilDiv(payloadLength, PAYLOAD_BYTES) * SECTOR_BYTES, blockBytes);
    }
}
