package io.seatlog.core.protocol.admission;

import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.InstanceStore;

/** Detects a peer that has left thousands of instances open. See journal/retry-waits-exceed-bound.md. */
public final class StormDetector {
    /** Only a tiny batch limit gives this many within the request deadline. */
    private static final int MIN_INSTANCE_COUNT = 2_000;

    private final InstanceStore store;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private boolean isStormPossible;
    private boolean isStormOpen;
    private long recoveringUntil;

    public StormDetector(InstanceStore store, FailureDetector detector, ClusterClock clock) {
        this.store = store;
        this.detector = detector;
        this.clock = clock;
    }

    /**
     * Whether a retry waits for such instances. It does while they are overdue or their coordinator is suspected. Clients
     * hedge before either shows, so it also does until the instances that were open at its arrival would be overdue.
     */
    boolean delaysRetry(long arrivalMicros) {
        return isStormOpen || (isStormPossible && clock.getMonotonicMicros() - arrivalMicros < Timeouts.COMMIT);
    }

    /** Whether the delay is that of recovering and executing a storm, and says nothing about the admitted load. */
    boolean isRecovering() {
        return clock.getMonotonicMicros() < recoveringUntil;
    }

    void runChecks() {
        isStormPossible = false;
        isStormOpen = false;
        for (Peer peer : detector.getPeers()) {
            long decidedThrough = store.getDecidedThrough(peer.index);
            if (store.getLog(peer.index).instances.countEntries(decidedThrough, Long.MAX_VALUE) < MIN_INSTANCE_COUNT) {
                continue;
            }
            isStormPossible = true;
            if (peer.isSuspected || clock.getClusterMicros() - decidedThrough > detector.getCommitTimeout()) {
                isStormOpen = true;
                if (peer.isSuspected) {
                    recoveringUntil = clock.getMonotonicMicros() + Timeouts.REQUEST_DEADLINE;
                }
            }
        }
    }
}
