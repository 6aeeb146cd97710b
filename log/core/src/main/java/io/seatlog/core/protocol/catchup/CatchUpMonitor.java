package io.seatlog.core.protocol.catchup;

import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.List;

/** Detects that this replica catches up more slowly than its peers truncate. It ends useless transfers, and reports it. */
public final class CatchUpMonitor {
    /** A start, the first connections and the slow start of a transfer take up to 8 s. See journal/catch-up.md. */
    private static final long OBSERVATION_MICROS = 15_000_000;

    /** Each change of a notice is logged, so the remaining size is rounded up to a power of two. */
    private static final long MIN_REPORTED_MIB = 64;

    private final CoreConfig config;
    private final InstanceStore store;
    private final FailureDetector detector;
    private final BacklogLimit backlogLimit;
    private final SnapshotFetcher fetcher;
    private final ClusterClock clock;

    /** When no peer had last truncated an instance that this replica lacks. */
    private long currentAt;

    private long transferWatermark;
    private long transferStartedAt;
    private long transferStartBytes;
    private boolean isTooSlow;

    public CatchUpMonitor(
            CoreConfig config,
            InstanceStore store,
            FailureDetector detector,
            BacklogLimit backlogLimit,
            SnapshotFetcher fetcher,
            ClusterClock clock) {
        this.config = config;
        this.store = store;
        this.detector = detector;
        this.backlogLimit = backlogLimit;
        this.fetcher = fetcher;
        this.clock = clock;
    }

    public void runChecks() {
        long now = clock.getMonotonicMicros();
        long decidedWatermark = store.getDecidedWatermark();
        if (currentAt == 0
                || detector.getPeerMask(peer -> peer.truncatedThrough > decidedWatermark) == 0
                || isWaitingForSmallerTable()) {
            currentAt = now;
            isTooSlow = false;
            fetcher.forgetTransfers();
            return;
        }
        if (fetcher.getWatermark() != transferWatermark) {
            transferWatermark = fetcher.getWatermark();
            transferStartedAt = now;
            transferStartBytes = store.getRetainedBytes();
        }
        // No peer has instances from before the epoch, and no vote needs them.
        long gapStart = findFirstGap(Math.max(
                transferWatermark - Proposal.STALENESS_BOUND_MICROS,
                config.getEpoch().startMicros()));
        if (isTruncatedEverywhere(gapStart)) {
            isTooSlow |= now - currentAt > OBSERVATION_MICROS;
            fetcher.cancelIfSourceTruncated(gapStart);
        }
        isTooSlow |= backlogLimit.getIgnoredMask() != 0
                || (now - transferStartedAt > OBSERVATION_MICROS && willStoreFillDuringTransfer());
    }

    public void addNotices(List<String> notices, boolean hasDisputedPeer) {
        if (isWaitingForSmallerTable()) {
            notices.add("This replica needs a snapshot, but its peers' deduplication table exceeds the "
                    + (config.heap().maxDeduplicationBytes() >> 20) + " MiB that its heap allows."
                    + (config.isLearner()
                            ? ""
                            : " They refuse commands until the table has shrunk, for up to one retry window.")
                    + " Give it the same -Xmx as its peers.");
        }
        if (isTooSlow && hasDisputedPeer && fetcher.getReceivedRatio() == 0) {
            notices.add("This replica needs a snapshot, but peers with disputed results send none;"
                    + " see docs/operations.md#disputed-results.");
        } else if (isTooSlow && fetcher.isConverging()) {
            notices.add("This replica is fetching a snapshot in several rounds; this one has less than "
                    + 2 * Long.highestOneBit(Math.max(MIN_REPORTED_MIB / 2, fetcher.countRemainingBytes() >> 20))
                    + " MiB left.");
        } else if (isTooSlow) {
            notices.add("This replica's link is too slow to catch up: commands accumulate faster than it can fetch"
                    + " what it has missed. It needs more bandwidth from its peers, or a lower load.");
        }
        if (backlogLimit.needsReserveToVote()) {
            notices.add("This replica's backlog is full, so it does not vote until it has installed a snapshot.");
        }
    }

    private boolean isWaitingForSmallerTable() {
        int oversizedMask = fetcher.getOversizedMask();
        if (oversizedMask == 0 || fetcher.isActive()) {
            return false;
        }
        long now = clock.getMonotonicMicros();
        long watermark = store.getDecidedWatermark();
        int aheadMask =
                detector.getPeerMask(peer -> peer.getDecidedWatermark() > watermark + Timeouts.REQUEST_DEADLINE);
        int sourceMask = detector.getPeerMask(peer -> peer.isHeard(now))
                & (detector.getPeerMask(peer -> peer.truncatedThrough > watermark) | (aheadMask & oversizedMask));
        return sourceMask != 0 && (sourceMask & ~oversizedMask) == 0;
    }

    /** Returns the timestamp through which all instances above {@code after} are decided here. */
    private long findFirstGap(long after) {
        long through = Long.MAX_VALUE;
        for (int coordinator = 0; coordinator < store.getReplicaCount(); coordinator++) {
            through = Math.min(through, CatchUp.findFirstGap(store.getLog(coordinator).decided, Math.max(0, after)));
        }
        return through;
    }

    /** Whether the instances just above {@code timestamp} are truncated at a peer, and available from no other. */
    private boolean isTruncatedEverywhere(long timestamp) {
        long now = clock.getMonotonicMicros();
        int heardMask = detector.getPeerMask(peer -> peer.isHeard(now) || fetcher.isSource(peer));
        int truncatedMask = heardMask & detector.getPeerMask(peer -> peer.truncatedThrough > timestamp);
        int aheadMask = heardMask & detector.getPeerMask(peer -> peer.getDecidedWatermark() > timestamp);
        return truncatedMask != 0 && (aheadMask & ~truncatedMask) == 0;
    }

    private boolean willStoreFillDuringTransfer() {
        double receivedRatio = fetcher.getReceivedRatio();
        return receivedRatio > 0
                && store.getRetainedBytes() - transferStartBytes
                        > receivedRatio * config.heap().maxStoreBytes();
    }
}
