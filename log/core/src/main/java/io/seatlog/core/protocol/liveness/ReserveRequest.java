package io.seatlog.core.protocol.liveness;

import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.clock.ClusterClock;

/**
 * Detects that every quorum needs a laggard whose backlog is full, and asks it to vote from its reserve for a short time.
 * Proposed commands cannot be refused, so they would otherwise stay unknown until it has a snapshot. See
 * journal/faulty-minority.md.
 */
public final class ReserveRequest {
    /** Every command that was submitted before the request is due within this time. */
    private static final long DURATION_MICROS = 5_000_000;

    private final CoreConfig config;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private boolean isLaggardNeeded;
    private long activeUntil;
    private long startClusterMicros;

    public ReserveRequest(CoreConfig config, FailureDetector detector, ClusterClock clock) {
        this.config = config;
        this.detector = detector;
        this.clock = clock;
    }

    public void runChecks() {
        long now = clock.getMonotonicMicros();
        int fullMask = detector.getPeerMask(
                peer -> peer.heartbeat != null && peer.heartbeat.backlog().isFull() && peer.isInContact(now));
        int voterMask = (detector.getContactMask() & ~fullMask) | 1 << config.self();
        boolean wasNeeded = isLaggardNeeded;
        isLaggardNeeded =
                !config.thresholds().isQuorum(voterMask) && config.thresholds().isQuorum(voterMask | fullMask);
        if (isLaggardNeeded && !wasNeeded) {
            activeUntil = now + DURATION_MICROS;
            startClusterMicros = clock.getClusterMicros();
        }
    }

    /** While this holds, no new command may be admitted, since it would fill the reserve. */
    public boolean isLaggardNeeded() {
        return isLaggardNeeded;
    }

    /** Returns the cluster time of the latest request. No command with a later request ID has been admitted here. */
    public long getStartMicros() {
        return startClusterMicros;
    }

    public boolean isActive() {
        return isLaggardNeeded && clock.getMonotonicMicros() < activeUntil;
    }
}
