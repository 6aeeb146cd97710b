package io.seatlog.core.protocol.admission;

import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.LoadReport;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Combines the load reports of all replicas. Each of them handles every command, so overload delays a quorum, and a delay of
 * only a minority is a fault.
 */
public final class ClusterLoad {
    /** A replica whose delay is this many times a quorum's is faulty, and the others do not slow down for it. */
    private static final int OUTLIER_FACTOR = 4;

    private final CoreConfig config;
    private final int quorumSize;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final List<StageDelay> delays = new ArrayList<>();
    private StageDelay ownDelay = StageDelay.NONE;
    private IntToLongFunction linkDelayMicros = _ -> 0;
    private long ownRate;
    private long totalRate;
    private long quorumDelayMicros;
    private long queueingMicros;
    private long weightedMicros;
    private boolean isAheadOfLaggard;
    private long laggingUntil;
    private long syncDelayMicros;
    private long syncDelayUpdatedAt;
    private long linksSaturatedUntil;

    public ClusterLoad(CoreConfig config, FailureDetector detector, ClusterClock clock) {
        quorumSize = config.thresholds().getQuorumSize();
        this.config = config;
        this.detector = detector;
        this.clock = clock;
    }

    public void setOwnDelays(StageDelay stageDelay, IntToLongFunction newLinkDelayMicros) {
        ownDelay = stageDelay;
        detector.setOwnSyncLatencyMicros(stageDelay.getSyncLatencyMicros());
        linkDelayMicros = newLinkDelayMicros;
    }

    public long getOwnDelayMicros() {
        return ownDelay.totalMicros();
    }

    public LoadReport createReport(int criticalMask) {
        return new LoadReport(ownDelay, ownRate, criticalMask, detector.getQuorumRoundTripMicros());
    }

    /** Returns by how much a quorum is later than it is in normal operation. */
    public long getQuorumStallMicros() {
        return Math.max(0, quorumDelayMicros - Timeouts.HEARTBEAT_INTERVAL);
    }

    /** Returns what slow syncs in every quorum add to each message. Slow disks of a minority count as a fault instead. */
    public long getSyncDelayMicros() {
        return syncDelayMicros;
    }

    /** Returns {@link #getSyncDelayMicros} less any pause of this process since its update, in which syncs may have become fast. */
    public long computeCurrentSyncDelayMicros() {
        long pauseMicros = clock.getMonotonicMicros() - syncDelayUpdatedAt - Timeouts.IDLE_HEARTBEAT_INTERVAL;
        return Math.max(0, syncDelayMicros - Math.max(0, pauseMicros));
    }

    /** Returns the longest queueing delay among the replicas that are not faulty, without the executors of a minority. */
    long getQueueingMicros() {
        return queueingMicros;
    }

    /** Like {@link #getQueueingMicros}, for {@link StageDelay#weightedMicros}. */
    long getWeightedMicros() {
        return weightedMicros;
    }

    /** Returns the part of {@link #getQueueingMicros} that awaits an own command, which needs no peer's executor. */
    long getOwnCommandDelayMicros() {
        return Math.clamp(ownDelay.queueingMicros(), Math.min(weightedMicros, queueingMicros), queueingMicros);
    }

    /** Whether the only long delay is at the executor of a peer that votes in time, but is too far behind to serve. */
    boolean isAheadOfLaggard() {
        return isAheadOfLaggard;
    }

    /** Returns the commands per second that all replicas together have recently proposed. */
    long getTotalRate() {
        return totalRate;
    }

    long getMeanRate() {
        return totalRate / Math.max(1, delays.size());
    }

    /** Whether this replica's links to every quorum exceeded the target delay within {@link Timeouts#MAX_QUEUE_DELAY}. */
    boolean hasSaturatedLinks() {
        return clock.getMonotonicMicros() < linksSaturatedUntil;
    }

    /** Returns the delay from which a replica counts as faulty. */
    long getOutlierMicros() {
        return Timeouts.TARGET_QUEUE_DELAY + OUTLIER_FACTOR * quorumDelayMicros;
    }

