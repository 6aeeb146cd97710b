package io.seatlog.storage;

import static io.seatlog.storage.Sectors.PAYLOAD_BYTES;
import static io.seatlog.storage.Sectors.PAYLOAD_INDEX;
import static io.seatlog.storage.Sectors.SECTOR_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Verifies and replays one segment, and tells a torn tail from damage. */
final class SegmentReader {
    /** A smaller log is read on the calling thread. */
    private static final long MIN_READ_AHEAD_BYTES = 64 << 20;

    /** A segment in progress takes twice its size, usually 64 MiB. */
    private static final long HEAP_BYTES_PER_READ_AHEAD = 1L << 30;

    private static final int MAX_READ_AHEAD_COUNT = 8;

    private final Disk disk;
    private final Segment segment;
    private final Sectors sectors = new Sectors();

    SegmentReader(Disk disk, Segment segment) {
        this.disk = disk;
        this.segment = segment;
    }

    /** Passes on the records of all segments in order, on the calling thread. Other threads may read and verify the next ones. */
    static void replaySegments(Disk disk, List<Segment> segments, Consumer<byte[]> consumer) {
        int readAheadCount =
                (int) Math.min(MAX_READ_AHEAD_COUNT, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_READ_AHEAD);
        long byteCount = segments.stream()
                .mapToLong(segment -> segment.endOffset - segment.startOffset)
                .sum();
        if (byteCount < MIN_READ_AHEAD_BYTES || readAheadCount == 0) {
            segments.forEach(
                    segment -> new SegmentReader(disk, segment).replay(segment.equals(segments.getLast()), consumer));
            return;
        }
        segments.stream()
                .gather(Gatherers.mapConcurrent(readAheadCount, segment -> {
                    List<byte[]> records = new ArrayList<>();
                    new SegmentReader(disk, segment).replay(segment.equals(segments.getLast()), records::add);
                    return records;
                }))
                .forEachOrdered(records -> records.forEach(consumer));
    }

    /** Returns the records up to the segment's {@code endOffset}. */
    List<byte[]> readRecords() {
        List<byte[]> records = new ArrayList<>();
        replay(false, records::add);
        return records;
    }

    /** Replays every complete group, and sets the segment's {@code endOffset} and {@code retainUntil}. */
    private void replay(boolean isLast, Consumer<byte[]> consumer) {
        long fileBytes = disk.getSize(segment.getFileName());
        if (fileBytes < segment.capacityBytes) {
            throw describeDamage("is truncated to %d of %d bytes".formatted(fileBytes, segment.capacityBytes));
        }
        ByteBuffer content =
                ByteBuffer.allocate((isLast ? segment.capacityBytes : segment.endOffset) - segment.startOffset);
        disk.read(segment.getFileName(), segment.startOffset, content.array(), 0, content.capacity());

        int validEnd = 0;
        while (validEnd < content.capacity() && classifySector(content, validEnd) == Sectors.State.VALID) {
            validEnd += SECTOR_BYTES;
        }
        int offset = 0;
        while (offset < validEnd && getGroupBytes(content, offset) <= validEnd - offset) {
            replayGroup(content, offset, consumer);
            offset += getGroupBytes(content, offset);
        }
        if (segment.startOffset + offset < segment.endOffset || !isTornTail(content, offset)) {
            throw describeDamage("has damaged data at or after offset " + (segment.startOffset + validEnd));
        }
        segment.endOffset = segment.startOffset + offset;
    }

    private Sectors.State classifySector(ByteBuffer content, int offset) {
        return sectors.classify(content, offset, segment.id, segment.startOffset);
    }

    /** A group is written only after its predecessor was synced, so only the newest group can be incomplete. */
    private boolean isTornTail(ByteBuffer content, int groupOffset) {
        for (int offset = groupOffset; offset < content.capacity(); offset += SECTOR_BYTES) {
            Sectors.State state = classifySector(content, offset);
            if (state == Sectors.State.DAMAGED
                    || (state == Sectors.State.VALID
                            && Sectors.getGroupOffset(content, offset) != segment.startOffset + groupOffset)) {
                return false;
            }
        }
        return true;
    }

    private int getGroupBytes(ByteBuffer content, int offset) {
        int groupBytes = content.getInt(offset + PAYLOAD_INDEX);
        if (groupBytes <= 0 || groupBytes % SECTOR_BYTES != 0) {
            throw describeDamage(
                    "has the invalid group size %d at offset %d".formatted(groupBytes, segment.startOffset + offset));
        }
        return groupBytes;
    }

    private void replayGroup(ByteBuffer content, int groupOffset, Consumer<byte[]> consumer) {
        int sectorCount = getGroupBytes(content, groupOffset) / SECTOR_BYTES;
        ByteBuffer payload = ByteBuffer.allocate(sectorCount * PAYLOAD_BYTES);
        for (int index = 0; index < sectorCount; index++) {
            payload.put(content.slice(groupOffset + index * SECTOR_BYTES + PAYLOAD_INDEX, PAYLOAD_BYTES));
        }
        int recordCount = payload.position(Integer.BYTES).getInt();
        segment.retainUntil = Math.max(segment.retainUntil, payload.getLong());
        for (int index = 0; index < recordCount; index++) {
            int length = payload.remaining() < Integer.BYTES ? -1 : payload.getInt();
            if (length < 0 || length > payload.remaining()) {
                throw describeDamage("has the invalid record length %d at offset %d"
                        .formatted(length, segment.startOffset + groupOffset));
            }
            byte[] record = new byte[length];
            payload.get(record);
            consumer.accept(record);
        }
    }

    private CorruptedStorageException describeDamage(String problem) {
        return new CorruptedStorageException(disk + ": " + segment.getFileName() + " " + problem);
    }
}
