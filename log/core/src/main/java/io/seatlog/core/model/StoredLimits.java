package io.seatlog.core.model;

import static com.google.common.base.Preconditions.checkArgument;

/** The largest deduplication table and snapshot with which a replica starts. They can be from a run with a larger heap. */
public record StoredLimits(long maxTableBytes, long maxSnapshotBytes) {
    public static final StoredLimits UNLIMITED = new StoredLimits(Long.MAX_VALUE, Long.MAX_VALUE);

    /** @throws IllegalArgumentException if the heap is too small to start with a table of {@code tableBytes} */
    public void checkTable(long tableBytes) {
        checkBytes("deduplication table", tableBytes, maxTableBytes);
    }

    /** @throws IllegalArgumentException if the heap is too small to start from a snapshot of {@code snapshotBytes} */
    public void checkSnapshot(long snapshotBytes) {
        checkBytes("snapshot", snapshotBytes, maxSnapshotBytes);
    }

    private static void checkBytes(String subject, long byteCount, long maxBytes) {
        checkArgument(
                byteCount <= maxBytes,
                "the %s in the data directory needs at least %s MiB, but the maximum heap allows %s MiB: start with a larger -Xmx",
                subject,
                Math.ceilDiv(byteCount, 1 << 20),
                maxBytes >> 20);
    }
}
