package io.seatlog.core.protocol.recovery;

import io.seatlog.core.message.Message.Abstain;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.IntervalSet;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.commit.Acceptor;
import io.seatlog.core.protocol.commit.IntervalTally;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.runtime.Counters;
import io.seatlog.core.protocol.runtime.RecoveryBranch;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.Ballots;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Commits the future timestamps of a suspected replica as Nop, without a recoverer.
 *
 * <p>A suspicion report is also the promise and the reply of {@link Ballots#NOP_ONLY}. Where a quorum has reported no
 * vote, every replica accepts Nop by itself, so the range is decided two message delays after the suspicion.
 */
public final class Abstentions {
    private final CoreConfig config;
    private final InstanceStore store;
    private final Acceptor acceptor;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Counters counters;

    /** Per coordinator, the replicas that abstain from each timestamp. */
    private final List<IntervalTally> tallies = new ArrayList<>();

    /** Per coordinator, the latest interval from which a quorum abstains. */
    private final List<Interval> quorumIntervals = new ArrayList<>();

    private final long[] lastSentAt;

    /** Not the start of the silence: after a partition, the last peer to be heard would lose its next seconds (seed 1001209). */
    private final long[] abstainingSince;

    public Abstentions(
            CoreConfig config,
            InstanceStore store,
            Acceptor acceptor,
            FailureDetector detector,
            ClusterClock clock,
            Counters counters) {
        this.config = config;
        this.store = store;
        this.acceptor = acceptor;
        this.detector = detector;
        this.clock = clock;
        this.counters = counters;
        lastSentAt = new long[config.getReplicaCount()];
        abstainingSince = new long[config.getReplicaCount()];
        for (int coordinator = 0; coordinator < config.getReplicaCount(); coordinator++) {
            tallies.add(new IntervalTally());
            quorumIntervals.add(new Interval(0, 0));
        }
    }

    Interval getQuorumInterval(int coordinator) {
        return quorumIntervals.get(coordinator);
    }

    /**
     * A silent replica has to stamp above its peers' abstentions when it returns, so they stay close to the clock. Only
     * when its lease is about to end do they move far enough ahead to replace it. Abstaining from a member of the only quorum
     * could decide nothing, and would block its instances until a recovery ballot.
     */
    public void abstainFromPeers(int silentMask) {
        long now = clock.getMonotonicMicros();
        int abstainedMask = silentMask != 0 && detector.hasQuorum() ? silentMask & ~detector.getRequiredMask() : 0;
        for (int coordinator = 0; coordinator < lastSentAt.length; coordinator++) {
            if ((abstainedMask >> coordinator & 1) == 0) {
                abstainingSince[coordinator] = now;
                continue;
            }
            long lead = Math.clamp(
                    2 * (now - abstainingSince[coordinator] - Timeouts.CONTACT),
                    Timeouts.MIN_ABSTENTION_LEAD,
                    Timeouts.MAX_ABSTENTION_LEAD);
            if (now - lastSentAt[coordinator] >= Math.max(Timeouts.MIN_ABSTENTION_LEAD, lead / 16)) {
                lastSentAt[coordinator] = now;
                if (!acceptor.abstain(coordinator, clock.getClusterMicros() + lead)) {
                    abstainingSince[coordinator] = now;
                }
            }
        }
    }

    public void onAbstain(int sender, Abstain abstain) {
        int coordinator = abstain.coordinator();
        if (coordinator == config.self() && sender != coordinator) {
            detector.getPeer(sender).abstainedAt = clock.getMonotonicMicros();
        }
        IntervalTally tally = tallies.get(coordinator);
        tally.removeThrough(store.getTruncatedThrough());
        tally.addSupport(abstain.interval(), Ballots.NOP_ONLY, sender);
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
