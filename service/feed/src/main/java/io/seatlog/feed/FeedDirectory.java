package io.seatlog.feed;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.seatlog.command.ByteReader;
import io.seatlog.command.ByteWriter;
import io.seatlog.feed.SegmentIndex.PageTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The segments of an archive or a replica, with the evidence of how far they once reached. A replica ends a segment at its
 * first damage, since peers have the rest; a restore has no peers.
 */
public final class FeedDirectory {
    /** An archive's first and last rank, as one {@linkplain Frames frame}. It is written before the segments. */
    private static final String SPAN_FILE = "archive.span";

    /** An archive's latest rank whose complete time a replica has stated, and that time, as one frame. */
    private static final String COMPLETE_TIME_FILE = "archive.time";

    private final Path directory;
    private final CompleteTimes completeTimes = new CompleteTimes();
    private final SegmentMap segments = new SegmentMap();
    private final RangeSet<Long> indexedRanges = TreeRangeSet.create();
    private ImmutableRangeSet<Long> span = ImmutableRangeSet.of();
    private long readableEndMicros;

    /** Ends at the rank in {@link FeedStore#END_FILE}. */
    private ImmutableRangeSet<Long> reachedRanks = ImmutableRangeSet.of();

    /** A file with unreadable bytes at its end, unless a later file has the last readable change. */
    private @Nullable Path damagedFile;

    private FeedDirectory(Path directory) {
        this.directory = directory;
    }

    /** Changes no file, so it also reads the directory of a running replica. */
    public static FeedDirectory loadDirectory(Path directory, UUID clusterId, ChangeSchema schema) throws IOException {
        checkArgument(
                !Files.exists(directory.resolve(FeedStore.DIVERGED_FILE)),
                "%s has the file '%s', so its replica's results differ from the cluster's; use another directory",
                directory,
                FeedStore.DIVERGED_FILE);
        for (Path disputeMarker :
                List.of(DisputeMarker.getMarkerPath(directory), directory.resolve(DisputeMarker.INNER_FILE))) {
            checkArgument(
                    !Files.exists(disputeMarker),
                    "%s exists, so the results in %s are disputed; use another directory or, if its replica is correct, a copy without the file '%s'",
                    disputeMarker,
                    directory,
                    DisputeMarker.INNER_FILE);
        }
        var content = new FeedDirectory(directory);
        // A running replica writes it after the segment.
        boolean isEndIntact = content.loadEnd();
        try (var indexFiles = Files.newDirectoryStream(directory, "*.segment.index")) {
            for (Path file : indexFiles) {
                content.loadIndex(file);
            }
        }
        for (Path file : FeedStore.listSegmentFiles(directory)) {
            content.loadSegment(file, clusterId, schema);
        }
        if (!isEndIntact) {
            content.damagedFile = directory.resolve(FeedStore.END_FILE);
        }
        content.loadSpan();
        content.loadCompleteTime();
        return content;
    }

    /** Returns false if the file is damaged. */
    private boolean loadEnd() throws IOException {
        try {
            ByteReader content =
                    Frames.readFrame(ByteBuffer.wrap(Files.readAllBytes(directory.resolve(FeedStore.END_FILE))));
            reachedRanks = ImmutableRangeSet.of(Range.atMost(content.readVarint()));
        } catch (NoSuchFileException _) {
            // Neither backup-feed nor release 0.5.0 writes it.
        } catch (DamagedFeedException _) {
            return false;
        }
        return true;
    }

    private void loadIndex(Path file) throws IOException {
        try {
            PageTable table = new IndexFile(file).readPageTable();
            indexedRanges.add(Range.openClosed(table.ranks()[0], table.getThroughMicros()));
        } catch (DamagedFeedException | NoSuchFileException _) {
            // Its segment is scanned instead.
        }
    }

    private void loadSegment(Path file, UUID clusterId, ChangeSchema schema) throws IOException {
        // A running replica may append during the scan.
        long fileBytes = Files.size(file);
        Segment segment = Segment.loadSegment(file, clusterId, schema);
        long readableBytes = Segment.HEADER_BYTES;
        if (segment != null) {
            segments.addRange(segment.getRange(), segment);
            indexedRanges.add(segment.getRange());
            readableBytes = segment.getByteCount() - (segment.isSealed() ? Files.size(Segment.getIndexPath(file)) : 0);
            if (segment.getRange().upperEndpoint() > readableEndMicros) {
                readableEndMicros = segment.getRange().upperEndpoint();
                damagedFile = null;
            }
        }
        if (segment == null ? fileBytes != readableBytes : fileBytes > readableBytes) {
            damagedFile = file;
        }
    }