    /** @param elapsedMicros limits each rise: no wait grows faster than time passes, but a pause of this process looks so */
    void updateEstimates(long newOwnRate, long syncWaitMicros, long elapsedMicros) {
        ownRate = newOwnRate;
        totalRate = ownRate;
        delays.clear();
        delays.add(ownDelay);
        for (Peer peer : detector.getPeers()) {
            Heartbeat heartbeat = peer.heartbeat;
            if (heartbeat != null && peer.isHeard(clock.getMonotonicMicros())) {
                totalRate += heartbeat.load().commandRate();
                delays.add(estimatePeerDelay(peer, heartbeat));
            }
        }
        delays.sort(Comparator.comparingLong(StageDelay::totalMicros));
        quorumDelayMicros = Math.min(
                delays.get(Math.min(quorumSize, delays.size()) - 1).totalMicros(), quorumDelayMicros + elapsedMicros);
        // A report is up to two syncs old, so a peer that is as late as this replica is assumed to be so for the same
        // cause.
        long[] syncLatencies = delays.stream()
                .mapToLong(delay -> Math.max(
                        delay.getSyncLatencyMicros(), Math.min(delay.totalMicros(), ownDelay.getSyncLatencyMicros())))
                .sorted()
                .toArray();
        updateSyncDelay(syncLatencies[Math.min(quorumSize, delays.size()) - 1], syncWaitMicros, elapsedMicros);
        StageDelay longest = StageDelay.NONE;
        for (int index = 0; index < delays.size(); index++) {
            StageDelay delay = delays.get(index);
            // A minority's executors delay only their own clients, who hedge. See journal/slow-executors.md.
            if (index < quorumSize || (delay.totalMicros() < getOutlierMicros() && !delay.isAtExecutor())) {
                longest = longest.takeMaximum(delay);
            }
        }
        if (hasQueueToEveryQuorum()) {
            linksSaturatedUntil = clock.getMonotonicMicros() + Timeouts.MAX_QUEUE_DELAY;
        }
        // At the rate that saturates a quorum's links, a longer queue on a link of the same bandwidth would never
        // drain.
        if (hasSaturatedLinks()
                || !containsPunctualQuorum(config.thresholds().getAllMask(), detector.getCommitTimeout())) {
            // Each sender may have a different congested link. None of them is then a fault of a minority.
            for (Peer peer : detector.getPeers()) {
                long linkMicros = getLinkDelayMicros(peer);
                longest = longest.takeMaximum(new StageDelay(linkMicros, linkMicros));
            }
        }
        queueingMicros = Math.min(longest.queueingMicros(), queueingMicros + elapsedMicros);
        weightedMicros = Math.min(longest.weightedMicros(), weightedMicros + elapsedMicros);
        // In an overload of all executors, the first to end its backlog still has the others' reports of theirs.
        if (ownDelay.queueingMicros() > Timeouts.MAX_QUEUE_DELAY / 2) {
            laggingUntil = clock.getMonotonicMicros() + 2 * Timeouts.REQUEST_DEADLINE;
        }
        isAheadOfLaggard = clock.getMonotonicMicros() >= laggingUntil
                && longest.queueingMicros() > Timeouts.MAX_QUEUE_DELAY
                && longest.isAtExecutor()
                && ownDelay.weightedMicros() < Timeouts.TARGET_QUEUE_DELAY
                && !hasSaturatedLinks();
    }

    private void updateSyncDelay(long quorumLatencyMicros, long ownWaitMicros, long elapsedMicros) {
        // A message waits for the running sync and then for its own. The decay bridges the moments between two syncs.
        long decayMicros = Math.max(elapsedMicros, syncDelayMicros * elapsedMicros / Timeouts.CONTACT);
        syncDelayMicros = Math.max(
                Math.clamp(2 * (quorumLatencyMicros - Timeouts.HEALTHY_SYNC), 0, Timeouts.MAX_SYNC_DELAY),
                computeCurrentSyncDelayMicros() - decayMicros);
        syncDelayUpdatedAt = clock.getMonotonicMicros();
        // Syncs are measured only once they end. Until then, the peers' silence may have the same cause as the own one.
        detector.setSyncDelayMicros(Math.clamp(
                ownWaitMicros > Timeouts.HEALTHY_SYNC ? ownWaitMicros : 0, syncDelayMicros, Timeouts.MAX_SYNC_DELAY));
    }

    private long getLinkDelayMicros(Peer peer) {
        return peer.isInContact(clock.getMonotonicMicros()) ? linkDelayMicros.applyAsLong(peer.index) : 0;
    }

    private boolean hasQueueToEveryQuorum() {
        int idleMask = detector.getPeerMask(peer -> getLinkDelayMicros(peer) <= Timeouts.TARGET_QUEUE_DELAY);
        return Integer.bitCount(idleMask) + 1 < quorumSize;
    }

    /**
     * Whether {@code replicaMask} contains a quorum with this replica, in which no peer reports a member's decisions as
     * overdue. Those of other coordinators do not count, since a faulty one's are overdue everywhere, at any load.
     */
    private boolean containsPunctualQuorum(int replicaMask, long timeoutMicros) {
        if ((replicaMask >> config.self() & 1) == 0 || !config.thresholds().isQuorum(replicaMask)) {
            return false;
        }
        for (Peer peer : detector.getPeers()) {
            int peerMask = replicaMask & 1 << peer.index;
            int overdueMask = peerMask == 0 ? 0 : replicaMask & findOverdueMask(peer, timeoutMicros);
            if (overdueMask != 0) {
                return containsPunctualQuorum(replicaMask & ~peerMask, timeoutMicros)
                        || containsPunctualQuorum(replicaMask & ~overdueMask, timeoutMicros);
            }
        }
        return true;
    }

    /** Returns the coordinators whose decisions are overdue at {@code peer}; all if it is silent. */
    private int findOverdueMask(Peer peer, long timeoutMicros) {
        Heartbeat heartbeat = peer.heartbeat;
        if (heartbeat == null || !peer.isHeard(clock.getMonotonicMicros())) {
            return config.thresholds().getAllMask();
        }
        int mask = 0;
        for (int coordinator = 0; coordinator < config.getReplicaCount(); coordinator++) {
            long lagMicros = heartbeat.clock().clusterMicros()
                    - heartbeat.decidedThrough().get(coordinator);
            mask |= lagMicros > timeoutMicros ? 1 << coordinator : 0;
        }
        return mask;
    }

    private StageDelay estimatePeerDelay(Peer peer, Heartbeat heartbeat) {
        // A heartbeat waits behind the sync that it would report, so a silent peer is assumed to be as slow as this
        // replica.
        long silence = clock.getMonotonicMicros() - peer.heartbeatReceivedAt - Timeouts.HEARTBEAT_INTERVAL;
        long linkMicros = linkDelayMicros.applyAsLong(peer.index);
        return heartbeat
                .load()
                .delay()
                .takeMaximum(ownDelay.limitTo(silence))
                .takeMaximum(new StageDelay(linkMicros, linkMicros));
    }
}
