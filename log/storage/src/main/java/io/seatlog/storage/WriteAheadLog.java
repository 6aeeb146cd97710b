package io.seatlog.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.FluentIterable;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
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
    public static final long FORMAT_1_SEGMENT_ID = 0;

    private static final int MAX_SEGMENT_BYTES = 1 << 30;
    private static final int MAX_BUFFERED_BYTES = 32 << 20;

    private final Disk disk;
    private final Manifest manifest;
    private final SegmentPool pool;
    private final GroupBuffer group;
    private final FailureLatch failureLatch = new FailureLatch("the write-ahead log");
    private final Deque<Segment> segments = new ArrayDeque<>();
    private volatile boolean isReadingCancelled;
    private int segmentBytes;
    private boolean closed = true;

    private WriteAheadLog(Disk disk, long owner) {
        this.disk = disk;
        this.manifest = new Manifest(disk, StorageFiles.WAL_PREFIX, owner);
        this.pool = new SegmentPool(disk);
        this.group = new GroupBuffer(disk.getBlockBytes());
    }

    /** Opens or creates the log of any owner: {@link #read(Disk, Consumer)}, then {@link #startWriting}. */
    public static WriteAheadLog open(Disk disk, int segmentBytes, Consumer<byte[]> replay) {
        WriteAheadLog log = read(disk, replay);
        log.startWriting(segmentBytes);
        return log;
    }

    /** Like {@link #read(Disk, long, Consumer)}, for the log of any owner. */
    public static WriteAheadLog read(Disk disk, Consumer<byte[]> replay) {
        return read(disk, Manifest.ANY_OWNER, replay);
    }

    /**
     * Passes every retained record to {@code replay}, oldest first, and changes no file. If it throws, discard the records
     * replayed so far. The log is closed until {@link #startWriting}.
     *
     * @param owner identifies the user of the directory, and is stored in it
     * @throws CorruptedStorageException if synced data is damaged or missing, or the files are from two directories
     * @throws UnsupportedFormatException if a newer release wrote the log
     * @throws IllegalStateException if a file has another owner
     */
    public static WriteAheadLog read(Disk disk, long owner, Consumer<byte[]> replay) {
        var log = new WriteAheadLog(disk, owner);
        log.replaySegments(replay);
        return log;
    }

    /** Makes the replayed records durable, and starts a segment. The manifest is in the current format afterwards. */
    public void startWriting(int newSegmentBytes) {
        checkArgument(
                newSegmentBytes >= 1 && newSegmentBytes <= MAX_SEGMENT_BYTES,
                "segmentBytes must be from 1 to %s, but is %s",
                MAX_SEGMENT_BYTES,
                newSegmentBytes);
        checkState(segmentBytes == 0, "startWriting was already called");
        segmentBytes = Blocks.roundUp(newSegmentBytes, disk.getBlockBytes());
        // After a process kill the last group may be readable but unsynced, and after a copy every file.
        segments.stream().map(Segment::getFileName).distinct().forEach(disk::sync);
        manifest.repairCopies();
        pool.adoptFiles(segments);
        // Writing under the previous ID could mix new sectors with those of a torn group or of another history.
        Segment last = segments.peekLast();
        if (last == null || last.getFreeBytes() == 0) {
            startSegment(segmentBytes);
        } else {
            if (last.endOffset == last.startOffset) {
                segments.removeLast();
            }
            segments.add(new Segment(last.fileIndex, Segment.generateId(disk), last.capacityBytes, last.endOffset));
            writeManifest();
        }
        closed = false;
    }

    /**
     * Returns the records so far, which are read from the disk at each iteration. Another thread may iterate while this one writes,
     * until the next truncation. After {@link #cancelReading}, an iteration throws CancellationException.
     */
    public Iterable<byte[]> viewRecords() {
        return FluentIterable.from(segments.stream().map(Segment::copy).toList())
                .transformAndConcat(segment -> new SegmentReader(disk, segment).readRecords())
                .transform(record -> {
                    if (isReadingCancelled) {
                        throw new CancellationException("the log is being closed");
                    }
                    return record;
                });
    }

    /** Thread-safe. */
    public void cancelReading() {
        isReadingCancelled = true;
    }

    /** Returns the ID of the segment that is being written. Only logs that continue this history ever contain it. */
    public long getSegmentId() {
        return segments.getLast().id;
    }

    /** Whether a retained segment has {@code segmentId}. {@link #FORMAT_1_SEGMENT_ID} matches every segment of format 1. */
    public boolean hasSegment(long segmentId) {
        return segments.stream()
                .anyMatch(segment -> segmentId == (segment.isFormat1() ? FORMAT_1_SEGMENT_ID : segment.id));
    }

    /**
     * Copies {@code record} into the buffer. It is kept at least until {@link #truncateThrough} is called with a position of
     * {@code retainUntil} or more. If 32 MiB are buffered already, they are synced first.
     */
    public void append(byte[] record, long retainUntil) {
        append(record, record.length, retainUntil);
    }

    /** Like {@link #append(byte[], long)}, for the first {@code length} bytes of {@code record}. */
    public void append(byte[] record, int length, long retainUntil) {
        checkUsable();
        checkArgument(length <= MAX_RECORD_BYTES, "record has %s bytes, but the limit is %s", length, MAX_RECORD_BYTES);
        if (group.getSizeOnDisk() >= MAX_BUFFERED_BYTES) {
            sync();
        }
        group.add(record, length, retainUntil);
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

    private void replaySegments(Consumer<byte[]> replay) {
        ByteBuffer entries = manifest.readContent();
        Set<String> names = new HashSet<>(disk.listFiles());
        while (entries.hasRemaining()) {
            Segment segment = Segment.decode(entries, manifest.getVersion());
            if (!names.contains(segment.getFileName())) {
                throw new CorruptedStorageException(disk + ": " + segment.getFileName() + " is missing");
            }
            segments.add(segment);
        }
        SegmentReader.replaySegments(disk, List.copyOf(segments), replay);
    }

    private void writeGroup() {
        int size = group.getSizeOnDisk();
        if (size > segments.getLast().getFreeBytes()) {
            startSegment(Math.max(segmentBytes, size));
        }
        Segment segment = segments.getLast();
        String fileName = segment.getFileName();
        disk.write(fileName, segment.endOffset, group.seal(segment.id, segment.endOffset), size);
        disk.sync(fileName);
        segment.endOffset += size;
        segment.retainUntil = Math.max(segment.retainUntil, group.getRetainUntil());
        group.clear();
        pool.shrinkSurplusFile();
    }

    private void startSegment(int capacityBytes) {
        segments.add(pool.acquireSegment(capacityBytes));
        writeManifest();
    }

    private boolean canReleaseFirstSegment(long position) {
        return segments.size() > 1 && segments.getFirst().retainUntil <= position;
    }

    private void releaseSegments(long position) {
        var fileIndexes = new BitSet();
        while (canReleaseFirstSegment(position)) {
            fileIndexes.set(segments.removeFirst().fileIndex);
        }
        // The segments of one file are consecutive.
        fileIndexes.clear(segments.getFirst().fileIndex);
        writeManifest();
        pool.releaseFiles(fileIndexes);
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
