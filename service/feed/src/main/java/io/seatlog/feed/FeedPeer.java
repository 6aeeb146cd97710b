package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** The feed of another replica. */
public interface FeedPeer {
    /**
     * @param durableRanges what its segments have
     * @param recentFloorMicros it has or may yet provide every later change
     * @param durableMicros see {@link ChangeFeed#getDurableMicros}
     * @param isRefusing see {@link ChangeFeed#isRefusing}; only by its own backlog and disks
     * @param startMicros it needs no copy through this rank, because of retention or because the history starts there
     * @param isPartial whether it may have or get more than it states, as before it has read its directory or its snapshot
     * @param unconfirmedRanges the durable ranges whose results no quorum is known to have
     */
    record Report(
            ImmutableRangeSet<Long> durableRanges,
            long recentFloorMicros,
            long durableMicros,
            boolean isRefusing,
            long startMicros,
            boolean isPartial,
            boolean isWriteFailing,
            CapacityHistory capacities,
            ImmutableRangeSet<Long> unconfirmedRanges) {
        public Report(
                ImmutableRangeSet<Long> durableRanges,
                long recentFloorMicros,
                long durableMicros,
                boolean isRefusing,
                long startMicros,
                boolean isPartial,
                boolean isWriteFailing) {
            this(
                    durableRanges,
                    recentFloorMicros,
                    durableMicros,
                    isRefusing,
                    startMicros,
                    isPartial,
                    isWriteFailing,
                    CapacityHistory.EMPTY,
                    ImmutableRangeSet.of());
        }

        /** @param confirmedMicros a quorum has the results of the peer's process through this timestamp, and so through this rank */
        public Report withConfirmedMicros(long confirmedMicros) {
            return new Report(
                    durableRanges,
                    recentFloorMicros,
                    durableMicros,
                    isRefusing,
                    startMicros,
                    isPartial,
                    isWriteFailing,
                    capacities,
                    unconfirmedRanges.union(durableRanges.subRangeSet(Range.greaterThan(confirmedMicros))));
        }

        public ImmutableRangeSet<Long> findConfirmedRanges() {
            return durableRanges.difference(unconfirmedRanges);
        }

        /** Returns 0 if no range is confirmed. */
        public long findLastConfirmedMicros() {
            ImmutableRangeSet<Long> ranges = findConfirmedRanges();
            return ranges.isEmpty() ? 0 : ranges.span().upperEndpoint();
        }
    }

    interface BlockSink {
        void addBlock(ChangeBlock block) throws IOException;
    }

    /**
     * The future fails within seconds if the peer does not answer.
     *
     * @param neededMicros the peer writes its changes through this rank without delay
     */
    CompletableFuture<Report> requestReport(long neededMicros);

    /** Passes the successful changes in {@code range} to {@code sink}, in adjacent blocks. Blocks the caller. */
    void fetchBlocks(Range<Long> range, BlockSink sink) throws IOException;
}
