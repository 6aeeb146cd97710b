package io.seatlog.core.protocol.recovery;

import com.google.common.primitives.Longs;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Interval;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.commit.Proposer;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.Arrays;

/** Decides which coordinators need a recovery ballot, and whether this replica is the one to start it. */
public final class RecoveryTrigger {
    private final CoreConfig config;
    private final InstanceStore store;
    private final FailureDetector detector;
    private final Abstentions abstentions;
    private final ClusterClock clock;
    private final long[] decidedThrough;
    private final long[] advancedAt;

    /** Since when the prefix has not advanced although an instance above it is known. */
    private final long[] openSince;

    private final long[] neededSince;
    private int stuckMask;
    private int laggingMask;
    private boolean isOwnPrefixRecovering;

    public RecoveryTrigger(
            CoreConfig config,
            InstanceStore store,
            FailureDetector detector,
            Abstentions abstentions,
            ClusterClock clock) {
        this.config = config;
        this.store = store;
        this.detector = detector;
        this.abstentions = abstentions;
        this.clock = clock;
        decidedThrough = new long[config.getReplicaCount()];
        advancedAt = new long[config.getReplicaCount()];
        openSince = new long[config.getReplicaCount()];
        neededSince = new long[config.getReplicaCount()];
    }

    /** Returns the coordinators whose decided prefix lags, and cannot be pulled from a peer. */
    public int getStuckMask() {
        return stuckMask;
    }

    /**
     * Whether the own prefix has been stuck, and still lags by over {@link Timeouts#STUCK_LAG}. A proposal now would wait for the
     * running ballot, and then probably need a second one.
     */
    public boolean isOwnPrefixRecovering() {
        return isOwnPrefixRecovering;
    }

    /**
     * Returns the coordinators that are stuck at a quorum while a quorum of others is not. The cause is then probably
     * their own links or disk, so nobody relies on their recovery ballots. It includes a minority with slow syncs or links.
     */
    int getLaggingMask() {
        return laggingMask;
    }

    /**
     * @param isOwnInstanceBlocked whether an own instance can no longer get a quorum in ballot 0
     * @param isOwnInstanceRejected see {@link Proposer#isOldestRoundRejected}
     */
    public void updateStuckMask(boolean isOwnInstanceBlocked, boolean isOwnInstanceRejected) {
        long now = clock.getMonotonicMicros();
        // On the slow path, a decision takes four messages, each of which a slow sync or a long route delays.
        long syncMicros = Math.max(
                4 * detector.getSyncDelayMicros(),
                2 * (detector.getRecoveryRoundTripMicros() - Timeouts.REFERENCE_ROUND_TRIP));
        long maxLag = Timeouts.STUCK_LAG + syncMicros;
        stuckMask = isOwnInstanceBlocked ? 1 << config.self() : 0;
        long quorumThrough = Math.min(clock.getClusterMicros(), findQuorumDecidedThrough());
        for (int coordinator = 0; coordinator < decidedThrough.length; coordinator++) {
            long through = store.getDecidedThrough(coordinator);
            if (through != decidedThrough[coordinator] || advancedAt[coordinator] == 0) {
                decidedThrough[coordinator] = through;
                advancedAt[coordinator] = now;
            }
            if (advancedAt[coordinator] == now
                    || store.getLog(coordinator).instances.getHigher(through) == null) {
                openSince[coordinator] = now;
            }
            long lag = clock.getClusterMicros() - through;
            boolean hasFailedRecently = coordinator != config.self()
                    && detector.getPeer(coordinator).getRecentFailureTime(now) > 0;
            long stuckLag = hasFailedRecently ? Timeouts.REPEATED_STUCK_LAG + syncMicros : maxLag;
            boolean hasStopped = now - advancedAt[coordinator] > stuckLag / 2;
            // Overload delays all prefixes alike, so one that trails the others is stuck even while it advances.
            boolean isFarBehind = lag > Timeouts.STUCK_LAG + maxLag || quorumThrough - through > maxLag;
            // A peer may report a longer prefix and never deliver it. The own range is left to the others in that case.
            boolean hasPullFailed =
                    coordinator != config.self() && (now - advancedAt[coordinator] > maxLag || isFarBehind);
            // An instance that is stamped ahead can be overdue before its timestamp has any lag.
            if ((isFarBehind || (hasStopped && Math.max(lag, now - openSince[coordinator]) > stuckLag))
                    && (hasPullFailed || !isPeerAhead(coordinator, through))) {
                stuckMask |= 1 << coordinator;
            }
        }
        // Under overload instances are overdue too, but the prefix keeps advancing.
        if (isOwnInstanceRejected && now - advancedAt[config.self()] > (Timeouts.REPEATED_STUCK_LAG + syncMicros) / 2) {
            stuckMask |= 1 << config.self();
        }
        isOwnPrefixRecovering = clock.getClusterMicros() - decidedThrough[config.self()] > Timeouts.STUCK_LAG
                && (isOwnPrefixRecovering || (stuckMask >> config.self() & 1) != 0);
        updateLaggingMask();
    }

