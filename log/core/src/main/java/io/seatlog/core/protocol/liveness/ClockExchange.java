package io.seatlog.core.protocol.liveness;

import io.seatlog.core.message.Message.ClockReport;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.runtime.Timeouts;

/**
 * Sends clock samples ahead of the log while the heartbeats of either side wait for slow syncs. Cluster time then needs no
 * tolerance for the disks. See journal/slow-disks-stop-idle-cluster.md.
 */
public final class ClockExchange {
    /** A message waits for the running sync and then for its own. */
    private static final long SYNC_TIMEOUT_MICROS = 2 * Timeouts.HEALTHY_SYNC;

    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;
    private long checkedAt;
    private long overdueUntil;

    public ClockExchange(FailureDetector detector, ClusterClock clock, Outbox outbox) {
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
    }

    public void sendReports() {
        long now = clock.getMonotonicMicros();
        // A pause of this process makes a sync look overdue once, so it must have been so at the previous call.
        if (outbox.getOldestUnsyncedTime() < checkedAt - SYNC_TIMEOUT_MICROS) {
            overdueUntil = now + Timeouts.CONTACT;
        }
        checkedAt = now;
        boolean isSyncOverdue = now < overdueUntil;
        for (Peer peer : detector.getPeers()) {
            ClockReport received = peer.findRecentClockReport(now);
            if (isSyncOverdue || (received != null && received.isSyncOverdue())) {
                long echoedMicros = received == null ? 0 : received.sample().monotonicMicros();
                outbox.sendEarly(
                        peer.index,
                        new ClockReport(
                                clock.createSample(echoedMicros, now - peer.clockReportReceivedAt), isSyncOverdue));
            }
        }
    }
}
