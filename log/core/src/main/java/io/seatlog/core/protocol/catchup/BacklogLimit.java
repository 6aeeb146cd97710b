package io.seatlog.core.protocol.catchup;

import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.PullDone;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.message.Message.Truncated;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.CoordinatorLog;
import io.seatlog.core.protocol.store.InstanceStore;

/**
 * Bounds the instance store and the log of a replica that cannot execute because it lacks old instances.
 *
 * <p>It may forget nothing that it has voted on. Once it is full, it therefore ignores the peers that have truncated what it
 * lacks, as if their messages were lost. That cannot deadlock, since the snapshot of any of them ends the condition. What
 * the other peers send is bounded by their own instance stores. See journal/bounded-memory.md.
 */
public final class BacklogLimit {
    /** Small records fill the disk before the instance store, since each sync is padded to 4 KiB. This allows 4 times its size. */
    private static final long STORE_BYTES_PER_RECORD = 1024;

    /** An interval in both {@link CoordinatorLog#decided} and {@link CoordinatorLog#known}. */
    private static final long INTERVAL_BYTES = 100;

    private final CoreConfig config;
    private final InstanceStore store;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;
    private long decidedWatermark = -1;

    /** The log position when {@link #decidedWatermark} last advanced. */
    private long advancedPosition;

    public BacklogLimit(
            CoreConfig config, InstanceStore store, FailureDetector detector, ClusterClock clock, Outbox outbox) {
        this.config = config;
        this.store = store;
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
    }

    public void recordProgress() {
        if (store.getDecidedWatermark() > decidedWatermark) {
            decidedWatermark = store.getDecidedWatermark();
            advancedPosition = outbox.getPosition();
        }
    }

    public boolean isIgnored(int peer) {
        return detector.getPeer(peer).truncatedThrough > decidedWatermark && isFull();
    }

    /** Of an ignored peer, only the messages that add no state are handled. Its heartbeat may only show contact. */
    public boolean canHandle(int sender, Message message) {
        // A pull from another laggard could double the backlog. Among more than f ignored peers, one can send a
        // snapshot.
        if (message instanceof Message.Payload
                && Integer.bitCount(getIgnoredMask()) > config.thresholds().maxFailures()) {
            return false;
        }
        return !(isIgnored(sender) || mayHaveTruncated(sender))
                || switch (message) {
                    case Heartbeat _, Truncated _, Pull _, PullDone _, SnapshotRequest _, SnapshotPart _ -> true;
                    case Message.ClockReport _ -> true;
                    default -> message.isProbeTraffic();
                };
    }

    /** Only heartbeats tell what a peer has truncated, and its other messages may arrive without them. */
    private boolean mayHaveTruncated(int peer) {
        return !detector.getPeer(peer).isHeard(clock.getMonotonicMicros()) && isFull();
    }

    int getIgnoredMask() {
        return detector.getPeerMask(peer -> isIgnored(peer.index));
    }

    /** Whether the peers must not count this replica as a voter, since those that it does not ignore are no quorum. */
    public boolean isSuspended() {
        int ignoredMask = getIgnoredMask();
        long now = clock.getMonotonicMicros();
        return ignoredMask != 0
                && !config.thresholds()
                        .isQuorum(
                                (detector.getPeerMask(peer -> peer.isHeard(now)) & ~ignoredMask) | 1 << config.self());
    }

    private boolean isFull() {
        long byteCount = store.getRetainedBytes();
        for (int coordinator = 0; coordinator < store.getReplicaCount(); coordinator++) {
            byteCount += INTERVAL_BYTES * store.getLog(coordinator).decided.getIntervalCount();
        }
        long recordCount = outbox.getPosition() - advancedPosition;
        return Math.max(byteCount, recordCount * STORE_BYTES_PER_RECORD)
                > config.heap().maxStoreBytes();
    }
}
