package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads changes from the segments that have them. Where segments overlap, the later one counts: a replay or a peer's copy
 * replaces what a fault has damaged. Thread-safe, and holds no lock during I/O.
 */
public final class SegmentMap {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentMap.class);

    /** @param ranges within {@code searchedRange}, they include every change that was searched for */
    public record Candidates(Range<Long> searchedRange, RangeSet<Long> ranges) {}

    private final RangeMap<Long, Segment> segmentsByRange = TreeRangeMap.create();
    private final RangeSet<Long> coverage = TreeRangeSet.create();

    synchronized void addRange(Range<Long> range, Segment segment) {
        segmentsByRange.putCoalescing(range, segment);
        coverage.add(range);
    }

    /** Leaves the parts of {@code range} that other segments provide. */
    synchronized void removeRange(Range<Long> range, Segment segment) {
        Map.copyOf(segmentsByRange.subRangeMap(range).asMapOfRanges()).forEach((part, owner) -> {
            if (owner == segment) {
                segmentsByRange.remove(part);
                coverage.remove(part);
            }
        });
    }

    public synchronized ImmutableRangeSet<Long> getCoverage() {
        return ImmutableRangeSet.copyOf(coverage);
    }

    private synchronized Map.@Nullable Entry<Range<Long>, Segment> findSegment(long rankMicros) {
        Map.Entry<Range<Long>, Segment> entry = segmentsByRange.getEntry(rankMicros);
        return entry == null ? null : Map.entry(entry.getKey(), entry.getValue());
    }

    /** Returns changes that directly follow {@code cursorMicros}, or null if no segment has them. */
    public @Nullable ChangeBlock readBlock(long cursorMicros) {
        ChangeBlock page = readPage(cursorMicros + 1);
        return page == null ? null : page.selectRange(cursorMicros, Long.MAX_VALUE);
    }

    /** Returns the changes around {@code rankMicros}, or null if no segment has them. Damage turns into a gap. */
    public @Nullable ChangeBlock readPage(long rankMicros) {
        Map.Entry<Range<Long>, Segment> entry = findSegment(rankMicros);
        if (entry == null) {
            return null;
        }
        try {
            return entry.getValue()
                    .readPage(rankMicros)
                    .selectRange(entry.getKey().lowerEndpoint(), entry.getKey().upperEndpoint());
        } catch (IOException exception) {
            handleReadFailure(entry.getValue(), rankMicros, exception);
            return null;
        }
    }

    long[] listPageEnds(long afterMicros, long throughMicros) {
        Map.Entry<Range<Long>, Segment> entry = findSegment(afterMicros + 1);
        try {
            return entry == null
                    ? new long[0]
                    : Arrays.stream(entry.getValue().readPageBounds())
                            .filter(rank -> rank > afterMicros
                                    && rank <= throughMicros
                                    && entry.getKey().contains(rank))
                            .toArray();
        } catch (IOException _) {
            // readPage reports it.
            return new long[0];
        }
    }

    /** Searches the segment that has {@code rankMicros} for {@code terms}. Returns null if there is none. */
    public @Nullable Candidates findCandidates(long rankMicros, long[] terms) {
        Map.Entry<Range<Long>, Segment> entry = findSegment(rankMicros);
        if (entry == null) {
            return null;
        }
        Range<Long> range = entry.getKey();
        try {
            return new Candidates(
                    range, entry.getValue().findCandidateRanges(terms).subRangeSet(range));
        } catch (IOException exception) {
            if (entry.getValue().recordIndexFailure()) {
                LOGGER.warn("Reading {} without its index: {}", entry.getValue().file, exception.toString());
            }
            return new Candidates(range, ImmutableRangeSet.of(range));
        }
    }

    private void handleReadFailure(Segment segment, long rankMicros, IOException cause) {
        Range<Long> damagedRange;
        try {
            damagedRange = segment.findPageRange(rankMicros);
        } catch (DamagedFeedException | NoSuchFileException _) {
            damagedRange = segment.getRange();
        } catch (IOException _) {
            // The process may lack file descriptors, which says nothing about the segment.
            LOGGER.warn("Cannot read {}: {}", segment.file, cause.toString());
            return;
        }
        Path file = segment.file;
        // Retention may have deleted it during the read.
        if (Files.exists(file) || findSegment(rankMicros) != null) {
            LOGGER.error(
                    "Cannot read the ranks {} of {}: {}. They must be copied from a replica again.",
                    damagedRange,
                    file,
                    cause.toString());
        }
        removeRange(damagedRange, segment);
    }
}
