package io.seatlog.storage;

import static io.seatlog.storage.StorageFiles.SNAPSHOT_DATA;

import io.seatlog.storage.StoredPart.Extent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads parts in the order of the file. Direct I/O has no read-ahead, and many parts are small. */
final class PartReader {
    private static final int MAX_SPAN_BYTES = 1 << 20;
    private static final int MAX_GAP_BYTES = 64 << 10;

    /** One read at a time uses a fraction of a device's bandwidth. Only a restore or a verification reads this much. */
    private static final int MIN_PARALLEL_BYTES = 12 << 20;

    /** A new array per span would double the garbage of a restore. */
    private static final ThreadLocal<byte[]> SPAN_BUFFER = ThreadLocal.withInitial(() -> new byte[MAX_SPAN_BYTES]);

    private record Target(Extent extent, byte[] part, int partOffset) {}

    private PartReader() {}

    /** Returns the content of each of {@code storedParts}, or null for one that is unreadable or has a wrong checksum. */
    static List<byte @Nullable []> readParts(Disk disk, List<StoredPart> storedParts) {
        List<byte[]> parts = new ArrayList<>();
        List<Target> targets = new ArrayList<>();
        long byteCount = 0;
        for (StoredPart storedPart : storedParts) {
            byte[] part = new byte[storedPart.getLength()];
            parts.add(part);
            int partOffset = 0;
            for (Extent extent : storedPart.extents()) {
                targets.add(new Target(extent, part, partOffset));
                partOffset += extent.length();
            }
            byteCount += part.length;
        }
        if (!targets.isEmpty()) {
            long fileBytes = disk.getSize(SNAPSHOT_DATA);
            targets.removeIf(target -> target.extent.getEnd() > fileBytes);
        }
        List<List<Target>> spans = groupIntoSpans(targets);
        Stream<List<Target>> spanStream = byteCount >= MIN_PARALLEL_BYTES ? spans.parallelStream() : spans.stream();
        spanStream.forEach(span -> readSpan(disk, span));
        List<byte @Nullable []> verifiedParts = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            boolean isIntact = StoredPart.computeChecksum(parts.get(index))
                    == storedParts.get(index).checksum();
            verifiedParts.add(isIntact ? parts.get(index) : null);
        }
        return verifiedParts;
    }

    private static List<List<Target>> groupIntoSpans(List<Target> targets) {
        targets.sort(Comparator.comparingLong(target -> target.extent.offset()));
        List<List<Target>> spans = new ArrayList<>();
        for (int start = 0, end; start < targets.size(); start = end) {
            long offset = targets.get(start).extent.offset();
            end = start + 1;
            while (end < targets.size()
                    && targets.get(end).extent.getEnd() - offset <= MAX_SPAN_BYTES
                    && targets.get(end).extent.offset()
                                    - targets.get(end - 1).extent.getEnd()
                            <= MAX_GAP_BYTES) {
                end++;
            }
            spans.add(targets.subList(start, end));
        }
        return spans;
    }

    private static void readSpan(Disk disk, List<Target> span) {
        Target first = span.getFirst();
        long offset = first.extent.offset();
        try {
            if (span.size() == 1) {
                disk.read(SNAPSHOT_DATA, offset, first.part, first.partOffset, first.extent.length());
                return;
            }
            byte[] buffer = SPAN_BUFFER.get();
            disk.read(SNAPSHOT_DATA, offset, buffer, 0, (int)
                    (span.getLast().extent.getEnd() - offset));
            for (Target target : span) {
                int bufferOffset = (int) (target.extent.offset() - offset);
                System.arraycopy(buffer, bufferOffset, target.part, target.partOffset, target.extent.length());
            }
        } catch (CorruptedStorageException _) {
            // The parts keep zeros in this range, which their checksums reveal.
        }
    }
}
