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

    /** Per peer, its {@link Peer#announcedAt} at the last check. */
    private final long[] announcedAt;

    private int overdueMask;
    private boolean isCutOff;
    private long checkedAt;
    private boolean wasUnderLoad;

    /** Since when this replica has been under load without a pause. */
    private long steadySince;

    public AnnouncementDeadline(CoreConfig config, FailureDetector detector, ClusterClock clock) {
        this.config = config;
        this.detector = detector;
        this.clock = clock;
        gapMicros = new long[config.getReplicaCount()];
        announcedAt = new long[config.getReplicaCount()];
    }

    /** Whether this replica has been paused since the last {@link #runChecks}, long enough for its peers to abstain. */
    public boolean hasMissedOwnDeadline() {
        return wasUnderLoad && clock.getMonotonicMicros() - checkedAt > Timeouts.ANNOUNCEMENT_DEADLINE;
    }

    /** Returns the mask of the one overdue peer, or 0. If several are silent, the cause is probably local. */
    public int getOverdueMask() {
        return overdueMask;
    }

    /** Whether the peers that this replica hears, and that hear it, are no quorum. Contact ends only much later. */
    public boolean isCutOff() {
        return isCutOff;
    }

    /** @param isUnderLoad whether commands wait for every replica's timestamps, so that all announce them frequently */
    public void runChecks(boolean isUnderLoad) {
        long now = clock.getMonotonicMicros();
        if (!isUnderLoad || !wasUnderLoad || hasMissedOwnDeadline()) {
            steadySince = now;
        }
        boolean isSteady = now - steadySince >= Timeouts.CONTACT;
        long timeout = Math.max(Timeouts.ANNOUNCEMENT_DEADLINE, updateSharedGap(isSteady) * 3 / 2)
                + detector.getSyncDelayMicros();
        checkedAt = now;
        wasUnderLoad = isUnderLoad;
        boolean isOneSilent = Integer.bitCount(findSilentMask(timeout / 2)) == 1;
        overdueMask = isSteady && isOneSilent && !canVotesSplit() ? findSilentMask(timeout) : 0;
        int unreachableMask =
                findSilentMask(2 * timeout) | detector.getPeerMask(peer -> now - peer.abstainedAt < 2 * timeout);
        isCutOff = isSteady
                && Integer.bitCount(unreachableMask) > config.thresholds().maxFailures();
    }

    private int findSilentMask(long timeoutMicros) {
        long now = clock.getMonotonicMicros();
        return detector.getPeerMask(peer -> now - peer.announcedAt > timeoutMicros);
    }

    /** Returns the gap between announcements that every link has had recently. */
    private long updateSharedGap(boolean isSteady) {
        long decayMicros = (clock.getMonotonicMicros() - checkedAt) / GAP_DECAY_DIVISOR;
        long sharedGap = Timeouts.MIN_SUSPICION;
        for (Peer peer : detector.getPeers()) {
            long gap = isSteady ? Math.min(peer.announcedAt - announcedAt[peer.index], Timeouts.MIN_SUSPICION) : 0;
            announcedAt[peer.index] = peer.announcedAt;
            gapMicros[peer.index] = Math.max(gapMicros[peer.index] - decayMicros, gap);
            sharedGap = Math.min(sharedGap, gapMicros[peer.index]);
        }
        return sharedGap;
    }

    /** With fewer voters, neither those that accept an instance nor those that abstain may be a quorum. */
    private boolean canVotesSplit() {
        return Integer.bitCount(detector.getContactMask()) + 1
                < 2 * config.thresholds().getQuorumSize() - 1;
    }
}
