package io.seatlog.core.protocol.liveness;

import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.store.InstanceStore;

/** Detects that the replicas in contact are too few to decide anything, although they confirm each other's limits. */
public final class DecisionMonitor {
    private final InstanceStore store;
    private final FailureDetector detector;
    private final ClusterClock clock;

    private long decidedWatermark;

    public DecisionMonitor(InstanceStore store, FailureDetector detector, ClusterClock clock) {
        this.store = store;
        this.detector = detector;
        this.clock = clock;
    }

    /** Whether decisions have arrived since the last call, or a quorum or a unanimous ballot could make some. */
    public boolean checkDecisionsPossible(boolean isVoting) {
        long previousWatermark = decidedWatermark;
        decidedWatermark = store.getDecidedWatermark();
        long now = clock.getMonotonicMicros();
        return decidedWatermark > previousWatermark
                || (isVoting && detector.hasQuorum())
                || detector.getPeerMask(peer -> peer.heartbeat != null
                                && peer.isVoter()
                                && peer.isHeard(now)
                                && peer.heartbeat.hasQuorum())
                        != 0
                || detector.getPeerMask(peer -> !peer.isHeard(now)) == 0;
    }
}
