package io.seatlog.core.protocol.catchup;

import io.seatlog.core.message.Message;
import io.seatlog.core.message.Message.Heartbeat;
import io.seatlog.core.message.Message.Pull;
import io.seatlog.core.message.Message.PullDone;
import io.seatlog.core.message.Message.SnapshotPart;
import io.seatlog.core.message.Message.SnapshotRequest;
import io.seatlog.core.message.Message.Truncated;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.liveness.ReserveRequest;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.runtime.Outbox;
import io.seatlog.core.protocol.store.CoordinatorLog;
import io.seatlog.core.protocol.store.InstanceStore;

/**
 * Bounds the instance store and the log of a replica that cannot execute because it lacks old instances.
 *
 * <p>It needs its instances to follow a snapshot. Once it is full, it therefore ignores the peers that have truncated what it
 * lacks, as if their messages were lost. That cannot deadlock, since the snapshot of any of them ends the condition. What
 * the other peers send is bounded by their own instance stores. See journal/bounded-memory.md.
 *
 * <p>A reserve above the limit is only for peers that have stopped admission and have sent a {@link ReserveRequest}. The laggard frees
 * it by discarding instances.
 */
public final class BacklogLimit {
    /** Small records fill the disk before the instance store, since each sync is padded to 4 KiB. This allows 4 times its size. */
    private static final long STORE_BYTES_PER_RECORD = 1024;

    /** An interval in both {@link CoordinatorLog#decided} and {@link CoordinatorLog#known}. */
    private static final long INTERVAL_BYTES = 100;

    private static final int USED_RESERVE_DIVISOR = 8;

    private final CoreConfig config;
    private final InstanceStore store;
    private final ExecutorFeed feed;
    private final FailureDetector detector;
    private final ClusterClock clock;
    private final Outbox outbox;

    /** By peer, its latest timestamp when it requested the reserve, or Long.MAX_VALUE without a request. */
    private final long[] openThrough;

    private long decidedWatermark = -1;

    /** The log position when {@link #decidedWatermark} last advanced. */
    private long advancedPosition;
    /** Whether a peer has requested the reserve since {@link #decidedWatermark} last advanced. */
    private boolean hasReserveRequest;

    /** What the store has discarded, but the log still has. The next start reads it into memory again. */
    private long unsavedDiscardBytes;

    public BacklogLimit(
            CoreConfig config,
            InstanceStore store,
            ExecutorFeed feed,
            FailureDetector detector,
            ClusterClock clock,
            Outbox outbox) {
        this.config = config;
        this.store = store;
        this.feed = feed;
        this.detector = detector;
        this.clock = clock;
        this.outbox = outbox;
        openThrough = new long[config.getReplicaCount()];
    }

    public void recordProgress() {
        if (store.getDecidedWatermark() > decidedWatermark) {
            decidedWatermark = store.getDecidedWatermark();
            advancedPosition = outbox.getPosition();
            hasReserveRequest = false;
        }
        for (Peer peer : detector.getPeers()) {
            openThrough[peer.index] =
                    peer.heartbeat != null && peer.heartbeat.backlog().requestsReserve()
                            ? Math.min(
                                    openThrough[peer.index],
                                    peer.heartbeat.knownThrough().get(peer.index))
                            : Long.MAX_VALUE;
            hasReserveRequest |= openThrough[peer.index] != Long.MAX_VALUE;
        }
    }

    public boolean isIgnored(int peer) {
        return isOverLimit(detector.getPeer(peer)) && !canUseReserve(detector.getPeer(peer));
    }

    private boolean isOverLimit(Peer peer) {
        return peer.truncatedThrough > decidedWatermark && isFull();
    }

    private boolean canUseReserve(Peer peer) {
        return peer.heartbeat != null
                && peer.heartbeat.backlog().requestsReserve()
                && countBytesAboveReserve() <= config.heap().getOpenReserveBytes();
    }

    private long countBytesAboveReserve() {
        return countBacklogBytes() - computeMaxBytes() - config.heap().reserveBytes();
    }

    /** Retries leave the last part of the reserve to the commands that are open at later losses of the quorum. */
    private boolean isRetryAboveReserve(int sender, Message message) {
        Proposal proposal = switch (message) {
            case Message.PreAccept preAccept -> preAccept.proposal();
            case Message.Accept accept -> accept.proposal();
            default -> null;
        };
        return proposal != null
                && proposal.id().coordinator() == sender
                && proposal.id().timestamp() > openThrough[sender]
                && isOverLimit(detector.getPeer(sender))
                && countBytesAboveReserve() > 0;
    }

    /**
     * Returns the highest timestamp at which a pulled proposal's predecessor may be. Another laggard could otherwise double
     * the backlog. Among more than f ignored peers, one can send a snapshot. With fewer, pulls may be the only way forward,
     * so they continue near the watermark, where instances execute and are dropped.
     */
    long getPullLimit() {
        if (getIgnoredMask() == 0) {
            return Long.MAX_VALUE;
        }
        return needsSnapshot() ? Long.MIN_VALUE : store.getDecidedWatermark() + Proposal.STALENESS_BOUND_MICROS;
    }

