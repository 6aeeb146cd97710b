package io.seatlog.feed;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The answers of the peers to one round of requests.
 *
 * @param isComplete whether every peer has answered
 */
record PeerReports(Map<FeedPeer, FeedPeer.Report> reportsByPeer, boolean isComplete) {
    static final PeerReports UNKNOWN = new PeerReports(Map.of(), false);

    /** Asks all of {@code peers} at once, and waits for their answers or failures. */
    static PeerReports collectReports(List<FeedPeer> peers) {
        Map<FeedPeer, FeedPeer.Report> reportsByPeer = new ConcurrentHashMap<>();
        CompletableFuture.allOf(peers.stream()
                        .map(peer -> peer.requestReport().thenAccept(report -> reportsByPeer.put(peer, report)))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null)
                .join();
        return new PeerReports(Map.copyOf(reportsByPeer), reportsByPeer.size() == peers.size());
    }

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

    List<ImmutableRangeSet<Long>> listDurableRanges() {
        return reportsByPeer.values().stream()
                .map(FeedPeer.Report::durableRanges)
                .toList();
    }

    boolean hasRefusingPeer() {
        return reportsByPeer.values().stream().anyMatch(FeedPeer.Report::isRefusing);
    }

    /** Returns the ranks that a peer has or will have. A silent peer may have any. */
    RangeSet<Long> findObtainableRanges() {
        RangeSet<Long> ranges = TreeRangeSet.create();
        if (!isComplete) {
            ranges.add(Range.greaterThan(0L));
        }
        for (FeedPeer.Report report : reportsByPeer.values()) {
            ranges.addAll(report.durableRanges());
            ranges.add(Range.greaterThan(report.recentFloorMicros()));
        }
        return ranges;
    }
}