    /** Returns the timestamp through which this replica should recover the coordinator now, or 0. */
    long findRecoveryEnd(int coordinator) {
        long now = clock.getMonotonicMicros();
        long through = findNeededEnd(coordinator);
        if (through == 0 || !canQuorumAnswer(coordinator)) {
            neededSince[coordinator] = 0;
            return 0;
        }
        if (neededSince[coordinator] == 0) {
            neededSince[coordinator] = now;
        }
        int instanceCount = store.getLog(coordinator).instances.countEntries(decidedThrough[coordinator], through);
        long stagger = detector.scaleRecoveryTimeout(Timeouts.RECOVERY_STAGGER)
                + instanceCount * Timeouts.RECOVERY_PER_INSTANCE;
        return now - neededSince[coordinator] >= getRank(coordinator) * stagger && !areAllPeersSilent(now)
                ? through
                : 0;
    }

    /**
     * A replica that receives nothing would lose the replies to its ballot, and preempt those that it has not heard of. The
     * next heartbeat ends the wait. See journal/faulty-recoverers-preempt-ballots.md.
     */
    private boolean areAllPeersSilent(long now) {
        return !detector.getPeers().isEmpty()
                && detector.getPeerMask(peer -> now - peer.heartbeatReceivedAt <= Timeouts.MIN_SUSPICION) == 0;
    }

    /** Like {@link #findRecoveryEnd}. All replicas are up, so the first one that does not trail needs no substitute. */
    long findUnanimousRecoveryEnd(int coordinator) {
        int recoverer = Integer.numberOfTrailingZeros(
                ~findTrailingMask(coordinator, config.thresholds().getAllMask()));
        long now = clock.getClusterMicros();
        return recoverer == config.self() && decidedThrough[coordinator] < now ? now + Timeouts.UNANIMOUS_LEAD : 0;
    }

    /**
     * A peer that has truncated the start of the range does not answer a Recover. A ballot for which
     * no quorum remains could only preempt those that can succeed.
     */
    private boolean canQuorumAnswer(int coordinator) {
        int retainingMask = detector.getPeerMask(peer -> peer.truncatedThrough <= decidedThrough[coordinator]);
        return config.thresholds().isQuorum((detector.getContactMask() & retainingMask) | 1 << config.self());
    }

    /** Returns the timestamp through which the prefixes of a quorum of coordinators were decided at the last check. */
    private long findQuorumDecidedThrough() {
        long[] sorted = decidedThrough.clone();
        Arrays.sort(sorted);
        return sorted[config.thresholds().maxFailures()];
    }

