package io.seatlog.core.protocol.recovery;

import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.commit.Acceptor;
import io.seatlog.core.protocol.commit.IntervalTally;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.Ballots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Commits the future timestamps of a suspected replica as Nop, without a recoverer.
 *
 * <p>A suspicion report is also the promise and the reply of {@link Ballots#NOP_ONLY}. Where a quorum has reported no
 * vote, every replica accepts Nop by itself, so the range is decided two message delays after the suspicion.
 */
public final class Abstentions {
    private final CoreConfig config;
    private final Acceptor acceptor;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Counters counters;

    /** Per coordinator, the latest interval from which each replica abstains. */
    private final List<Map<Integer, Interval>> reports = new ArrayList<>();

    /** Per coordinator, the latest interval from which a quorum abstains. */
    private final List<Interval> quorumIntervals = new ArrayList<>();

    private final long[] lastSentAt;

    public Abstentions(
            CoreConfig config, Acceptor acceptor, FailureDetector detector, ClusterClock clock, Counters counters) {
        this.config = config;
        this.acceptor = acceptor;
        this.detector = detector;
        this.clock = clock;
        this.counters = counters;
        lastSentAt = new long[config.getReplicaCount()];
        for (int coordinator = 0; coordinator < config.getReplicaCount(); coordinator++) {
            reports.add(new HashMap<>());
            quorumIntervals.add(new Interval(0, 0));
        }
    }

    Interval getQuorumInterval(int coordinator) {
        return quorumIntervals.get(coordinator);
    }

    /** A brief silence costs the suspect few timestamps; a long one is decided far enough ahead to delay nobody. */
    public void abstainFromSuspects() {
        long now = clock.getMonotonicMicros();
        for (Peer peer : detector.getPeers()) {
            if (peer.isSuspected && now - lastSentAt[peer.index] >= Timeouts.ABSTENTION_STEP && detector.hasQuorum()) {
                lastSentAt[peer.index] = now;
                long suspectedMicros = now - peer.announcedAt - peer.getSuspicionTimeout();
                long lead = Math.min(Timeouts.MIN_ABSTENTION_LEAD + suspectedMicros, Timeouts.MAX_ABSTENTION_LEAD);
                acceptor.abstain(peer.index, clock.getClusterMicros() + lead);
            }
        }
    }

    public void onAbstain(int sender, Abstain abstain) {
        int coordinator = abstain.coordinator();
        Map<Integer, Interval> intervals = reports.get(coordinator);
        intervals.merge(sender, abstain.interval(), (old, next) -> next.through() >= old.through() ? next : old);
        var tally = new IntervalTally();
        intervals.forEach((replica, interval) -> tally.addSupport(interval, Ballots.NOP_ONLY, replica));
        var supported = new IntervalSet();
        tally.collectQuorumIntervals(abstain.interval(), config.thresholds(), supported);
        for (Interval interval : supported.listIntervals()) {
            counters.countBranch(RecoveryBranch.ABSTENTION_QUORUM);
            acceptor.acceptAbstainedNops(coordinator, interval);
            if (interval.through() >= getQuorumInterval(coordinator).through()) {
                quorumIntervals.set(coordinator, interval);
            }
        }
    }
}
