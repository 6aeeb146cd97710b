package io.seatlog.core.protocol.liveness;

import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Timeouts;

/**
 * Finds the peer whose next timestamp is overdue, well before it is suspected. A false alarm only makes some of that
 * peer's timestamps Nop. See journal/announcement-deadline.md.
 */
public final class AnnouncementDeadline {
    /** A gap is forgotten at this fraction of the elapsed time. */
    private static final int GAP_DECAY_DIVISOR = 16;

    private final CoreConfig config;
    private final FailureDetector detector;
    private final ClusterClock clock;

    /** Per peer, the longest recent silence. */
    private final long[] gapMicros;

    private long checkedAt;
    private boolean wasUnderLoad;

    /** Since when this replica has been under load without a pause. */
    private long steadySince;

    public AnnouncementDeadline(CoreConfig config, FailureDetector detector, ClusterClock clock) {
        this.config = config;
        this.detector = detector;
        this.clock = clock;
        gapMicros = new long[config.getReplicaCount()];
    }

    /** Whether this replica has been paused since the last {@link #findOverdueMask}, long enough for its peers to abstain. */
    public boolean hasMissedOwnDeadline() {
        return wasUnderLoad && clock.getMonotonicMicros() - checkedAt > Timeouts.ANNOUNCEMENT_DEADLINE;
    }

    /**
     * Returns the mask of the one overdue peer, or 0. If several are silent, the cause is probably local.
     *
     * @param isUnderLoad whether commands wait for every replica's timestamps, so that all announce them frequently
     */
    public int findOverdueMask(boolean isUnderLoad) {
        long now = clock.getMonotonicMicros();
        if (!isUnderLoad || !wasUnderLoad || hasMissedOwnDeadline()) {
            steadySince = now;
        }
        long decayMicros = (now - checkedAt) / GAP_DECAY_DIVISOR;
        checkedAt = now;
        wasUnderLoad = isUnderLoad;
        boolean isSteady = now - steadySince >= Timeouts.CONTACT;
        long sharedGap = Timeouts.MIN_SUSPICION;
        for (Peer peer : detector.getPeers()) {
            long silence = isSteady ? Math.min(now - peer.announcedAt, Timeouts.MIN_SUSPICION) : 0;
            gapMicros[peer.index] = Math.max(gapMicros[peer.index] - decayMicros, silence);
            sharedGap = Math.min(sharedGap, gapMicros[peer.index]);
        }
        if (!isSteady || canVotesSplit()) {
            return 0;
        }
        long timeout = Math.max(Timeouts.ANNOUNCEMENT_DEADLINE, sharedGap + sharedGap / 2);
        int mask = detector.getPeerMask(peer -> now - peer.announcedAt > timeout);
        int silentMask = detector.getPeerMask(peer -> now - peer.announcedAt > timeout / 2);
        return Integer.bitCount(mask | silentMask) == 1 ? mask : 0;
    }

    /** With fewer voters, neither those that accept an instance nor those that abstain may be a quorum. */
    private boolean canVotesSplit() {
        return Integer.bitCount(detector.getContactMask()) + 1
                < 2 * config.thresholds().getQuorumSize() - 1;
    }
}
