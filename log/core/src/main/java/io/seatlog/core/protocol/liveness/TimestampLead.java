package io.seatlog.core.protocol.liveness;

import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.Arrays;

/**
 * Decides how far ahead of the clock this replica stamps and announces.
 *
 * <p>With lookahead, every command waits for every replica's timestamps. A replica that is late, or likely to stall,
 * therefore gives up its next timestamps in advance, which delays only its own clients. See journal/timestamp-lead.md.
 */
public final class TimestampLead {
    /** Longer than it takes to suspect a replica and to decide its future. */
    private static final long MAX_LEAD = 600_000;

    /** A replica is catching up while its decided watermark trails a peer's by more than this. */
    private static final long CATCH_UP_LAG = 700_000;

    /** It also is while this much awaits execution. That saturates its cores, and it has no clients that a lead could delay. */
    private static final long BACKLOG_LAG = 2 * Timeouts.REQUEST_DEADLINE;

    /** Differences in distance cause less lateness than this. */
    private static final long MIN_LATENESS = 150_000;

    /** Lateness counts only if it recurs in several consecutive windows, so that one pause causes no lead. */
    private static final long WINDOW = 250_000;

    private static final int WINDOW_COUNT = 3;

    private final CoreConfig config;
    private final InstanceStore store;
    private final FailureDetector detector;
    private final ClusterClock clock;

    /** The highest lateness in each of the last complete windows, oldest first, and then in the current one. */
    private final long[] latenessByWindow = new long[WINDOW_COUNT + 1];

    private long windowStartedAt;

    /** Since when this replica has been catching up or without a quorum, or 0. */
    private long behindSince;

    public TimestampLead(CoreConfig config, InstanceStore store, FailureDetector detector, ClusterClock clock) {
        this.config = config;
        this.store = store;
        this.detector = detector;
        this.clock = clock;
    }

    /** Takes a sample, and returns the lead in microseconds. */
    public long updateLead(long executedWatermark) {
        long now = clock.getMonotonicMicros();
        if (now - windowStartedAt >= WINDOW) {
            windowStartedAt = now;
            System.arraycopy(latenessByWindow, 1, latenessByWindow, 0, WINDOW_COUNT);
            latenessByWindow[WINDOW_COUNT] = 0;
        }
        latenessByWindow[WINDOW_COUNT] = Math.max(latenessByWindow[WINDOW_COUNT], measureLateness());

        long lagThreshold = store.getDecidedWatermark() + CATCH_UP_LAG;
        if (detector.hasQuorum()
                && store.getDecidedWatermark() - executedWatermark <= BACKLOG_LAG
                && detector.getPeerMask(peer -> peer.getDecidedWatermark() > lagThreshold) == 0) {
            behindSince = 0;
        } else if (behindSince == 0) {
            behindSince = now;
        } else if (now - behindSince >= WINDOW) {
            return MAX_LEAD;
        }
        long lateness = Arrays.stream(latenessByWindow, 0, WINDOW_COUNT).min().orElseThrow();
        return lateness < MIN_LATENESS ? 0 : Math.min(lateness + Timeouts.HEARTBEAT_INTERVAL, MAX_LEAD);
    }

    /** Returns how long every peer in contact would wait for this replica alone if it had no lead. */
    private long measureLateness() {
        long now = clock.getMonotonicMicros();
        long lateness = Long.MAX_VALUE;
        for (Peer peer : detector.getPeers()) {
            Heartbeat heartbeat = peer.heartbeat;
            if (heartbeat != null && peer.isInContact(now)) {
                long echoedClusterMicros = clock.getClusterMicros() - (now - peer.echoSentAt);
                // The peer's heartbeat is not from the future, even if all other replicas have a lead.
                long othersKnownThrough = clock.getClusterMicros() - (now - peer.heartbeatReceivedAt);
                for (int coordinator = 0; coordinator < config.getReplicaCount(); coordinator++) {
                    if (coordinator != config.self()) {
                        othersKnownThrough = Math.min(
                                othersKnownThrough, heartbeat.knownThrough().get(coordinator));
                    }
                }
                lateness = Math.min(lateness, othersKnownThrough - echoedClusterMicros);
            }
        }
        return lateness == Long.MAX_VALUE ? 0 : lateness;
    }
}