    private void loadSpan() throws IOException {
        Path file = directory.resolve(SPAN_FILE);
        try {
            ByteReader content = Frames.readFrame(ByteBuffer.wrap(Files.readAllBytes(file)));
            span = ImmutableRangeSet.of(Range.openClosed(content.readVarint(), content.readVarint()));
        } catch (NoSuchFileException _) {
            // Neither a replica nor release 0.5.0 writes it.
        } catch (DamagedFeedException _) {
            damagedFile = file;
        }
    }

    private void loadCompleteTime() throws IOException {
        try {
            ByteReader content =
                    Frames.readFrame(ByteBuffer.wrap(Files.readAllBytes(directory.resolve(COMPLETE_TIME_FILE))));
            completeTimes.addSample(content.readVarint(), content.readVarint());
        } catch (NoSuchFileException | DamagedFeedException _) {
            // The bound of a rank's lead applies.
        }
    }

    void saveCompleteTime(long rankMicros, long completeMicros) throws IOException {
        if (completeMicros > findCompleteMicros(rankMicros)) {
            saveNumbers(COMPLETE_TIME_FILE, rankMicros, completeMicros);
            completeTimes.addSample(rankMicros, completeMicros);
        }
    }

    private void saveNumbers(String fileName, long first, long second) throws IOException {
        var content = new ByteWriter(32);
        content.writeVarint(first);
        content.writeVarint(second);
        FeedFiles.replaceFile(directory.resolve(fileName), Frames.createFrame(content));
    }

    CompleteTimes getCompleteTimes() {
        return completeTimes;
    }

    /** See {@link CompleteTimes#findCompleteMicros}. */
    public long findCompleteMicros(long rankMicros) {
        return completeTimes.findCompleteMicros(rankMicros);
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    /** @throws IllegalArgumentException if their file is damaged */
    public CapacityHistory readCapacities() throws IOException {
        try {
            return CapacityHistory.readFile(directory);
        } catch (DamagedFeedException exception) {
            throw new IllegalArgumentException(
                    directory.resolve(CapacityHistory.FILE_NAME)
                            + " is damaged; run backup-feed again, or delete the file and repeat 'seatlog capacity' after the restore",
                    exception);
        }
    }

    /** Reading a page verifies it. */
    public SegmentMap getSegments() {
        return segments;
    }

    /**
     * Returns the last rank.
     *
     * @throws IllegalArgumentException if later changes are lost, or may be
     */
    public long requireEndMicros() {
        RangeSet<Long> laterRanks =
                span.union(indexedRanges).union(reachedRanks).subRangeSet(Range.greaterThan(readableEndMicros));
        String remedy = "; run backup-feed again, use another replica's directory, or pass --time to end earlier";
        if (!laterRanks.isEmpty()) {
            throw new IllegalArgumentException("%s lacks the changes after %s, although it should reach %s%s"
                    .formatted(
                            directory,
                            toInstant(readableEndMicros),
                            toInstant(laterRanks.span().upperEndpoint()),
                            remedy));
        }
        if (damagedFile != null && !span.contains(readableEndMicros)) {
            throw new IllegalArgumentException("%s is damaged or incomplete, so changes after %s may be lost%s"
                    .formatted(damagedFile, toInstant(readableEndMicros), remedy));
        }
        return readableEndMicros;
    }

    private Instant toInstant(long rankMicros) {
        return Instant.ofEpochMilli(CompleteTimes.toCompleteMillis(findCompleteMicros(rankMicros)));
    }

    /** Returns what the segments have, or by their indexes should have. */
    ImmutableRangeSet<Long> getIndexedRanges() {
        return ImmutableRangeSet.copyOf(indexedRanges);
    }

    /** Returns at most one range: the one that an archive should have. */
    RangeSet<Long> getSpan() {
        return span;
    }

    /** Durably records that an archive should have {@code ranges}, and all between them and its span. */
    void extendSpan(RangeSet<Long> ranges) throws IOException {
        if (span.enclosesAll(ranges)) {
            return;
        }
        Range<Long> range = span.union(ranges).span();
        saveNumbers(SPAN_FILE, range.lowerEndpoint(), range.upperEndpoint());
        span = ImmutableRangeSet.of(range);
    }
}
