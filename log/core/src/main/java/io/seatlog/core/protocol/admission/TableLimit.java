package io.seatlog.core.protocol.admission;

import com.google.common.math.LongMath;
import io.seatlog.core.execution.ExecutorOutput.Progress;
import io.seatlog.core.message.Message.TableReport;
import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.protocol.clock.ClusterClock;
import io.seatlog.core.protocol.liveness.FailureDetector;
import io.seatlog.core.protocol.liveness.Peer;
import io.seatlog.core.protocol.results.ExecutorFeed;
import io.seatlog.core.protocol.runtime.Timeouts;

/** Keeps the deduplication table within the heap of every replica, since each stores what any of them admits. */
public record TableLimit(CoreConfig config, FailureDetector detector, ExecutorFeed feed, ClusterClock clock) {
    /** Commands that may have executed can exceed the limit by this fraction, since no refusal settles them. */
    private static final int RETRY_MARGIN_DIVISOR = 32;

    public TableReport createReport() {
        long maxBytes = config.heap().maxDeduplicationBytes();
        boolean isCurrent = clock.getClusterMicros() - feed.getProgress().watermark() <= Timeouts.REQUEST_DEADLINE;
        return new TableReport(feed.getProgress().deduplicationBytes(), maxBytes, isCurrent && isExceeded(maxBytes));
    }

    /** Only commands can shrink the state, so it never counts as more than its part of the limit. */
    private boolean isExceeded(long maxBytes) {
        Progress progress = feed.getProgress();
        long uncountedBytes = Math.max(0, progress.excessBytes() - HeapBudget.computeMaxExcessBytes(maxBytes));
        return progress.deduplicationBytes() - uncountedBytes > maxBytes;
    }

    /** Returns the lowest limit of any replica. A silent peer counts too, since it needs the table when it returns. */
    public long findMaxBytes() {
        long maxBytes = config.heap().maxDeduplicationBytes();
        for (Peer peer : detector.getPeers()) {
            if (peer.heartbeat != null) {
                maxBytes = Math.min(maxBytes, peer.heartbeat.table().maxBytes());
            }
        }
        return maxBytes;
    }

    /** Whether this replica has executed far more than its limit, which peers with a larger heap had admitted. */
    public boolean isOwnTableOversized() {
        long maxBytes = config.heap().maxDeduplicationBytes();
        return config.heap().isTableOversized(feed.getProgress().deduplicationBytes())
                && detector.getPeerMask(peer ->
                                peer.heartbeat != null && peer.heartbeat.table().maxBytes() > maxBytes)
                        != 0;
    }

    /** The same entries take more bytes on some replicas than on others, so the peers' reports count too. */
    boolean isReached() {
        long now = clock.getMonotonicMicros();
        return isExceeded(findMaxBytes())
                || detector.getPeerMask(peer -> peer.heartbeat != null
                                && peer.isHeard(now)
                                && peer.heartbeat.table().isFull())
                        != 0;
    }

    private boolean isRetryMarginUsed() {
        long now = clock.getMonotonicMicros();
        return isExceeded(addRetryMargin(findMaxBytes()))
                || detector.getPeerMask(peer -> peer.heartbeat != null
                                && peer.isHeard(now)
                                && peer.heartbeat.table().isFull()
                                && peer.heartbeat.table().byteCount()
                                        > addRetryMargin(peer.heartbeat.table().maxBytes()))
                        != 0;
    }

    private static long addRetryMargin(long maxBytes) {
        return LongMath.saturatedAdd(maxBytes, maxBytes / RETRY_MARGIN_DIVISOR);
    }

    /** Returns how many commands this replica may have proposed whose results are not yet in the table. */
    long computeMaxProposedCommands() {
        long commandCount = config.heap().computeMaxInFlightCommands(findMaxBytes()) / config.getReplicaCount();
        if (!isReached()) {
            return Math.max(1, commandCount);
        }
        return isRetryMarginUsed() ? 0 : Math.max(1, commandCount / 2);
    }
}
