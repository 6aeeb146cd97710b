package io.seatlog.core.protocol.commit;

import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalMap;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Thresholds;

/** Counts, per timestamp, the replicas that support the highest ballot. */
public final class IntervalTally {
    private final IntervalMap<BallotTally> tallies = new IntervalMap<>();

    public void addSupport(Interval interval, long ballot, int replica) {
        tallies.merge(interval, new BallotTally(ballot, 1 << replica), BallotTally::merge);
    }

    /** Adds the parts of {@code bounds} that a quorum supports to {@code result}. */
    public void collectQuorumIntervals(Interval bounds, Thresholds thresholds, IntervalSet result) {
        for (IntervalMap.Entry<BallotTally> entry : tallies.listEntries(bounds)) {
            if (thresholds.isQuorum(entry.value().replicaMask())) {
                result.add(entry.interval());
            }
        }
    }

    public void removeThrough(long timestamp) {
        tallies.remove(new Interval(0, timestamp));
    }
}
