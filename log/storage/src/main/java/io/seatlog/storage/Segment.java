package io.seatlog.storage;

import java.nio.ByteBuffer;

/**
 * A range of a segment file that one process has written. Its ID is random, so no other use of the file, in this or another
 * history of the directory, has valid sectors for it. The manifest's {@code endOffset} is final for every segment except the last.
 */
final class Segment {
    static final int ENCODED_BYTES = 4 * Integer.BYTES + Long.BYTES;

    final int fileIndex;
    final long id;
    final int capacityBytes;
    final int startOffset;
    int endOffset;
    long retainUntil = Long.MIN_VALUE;

    Segment(int fileIndex, long id, int capacityBytes, int startOffset) {
        this.fileIndex = fileIndex;
        this.id = id;
        this.capacityBytes = capacityBytes;
        this.startOffset = startOffset;
        this.endOffset = startOffset;
    }

    /** The lower half is the tag, which is 0 in unwritten sectors. The upper half is 0 only in format 1. */
    static long generateId(Disk disk) {
        long id = disk.generateId();
        return (int) id == 0 || id >>> Integer.SIZE == 0 ? generateId(disk) : id;
    }

    static Segment decode(ByteBuffer source, int formatVersion) {
        var segment = formatVersion == 1
                ? new Segment(source.getInt(), Integer.toUnsignedLong(source.getInt()), source.getInt(), 0)
                : new Segment(source.getInt(), source.getLong(), source.getInt(), source.getInt());
        segment.endOffset = source.getInt();
        return segment;
    }

    void encode(ByteBuffer target) {
        target.putInt(fileIndex)
                .putLong(id)
                .putInt(capacityBytes)
                .putInt(startOffset)
                .putInt(endOffset);
    }

    Segment copy() {
        var copy = new Segment(fileIndex, id, capacityBytes, startOffset);
        copy.endOffset = endOffset;
        return copy;
    }

    boolean isFormat1() {
        return id >>> Integer.SIZE == 0;
    }

    int getFreeBytes() {
        return capacityBytes - endOffset;
    }

    String getFileName() {
        return StorageFiles.SEGMENT_PREFIX + fileIndex;
    }
}
