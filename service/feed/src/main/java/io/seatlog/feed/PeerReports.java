package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * The latest answers of the peers.
 *
 * @param silentCount how many peers have not answered yet, or have failed to answer the last request
 */
record PeerReports(Map<FeedPeer, FeedPeer.Report> reportsByPeer, int silentCount) {
    static final PeerReports UNKNOWN = new PeerReports(Map.of(), Integer.MAX_VALUE);

    /** Returns the ranks that at least {@code copyCount} of {@code copies} have. */
    static RangeSet<Long> findCommonRanges(Collection<? extends RangeSet<Long>> copies, int copyCount) {
        // Element i has the ranks with at least i copies so far.
        List<ImmutableRangeSet<Long>> rangesByCount = new ArrayList<>(List.of(ImmutableRangeSet.of(Range.all())));
        for (RangeSet<Long> copy : copies) {
            rangesByCount.add(ImmutableRangeSet.of());
            for (int count = rangesByCount.size() - 1; count > 0; count--) {
                rangesByCount.set(
                        count,
                        rangesByCount
                                .get(count)
                                .union(rangesByCount.get(count - 1).intersection(copy)));
            }
        }
        return copyCount < rangesByCount.size() ? rangesByCount.get(copyCount) : ImmutableRangeSet.of();
    }

    /**
     * Returns the ranks for which this replica need not keep its log: those that {@code copyCount} peers have, and those that
     * no peer offers although one has given up its log for them. That peer has then counted the copies, or has deleted them.
     */
    RangeSet<Long> findReplicatedRanges(int copyCount) {
        RangeSet<Long> ranges = TreeRangeSet.create();
        reportsByPeer.values().forEach(report -> ranges.add(Range.openClosed(0L, report.durableMicros())));
        List<ImmutableRangeSet<Long>> copies = reportsByPeer.values().stream()
                .map(FeedPeer.Report::durableRanges)
                .toList();
        copies.forEach(ranges::removeAll);
        ranges.addAll(findCommonRanges(copies, copyCount));
        return ranges;
    }

    boolean hasRefusingPeer() {
        // Each submission asks, and a stream would cost more than the rest of its checks.
        for (FeedPeer.Report report : reportsByPeer.values()) {
            if (report.isRefusing()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the ranks that a peer has or will have. A silent peer may have any. */
    RangeSet<Long> findObtainableRanges() {
        return silentCount > 0 ? TreeRangeSet.create(List.of(Range.greaterThan(0L))) : findOfferedRanges();
    }

    /** Returns the ranks that an answering peer has or will have. */
    RangeSet<Long> findOfferedRanges() {
        RangeSet<Long> ranges = TreeRangeSet.create();
        for (FeedPeer.Report report : reportsByPeer.values()) {
            ranges.addAll(report.durableRanges());
            ranges.add(Range.greaterThan(report.recentFloorMicros()));
        }
        return ranges;
    }
}
