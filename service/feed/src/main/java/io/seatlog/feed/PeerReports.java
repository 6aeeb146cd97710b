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

    /** Returns the ranks that {@code copyCount} peers have, or no longer need. Their segments end at different ranks. */
    RangeSet<Long> findReplicatedRanges(int copyCount) {
        return findCommonRanges(
                reportsByPeer.values().stream()
                        .map(report -> report.durableRanges()
                                .union(ImmutableRangeSet.copyOf(List.of(Range.atMost(report.startMicros())))))
                        .toList(),
                copyCount);
    }

    /** Returns the ranks that no peer has although one has given up its log for them. It has then counted their copies. */
    RangeSet<Long> findAbandonedRanges() {
        RangeSet<Long> ranges = TreeRangeSet.create();
        reportsByPeer.values().forEach(report -> ranges.add(Range.openClosed(0L, report.durableMicros())));
        // Two laggards would wait for each other if what a peer may yet execute counted.
        reportsByPeer.values().forEach(report -> ranges.removeAll(report.durableRanges()));
        return ranges;
    }

    /** Returns how many peers may have any rank. */
    long countUnknownPeers() {
        return silentCount
                + reportsByPeer.values().stream()
                        .filter(FeedPeer.Report::isPartial)
                        .count();
    }

    long countWritingPeers() {
        return reportsByPeer.values().stream()
                .filter(report -> !report.isWriteFailing())
                .count();
    }

    long findHighestStartMicros() {
        return reportsByPeer.values().stream()
                .mapToLong(FeedPeer.Report::startMicros)
                .max()
                .orElse(0);
    }

    long findHighestDurableMicros() {
        return reportsByPeer.values().stream()
                .mapToLong(FeedPeer.Report::durableMicros)
                .max()
                .orElse(0);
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

    /** Returns the ranks that an answering peer has or will have. */
    RangeSet<Long> findOfferedRanges() {
        RangeSet<Long> ranges = TreeRangeSet.create();
        for (FeedPeer.Report report : reportsByPeer.values()) {
            ranges.addAll(report.durableRanges());
            if (!report.isPartial()) {
                ranges.add(Range.greaterThan(report.recentFloorMicros()));
            }
        }
        return ranges;
    }
}
