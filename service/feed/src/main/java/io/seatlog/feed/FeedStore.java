package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import io.seatlog.command.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory of a feed: its segments, and their retention. Thread-safe. */
final class FeedStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedStore.class);
    private static final String FLOOR_FILE = "floor";
    static final String DIVERGED_FILE = "diverged";

    /** A rank that the segments have reached, as one frame. It lies in the last one, whose loss it shows. */
    static final String END_FILE = "end";

    private static final Comparator<Segment> DELETION_ORDER = Comparator.comparing(
                    (Segment segment) -> segment.getRange().upperEndpoint())
            .thenComparing(segment -> segment.file);

    private final FeedOptions options;
    private final DiskSpace diskSpace;
    private final UnconfirmedRanges unconfirmedRanges;
    private final SegmentMap segmentMap = new SegmentMap();
    private final Set<Segment> openSegments = ConcurrentHashMap.newKeySet();
    /** The segments that get no further block, each with its share of {@link #closedBytes}. */
    private final NavigableMap<Segment, Long> closedSegments = new TreeMap<>(DELETION_ORDER);

    private final Set<Segment> unsealedSegments = ConcurrentHashMap.newKeySet();
    private final Set<Path> unreadableFiles = ConcurrentHashMap.newKeySet();
    private final AtomicLong lastSegmentNumber = new AtomicLong();
    private final AtomicReference<HistoryBounds> bounds = new AtomicReference<>(HistoryBounds.NONE);
    /** Keeps a repair from writing the index of a segment that is being deleted. */
    private final Object deletionLock = new Object();

    private HistoryBounds savedBounds;
    private CapacityHistory savedCapacities;
    private long savedEndMicros;
    private volatile long dueEndMicros;
    /** The highest rank of any segment. */
    private long endMicros;
    /** The segment that has it, if this process has written that. */
    private @Nullable Path lastFile;

    private long closedBytes;
    private volatile boolean hasIgnoredBlocks;
    private boolean isRetired;
    private volatile boolean packsChanges;

    /** The caller must hold the lock of the data directory. Works on a full or read-only disk, and with unreadable segments. */
    FeedStore(FeedOptions options) throws IOException {
        this.options = options;
        Path directory = options.directory();
        if (!Files.isDirectory(directory)) {
            Files.createDirectory(directory);
            FeedFiles.syncParentDirectory(directory);
        }
        diskSpace = new DiskSpace(directory, options);
        moveDivergedFilesAside();
        unconfirmedRanges = new UnconfirmedRanges(directory);
        savedBounds = readBounds();
        bounds.set(savedBounds);
        savedCapacities = readCapacities();
        for (Path file : listSegmentFiles(directory)) {
            String name = file.getFileName().toString();
            lastSegmentNumber.set(Long.parseLong(name.substring(0, name.indexOf('.'))));
            try {
                loadSegment(file, segment -> segmentMap.addRange(segment.getRange(), segment));
            } catch (ForeignSegmentException exception) {
                throw exception;
            } catch (IOException exception) {
                LOGGER.error(
                        "Cannot read {}: {}. A later attempt or a peer will provide its changes.",
                        file,
                        exception.toString());
                unreadableFiles.add(file);
            }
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

    private void loadSegment(Path file, Consumer<Segment> publisher) throws IOException {
        Segment segment =
                Segment.loadSegment(file, options.clusterId(), options.schemas().get());
        if (segment == null) {
            LOGGER.warn("Ignoring {}, which has no valid block", file);
            if (Files.size(file) > Segment.HEADER_BYTES) {
                hasIgnoredBlocks = true;
            }
            return;
        }
        if (!segment.isSealed()) {
            segment.syncFile();
            trySealing(segment);
        }
        publisher.accept(segment);
        closeSegment(segment);
    }

    private static void trySealing(Segment segment) {
        try {
            segment.sealSegment();
        } catch (IOException exception) {
            LOGGER.debug("Cannot write the index of {}: {}", segment.file, exception.toString());
        }
    }

    private HistoryBounds readBounds() {
        Path file = options.directory().resolve(FLOOR_FILE);
        try {
            return HistoryBounds.decodeContent(Frames.readFrame(ByteBuffer.wrap(Files.readAllBytes(file))));
        } catch (NoSuchFileException _) {
            return HistoryBounds.NONE;
        } catch (IOException exception) {
            LOGGER.warn("Cannot read {}: {}. Retention and the peers establish it again.", file, exception.toString());
            return HistoryBounds.NONE;
        }
    }

    private CapacityHistory readCapacities() {
        try {
            return CapacityHistory.readFile(options.directory());
        } catch (IOException exception) {
            LOGGER.warn(
                    "Cannot read {}: {}. The replicas establish it again.",
                    options.directory().resolve(CapacityHistory.FILE_NAME),
                    exception.toString());
            return CapacityHistory.EMPTY;
        }
    }

    /** A directory on its own disk outlives the data directory of a diverged replica, but has that replica's results. */
    void markDiverged() throws IOException {
        Path marker = options.directory().resolve(DIVERGED_FILE);
        if (!Files.exists(marker)) {
            FeedFiles.replaceFile(marker, new byte[0]);
        }
    }

    /** The same applies after a dispute, if the log that could settle it is gone. */
    private void moveDivergedFilesAside() throws IOException {
        Path marker = options.directory().resolve(DIVERGED_FILE);
        Path disputeMarker = options.directory().resolve(DisputeMarker.INNER_FILE);
        if (!Files.exists(marker)
                && (!Files.exists(disputeMarker) || Files.exists(DisputeMarker.getMarkerPath(options.directory())))) {
            return;
        }
        Path target = Files.createTempDirectory(options.directory(), DIVERGED_FILE + "-");
        for (Path file : listSegmentFiles(options.directory())) {
            Files.deleteIfExists(Segment.getIndexPath(file));
            Files.move(file, target.resolve(file.getFileName()));
        }
        FeedFiles.syncParentDirectory(marker);
        Files.deleteIfExists(disputeMarker);
        Files.deleteIfExists(marker);
        LOGGER.warn("Moved the change feed of a diverged or disputed replica to {}", target);
    }

    FeedOptions getOptions() {
        return options;
    }

    /** Selects the format of new segments. Release 0.5.0 cannot read packed ones. */
    void setPacksChanges(boolean newPacksChanges) {
        packsChanges = newPacksChanges;
    }

    boolean packsChanges() {
        return packsChanges;
    }

    SegmentMap getSegmentMap() {
        return segmentMap;
    }

    UnconfirmedRanges getUnconfirmedRanges() {
        return unconfirmedRanges;
    }

    /** Returns those that a segment provides. */
    ImmutableRangeSet<Long> findUnconfirmedRanges() {
        return unconfirmedRanges.getRanges().intersection(segmentMap.getCoverage());
    }

    DiskSpace getDiskSpace() {
        return diskSpace;
    }

    HistoryBounds getBounds() {
        return Objects.requireNonNull(bounds.get());
    }

    /** The result applies at once, since the disk may be too full for {@link #saveBounds}. */
    HistoryBounds updateBounds(UnaryOperator<HistoryBounds> update) {
        return bounds.updateAndGet(update);
    }

    /** Only one thread may call it. */
    void saveBounds() throws IOException {
        HistoryBounds current = getBounds();
        if (!current.equals(savedBounds)) {
            FeedFiles.replaceFile(options.directory().resolve(FLOOR_FILE), current.encodeFrame());
            savedBounds = current;
        }
    }

    /** Adds {@code capacities} to the file, and returns its content. Only one thread may call it. */
    CapacityHistory saveCapacities(CapacityHistory capacities) throws IOException {
        CapacityHistory merged = savedCapacities.mergeHistory(capacities);
        if (!merged.equals(savedCapacities)) {
            FeedFiles.replaceFile(options.directory().resolve(CapacityHistory.FILE_NAME), merged.encodeFrame());
            savedCapacities = merged;
        }
        return merged;
    }

    /** Writes {@link #END_FILE} whenever another segment has passed the end of all others. Only one thread may call it. */
    void saveEnd() throws IOException {
        long rankMicros = dueEndMicros;
        if (rankMicros != savedEndMicros) {
            var content = new ByteWriter(16);
            content.writeVarint(rankMicros);
            FeedFiles.replaceFile(options.directory().resolve(END_FILE), Frames.createFrame(content));
            savedEndMicros = rankMicros;
        }
    }

    /** A replay starts its segment below the end of the previous one. */
    private synchronized void updateEnd(Segment segment) {
        long rankMicros = segment.getRange().upperEndpoint();
        if (rankMicros > endMicros) {
            dueEndMicros = segment.file.equals(lastFile) ? dueEndMicros : rankMicros;
            endMicros = rankMicros;
            lastFile = segment.file;
        }
    }

    synchronized long countBytes() {
        return closedBytes
                + openSegments.stream().mapToLong(Segment::getByteCount).sum();
    }

    /** The log may share the disk, and a replica stops when it cannot write that. */
    void checkFreeSpace() throws IOException {
        diskSpace.checkAbove(DiskSpace.Level.LOW);
    }

    /** Whether the directory has been emptied or unmounted, or another disk is mounted there. Only the thread of the retention may call it. */
    boolean isDirectoryReplaced() {
        List<Segment> samples = new ArrayList<>(openSegments);
        synchronized (this) {
            if (!closedSegments.isEmpty()) {
                samples.add(closedSegments.firstKey());
                samples.add(closedSegments.lastKey());
            }
        }
        return samples.stream().anyMatch(Segment::isFileMissing);
    }

    /** Allows no further segment, and returns the number of the last. A transfer may still write the index of that. */
    synchronized long retireStore() {
        isRetired = true;
        return lastSegmentNumber.get();
    }

    void skipSegmentNumbers(long throughNumber) {
        lastSegmentNumber.accumulateAndGet(throughNumber, Math::max);
    }

    private synchronized long allocateSegmentNumber() throws IOException {
        if (isRetired) {
            throw new IOException(options.directory() + " has been replaced");
        }
        return lastSegmentNumber.incrementAndGet();
    }

    Path allocateSegmentPath() throws IOException {
        Path file = options.directory().resolve(Segment.formatFileName(allocateSegmentNumber()));
        Files.deleteIfExists(Segment.getIndexPath(file));
        return file;
    }

    /** Publishes the durable blocks of {@code segment} after {@code afterMicros}. */
    void addRange(Segment segment, long afterMicros) {
        openSegments.add(segment);
        segmentMap.addRange(Range.openClosed(afterMicros, segment.getRange().upperEndpoint()), segment);
        updateEnd(segment);
    }

    /** Subjects {@code segment} to retention. A further call updates its size. */
    synchronized void closeSegment(Segment segment) {
        openSegments.remove(segment);
        endMicros = Math.max(endMicros, segment.getRange().upperEndpoint());
        closedBytes += segment.getByteCount() - closedSegments.getOrDefault(segment, 0L);
        closedSegments.put(segment, segment.getByteCount());
        if (segment.isSealed()) {
            unsealedSegments.remove(segment);
        } else {
            unsealedSegments.add(segment);
        }
    }

    private synchronized boolean isClosed(Segment segment) {
        return closedSegments.containsKey(segment);
    }

    /** Whether the directory has changes that cannot be read. */
    boolean hasDamage() {
        return hasIgnoredBlocks || hasUnreadableParts();
    }

    /** Whether the directory may have more than its coverage. */
    boolean hasReadErrors() {
        return !unreadableFiles.isEmpty() || segmentMap.hasReadErrors();
    }

    boolean needsRepair() {
        return hasUnreadableParts() || !unsealedSegments.isEmpty();
    }

    private boolean hasUnreadableParts() {
        return !unreadableFiles.isEmpty() || !segmentMap.listUnreadableRanges().isEmpty();
    }

    /** Repeats the reads and the index writes that have failed. */
    void repairSegments() {
        for (Path file : List.copyOf(unreadableFiles)) {
            try {
                loadSegment(file, segmentMap::addUncoveredRanges);
                unreadableFiles.remove(file);
            } catch (NoSuchFileException _) {
                unreadableFiles.remove(file);
            } catch (IOException exception) {
                LOGGER.debug("Cannot read {}: {}", file, exception.toString());
            }
        }
        segmentMap.listUnreadableRanges().forEach((range, segment) -> {
            try {
                segment.repairIndex(options.schemas().get());
                sealIfClosed(segment);
                segmentMap.retryPages(range, segment);
            } catch (IOException exception) {
                LOGGER.debug("Cannot read {}: {}", segment.file, exception.toString());
            }
        });
        unsealedSegments.forEach(this::sealIfClosed);
    }

    private void sealIfClosed(Segment segment) {
        synchronized (deletionLock) {
            if (isClosed(segment)) {
                trySealing(segment);
                closeSegment(segment);
            }
        }
    }

    /** Deletes the oldest closed segments while they exceed the retention or the size limit. */
    void applyRetention(long nowMicros) throws IOException {
        long minThroughMicros = nowMicros - TimeUnit.MICROSECONDS.convert(options.retention());
        while (true) {
            Segment oldest = findExpiredSegment(minThroughMicros);
            if (oldest == null) {
                return;
            }
            updateBounds(current -> current.raiseFloor(oldest.getRange().upperEndpoint()));
            segmentMap.removeSegment(oldest);
            unconfirmedRanges.removeRange(Range.atMost(oldest.getRange().upperEndpoint()));
            synchronized (deletionLock) {
                oldest.deleteFiles();
                forgetSegment(oldest);
            }
        }
    }

    private synchronized @Nullable Segment findExpiredSegment(long minThroughMicros) {
        return closedSegments.isEmpty()
                        || (closedSegments.firstKey().getRange().upperEndpoint() >= minThroughMicros
                                && countBytes() <= options.maxDiskBytes())
                ? null
                : closedSegments.firstKey();
    }

    private synchronized void forgetSegment(Segment segment) {
        closedBytes -= closedSegments.getOrDefault(segment, 0L);
        closedSegments.remove(segment);
        unsealedSegments.remove(segment);
    }
}
