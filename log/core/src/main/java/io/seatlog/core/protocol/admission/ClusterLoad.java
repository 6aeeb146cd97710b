package io.seatlog.core.protocol.admission;

import com.google.common.collect.Comparators;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.LoadReport;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.StageDelay;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.InstanceStore;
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

    /** In an overload, a queue at an executor adds to the wait before admission. See journal/late-refusals-in-overload.md. */
    private static final int OVERLOADED_EXECUTOR_DIVISOR = 2;

    /** The weight of an executor that is too far behind to serve. */
    private static final long MIN_LAGGARD_MICROS = Timeouts.MAX_QUEUE_DELAY / 4;

    private static final Comparator<StageDelay> BY_TOTAL = Comparator.comparingLong(StageDelay::totalMicros);

    private final CoreConfig config;
    private final int quorumSize;
    private final InstanceStore store;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final List<StageDelay> delays = new ArrayList<>();

    /** Per replica, until when it counts as down for {@link #findNeededExecutor}, because it has not served since its silence. */
    private final long[] returningUntil;

    private StageDelay measuredDelay = StageDelay.NONE;

    /** {@link #measuredDelay} with the weight of this replica's executor, as the heartbeats report it. */
    private StageDelay ownDelay = StageDelay.NONE;

    private IntToLongFunction linkDelayMicros = _ -> 0;
    private double executorRate;
    private long ownRate;
    private boolean isOverloaded;
    private long totalRate;
    private long quorumDelayMicros;
    private long neededExecutorMicros;
    private long queueingMicros;
    private long weightedMicros;
    private boolean isAheadOfLaggard;
    private long laggingUntil;
    private long syncDelayMicros;
    private long syncDelayUpdatedAt;
    private long linksSaturatedUntil;

    public ClusterLoad(CoreConfig config, InstanceStore store, FailureDetector detector, ClusterClock clock) {
        quorumSize = config.thresholds().getQuorumSize();
        this.config = config;
        // A learner's own index follows those of the voters.
        returningUntil = new long[Math.max(config.getReplicaCount(), config.self() + 1)];
        this.store = store;
        this.detector = detector;
        this.clock = clock;
    }

    public void setOwnDelays(StageDelay stageDelay, IntToLongFunction newLinkDelayMicros) {
        measuredDelay = stageDelay;
        weighOwnDelay();
        detector.setOwnSyncLatencyMicros(stageDelay.getSyncLatencyMicros());
        linkDelayMicros = newLinkDelayMicros;
    }

    /** An executor counts only as far as a needed one is late too, or as its backlog threatens this replica's votes. */
    private void weighOwnDelay() {
        // Replicas that return together would take each other's executors for needed ones.
        long neededMicros = clock.getMonotonicMicros() < returningUntil[config.self()] ? 0 : neededExecutorMicros;
        ownDelay = measuredDelay.countExecutorDelay(Math.max(neededMicros, computeExcessMicros()));
    }

    /** Returns the part of a backlog that fills the last quarter of the instance store. A full store ends the votes. */
    private long computeExcessMicros() {
        long storeBytes = Math.max(1, store.getRetainedBytes());
        long maxBytes = config.heap().maxStoreBytes();
        long excessBytes = storeBytes > maxBytes ? storeBytes : Math.max(0, storeBytes - maxBytes / 4 * 3);
        return Math.round((double) measuredDelay.queueingMicros() * excessBytes / storeBytes);
    }

    public void setExecutorRate(double rate) {
        executorRate = rate;
    }

    /** Returns the commands that the own executor has recently executed per second of its work. */
    double getExecutorRate() {
        return executorRate;
    }

    /** While the load is far above what is admitted, a hedge finds no faster replica, so every executor but an outlier counts. */
    void setOverloaded(boolean isOverloaded) {
        this.isOverloaded = isOverloaded;
    }

    public long getOwnDelayMicros() {
        return ownDelay.totalMicros();
    }

    long getOwnQueueingMicros() {
        return ownDelay.queueingMicros();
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
        return isOverloaded
                ? queueingMicros
                : Math.clamp(ownDelay.queueingMicros(), Math.min(weightedMicros, queueingMicros), queueingMicros);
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
        return computeOutlierMicros(quorumDelayMicros);
    }

    private static long computeOutlierMicros(long quorumMicros) {
        return Timeouts.TARGET_QUEUE_DELAY + OUTLIER_FACTOR * quorumMicros;
    }

    /** @param elapsedMicros limits each rise: no wait grows faster than time passes, but a pause of this process looks so */
    void updateEstimates(long newOwnRate, long syncWaitMicros, long elapsedMicros) {
        ownRate = newOwnRate;
        StageDelay needed = collectReports();
        neededExecutorMicros = needed.queueingMicros();
        weighOwnDelay();
        delays.sort(Comparator.comparingLong(delay -> delay.keepWeightedPart().totalMicros()));
        long voteDelayMicros = delays.get(Math.min(quorumSize, delays.size()) - 1)
                .keepWeightedPart()
                .totalMicros();
        quorumDelayMicros =
                Math.min(Math.max(needed.totalMicros(), voteDelayMicros), quorumDelayMicros + elapsedMicros);
        // A report is up to two syncs old, so a peer that is as late as this replica is assumed to be so for the same
        // cause.
        long[] syncLatencies = delays.stream()
                .mapToLong(delay -> Math.max(
                        delay.getSyncLatencyMicros(), Math.min(delay.totalMicros(), ownDelay.getSyncLatencyMicros())))
                .sorted()
                .toArray();
        updateSyncDelay(syncLatencies[Math.min(quorumSize, delays.size()) - 1], syncWaitMicros, elapsedMicros);
        StageDelay longest = needed.weightAsExecutor().countExecutorDelay(neededExecutorMicros);
        long outlierMicros = computeOutlierMicros(Math.min(voteDelayMicros, quorumDelayMicros));
        long laggardMicros = longest.weightedMicros();
        for (int index = 0; index < delays.size(); index++) {
            StageDelay delay = delays.get(index);
            // A minority's executors delay only their own clients, who hedge. See journal/slow-executors.md.
            if (index < quorumSize
                    || (delay.keepWeightedPart().totalMicros() < outlierMicros && !delay.isAtExecutor())) {
                longest = longest.takeMaximum(delay.keepWeightedPart());
                laggardMicros = Math.max(laggardMicros, delay.isAtExecutor() ? delay.weightedMicros() : 0);
            }
            if (isOverloaded && delay.isAtExecutor() && delay.totalMicros() < getOutlierMicros()) {
                longest = longest.takeMaximum(new StageDelay(
                        delay.totalMicros(),
                        delay.queueingMicros(),
                        delay.queueingMicros() / OVERLOADED_EXECUTOR_DIVISOR));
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
                && laggardMicros > MIN_LAGGARD_MICROS
                && laggardMicros == longest.weightedMicros()
                && ownDelay.countExecutorDelay(Long.MAX_VALUE).weightedMicros() < Timeouts.TARGET_QUEUE_DELAY
                && !hasSaturatedLinks();
    }

    /** Fills {@link #delays} and {@link #totalRate}, and returns the delay of the slowest executor that must stay current. */
    private StageDelay collectReports() {
        long now = clock.getMonotonicMicros();
        totalRate = ownRate;
        delays.clear();
        delays.add(ownDelay);
        List<StageDelay> upDelays = new ArrayList<>(delays);
        for (Peer peer : detector.getPeers()) {
            Heartbeat heartbeat = peer.heartbeat;
            if (heartbeat == null) {
                continue;
            }
            StageDelay delay = estimatePeerDelay(peer, heartbeat);
            if (!updateReturning(peer.index, !peer.isHeard(now), delay)) {
                upDelays.add(delay);
            }
            if (peer.isHeard(now)) {
                totalRate += heartbeat.load().commandRate();
                delays.add(delay);
            }
        }
        updateReturning(config.self(), delays.size() < quorumSize, ownDelay);
        return Comparators.min(findNeededExecutor(delays), findNeededExecutor(upDelays), BY_TOTAL);
    }

    /** Returns whether {@code replica} counts as down. */
    private boolean updateReturning(int replica, boolean isSilent, StageDelay delay) {
        long now = clock.getMonotonicMicros();
        if (isSilent || (now < returningUntil[replica] && delay.queueingMicros() > Timeouts.MAX_QUEUE_DELAY)) {
            returningUntil[replica] = now + Timeouts.REQUEST_DEADLINE;
        }
        return now < returningUntil[replica];
    }

    /** Omits the f slowest. One current executor then remains after any failures that the cluster can still tolerate. */
    private StageDelay findNeededExecutor(List<StageDelay> candidates) {
        candidates.sort(BY_TOTAL);
        return candidates.get(
                Math.max(0, candidates.size() - 1 - config.thresholds().maxFailures()));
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
