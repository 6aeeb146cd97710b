package io.seatlog.core.protocol;

import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.runtime.CriticalPeers;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.Comparator;
import java.util.List;

/** Derives the interval between turns, and the peers that must not wait for one, from the round trips. */
final class TurnPacing {
    /** A reply that is not critical waits for a turn at both ends, and a light load doubles the turns. */
    private static final int MAX_DEFERRED_INTERVALS = 4;

    private final CoreConfig config;
    private final FailureDetector detector;
    private long intervalMicros;
    private CriticalPeers criticalPeers;

    TurnPacing(CoreConfig config, FailureDetector detector) {
        this.config = config;
        this.detector = detector;
        criticalPeers = new CriticalPeers(config.getEpoch(), config.self(), 0, 0);
    }

    long getIntervalMicros() {
        return intervalMicros;
    }

    CriticalPeers getCriticalPeers() {
        return criticalPeers;
    }

    void updateEstimates() {
        intervalMicros = Math.min(
                detector.getQuorumRoundTripMicros() / Timeouts.TURNS_PER_ROUND_TRIP, Timeouts.MAX_TURN_INTERVAL);
        int coordinatorMask = detector.getPeerMask(
                peer -> peer.heartbeat != null && (peer.heartbeat.load().criticalMask() >> config.self() & 1) != 0);
        criticalPeers = new CriticalPeers(config.getEpoch(), config.self(), findCriticalAcceptors(), coordinatorMask);
    }

    /** Returns the members of the nearest fast quorum whose deferred reply could arrive after the nearest quorum's last. */
    private int findCriticalAcceptors() {
        int voterMask = detector.getContactMask() & ~detector.getSuspectedMask();
        List<Peer> nearest = detector.getPeers().stream()
                .filter(peer -> (voterMask >> peer.index & 1) != 0)
                .sorted(Comparator.comparingLong(peer -> peer.roundTripMicros))
                .limit(config.thresholds().getFastQuorumSize() - 1L)
                .toList();
        int requiredCount = Math.min(nearest.size(), config.thresholds().getQuorumSize() - 1);
        int mask = 0;
        for (Peer peer : nearest) {
            long slackMicros = nearest.get(Math.max(0, requiredCount - 1)).roundTripMicros - peer.roundTripMicros;
            mask |= slackMicros <= MAX_DEFERRED_INTERVALS * intervalMicros ? 1 << peer.index : 0;
        }
        return mask;
    }
}