    /** Whether {@link #getPullLimit} allows no pull, even from a peer that retains the missing instances. */
    boolean needsSnapshot() {
        return Integer.bitCount(getIgnoredMask()) > config.thresholds().maxFailures();
    }

    /** Of an ignored peer, only the messages that add no state are handled. Its heartbeat may only show contact. */
    public boolean canHandle(int sender, Message message) {
        if ((message instanceof Message.Payload(Proposal proposal) && proposal.previousTimestamp() > getPullLimit())
                || isRetryAboveReserve(sender, message)
                || isVoteRequestWithoutReserve(sender, message)
                || isRecoveryReplyWithoutQuorum(message)) {
            return false;
        }
        return !(isIgnored(sender) || mayHaveTruncated(sender))
                || switch (message) {
                    case Heartbeat _, Truncated _, Pull _, PullDone _, SnapshotRequest _, SnapshotPart _ -> true;
                    case Message.ClockReport _ -> true;
                    default -> message.isProbeTraffic();
                };
    }

    /** A replica that needs a snapshot counts as down, also for a peer that has truncated nothing, such as another laggard. */
    private boolean isVoteRequestWithoutReserve(int sender, Message message) {
        boolean hasProposal = switch (message) {
            case Message.PreAccept _ -> true;
            case Message.Accept accept -> accept.proposal() != null;
            case Message.Validate validate -> validate.proposal() != null;
            default -> false;
        };
        return hasProposal && needsSnapshot() && !canUseReserve(detector.getPeer(sender));
    }

    /** Another laggard's reply can carry its whole backlog, for a recovery that the ignored peers keep from finishing. */
    private boolean isRecoveryReplyWithoutQuorum(Message message) {
        return message instanceof Message.RecoverOk
                && Integer.bitCount(detector.getPeerMask(peer -> isIgnored(peer.index)))
                        > config.thresholds().maxFailures();
    }

    /** Only heartbeats tell what a peer has truncated, and its other messages may arrive without them. */
    private boolean mayHaveTruncated(int peer) {
        return !detector.getPeer(peer).isHeard(clock.getMonotonicMicros()) && isFull();
    }

    /** Returns the peers that are ignored unless they use the reserve, which is not for pulls. */
    int getIgnoredMask() {
        return detector.getPeerMask(this::isOverLimit);
    }

    /** Whether the peers must not count this replica as a voter, since those that it does not ignore are no quorum. */
    public boolean isSuspended() {
        return lacksQuorumWithout(detector.getPeerMask(peer -> isIgnored(peer.index)));
    }

    /** Whether this replica is suspended, or would be without its reserve. */
    public boolean needsReserveToVote() {
        return lacksQuorumWithout(getIgnoredMask());
    }

    private boolean lacksQuorumWithout(int ignoredMask) {
        long now = clock.getMonotonicMicros();
        return ignoredMask != 0
                && !config.thresholds()
                        .isQuorum(
                                (detector.getPeerMask(peer -> peer.isHeard(now)) & ~ignoredMask) | 1 << config.self());
    }

    /** A single message can exceed the limit too, but not by this much. */
    public boolean isReserveInUse() {
        long maxBytes = computeMaxBytes();
        return hasReserveRequest
                && countBacklogBytes() - maxBytes
                        > Math.min(maxBytes / 2, config.heap().reserveBytes() / USED_RESERVE_DIVISOR);
    }

    /** Call this when the log has been truncated although the decided watermark stands still. */
    public void resetRecordCount() {
        advancedPosition = outbox.getPosition();
    }

    public void setUnsavedDiscardBytes(long byteCount) {
        unsavedDiscardBytes = byteCount;
    }

    public boolean isFull() {
        return countBacklogBytes() > computeMaxBytes();
    }

    private long computeMaxBytes() {
        return config.heap().computeMaxBacklogBytes(feed.getProgress().deduplicationBytes());
    }

    private long countBacklogBytes() {
        // The log may keep one discarded backlog. If more were free, each restart would add another.
        long maxUnsavedBytes =
                computeMaxBytes() + config.heap().reserveBytes() + config.heap().getOpenReserveBytes();
        long byteCount = store.getRetainedBytes() + Math.max(0, unsavedDiscardBytes - maxUnsavedBytes);
        for (int coordinator = 0; coordinator < store.getReplicaCount(); coordinator++) {
            byteCount += INTERVAL_BYTES * store.getLog(coordinator).decided.getIntervalCount();
            byteCount += store.getLog(coordinator).conflicts.estimateBytes();
        }
        long recordCount = outbox.getPosition() - advancedPosition;
        return Math.max(byteCount, recordCount * STORE_BYTES_PER_RECORD);
    }
}
