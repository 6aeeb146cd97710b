package io.seatlog.core.protocol;

import io.seatlog.command.Metric;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.store.InstanceStore;

/**
 * Drops the instances that more than f peers have executed and truncated, to free a full laggard's reserve, or during a long transfer or one
 * that finds the store full.
 * The laggard then votes as after a snapshot, but executes nothing until it has one. See journal/discarded-backlog.md.
 */
final class BacklogDiscarder {
    /** The only surviving peer must still reach a watermark that covers the gap, although its restart forgets announcements. */
    private static final long RESTART_MARGIN_MICROS =
            Proposal.STALENESS_BOUND_MICROS + 2 * InstanceStore.UNUSED_LOGGING_STEP_MICROS;

    private final CoreComponents parts;

    BacklogDiscarder(CoreComponents parts) {
        this.parts = parts;
    }

    void runChecks() {
        if (!parts.compaction.isDiscardUnsaved()) {
            parts.backlogLimit.setUnsavedDiscardBytes(0);
        }
        if (!(parts.backlogLimit.isReserveInUse() || hasUselessBacklog() || isFullDuringTransfer())
                || parts.compaction.isDiscardUnsaved()) {
            return;
        }
        long through = findDiscardableThrough();
        if (parts.snapshotFetcher.getWatermark() > 0) {
            // The source bounds the instances that must follow its snapshot.
            through = Math.min(through, parts.snapshotFetcher.getWatermark() - Proposal.STALENESS_BOUND_MICROS);
        }
        if (through > parts.store.getDecidedWatermark()
                && through > parts.store.getTruncatedThrough()
                && through > parts.config.getEpoch().startMicros()) {
            long retainedBytes = parts.store.getRetainedBytes();
            parts.store.discardInstances(through);
            parts.backlogLimit.setUnsavedDiscardBytes(retainedBytes - parts.store.getRetainedBytes());
            parts.feed.abandonInstances();
            parts.proposer.removeRounds(through + Proposal.STALENESS_BOUND_MICROS);
            parts.submissions.expireFlights(Long.MAX_VALUE);
            parts.counters.add(Metric.DISCARDED_BACKLOGS_TOTAL, 1);
        }
    }

    /** The peers' own retention cannot be discarded yet. */
    private boolean hasUselessBacklog() {
        return parts.snapshotFetcher.isPreliminary()
                && parts.store.getRetainedBytes() > parts.config.heap().retentionBytes() / 2 * 3;
    }

    /** The laggard would otherwise ignore the instances that must follow the snapshot, and pull them later from its source alone. */
    private boolean isFullDuringTransfer() {
        return parts.snapshotFetcher.getWatermark() > 0 && parts.backlogLimit.isFull();
    }

    /** With fewer copies of the state, f lost disks could lose a command. */
    private long findDiscardableThrough() {
        long[] timestamps = parts.detector.getPeers().stream()
                .mapToLong(BacklogDiscarder::findCoveredThrough)
                .sorted()
                .toArray();
        int index = timestamps.length - 1 - parts.config.thresholds().maxFailures();
        return index < 0 ? 0 : timestamps[index];
    }

    /** Returns the timestamp through which a snapshot of {@code peer} can replace the instances. */
    private static long findCoveredThrough(Peer peer) {
        return peer.heartbeat == null || peer.hasDiscardedInstances()
                ? 0
                : Math.min(peer.heartbeat.truncatedThrough(), peer.getDecidedWatermark() - RESTART_MARGIN_MICROS);
    }
}
