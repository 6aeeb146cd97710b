package io.seatlog.storage;

import java.nio.ByteBuffer;

/** One use of a segment file. The manifest's {@code usedBytes} is final for every segment except the last. */
final class Segment {
    static final int ENCODED_BYTES = 4 * Integer.BYTES;

    final int fileIndex;
    final int tag;
    final int capacityBytes;
    int usedBytes;
    long retainUntil = Long.MIN_VALUE;

    Segment(int fileIndex, int tag, int capacityBytes) {
        this.fileIndex = fileIndex;
        this.tag = tag;
        this.capacityBytes = capacityBytes;
    }

    static Segment decode(ByteBuffer source) {
        var segment = new Segment(source.getInt(), source.getInt(), source.getInt());
        segment.usedBytes = source.getInt();
        return segment;
    }

    void encode(ByteBuffer target) {
        target.putInt(fileIndex).putInt(tag).putInt(capacityBytes).putInt(usedBytes);
    }

    String getFileName() {
        return StorageFiles.SEGMENT_PREFIX + fileIndex;
    }
}
