package io.seatlog.feed;

import com.google.common.collect.Range;
import io.seatlog.command.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory of a feed: its segments, and their retention. Thread-safe. */
final class FeedStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedStore.class);
    private static final String FLOOR_FILE = "floor";
    static final String DIVERGED_FILE = "diverged";
    private static final long MAX_RESERVED_BYTES = 2L << 30;
    private static final int DISK_BYTES_PER_RESERVED_BYTE = 20;

    private final FeedOptions options;
    private final FileStore fileSystem;
    private final long reservedBytes;
    private final SegmentMap segmentMap = new SegmentMap();
    private final Set<Segment> segments = ConcurrentHashMap.newKeySet();
    private final AtomicLong lastSegmentNumber = new AtomicLong();
    private volatile long floorMicros;

    /** The caller must hold the lock of the data directory. */
    FeedStore(FeedOptions options) throws IOException {
        this.options = options;
        Path directory = options.directory();
        if (!Files.isDirectory(directory)) {
            Files.createDirectory(directory);
            FeedFiles.syncParentDirectory(directory);
        }
        fileSystem = Files.getFileStore(directory);
        reservedBytes = Math.min(MAX_RESERVED_BYTES, fileSystem.getTotalSpace() / DISK_BYTES_PER_RESERVED_BYTE);
        moveDivergedFilesAside();
        floorMicros = readFloor();
        for (Path file : listSegmentFiles(directory)) {
            String name = file.getFileName().toString();
            lastSegmentNumber.set(Long.parseLong(name.substring(0, name.indexOf('.'))));
            loadSegment(file);
        }
    }

    /** Returns them in the order of their creation. */
    static List<Path> listSegmentFiles(Path directory) throws IOException {
        try (var files = Files.list(directory)) {
            return files.filter(file -> Segment.FILE_NAME
                            .matcher(file.getFileName().toString())
                            .matches())
                    .sorted()
                    .toList();
        }
    }

    private void loadSegment(Path file) throws IOException {
        Segment segment =
                Segment.loadSegment(file, options.clusterId(), options.schemas().get());
        if (segment == null) {
            LOGGER.warn("Ignoring {}, which has no valid block", file);
            return;
        }
        segment.sealSegment();
        addRange(segment, segment.getRange().lowerEndpoint());
    }

    private long readFloor() throws IOException {
        try {
            return Frames.readFrame(ByteBuffer.wrap(
                            Files.readAllBytes(options.directory().resolve(FLOOR_FILE))))
                    .readVarint();
        } catch (NoSuchFileException | DamagedFeedException _) {
            // Retention and the peers establish it again.
            return 0;
        }
    }

    /** A directory on its own disk outlives the data directory of a diverged replica, but has that replica's results. */
    void markDiverged() throws IOException {
        Path marker = options.directory().resolve(DIVERGED_FILE);
        if (!Files.exists(marker)) {
            FeedFiles.replaceFile(marker, new byte[0]);
        }
    }

    private void moveDivergedFilesAside() throws IOException {
        Path marker = options.directory().resolve(DIVERGED_FILE);
        if (!Files.exists(marker)) {
            return;
        }
        Path target = Files.createTempDirectory(options.directory(), DIVERGED_FILE + "-");
        for (Path file : listSegmentFiles(options.directory())) {
            Files.deleteIfExists(Segment.getIndexPath(file));
            Files.move(file, target.resolve(file.getFileName()));
        }
        FeedFiles.syncParentDirectory(marker);
        Files.delete(marker);
        LOGGER.warn("Moved the change feed of a diverged replica to {}", target);
    }

    FeedOptions getOptions() {
        return options;
    }

    SegmentMap getSegmentMap() {
        return segmentMap;
    }

    /** Returns the rank through which changes were deleted on purpose, or never existed on any replica. */
    long getFloorMicros() {
        return floorMicros;
    }

    synchronized void raiseFloor(long newFloorMicros) throws IOException {
        if (newFloorMicros > floorMicros) {
            var content = new ByteWriter(16);
            content.writeVarint(newFloorMicros);
            FeedFiles.replaceFile(options.directory().resolve(FLOOR_FILE), Frames.createFrame(content));
            floorMicros = newFloorMicros;
        }
    }

    long countBytes() {
        return segments.stream().mapToLong(Segment::getByteCount).sum();
    }

    /** The log may share the disk, and a replica stops when it cannot write that. */
    void checkFreeSpace() throws IOException {
        long usableBytes = fileSystem.getUsableSpace();
        if (usableBytes < reservedBytes) {
            throw new IOException("its disk has less than " + (reservedBytes >> 20) + " MiB free");
        }
    }

    Path allocateSegmentPath() throws IOException {
        Path file = options.directory().resolve(Segment.formatFileName(lastSegmentNumber.incrementAndGet()));
        Files.deleteIfExists(Segment.getIndexPath(file));
        return file;
    }

    /** Publishes the durable blocks of {@code segment} after {@code afterMicros}. */
    void addRange(Segment segment, long afterMicros) {
        segments.add(segment);
        segmentMap.addRange(Range.openClosed(afterMicros, segment.getRange().upperEndpoint()), segment);
    }

    /** Deletes the oldest sealed segments while they exceed the retention or the size limit. */
    void applyRetention(long nowMicros) throws IOException {
        long minThroughMicros = nowMicros - TimeUnit.MICROSECONDS.convert(options.retention());
        while (true) {
            Segment oldest = segments.stream()
                    .filter(Segment::isSealed)
                    .min(Comparator.comparing(segment -> segment.getRange().upperEndpoint()))
                    .orElse(null);
            if (oldest == null
                    || (oldest.getRange().upperEndpoint() >= minThroughMicros
                            && countBytes() <= options.maxDiskBytes())) {
                return;
            }
            segmentMap.removeRange(oldest.getRange(), oldest);
            segments.remove(oldest);
            // Deleting comes first, since the disk may be too full for the floor's file.
            oldest.deleteFiles();
            raiseFloor(oldest.getRange().upperEndpoint());
        }
    }
}
