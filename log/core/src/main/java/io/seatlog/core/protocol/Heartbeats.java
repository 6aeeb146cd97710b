package io.seatlog.core.protocol;

import io.seatlog.core.message.Message.Announcement;
import io.seatlog.core.message.Message.BacklogReport;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.LoadReport;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.admission.ClusterLoad;
import io.seatlog.core.protocol.admission.TableLimit;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.commit.LookaheadPolicy;
import io.seatlog.core.protocol.commit.TimestampAllocator;
import io.seatlog.core.protocol.liveness.ClockExchange;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.liveness.TimestampLead;
import io.seatlog.core.protocol.rejoin.PeerRecords;
import io.seatlog.core.protocol.rejoin.Rejoin;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.List;
import java.util.stream.Stream;

/** Sends this replica's periodic report to each peer. */
final class Heartbeats {
    private final CoreConfig config;
    private final InstanceStore store;
    private final ExecutorFeed feed;
    private final TimestampAllocator allocator;
    private final Rejoin rejoin;
    private final PeerRecords records;
    private final TimestampLead lead;
    private final ClockExchange clockExchange;
    private final FailureDetector detector;
    private final ClusterLoad load;
    private final TableLimit tableLimit;
    private final ClusterClock clock;
    private final Outbox outbox;
    private final List<Peer> receivers;
    private long sentAt;

    Heartbeats(
            CoreConfig config,
            InstanceStore store,
            ExecutorFeed feed,
            TimestampAllocator allocator,
            Rejoin rejoin,
            FailureDetector detector,
            ClusterLoad load,
            TableLimit tableLimit,
            ClusterClock clock,
            Outbox outbox) {
        this.config = config;
        this.store = store;
        this.feed = feed;
        this.allocator = allocator;
        this.rejoin = rejoin;
        this.records = rejoin.getRecords();
        this.lead = new TimestampLead(config, store, detector, clock);
        this.clockExchange = new ClockExchange(detector, clock, outbox);
        this.detector = detector;
        this.load = load;
        this.tableLimit = tableLimit;
        this.clock = clock;
        this.outbox = outbox;
        receivers = config.isLearner()
                ? detector.getPeers()
                : Stream.concat(detector.getPeers().stream(), detector.getLearners().stream())
                        .toList();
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

    void sendHeartbeats(
            boolean isLookaheadOn,
            int stuckMask,
            int criticalMask,
            BacklogReport backlog,
            boolean isSuspended,
            boolean isWarm) {
        long now = clock.getMonotonicMicros();
        sentAt = now;
        clockExchange.sendReports();
        long leadMicros = rejoin.isVoting() && !isSuspended
                ? lead.updateLead(feed.getProgress().watermark())
                : 0;
        if (allocator.hasSlowDisk()) {
            // A later timestamp could leave the synced reservation, and its proposal would then wait for the disk.
            leadMicros = Math.min(leadMicros, Timeouts.HEALTHY_SYNC);
        }
        if (isLookaheadOn && leadMicros > 0) {
            allocator.skipTimestamps(clock.getClusterMicros() + leadMicros);
        }
        Announcement announcement = isSuspended ? null : allocator.announceUnused();
        var knownThrough = TimestampVector.create(config.getReplicaCount(), store::getKnownThrough);
        var decidedThrough = TimestampVector.create(config.getReplicaCount(), store::getDecidedThrough);
        TimestampVector incarnations = records.getIncarnations();
        boolean hasQuorum = detector.hasQuorum();
        LoadReport loadReport = load.createReport(criticalMask);
        for (Peer peer : receivers) {
            long echoedMicros =
                    peer.heartbeat == null ? 0 : peer.heartbeat.clock().monotonicMicros();
            outbox.send(
                    peer.index,
                    new Heartbeat(
                            clock.createSample(echoedMicros, now - peer.heartbeatReceivedAt),
                            announcement,
                            hasQuorum,
                            stuckMask,
                            loadReport,
                            tableLimit.createReport(),
                            backlog,
                            store.getTruncatedThrough(),
                            knownThrough,
                            decidedThrough,
                            records.getLimit(config.self()),
                            records.getLimit(peer.index),
                            incarnations,
                            rejoin.getDiskState(),
                            isWarm));
        }
    }
}
