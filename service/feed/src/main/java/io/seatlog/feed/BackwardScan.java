package io.seatlog.feed;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Reads the blocks of a feed that may have a successful change with one of some terms, the latest first. Not thread-safe. */
public final class BackwardScan {
    private final ChangeFeed feed;
    private final long[] terms;
    private long[] oldIndexTerms = {};
    private final Deque<ChangeBlock> recentBlocks = new ArrayDeque<>();
    private SegmentMap.@Nullable Candidates candidates;
    private long throughMicros;

    /** @param throughMicros at most the head of {@code feed} */
    public BackwardScan(ChangeFeed feed, long[] terms, long throughMicros) {
        this.feed = feed;
        this.terms = terms.clone();
        this.throughMicros = throughMicros;
    }

    /** See {@link SegmentMap#findCandidates}. Call it before the first read. */
    public BackwardScan withOldIndexTerms(long[] newTerms) {
        oldIndexTerms = newTerms.clone();
        return this;
    }

    /** Returns null once the scan has reached the start of the cluster. */
    public @Nullable ChangeBlock readPreviousBlock() throws MissingChangesException {
        SegmentMap segments = feed.getSegmentMap();
        while (recentBlocks.isEmpty() && throughMicros > 0) {
            if (candidates == null || !candidates.searchedRange().contains(throughMicros)) {
                candidates =
                        segments.findCandidates(throughMicros, SegmentMap.Direction.BACKWARD, terms, oldIndexTerms);
            }
            if (candidates == null) {
                readUnwrittenBlocks(segments);
                continue;
            }
            RangeSet<Long> earlierRanges = candidates.ranges().subRangeSet(Range.atMost(throughMicros));
            if (earlierRanges.isEmpty()) {
                throughMicros = candidates.searchedRange().lowerEndpoint();
            } else {
                return readPage(segments, earlierRanges.span().upperEndpoint());
            }
        }
        return recentBlocks.pollLast();
    }

    private ChangeBlock readPage(SegmentMap segments, long rankMicros) throws MissingChangesException {
        ChangeBlock page = segments.readPage(rankMicros);
        if (page == null) {
            throw feed.explainMissingRank(rankMicros);
        }
        throughMicros = page.afterMicros();
        return page.selectRange(0, rankMicros);
    }

    private void readUnwrittenBlocks(SegmentMap segments) throws MissingChangesException {
        long floorMicros = feed.getRecentFloorMicros();
        RangeSet<Long> earlierRanges = segments.getCoverage().subRangeSet(Range.atMost(throughMicros));
        long afterMicros = Math.max(
                floorMicros, earlierRanges.isEmpty() ? 0 : earlierRanges.span().upperEndpoint());
        if (afterMicros >= throughMicros && !earlierRanges.contains(throughMicros)) {
            throw feed.explainMissingRank(throughMicros);
        }
        for (long cursorMicros = afterMicros; cursorMicros < throughMicros; ) {
            ChangeBlock block = feed.readChanges(cursorMicros).block().selectRange(cursorMicros, throughMicros);
            recentBlocks.add(block);
            cursorMicros = block.throughMicros();
        }
        throughMicros = afterMicros;
    }
}
