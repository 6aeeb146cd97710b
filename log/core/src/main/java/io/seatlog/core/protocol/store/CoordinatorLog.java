package io.seatlog.core.protocol.store;

import io.seatlog.core.model.ConflictIndex;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalMap;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Timeline;
import java.util.ArrayList;
import java.util.List;

/** What this replica holds for the timestamps of one coordinator. Only {@link InstanceStore} changes it. */
public final class CoordinatorLog {
    /** Every proposal that this replica has seen, even those committed as Nop: votes must still report them. */
    public final Timeline<Instance> instances = new Timeline<>();

    public final ConflictIndex<Instance> conflicts = new ConflictIndex<>();

    /** Timestamps that are committed, with their proposal here, or committed as Nop, unused or truncated. */
    public final IntervalSet decided = new IntervalSet();

    /** Timestamps that are decided or whose proposal is here. */
    public final IntervalSet known = new IntervalSet();

    public final IntervalMap<Long> acceptedNopBallots = new IntervalMap<>();

    /** One promise covers all timestamps up to {@link #promisedThrough}. Promising more than asked is safe. */
    public long promisedBallot;

    public long promisedThrough;

    /** The end of the promise for {@link Ballots#NOP_ONLY}. */
    long abstainedThrough;

    /** The latest timestamp with a vote or accepted dependencies. */
    public long lastVotedTimestamp;

    /** The commands in all proposals that this process has stored, including truncated ones. */
    public long storedCommandCount;

    public long storedInstanceCount;

    /** The end of the last announcement of unused timestamps that was logged. */
    long unusedLoggedThrough;

    /** Timestamps that were announced as unused, and that no log record decides. */
    final IntervalSet unlogged = new IntervalSet();

    /** Returns the timestamp through which this replica takes no part in ballot 0. */
    public long getClosedThrough() {
        return Math.max(promisedThrough, abstainedThrough);
    }

    /** Returns the parts of {@code bounds} that are decided and hold no committed instance. */
    public List<Interval> listNopIntervals(Interval bounds) {
        List<Interval> nops = new ArrayList<>();
        for (Interval interval : decided.listIntervals(bounds)) {
            long after = interval.after();
            for (Instance instance : instances.listEntries(interval.after(), interval.through())) {
                if (instance.committedDeps != null) {
                    nops.add(new Interval(after, instance.timestamp - 1));
                    after = instance.timestamp;
                }
            }
            nops.add(new Interval(after, interval.through()));
        }
        nops.removeIf(Interval::isEmpty);
        return nops;
    }

    /**
     * Returns few intervals that enclose the undecided parts of {@code bounds}. They may include unused timestamps, but no
     * decided instance, so consecutive open instances take one interval.
     */
    public List<Interval> listOpenIntervals(Interval bounds) {
        List<Interval> open = new ArrayList<>();
        decided.listGaps(bounds).forEach(gap -> {
            Instance next =
                    open.isEmpty() ? null : instances.getHigher(open.getLast().through());
            boolean isJoined = !open.isEmpty() && (next == null || next.timestamp > gap.after());
            open.add(isJoined ? new Interval(open.removeLast().after(), gap.through()) : gap);
        });
        return open;
    }

    void dropDecidedNopBallots() {
        acceptedNopBallots.remove(new Interval(0, decided.getPrefixEnd()));
    }
}
