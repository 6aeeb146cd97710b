package io.seatlog.core.protocol;

import io.seatlog.command.Batch;
import io.seatlog.command.Outcome;
import io.seatlog.core.message.Message;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.runtime.CriticalPeers;
import io.seatlog.core.protocol.runtime.Timeouts;

/** Runs the periodic work of one replica in one epoch, and proposes its queued commands. */
final class CoreTimers {
    static final long CLEANUP_INTERVAL = 100_000;

    /** With a small batch limit, a failover could otherwise occupy one turn for longer than the suspicion timeout. */
    private static final int MAX_PROPOSALS_PER_TURN = 250;

    private final CoreComponents parts;
    private final TurnPacing pacing;
    private final BacklogDiscarder discarder;
    private boolean hasWarmedUp;
    private long proposedAt;
    private long nextProposalAt;
    private long checkedAt;
    private long repairedAt;
    private long cleanedAt;

    CoreTimers(CoreComponents parts) {
        this.parts = parts;
        pacing = new TurnPacing(parts.config, parts.detector);
        discarder = new BacklogDiscarder(parts);
    }

    void continueFrom(CoreTimers previous) {
        hasWarmedUp = previous.hasWarmedUp;
    }

    void announceWarm() {
        hasWarmedUp = true;
    }

    /** Where turns are as rare as batches, the next one is aligned with the next batch. */
    long getTurnIntervalMicros(double factor) {
        long intervalMicros = pacing.scaleIntervalMicros(factor);
        long batchDelayMicros = nextProposalAt - parts.clock.getMonotonicMicros();
        if (intervalMicros < Timeouts.MIN_BATCH_INTERVAL) {
            return intervalMicros;
        }
        return parts.submissions.hasQueuedCommands() ? batchDelayMicros : Math.max(intervalMicros, batchDelayMicros);
    }

    CriticalPeers getCriticalPeers() {
        return pacing.getCriticalPeers();
    }

    /** Proposes the queued commands and runs what is due. */
    void runTimers() {
        parts.inbox.handleDeferredEnvelopes();
        long now = parts.clock.getMonotonicMicros();
        boolean isLearner = parts.config.isLearner();
        // A proposal announces the timestamps before it, as a heartbeat would.
        boolean isProposalDue = now >= nextProposalAt && parts.submissions.hasQueuedCommands() && !Boolean.getBoolean("pacing.oldHeartbeat");
        boolean isHeartbeatDue = now >= parts.heartbeats.getDueTime(parts.policy, isProposalDue ? now : proposedAt);
        if (isHeartbeatDue || now + pacing.getIntervalMicros() / 2 - checkedAt >= Timeouts.CHECK_INTERVAL) {
            checkedAt = now;
            if (isLearner) {
                runLearnerChecks();
            } else {
                runChecks();
            }
        }
        parts.recovery.sendAccepts();
        parts.transition.runTimers(isHeartbeatDue);
        parts.dispatcher.finishStep();
        parts.earlyMessages.runChecks();
        proposeBatches();
        if (isHeartbeatDue) {
            var backlog =
                    new Message.BacklogReport(parts.backlogLimit.needsReserveToVote(), parts.reserveRequest.isActive());
            parts.heartbeats.sendHeartbeats(
                    parts.policy.isOn(),
                    parts.trigger.getStuckMask(),
                    getCriticalPeers().acceptorMask(),
                    backlog,
                    parts.backlogLimit.isSuspended(),
                    isLearner ? parts.learnerProgress.hasCaughtUp() : isWarm());
            parts.comparison.sendReportIfDue();
        }
        if (now - cleanedAt >= CLEANUP_INTERVAL) {
            cleanedAt = now;
            pacing.updateEstimates(parts.load.createReport(0));
            parts.submissions.expireFlights(now, hasLongRoutes() ? now - Timeouts.LONG_ROUTE_DEADLINE : now);
            parts.learner.removeDecided();
            parts.comparison.runChecks();
        }
        parts.dispatcher.finishStep();
    }

    /** Returns the monotonic time by which {@link #runTimers} must be called again. */
    long getNextDeadline() {
        if (parts.inbox.getDeferredMask() != 0
                || parts.recovery.hasUnsentAccepts()
                || parts.submissions.hasFullBatch()) {
            return parts.clock.getMonotonicMicros();
        }
        long deadline = parts.heartbeats.getDueTime(parts.policy, proposedAt);
        return parts.submissions.hasQueuedCommands() ? Math.min(deadline, nextProposalAt) : deadline;
    }

