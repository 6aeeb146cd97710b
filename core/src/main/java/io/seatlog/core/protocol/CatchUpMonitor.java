package io.seatlog.core.protocol;

import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Proposal;
import java.util.List;

/** Detects that this replica catches up more slowly than its peers truncate. It ends useless transfers, and reports it. */
final class CatchUpMonitor {
    /** A start, the first connections and the slow start of a transfer take up to 8 s. See journal/catch-up.md. */
    private static final long OBSERVATION_MICROS = 15_000_000;

    private final CoreConfig config;
    private final Ledger ledger;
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

    CatchUpMonitor(
            CoreConfig config,
            Ledger ledger,
            FailureDetector detector,
            BacklogLimit backlogLimit,
            SnapshotFetcher fetcher,
            ClusterClock clock) {
        this.config = config;
        this.ledger = ledger;
        this.detector = detector;
        this.backlogLimit = backlogLimit;
        this.fetcher = fetcher;
        this.clock = clock;
    }

    void runChecks() {
        long now = clock.getMonotonicMicros();
        long decidedWatermark = ledger.getDecidedWatermark();
        if (currentAt == 0 || detector.getPeerMask(peer -> peer.truncatedThrough > decidedWatermark) == 0) {
            currentAt = now;
            isTooSlow = false;
            return;
        }
        if (fetcher.getWatermark() != transferWatermark) {
            transferWatermark = fetcher.getWatermark();
            transferStartedAt = now;
            transferStartBytes = ledger.getRetainedBytes();
        }
        long gapStart = findFirstGap(transferWatermark - Proposal.STALENESS_BOUND_MICROS);
        if (isTruncatedEverywhere(gapStart)) {
            isTooSlow |= now - currentAt > OBSERVATION_MICROS;
            fetcher.cancelIfSourceTruncated(gapStart);
        }
        isTooSlow |= backlogLimit.getIgnoredMask() != 0
                || (now - transferStartedAt > OBSERVATION_MICROS && willLedgerFillDuringTransfer());
    }

    void addNotices(List<String> notices) {
        if (isTooSlow) {
            notices.add("This replica's link is too slow to catch up: commands accumulate faster than it can fetch"
                    + " what it has missed. It needs more bandwidth from its peers, or a lower load.");
        }
        if (backlogLimit.isSuspended()) {
            notices.add("This replica's backlog is full, so it does not vote until it has installed a snapshot.");
        }
    }

    /** Returns the timestamp through which all instances above {@code after} are decided here. */
    private long findFirstGap(long after) {
        long through = Long.MAX_VALUE;
        for (int coordinator = 0; coordinator < ledger.getReplicaCount(); coordinator++) {
            through = Math.min(through, CatchUp.findFirstGap(ledger.getLog(coordinator).decided, Math.max(0, after)));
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

    private boolean willLedgerFillDuringTransfer() {
        double receivedRatio = fetcher.getReceivedRatio();
        return receivedRatio > 0
                && ledger.getRetainedBytes() - transferStartBytes > receivedRatio * config.maxLedgerBytes();
    }
}
