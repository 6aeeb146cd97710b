package io.seatlog.core.protocol.liveness;

import io.seatlog.core.message.Message.ClockReport;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.model.TimestampVector;
import io.seatlog.core.protocol.runtime.Timeouts;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The volatile view of one other replica. Times are monotonic microseconds. */
public final class Peer {
    /** Gaps are remembered for one to two of these, so that a recurring gap is never forgotten. */
    private static final long GAP_WINDOW = 2_500_000;

    private static final long FAILURE_MEMORY = 5_000_000;

    public final int index;
    public final RepairWindow repairWindow = new RepairWindow();

    public @Nullable Heartbeat heartbeat;

    public long heartbeatReceivedAt;

    /** The end of the peer's log when it sent {@link #heartbeat}. */
    LogPosition heartbeatPosition = new LogPosition(0, 0);

    /** When the latest heartbeat of this replica that the peer has echoed was sent. */
    long echoSentAt;

    /** A smoothed estimate; pessimistic before the first sample. */
    public long roundTripMicros = 300_000;

    /** When the peer last announced a current timestamp. */
    public long announcedAt;

    public boolean isSuspected;

    /** The peer takes no part in ballot 0 of this replica's timestamps up to here. */
    public long closedThrough;

    /** When the peer last abstained from this replica's timestamps. */
    public long abstainedAt;

    public long truncatedThrough;

    /** When the peer was last suspected, lagging, or failed to deliver what it had reported. */
    public long failedAt;

    /** See {@link FailureDetector#getSyncDelayMicros}. */
    long syncDelayMicros;

    @Nullable
    ClockReport clockReport;

    long clockReportReceivedAt;

    private long minRoundTrip = roundTripMicros;
    private long previousMinRoundTrip = roundTripMicros;
    private long lifetimeMinRoundTrip = Long.MAX_VALUE;
    private long roundTripWindowStartedAt;
    private long longestGap;
    private long previousLongestGap;
    private long gapWindowStartedAt;

    Peer(int index) {
        this.index = index;
    }

    void recordAnnouncement(long now) {
        if (now - gapWindowStartedAt > GAP_WINDOW) {
            gapWindowStartedAt = now;
            previousLongestGap = longestGap;
            longestGap = 0;
        }
        long gap = now - announcedAt;
        // A long silence was a failure, and says nothing about the delays of a working peer.
        if (gap < 2 * Timeouts.MAX_SUSPICION) {
            longestGap = Math.max(longestGap, gap);
        }
        announcedAt = now;
    }

    /** Takes the echo of the heartbeat that this replica sent at {@code sentAt}. */
    void recordEcho(long sentAt, long roundTrip, long now) {
        long bounded = Math.min(roundTrip, 2 * (Timeouts.CONTACT + syncDelayMicros));
        roundTripMicros = echoSentAt == 0 ? bounded : (7 * roundTripMicros + bounded) / 8;
        echoSentAt = sentAt;
        if (now - roundTripWindowStartedAt > GAP_WINDOW) {
            roundTripWindowStartedAt = now;
            previousMinRoundTrip = minRoundTrip;
            minRoundTrip = bounded;
        }
        minRoundTrip = Math.min(minRoundTrip, bounded);
        lifetimeMinRoundTrip = Math.min(lifetimeMinRoundTrip, bounded);
        repairWindow.onEcho(sentAt, roundTrip, syncDelayMicros, now);
    }

    @Nullable
    ClockReport findRecentClockReport(long now) {
        return now - clockReportReceivedAt <= Timeouts.CONTACT ? clockReport : null;
    }

    /** Returns the shortest recent round trip, which omits a passing queue. */
    long getMinRoundTripMicros() {
        return Math.min(minRoundTrip, previousMinRoundTrip);
    }

    /** Whether the round trip is long because of a queue, unless the route has changed. */
    boolean hasQueuedLink() {
        return roundTripMicros > Timeouts.LONG_ROUND_TRIP
                && roundTripMicros - Timeouts.RETRANSMISSION_MARGIN > lifetimeMinRoundTrip;
    }

    /**
     * Whether a reply to a request from {@code sentAt} has arrived or is lost. Heartbeats wait in the same queues and for the
     * same syncs as both, so that holds once the peer has echoed a later one, however slow its link or disk is.
     */
    public boolean hasEchoed(long sentAt) {
        return echoSentAt >= sentAt;
    }

    /** Whether the peer has reported that it needs no copy of the proposal. */
    public boolean hasProposal(InstanceId id) {
        return heartbeat != null && heartbeat.knownThrough().get(id.coordinator()) >= id.timestamp();
    }

    public long getSuspicionTimeout() {
        return Math.clamp(
                Math.max(longestGap, previousLongestGap) * 3 / 2, Timeouts.MIN_SUSPICION, Timeouts.MAX_SUSPICION);
    }

    public long getRetransmissionTimeout() {
        return roundTripMicros + Timeouts.RETRANSMISSION_MARGIN;
    }

    public boolean isHeard(long now) {
        return heartbeat != null && now - heartbeatReceivedAt <= Timeouts.CONTACT + syncDelayMicros;
    }

    /** Whether messages pass in both directions. */
    public boolean isInContact(long now) {
        return echoSentAt != 0 && isHeard(now) && now - echoSentAt <= 3 * Timeouts.CONTACT + 2 * syncDelayMicros;
    }

    /** Returns {@link #failedAt}, or 0 if that is long ago. */
    public long getRecentFailureTime(long now) {
        return now - failedAt < FAILURE_MEMORY ? failedAt : 0;
    }

    /** Returns the timestamp through which the peer has reported all instances as decided. */
    public long getDecidedWatermark() {
        if (heartbeat == null) {
            return 0;
        }
        TimestampVector decided = heartbeat.decidedThrough();
        return IntStream.range(0, decided.getSize())
                .mapToLong(decided::get)
                .min()
                .orElseThrow();
    }

    /** Whether the peer has dropped instances without executing them. It can then serve neither pulls nor snapshots. */
    public boolean hasDiscardedInstances() {
        return heartbeat != null && heartbeat.truncatedThrough() > getDecidedWatermark();
    }

    boolean isVoter() {
        return heartbeat != null && heartbeat.announcement() != null;
    }
}
