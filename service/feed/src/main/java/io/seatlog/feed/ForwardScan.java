package io.seatlog.feed;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import org.jspecify.annotations.Nullable;

/** Reads a feed forwards, and skips the ranges on disk that have none of some terms. Not thread-safe. */
public final class ForwardScan {
    private static final long UNINDEXED_MICROS = 100_000;

    private final ChangeFeed feed;
    private final long[] terms;
    private long[] oldIndexTerms = {};
    private final boolean readsFailedCommands;
    private SegmentMap.@Nullable Candidates candidates;

    /**
     * @param terms empty to skip nothing
     * @param readsFailedCommands whether to skip nothing that is still in memory
     */
    public ForwardScan(ChangeFeed feed, long[] terms, boolean readsFailedCommands) {
        this.readsFailedCommands = readsFailedCommands;
        this.feed = feed;
        this.terms = terms.clone();
    }

    /** See {@link SegmentMap#findCandidates}. Call it before the first read. */
    public ForwardScan withOldIndexTerms(long[] newTerms) {
        oldIndexTerms = newTerms.clone();
        return this;
    }

    /** Like {@link ChangeFeed#readChanges}. The block can also have changes without any of the terms. */
    public ChangeFeed.Changes readChanges(long cursorMicros) throws MissingChangesException {
        // Following the head must not search an index for each block.
        long limitMicros = readsFailedCommands
                ? feed.getRecentFloorMicros()
                : Math.max(feed.getRecentFloorMicros(), feed.getHeadMicros() - UNINDEXED_MICROS);
        if (terms.length > 0 && cursorMicros < limitMicros) {
            long skippedMicros = Math.min(limitMicros, skipToCandidate(cursorMicros));
            if (skippedMicros > cursorMicros) {
                return new ChangeFeed.Changes(ChangeBlock.createEmpty(cursorMicros, skippedMicros), false);
            }
        }
        return feed.readChanges(cursorMicros);
    }

    private long skipToCandidate(long cursorMicros) throws MissingChangesException {
        if (candidates == null || !candidates.searchedRange().contains(cursorMicros + 1)) {
            candidates = feed.isOpen()
                    ? feed.getSegmentMap()
                            .findCandidates(cursorMicros + 1, SegmentMap.Direction.FORWARD, terms, oldIndexTerms)
                    : null;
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
