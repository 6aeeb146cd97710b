package io.seatlog.feed;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import org.jspecify.annotations.Nullable;

/** Reads a feed forwards, and skips the ranges on disk that have none of some terms. Not thread-safe. */
public final class ForwardScan {
    private final ChangeFeed feed;
    private final long[] terms;
    private SegmentMap.@Nullable Candidates candidates;

    /** @param terms empty to skip nothing */
    public ForwardScan(ChangeFeed feed, long[] terms) {
        this.feed = feed;
        this.terms = terms.clone();
    }

    /** Like {@link ChangeFeed#readChanges}. The block can also have changes without any of the terms. */
    public ChangeFeed.Changes readChanges(long cursorMicros) throws MissingChangesException {
        long floorMicros = feed.getRecentFloorMicros();
        if (terms.length > 0 && cursorMicros < floorMicros) {
            long skippedMicros = Math.min(floorMicros, skipToCandidate(cursorMicros));
            if (skippedMicros > cursorMicros) {
                return new ChangeFeed.Changes(ChangeBlock.createEmpty(cursorMicros, skippedMicros), false);
            }
        }
        return feed.readChanges(cursorMicros);
    }

    private long skipToCandidate(long cursorMicros) throws MissingChangesException {
        if (candidates == null || !candidates.searchedRange().contains(cursorMicros + 1)) {
            candidates = feed.getSegmentMap().findCandidates(cursorMicros + 1, terms);
        }
        if (candidates == null) {
            return cursorMicros;
        }
        RangeSet<Long> laterRanges = candidates.ranges().subRangeSet(Range.greaterThan(cursorMicros));
        return laterRanges.isEmpty()
                ? candidates.searchedRange().upperEndpoint()
                : laterRanges.span().lowerEndpoint();
    }
}
