package io.seatlog.core.protocol;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Thresholds;

/** Counts, per timestamp, the replicas that support the highest ballot. */
final class IntervalTally {
    private final RangeMap<Long, BallotTally> tallies = TreeRangeMap.create();

    void addSupport(Interval interval, long ballot, int replica) {
        if (!interval.isEmpty()) {
            tallies.merge(interval.toRange(), new BallotTally(ballot, 1 << replica), BallotTally::merge);
        }
    }

    /** Adds the parts of {@code bounds} that a quorum supports to {@code result}. */
    void collectQuorumIntervals(Interval bounds, Thresholds thresholds, IntervalSet result) {
        tallies.subRangeMap(bounds.toRange()).asMapOfRanges().forEach((range, tally) -> {
            if (thresholds.isQuorum(tally.replicaMask())) {
                result.add(Interval.fromRange(range));
            }
        });
    }

    void removeThrough(long timestamp) {
        tallies.remove(Range.atMost(timestamp));
    }
}
