package io.seatlog.feed;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.util.concurrent.Futures;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Reads a feed forwards, and skips the ranges on disk that have none of some terms. Not thread-safe. */
public final class ForwardScan {
    private static final long UNINDEXED_MICROS = 100_000;
    private static final ExecutorService PREFETCH_THREADS =
            Executors.newFixedThreadPool(4, Thread.ofPlatform().daemon().name("feed-prefetch-", 0).factory());

    private final ChangeFeed feed;
    private final long[] terms;
    private final boolean readsFailedCommands;
    private SegmentMap.@Nullable Candidates candidates;
    private @Nullable Future<@Nullable ChangeBlock> nextBlock;
    private long blockCount;
    private final boolean hasPrefetch = !new java.io.File(System.getProperty("noprefetch", "/nonexistent")).exists();

    /**
     * @param terms empty to skip nothing
     * @param readsFailedCommands whether to skip nothing that is still in memory
     */
    public ForwardScan(ChangeFeed feed, long[] terms, boolean readsFailedCommands) {
        this.readsFailedCommands = readsFailedCommands;
        this.feed = feed;
        this.terms = terms.clone();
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
        return terms.length == 0 && hasPrefetch ? readAhead(cursorMicros) : feed.readChanges(cursorMicros);
    }

    /** Reads and decompresses the next block while the caller works on this one. */
    private ChangeFeed.Changes readAhead(long cursorMicros) throws MissingChangesException {
        Future<@Nullable ChangeBlock> read = nextBlock;
        nextBlock = null;
        ChangeBlock block = read == null ? null : Futures.getUnchecked(read);
        ChangeFeed.Changes changes = block != null && block.afterMicros() == cursorMicros
                ? new ChangeFeed.Changes(block, false)
                : feed.readChanges(cursorMicros);
        long nextMicros = changes.block().throughMicros();
        // A short page of an HTTP consumer would waste the read.
        if (++blockCount > 1 && nextMicros < feed.getRecentFloorMicros()) {
            SegmentMap segments = feed.getSegmentMap();
            nextBlock = PREFETCH_THREADS.submit(() -> segments.readBlock(nextMicros));
        }
        return changes;
    }

    private long skipToCandidate(long cursorMicros) throws MissingChangesException {
        if (candidates == null || !candidates.searchedRange().contains(cursorMicros + 1)) {
            candidates = feed.isOpen() ? feed.getSegmentMap().findCandidates(cursorMicros + 1, terms) : null;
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
