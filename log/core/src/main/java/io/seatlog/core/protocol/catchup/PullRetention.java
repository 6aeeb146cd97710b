package io.seatlog.core.protocol.catchup;

import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Gives a peer in contact the time to pull a decision that it has missed. After a stall the watermark advances by seconds at once,
 * and the peer would otherwise need a snapshot, which makes the outcomes of its pending commands unknown.
 */
final class PullRetention {
    private record Sample(long monotonicMicros, long limit) {}

    private static final long SAMPLE_INTERVAL = 100_000;

    /** A restart forgets the announcements that were not logged. */
    private static final long RESTART_MARGIN_MICROS = 2 * InstanceStore.UNUSED_LOGGING_STEP_MICROS;

    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Deque<Sample> samples = new ArrayDeque<>();

    /** The limit of {@link Timeouts#PULL_RETENTION} ago. */
    private long expiredLimit;

    PullRetention(FailureDetector detector, ClusterClock clock) {
        this.detector = detector;
        this.clock = clock;
    }

    /** Returns the timestamp through which instances may be dropped, given that this replica needs none up to {@code limit}. */
    long updateLimit(long limit, long truncatedThrough) {
        long now = clock.getMonotonicMicros();
        if (samples.isEmpty() || now - samples.getLast().monotonicMicros >= SAMPLE_INTERVAL) {
            long expiredAt = now - detector.scaleTimeout(Timeouts.PULL_RETENTION);
            while (!samples.isEmpty() && samples.getFirst().monotonicMicros <= expiredAt) {
                expiredLimit = samples.removeFirst().limit;
            }
            samples.add(new Sample(now, limit));
        }
        long peerLimit = limit;
        for (Peer peer : detector.getPeers()) {
            long watermark = peer.getDecidedWatermark();
            if (peer.isInContact(now) && watermark >= truncatedThrough) {
                peerLimit = Math.min(peerLimit, Math.max(expiredLimit, watermark));
            }
        }
        return peerLimit;
    }

    /**
     * Returns the timestamp above which a silent or lagging peer could still continue without a snapshot, or {@code limit} if there
     * is no such peer.
     */
    long findLaggardLimit(long limit, long truncatedThrough) {
        long laggardLimit = limit;
        for (Peer peer : detector.getPeers()) {
            long watermark = peer.getDecidedWatermark();
            if (peer.heartbeat != null && watermark >= truncatedThrough && watermark < limit) {
                laggardLimit = Math.min(laggardLimit, watermark - RESTART_MARGIN_MICROS);
            }
        }
        return laggardLimit;
    }
}
