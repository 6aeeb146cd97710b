package io.seatlog.core.protocol;

import io.seatlog.core.message.Message.Announcement;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.TimestampVector;

/** Sends this replica's periodic report to each peer. */
final class Heartbeats {
    private final CoreConfig config;
    private final Ledger ledger;
    private final Stamper stamper;
    private final Membership membership;
    private final PeerRecords records;
    private final TimestampLead lead;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;
    private long sentAt;

    Heartbeats(
            CoreConfig config,
            Ledger ledger,
            Stamper stamper,
            Membership membership,
            FailureDetector detector,
            ClusterClock clock,
            Outbox outbox) {
        this.config = config;
        this.ledger = ledger;
        this.stamper = stamper;
        this.membership = membership;
        this.records = membership.getRecords();
        this.lead = new TimestampLead(config, ledger, detector, clock);
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
    }

    long getDueTime(LookaheadPolicy policy, long proposedAt) {
        if (policy.isIdle() && detector.getSuspectedMask() == 0) {
            return sentAt + Timeouts.IDLE_HEARTBEAT_INTERVAL;
        }
        long dueTime = sentAt + Timeouts.HEARTBEAT_INTERVAL;
        return policy.isOn() && !policy.isIdle()
                ? Math.min(dueTime, Math.max(sentAt, proposedAt) + Timeouts.ANNOUNCEMENT_INTERVAL)
                : dueTime;
    }

    void sendHeartbeats(boolean isLookaheadOn, int stuckMask, boolean isSuspended) {
        long now = clock.getMonotonicMicros();
        sentAt = now;
        long leadMicros = membership.isVoting() && !isSuspended ? lead.updateLead() : 0;
        if (isLookaheadOn && leadMicros > 0) {
            skipTimestamps(Math.min(clock.getClusterMicros() + leadMicros, membership.getLimit()));
        }
        Announcement announcement = isSuspended ? null : stamper.announceUnused();
        var knownThrough = TimestampVector.create(config.getReplicaCount(), ledger::getKnownThrough);
        var decidedThrough = TimestampVector.create(config.getReplicaCount(), ledger::getDecidedThrough);
        TimestampVector incarnations = records.getIncarnations();
        boolean hasQuorum = detector.hasQuorum();
        for (Peer peer : detector.getPeers()) {
            long echoedMicros =
                    peer.heartbeat == null ? 0 : peer.heartbeat.clock().monotonicMicros();
            outbox.send(
                    peer.index,
                    new Heartbeat(
                            clock.createSample(echoedMicros, now - peer.heartbeatReceivedAt),
                            announcement,
                            hasQuorum,
                            stuckMask,
                            ledger.getTruncatedThrough(),
                            knownThrough,
                            decidedThrough,
                            records.getLimit(config.self()),
                            records.getLimit(peer.index),
                            incarnations,
                            membership.getDiskState()));
        }
    }

    /** The stamper continues above every decided timestamp. Its announcement in this step makes that durable. */
    private void skipTimestamps(long through) {
        if (through >= stamper.getNextTimestamp()) {
            ledger.markUnused(config.self(), Interval.createSingleton(through));
        }
    }
}