    private void runChecks() {
        boolean hasSlowDisk = parts.allocator.hasSlowDisk();
        // The limit grows by twice this, which is one sync.
        long ownDelayMicros = Math.min(parts.detector.getOwnSyncLatencyMicros(), Timeouts.SLOW_DISK_RESERVATION) / 2;
        parts.rejoin.runChecks(
                parts.decisionMonitor.checkDecisionsPossible(parts.rejoin.isVoting()),
                Math.max(parts.load.computeCurrentSyncDelayMicros(), hasSlowDisk ? ownDelayMicros : 0),
                hasSlowDisk ? Timeouts.SLOW_DISK_LIMIT_STEP : Timeouts.LIMIT_STEP);
        parts.clock.adjustOffset();
        parts.detector.updateSuspicions(
                parts.inbox.getDeferredMask(),
                parts.recovery.estimateBusyMicros() + 2 * parts.load.getQuorumStallMicros());
        if (parts.announcementDeadline.hasMissedOwnDeadline()) {
            parts.allocator.skipAfterPause();
        }
        parts.announcementDeadline.runChecks(parts.policy.isUnderLoad());
        int overdueMask = parts.announcementDeadline.getOverdueMask();
        parts.abstentions.abstainFromPeers(
                parts.detector.getSuspectedMask() | (overdueMask & ~parts.inbox.getDeferredMask()));
        parts.allocator.skipAfterAbstention();
        parts.dispatcher.finishStep();
        parts.trigger.updateStuckMask(
                parts.proposer.getOldestTimestamp() <= parts.allocator.findBlockedThrough()
                        || parts.allocator.hasOpenReservation(),
                parts.proposer.isOldestRoundRejected());
        // A suspended replica ignores the replies, and would log a promise for each new ballot without end.
        if (!parts.backlogLimit.isSuspended()) {
            parts.recovery.runChecks(parts.trigger);
        }
        parts.dispatcher.finishStep();
        catchUp();

        parts.submissions.setMaxBatchBytes(parts.proposer.getMaxBatchBytes());
        parts.admission.runChecks();
        if (parts.feed.getProgress().graphInstanceCount() > 0) {
            parts.policy.onExecutionLag(parts.readiness.getExecutionLagMicros());
        }
        parts.dispatcher.finishStep();
    }

    private void catchUp() {
        parts.backlogLimit.recordProgress();
        discarder.runChecks();
        parts.reserveRequest.runChecks();
        parts.catchUpMonitor.runChecks();
        // What seems to be missing may be among the deferred messages.
        if (parts.inbox.getDeferredMask() == 0 || parts.clock.getMonotonicMicros() - repairedAt > Timeouts.CONTACT) {
            repairedAt = parts.clock.getMonotonicMicros();
            parts.proposer.retransmitRequests();
            parts.catchUp.runChecks();
        }
        parts.snapshotFetcher.runChecks();
        parts.compaction.runChecks();
    }

    private void runLearnerChecks() {
        parts.clock.adjustOffset();
        parts.detector.updateSuspicions(parts.inbox.getDeferredMask(), 0);
        catchUp();
        parts.readiness.updateState();
    }

    private void proposeBatches() {
        long now = parts.clock.getMonotonicMicros();
        if (parts.changes.hasUnproposedSeal() && parts.readiness.canPropose(parts.allocator.getNextTimestamp())) {
            long timestamp = parts.allocator.getNextTimestamp();
            propose(parts.allocator
                    .createProposal(timestamp, new Batch(new byte[0], 0))
                    .withSeal(parts.changes.takeSeal(timestamp)));
        }
        boolean isDue = now >= nextProposalAt;
        for (int count = 0;
                count < MAX_PROPOSALS_PER_TURN
                        && (isDue ? parts.submissions.hasQueuedCommands() : parts.submissions.hasFullBatch());
                count++) {
            long timestamp = parts.allocator.getNextTimestamp();
            if (!parts.readiness.canPropose(timestamp) || timestamp > parts.retirement.getEndMicros()) {
                parts.submissions.refuseQueued(Outcome.NO_QUORUM);
                return;
            }
            proposedAt = now;
            Proposal proposal = parts.allocator.createProposal(
                    timestamp,
                    parts.submissions.takeBatch(timestamp).withMaxLagMillis(parts.clock.getMaxLagMicros() / 1000));
            nextProposalAt = now
                    + Math.clamp(
                            proposal.batch().commandCount() * Timeouts.BATCH_INTERVAL_PER_COMMAND,
                            Timeouts.MIN_BATCH_INTERVAL,
                            Timeouts.MAX_BATCH_INTERVAL);
            propose(proposal);
        }
    }

    private void propose(Proposal proposal) {
        parts.policy.onProposal(proposal);
        parts.proposer.propose(
                proposal, parts.allocator.isLatestProposalLeased(), parts.allocator.canSendLatestProposalEarly());
        parts.dispatcher.finishStep();
    }

    /**
     * Whether a quorum is in contact, if only starting, over routes that are long without a queue or a slow sync. While routes
     * change, contact lapses and round trips are unknown, but a relayed route shows that this replica is not cut off.
     */
    private boolean hasLongRoutes() {
        boolean isRoundTripLong =
                parts.detector.getRoundTripMicros() - 2 * parts.load.getQuorumStallMicros() > Timeouts.LONG_ROUND_TRIP;
        return parts.detector.getSyncDelayMicros() == 0
                && (parts.detector.isRelaying() || (isRoundTripLong && parts.detector.isQuorumInContact()));
    }

    private boolean isWarm() {
        return hasWarmedUp && parts.admission.getState().isServing();
    }
}
