package io.seatlog.core.protocol.commit;

import io.seatlog.command.Metric;
import io.seatlog.core.message.Message.AcceptNopOk;
import io.seatlog.core.message.Message.AcceptOk;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.model.Thresholds;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.store.Ballots;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Commits a value once a quorum has accepted it in one ballot, or another replica reports it as committed. */
public final class Learner {
    /**
     * Beyond this many entries, messages about instances without a proposal here are ignored; the decisions are pulled with the
     * proposals. It exceeds the 100,000 instances of one recovery ballot.
     */
    private static final int MAX_ENTRY_COUNT = 250_000;

    private final Thresholds thresholds;
    private final InstanceStore store;
    private final Counters counters;
    private final Map<InstanceId, BallotTally> tallies = new HashMap<>();
    private final List<IntervalTally> nopTallies = new ArrayList<>();

    /** Decisions that arrived before their proposal. */
    private final Map<InstanceId, TimestampVector> earlyDecisions = new HashMap<>();

    public Learner(Thresholds thresholds, InstanceStore store, Counters counters) {
        this.thresholds = thresholds;
        this.store = store;
        this.counters = counters;
        for (int coordinator = 0; coordinator < thresholds.replicaCount(); coordinator++) {
            nopTallies.add(new IntervalTally());
        }
    }

    public void onAcceptOk(int sender, AcceptOk ok) {
        if (store.isDecided(ok.id()) || (isFull() && store.getInstance(ok.id()) == null)) {
            return;
        }
        BallotTally tally = tallies.merge(ok.id(), new BallotTally(ok.ballot(), 1 << sender), BallotTally::merge);
        if (tally.ballot() == ok.ballot() && thresholds.isQuorum(tally.replicaMask())) {
            Instance instance = store.getInstance(ok.id());
            if (instance != null && ok.ballot() != Ballots.COORDINATOR) {
                countRecovered(instance);
            }
            onCommit(ok.id(), ok.deps());
        }
    }

    public void onAcceptNopOk(int sender, AcceptNopOk ok) {
        int coordinator = ok.coordinator();
        IntervalTally tally = nopTallies.get(coordinator);
        var chosen = new IntervalSet();
        for (Interval interval : ok.intervals()) {
            Interval undecided = interval.intersect(store.getDecidedThrough(coordinator), Long.MAX_VALUE);
            if (!store.getLog(coordinator).decided.encloses(undecided)) {
                tally.addSupport(undecided, ok.ballot(), sender);
                tally.collectQuorumIntervals(undecided, thresholds, chosen);
            }
        }
        List<Interval> intervals = chosen.listIntervals();
        for (Interval interval : intervals) {
            store.getLog(coordinator).instances.listEntries(interval.after(), interval.through()).stream()
                    .filter(instance -> !instance.isDecided())
                    .forEach(this::countRecovered);
        }
        store.commitNops(coordinator, intervals);
        tally.removeThrough(Math.max(store.getDecidedThrough(coordinator), store.getDiscardedThrough()));
    }

    public void onCommit(InstanceId id, TimestampVector deps) {
        tallies.remove(id);
        Instance instance = store.getInstance(id);
        if (instance != null) {
            store.commitInstance(instance, deps);
        } else if (!store.isDecided(id) && !isFull()) {
            earlyDecisions.put(id, deps);
        }
    }

    /** Applies a decision that was waiting for the proposal of {@code id}. */
    public void onProposalReceived(InstanceId id) {
        TimestampVector deps = earlyDecisions.isEmpty() ? null : earlyDecisions.remove(id);
        if (deps != null) {
            onCommit(id, deps);
        }
    }

    /** Drops the tallies of instances that were decided in another way. */
    public void removeDecided() {
        tallies.keySet().removeIf(store::isDecided);
        earlyDecisions.keySet().removeIf(store::isDecided);
    }

    private boolean isFull() {
        return tallies.size() + earlyDecisions.size() >= MAX_ENTRY_COUNT;
    }

    private void countRecovered(Instance instance) {
        counters.add(Metric.RECOVERED_INSTANCES_TOTAL, 1);
        counters.add(Metric.RECOVERED_COMMANDS_TOTAL, instance.proposal.batch().commandCount());
    }
}
