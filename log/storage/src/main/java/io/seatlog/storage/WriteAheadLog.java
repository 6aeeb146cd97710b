package io.seatlog.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A durable sequence of opaque records, used by one thread. The records of one {@link #sync} survive a crash together or not
 * at all. After any I/O error every method except {@link #close} throws {@link StorageException}.
 *
 * <p>A manifest lists the live segments. Released segment files are overwritten instead of deleted, so that in steady state
 * no operation changes file system metadata (journal/wal-sync-latency.md).
 */
public final class WriteAheadLog implements AutoCloseable {
    public static final int MAX_RECORD_BYTES = 16 << 20;

    private static final int MAX_SEGMENT_BYTES = 1 << 30;
    private static final int MAX_BUFFERED_BYTES = 32 << 20;

    private final Disk disk;
    private final int segmentBytes;
    private final Manifest manifest;
    private final SegmentPool pool;
    private final GroupBuffer group;
    private final FailureLatch failureLatch = new FailureLatch("the write-ahead log");
    private final Deque<Segment> segments = new ArrayDeque<>();
    private boolean closed;

    private WriteAheadLog(Disk disk, int segmentBytes) {
        this.disk = disk;
        this.segmentBytes = Blocks.roundUp(segmentBytes, disk.getBlockBytes());
        this.manifest = new Manifest(disk, StorageFiles.WAL_PREFIX);
        this.pool = new SegmentPool(disk);
        this.group = new GroupBuffer(disk.getBlockBytes());
    }

    /**
     * Opens or creates the log and passes every retained record to {@code replay}, oldest first. All replayed records are
     * durable when this method returns. If it throws, discard the records replayed so far.
     *
     * @throws CorruptedStorageException if synced data is damaged or missing
     * @throws UnsupportedFormatException if a newer release wrote the log
     */
    public static WriteAheadLog open(Disk disk, int segmentBytes, Consumer<byte[]> replay) {
        checkArgument(
                segmentBytes >= 1 && segmentBytes <= MAX_SEGMENT_BYTES,
                "segmentBytes must be from 1 to %s, but is %s",
                MAX_SEGMENT_BYTES,
                segmentBytes);
        var log = new WriteAheadLog(disk, segmentBytes);
        log.recover(replay);
        return log;
    }

    /**
     * Copies {@code record} into the buffer. It is kept at least until {@link #truncateThrough} is called with a position of
     * {@code retainUntil} or more. If 32 MiB are buffered already, they are synced first.
     */
    public void append(byte[] record, long retainUntil) {
        checkUsable();
        checkArgument(
                record.length <= MAX_RECORD_BYTES,
                "record has %s bytes, but the limit is %s",
                record.length,
                MAX_RECORD_BYTES);
        if (group.getSizeOnDisk() >= MAX_BUFFERED_BYTES) {
            sync();
        }
        group.add(record, retainUntil);
    }

    /** Writes all buffered records and makes them durable. Without buffered records it does no I/O. */
    public void sync() {
        checkUsable();
        if (!group.isEmpty()) {
            failureLatch.runGuarded(this::writeGroup);
        }
    }

    /** Removes the longest prefix of closed segments in which every record has {@code retainUntil <= position}. */
    public void truncateThrough(long position) {
        checkUsable();
        if (canReleaseFirstSegment(position)) {
            failureLatch.runGuarded(() -> releaseSegments(position));
        }
    }

    /** Syncs buffered records, unless the log has failed. It does not close the disk. */
    @Override
    public void close() {
        if (closed || failureLatch.hasFailed()) {
            return;
        }
        sync();
        closed = true;
        // With the exact end on record, even the loss of the whole last group is detected.
        failureLatch.runGuarded(this::writeManifest);
    }

    private void recover(Consumer<byte[]> replay) {
        ByteBuffer entries = manifest.open();
        Set<String> unusedNames = new HashSet<>(disk.listFiles());
        while (entries.hasRemaining()) {
            Segment segment = Segment.decode(entries);
            if (!unusedNames.remove(segment.getFileName())) {
                throw new CorruptedStorageException(disk + ": " + segment.getFileName() + " is missing");
            }
            new SegmentReader(disk, segment).replay(!entries.hasRemaining(), replay);
            segments.add(segment);
        }
        pool.adoptFiles(segments, unusedNames);
        if (!segments.isEmpty()) {
            // After a process kill the last group may be readable but unsynced.
            disk.sync(segments.getLast().getFileName());
        }
        // Writing over a torn group could mix its sectors with new ones of the same tag.
        startSegment(segmentBytes);
    }

    private void writeGroup() {
        int size = group.getSizeOnDisk();
        if (size > segments.getLast().capacityBytes - segments.getLast().usedBytes) {
            startSegment(Math.max(segmentBytes, size));
        }
        Segment segment = segments.getLast();
        String fileName = segment.getFileName();
        disk.write(fileName, segment.usedBytes, group.seal(segment.tag, segment.usedBytes), size);
        disk.sync(fileName);
        segment.usedBytes += size;
        segment.retainUntil = Math.max(segment.retainUntil, group.getRetainUntil());
        group.clear();
        pool.shrinkSurplusFile();
    }

    private void startSegment(int capacityBytes) {
        int tag = segments.isEmpty() ? 1 : segments.getLast().tag + 1;
        segments.add(pool.acquireSegment(tag, capacityBytes));
        writeManifest();
    }

    private boolean canReleaseFirstSegment(long position) {
        return segments.size() > 1 && segments.getFirst().retainUntil <= position;
    }

    private void releaseSegments(long position) {
        var released = new ArrayDeque<Segment>();
        while (canReleaseFirstSegment(position)) {
            released.add(segments.removeFirst());
        }
        writeManifest();
        pool.releaseSegments(released);
    }

    private void writeManifest() {
        ByteBuffer entries = ByteBuffer.allocate(segments.size() * Segment.ENCODED_BYTES);
        segments.forEach(segment -> segment.encode(entries));
        manifest.write(entries.array());
    }

    private void checkUsable() {
        failureLatch.checkNotFailed();
        checkState(!closed, "the write-ahead log is closed");
    }
}
