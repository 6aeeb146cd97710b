package io.seatlog.storage;

import java.util.BitSet;
import java.util.Collection;

/** Hands out segment files, and reuses released ones because overwriting needs no file system metadata change. */
final class SegmentPool {
    private static final int MIN_SPARE_COUNT = 2;
    private static final int SHRINK_STEP_BYTES = 1 << 20;

    private final Disk disk;
    private final BitSet existingFiles = new BitSet();
    private final BitSet spareFiles = new BitSet();
    private final BitSet surplusFiles = new BitSet();

    SegmentPool(Disk disk) {
        this.disk = disk;
    }

    void adoptFiles(Collection<Segment> liveSegments) {
        for (String name : StorageFiles.listStorageFiles(disk)) {
            if (name.startsWith(StorageFiles.SEGMENT_PREFIX)) {
                existingFiles.set(Integer.parseInt(name.substring(StorageFiles.SEGMENT_PREFIX.length())));
            }
        }
        spareFiles.or(existingFiles);
        liveSegments.forEach(segment -> spareFiles.clear(segment.fileIndex));
    }

    /** Returns an empty segment whose file and size are durable. */
    Segment acquireSegment(int capacityBytes) {
        boolean isNew = spareFiles.isEmpty();
        int fileIndex = isNew ? existingFiles.nextClearBit(0) : spareFiles.nextSetBit(0);
        var segment = new Segment(fileIndex, Segment.generateId(disk), capacityBytes, 0);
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

    /** Makes the files spare. If many spare files were not needed since the last call, one of them becomes surplus. */
    void releaseFiles(BitSet fileIndexes) {
        if (spareFiles.cardinality() > Math.max(MIN_SPARE_COUNT, fileIndexes.cardinality())) {
            int fileIndex = spareFiles.length() - 1;
            spareFiles.clear(fileIndex);
            surplusFiles.set(fileIndex);
        }
        spareFiles.or(fileIndexes);
    }

    /** Frees one step of a surplus file, if there is one. Deleting 64 MiB at once stalls the whole disk for about 10 ms. */
    void shrinkSurplusFile() {
        int fileIndex = surplusFiles.nextSetBit(0);
        if (fileIndex < 0) {
            return;
        }
        String name = StorageFiles.SEGMENT_PREFIX + fileIndex;
        long remainingBytes = disk.getSize(name) - SHRINK_STEP_BYTES;
        if (remainingBytes > 0) {
            disk.setSize(name, remainingBytes);
        } else {
            disk.delete(name);
            surplusFiles.clear(fileIndex);
            existingFiles.clear(fileIndex);
        }
    }
}
