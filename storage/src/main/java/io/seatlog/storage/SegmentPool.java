package io.seatlog.storage;

import java.util.BitSet;
import java.util.Collection;

/** Hands out segment files, and reuses released ones because overwriting needs no file system journal commit. */
final class SegmentPool {
    private static final int MIN_SPARE_COUNT = 2;

    private final Disk disk;
    private final BitSet existingFiles = new BitSet();
    private final BitSet spareFiles = new BitSet();

    SegmentPool(Disk disk) {
        this.disk = disk;
    }

    void adoptFiles(Collection<Segment> liveSegments, Collection<String> unusedNames) {
        liveSegments.forEach(segment -> existingFiles.set(segment.fileIndex));
        for (String name : unusedNames) {
            if (name.startsWith(StorageFiles.SEGMENT_PREFIX) && StorageFiles.isStorageFile(name)) {
                spareFiles.set(Integer.parseInt(name.substring(StorageFiles.SEGMENT_PREFIX.length())));
            }
        }
        existingFiles.or(spareFiles);
    }

    /** Returns an empty segment whose file and size are durable. */
    Segment acquireSegment(int tag, int capacityBytes) {
        boolean isNew = spareFiles.isEmpty();
        var segment = new Segment(isNew ? existingFiles.nextClearBit(0) : spareFiles.nextSetBit(0), tag, capacityBytes);
        String name = segment.getFileName();
        if (isNew) {
            disk.create(name);
        }
        if (disk.getSize(name) != capacityBytes) {
            disk.setSize(name, capacityBytes);
        }
        disk.sync(name);
        if (isNew) {
            disk.syncDirectory();
        }
        existingFiles.set(segment.fileIndex);
        spareFiles.clear(segment.fileIndex);
        return segment;
    }

    /** Makes the files spare. If many were not needed since the last call, deletes one, which bounds the stall. */
    void releaseSegments(Collection<Segment> segments) {
        if (spareFiles.cardinality() > Math.max(MIN_SPARE_COUNT, segments.size())) {
            int fileIndex = spareFiles.length() - 1;
            disk.delete(StorageFiles.SEGMENT_PREFIX + fileIndex);
            spareFiles.clear(fileIndex);
            existingFiles.clear(fileIndex);
        }
        segments.forEach(segment -> spareFiles.set(segment.fileIndex));
    }
}
