package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads changes from the segments that have them. Where segments overlap, the later one counts: a replay or a peer's copy
 * replaces what a fault has damaged. Thread-safe, and holds no lock during I/O.
 */
public final class SegmentMap {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentMap.class);

    /** For one hand-off to a thread of {@link ReadTimeout}, which costs more than the search of a segment. */
    private static final long MAX_SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A peer's copy of a page takes a round trip for its report, one for the transfer, and three syncs. */
    private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(2);

    public enum Direction {
        FORWARD,
        BACKWARD
    }

    /** @param ranges within {@code searchedRange}, they include every change that was searched for */
    public record Candidates(Range<Long> searchedRange, RangeSet<Long> ranges) {}

    private final RangeMap<Long, Segment> segmentsByRange = TreeRangeMap.create();
    private final RangeSet<Long> coverage = TreeRangeSet.create();
    /** The ranks that are not covered because a read has failed. The failure may be temporary. */
    private final RangeMap<Long, Segment> unreadableRanges = TreeRangeMap.create();
    /** The unreadable ranks whose bytes are wrong or deleted. */
    private final RangeSet<Long> damagedRanges = TreeRangeSet.create();

    private volatile @Nullable ReadTimeout timeout;
    private volatile LongPredicate requestRepair = _ -> false;
    private long repairDeadlineNanos = System.nanoTime();

    /** @param listener starts a copy of the unreadable rank, and returns false if no peer has it */
    void setRepairListener(LongPredicate listener) {
        requestRepair = listener;
    }

    /** A replica must answer in time, while a tool can wait for a slow disk. */
    void enableReadTimeout() {
        timeout = new ReadTimeout();
    }

    private <T> T runRead(ReadTimeout.Read<T> read) throws IOException {
        ReadTimeout current = timeout;
        return current == null ? read.call() : current.runRead(read);
    }

    synchronized void addRange(Range<Long> range, Segment segment) {
        segmentsByRange.putCoalescing(range, segment);
        coverage.add(range);
        unreadableRanges.remove(range);
        damagedRanges.remove(range);
        notifyAll();
    }

    /** Like {@link #addRange}, but other segments take precedence. */
    synchronized void addUncoveredRanges(Segment segment) {
        List.copyOf(coverage.complement().subRangeSet(segment.getRange()).asRanges())
                .forEach(range -> addRange(range, segment));
    }

    /** Leaves the ranks that other segments provide. */
    synchronized void removeSegment(Segment segment) {
        listParts(segmentsByRange, segment.getRange(), segment).forEach(this::uncoverRange);
        listParts(unreadableRanges, segment.getRange(), segment).forEach(unreadableRanges::remove);
    }

    /** Returns the ranks that were covered. */
    synchronized RangeSet<Long> removeRanksAfter(long rankMicros) {
        RangeSet<Long> ranges = ImmutableRangeSet.copyOf(coverage.subRangeSet(Range.greaterThan(rankMicros)));
        uncoverRange(Range.greaterThan(rankMicros));
        return ranges;
    }

    private void uncoverRange(Range<Long> range) {
        segmentsByRange.remove(range);
        coverage.remove(range);
    }

    private static List<Range<Long>> listParts(RangeMap<Long, Segment> segments, Range<Long> range, Segment segment) {
        return segments.subRangeMap(range).asMapOfRanges().entrySet().stream()
                .filter(entry -> entry.getValue() == segment)
                .map(Map.Entry::getKey)
                .toList();
    }

    synchronized Map<Range<Long>, Segment> listUnreadableRanges() {
        return Map.copyOf(unreadableRanges.asMapOfRanges());
    }

    /** Whether a rank is unreadable because of an error that may pass. */
    synchronized boolean hasReadErrors() {
        return !damagedRanges.enclosesAll(unreadableRanges.asMapOfRanges().keySet());
    }

    /** Covers the pages of {@code segment} in the unreadable {@code range} that can be read again. */
    void retryPages(Range<Long> range, Segment segment) throws IOException {
        for (long cursorMicros = range.lowerEndpoint(); cursorMicros < range.upperEndpoint(); ) {
            Range<Long> page = segment.findPageRange(cursorMicros + 1);
            try {
                segment.readPage(cursorMicros + 1);
                restoreRange(page, segment);
            } catch (IOException exception) {
                LOGGER.debug("Cannot read the ranks {} of {}: {}", page, segment.file, exception.toString());
            }
            cursorMicros = page.upperEndpoint();
        }
    }

    private synchronized void restoreRange(Range<Long> range, Segment segment) {
        listParts(unreadableRanges, range, segment).forEach(part -> addRange(part, segment));
    }

    public synchronized ImmutableRangeSet<Long> getCoverage() {
        return ImmutableRangeSet.copyOf(coverage);
    }

    private synchronized Map.@Nullable Entry<Range<Long>, Segment> findSegment(long rankMicros) {
        Map.Entry<Range<Long>, Segment> entry = segmentsByRange.getEntry(rankMicros);
        return entry == null ? null : Map.entry(entry.getKey(), entry.getValue());
    }

    /** Like {@link #findSegment}, but waits for the copy of a page that has just turned out to be unreadable. */
    private synchronized Map.@Nullable Entry<Range<Long>, Segment> waitForSegment(long rankMicros) {
        try {
            while (unreadableRanges.get(rankMicros) != null && repairDeadlineNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, repairDeadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return findSegment(rankMicros);
    }

    /** Returns changes that directly follow {@code cursorMicros}, or null if no segment has them. */
    public @Nullable ChangeBlock readBlock(long cursorMicros) {
        ChangeBlock page = readPage(cursorMicros + 1);
        return page == null ? null : page.selectRange(cursorMicros, Long.MAX_VALUE);
    }

    /** Returns the changes around {@code rankMicros}, or null if no segment has them. Damage turns into a gap. */
    public @Nullable ChangeBlock readPage(long rankMicros) {
        return readPage(rankMicros, true);
    }

    private @Nullable ChangeBlock readPage(long rankMicros, boolean canRetry) {
        Map.Entry<Range<Long>, Segment> entry = waitForSegment(rankMicros);
        if (entry == null) {
            return null;
        }
        try {
            return runRead(() -> entry.getValue().readPage(rankMicros))
                    .selectRange(entry.getKey().lowerEndpoint(), entry.getKey().upperEndpoint());
        } catch (InterruptedIOException _) {
            return null;
        } catch (IOException exception) {
            handleReadFailure(entry.getValue(), rankMicros, exception);
            if (!canRetry || !requestRepair.test(rankMicros)) {
                return null;
            }
        }
        synchronized (this) {
            repairDeadlineNanos = System.nanoTime() + REPAIR_TIMEOUT.toNanos();
        }
        return readPage(rankMicros, false);
    }

    long[] listPageEnds(long afterMicros, long throughMicros) {
        Map.Entry<Range<Long>, Segment> entry = findSegment(afterMicros + 1);
        try {
            return entry == null
                    ? new long[0]
                    : Arrays.stream(runRead(entry.getValue()::readPageBounds))
                            .filter(rank -> rank > afterMicros
                                    && rank <= throughMicros
                                    && entry.getKey().contains(rank))
                            .toArray();
        } catch (IOException _) {
            // readPage reports it.
            return new long[0];
        }
    }

    /**
     * Searches the segment that has {@code rankMicros} for {@code terms}, and adjacent ones while none has a candidate.
     * Returns null if no segment has the rank.
     *
     * @param oldIndexTerms unless empty, they replace {@code terms} in an index of release 0.5.0
     */
    public @Nullable Candidates findCandidates(
            long rankMicros, Direction direction, long[] terms, long[] oldIndexTerms) {
        return findCandidates(rankMicros, direction, terms, oldIndexTerms, MAX_SEARCH_NANOS);
    }

    @Nullable
    Candidates findCandidates(
            long rankMicros, Direction direction, long[] terms, long[] oldIndexTerms, long maxSearchNanos) {
        Map.Entry<Range<Long>, Segment> first = waitForSegment(rankMicros);
        if (first == null) {
            return null;
        }
        try {
            return runRead(() -> searchSegments(first, direction, terms, oldIndexTerms, maxSearchNanos));
        } catch (IOException _) {
            return new Candidates(first.getKey(), ImmutableRangeSet.of(first.getKey()));
        }
    }

    private Candidates searchSegments(
            Map.Entry<Range<Long>, Segment> first,
            Direction direction,
            long[] terms,
            long[] oldIndexTerms,
            long maxSearchNanos) {
        long startNanos = System.nanoTime();
        Range<Long> searchedRange = first.getKey();
        RangeSet<Long> ranges = searchSegment(first.getValue(), first.getKey(), terms, oldIndexTerms);
        while (ranges.isEmpty() && System.nanoTime() - startNanos < maxSearchNanos) {
            Map.Entry<Range<Long>, Segment> next = findSegment(
                    direction == Direction.FORWARD ? searchedRange.upperEndpoint() + 1 : searchedRange.lowerEndpoint());
            if (next == null) {
                break;
            }
            searchedRange = searchedRange.span(next.getKey());
            ranges = searchSegment(next.getValue(), next.getKey(), terms, oldIndexTerms);
        }
        return new Candidates(searchedRange, ranges);
    }

    private static RangeSet<Long> searchSegment(
            Segment segment, Range<Long> range, long[] terms, long[] oldIndexTerms) {
        try {
            boolean isOldIndex = oldIndexTerms.length > 0 && segment.hasOldIndex();
            return segment.findCandidateRanges(isOldIndex ? oldIndexTerms : terms)
                    .subRangeSet(range);
        } catch (IOException exception) {
            if (segment.recordIndexFailure()) {
                LOGGER.warn("Reading {} without its index: {}", segment.file, exception.toString());
            }
            return ImmutableRangeSet.of(range);
        }
    }

    private void handleReadFailure(Segment segment, long rankMicros, IOException cause) {
        Range<Long> damagedRange;
        try {
            damagedRange = runRead(() -> segment.findPageRange(rankMicros));
        } catch (IOException _) {
            damagedRange = segment.getRange();
        }
        // Retention may have deleted it during the read.
        if (markUnreadable(damagedRange, segment, cause)) {
            LOGGER.error(
                    "Cannot read the ranks {} of {}: {}. A later attempt or a peer will provide them.",
                    damagedRange,
                    segment.file,
                    cause.toString());
        }
    }

    /** Returns whether {@code segment} has provided any rank of {@code range}. */
    private synchronized boolean markUnreadable(Range<Long> range, Segment segment, IOException cause) {
        List<Range<Long>> parts = listParts(segmentsByRange, range, segment);
        for (Range<Long> part : parts) {
            uncoverRange(part);
            unreadableRanges.putCoalescing(part, segment);
        }
        if (cause instanceof DamagedFeedException || cause instanceof NoSuchFileException) {
            damagedRanges.addAll(parts);
        }
        return !parts.isEmpty();
    }
}