    private void updateLaggingMask() {
        int mask = 0;
        for (int coordinator = 0; stuckMask != 0 && coordinator < decidedThrough.length; coordinator++) {
            mask |= isStuckAtQuorum(coordinator) ? 1 << coordinator : 0;
        }
        // With slow syncs in every quorum, the last prefixes to be recovered show no fault of their coordinators.
        boolean isMinority = Integer.bitCount(mask) <= config.thresholds().maxFailures();
        laggingMask = isMinority && detector.getSyncDelayMicros() == 0 ? mask : 0;
        for (Peer peer : detector.getPeers()) {
            peer.failedAt = (laggingMask >> peer.index & 1) != 0 ? clock.getMonotonicMicros() : peer.failedAt;
        }
        // Slow syncs or links alone are no failure, so they leave failedAt unchanged.
        laggingMask |= detector.getSlowMinorityMask();
    }

    private boolean isStuckAtQuorum(int coordinator) {
        int reporterMask = detector.getContactMask()
                & detector.getPeerMask(
                        peer -> peer.heartbeat != null && (peer.heartbeat.stuckMask() >> coordinator & 1) != 0);
        return config.thresholds().isQuorum(reporterMask | (stuckMask >> coordinator & 1) << config.self());
    }

    private long findNeededEnd(int coordinator) {
        if ((stuckMask >> coordinator & 1) != 0 && (coordinator == config.self() || isStuckAtQuorum(coordinator))) {
            long now = clock.getClusterMicros();
            return Math.max(now, store.getLog(coordinator).promisedThrough);
        }
        // The instances that a silent coordinator left open lie below the interval from which a quorum abstains.
        Interval abstained = abstentions.getQuorumInterval(coordinator);
        long through = store.getDecidedThrough(coordinator);
        boolean isOpen =
                coordinator != config.self() && through < abstained.after() && !isPeerAhead(coordinator, through);
        return isOpen ? abstained.after() : 0;
    }

    private boolean isPeerAhead(int coordinator, long through) {
        long now = clock.getMonotonicMicros();
        return detector.getPeerMask(peer -> peer.heartbeat != null
                        && peer.isInContact(now)
                        && peer.heartbeat.decidedThrough().get(coordinator) > through)
                != 0;
    }

    /** Returns how many able replicas precede this one, counting from the coordinator. Those that trail come last. */
    private int getRank(int coordinator) {
        int ableMask = detector.getContactMask() & ~detector.getSuspectedMask() & ~laggingMask;
        if ((laggingMask >> config.self() & 1) != 0) {
            return Integer.bitCount(ableMask);
        }
        int candidateMask =
                ableMask & detector.getPeerMask(peer -> peer.heartbeat != null && peer.heartbeat.hasQuorum());
        int trailingMask = findTrailingMask(coordinator, candidateMask | 1 << config.self());
        int earlierMask = 0;
        for (int replica = coordinator; replica != config.self(); replica = (replica + 1) % decidedThrough.length) {
            earlierMask |= 1 << replica;
        }
        int precedingMask =
                (trailingMask >> config.self() & 1) != 0 ? earlierMask | ~trailingMask : earlierMask & ~trailingMask;
        return Integer.bitCount(candidateMask & precedingMask);
    }

    /**
     * Returns the candidates that are catching up on the coordinator's timestamps. A ballot of theirs would start at the
     * end of their own prefix, and might not even reach the timestamps for which the others wait.
     */
    private int findTrailingMask(int coordinator, int candidateMask) {
        long[] prefixEnds = new long[decidedThrough.length];
        prefixEnds[config.self()] = decidedThrough[coordinator];
        for (Peer peer : detector.getPeers()) {
            if (peer.heartbeat != null && (candidateMask >> peer.index & 1) != 0) {
                prefixEnds[peer.index] = peer.heartbeat.decidedThrough().get(coordinator);
            }
        }
        long threshold = Longs.max(prefixEnds) - Timeouts.STUCK_LAG - detector.getSyncDelayMicros();
        int mask = 0;
        for (int replica = 0; replica < prefixEnds.length; replica++) {
            mask |= prefixEnds[replica] < threshold ? 1 << replica : 0;
        }
        return mask & candidateMask;
    }
}
