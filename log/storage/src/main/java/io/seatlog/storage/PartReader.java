package io.seatlog.storage;

import static io.seatlog.storage.StorageFiles.SNAPSHOT_DATA;

import io.seatlog.storage.StoredPart.Extent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Reads the parts of a snapshot in the order of the file. Direct I/O has no read-ahead, and most parts are small. */
final class PartReader {
    private static final int MAX_SPAN_BYTES = 1 << 20;

    private record Target(Extent extent, byte[] part, int partOffset) {}

    private PartReader() {}

    /** Returns the content of each of {@code storedParts}, without verifying its checksum. */
    static List<byte[]> readParts(Disk disk, List<StoredPart> storedParts) {
        List<byte[]> parts = new ArrayList<>();
        List<Target> targets = new ArrayList<>();
        for (StoredPart storedPart : storedParts) {
            byte[] part = new byte[storedPart.getLength()];
            parts.add(part);
            int partOffset = 0;
            for (Extent extent : storedPart.extents()) {
                targets.add(new Target(extent, part, partOffset));
                partOffset += extent.length();
            }
        }
        targets.sort(Comparator.comparingLong(target -> target.extent.offset()));
        byte[] buffer = new byte[0];
        for (int start = 0, end; start < targets.size(); start = end) {
            long offset = targets.get(start).extent.offset();
            end = start + 1;
            while (end < targets.size() && targets.get(end).extent.getEnd() - offset <= MAX_SPAN_BYTES) {
                end++;
            }
            int spanBytes = (int) (targets.get(end - 1).extent.getEnd() - offset);
            buffer = buffer.length < spanBytes ? new byte[Math.max(spanBytes, 2 * buffer.length)] : buffer;
            disk.read(SNAPSHOT_DATA, offset, buffer, 0, spanBytes);
            for (Target target : targets.subList(start, end)) {
                int bufferOffset = (int) (target.extent.offset() - offset);
                System.arraycopy(buffer, bufferOffset, target.part, target.partOffset, target.extent.length());
            }
        }
        return parts;
    }
}
