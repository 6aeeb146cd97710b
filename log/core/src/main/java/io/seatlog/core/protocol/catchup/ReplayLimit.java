package io.seatlog.core.protocol.catchup;

import io.seatlog.core.message.Message;
import io.seatlog.core.model.HeapBudget;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.protocol.runtime.Timeouts;
import io.seatlog.core.protocol.store.Instance;
import io.seatlog.core.protocol.store.InstanceStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the instance store during the replay of a long log, by dropping decided instances as if they had executed. The executor
 * later reads them from the log, while the replica already votes. See journal/start-waits-for-long-log.md.
 */
public final class ReplayLimit {
    private static final int CHECK_INTERVAL_DIVISOR = 64;

    private final HeapBudget heap;
    private final InstanceStore store;
    private long checkpointWatermark;
    private long storedMicros = Long.MAX_VALUE;
    private long sealMicros = Long.MAX_VALUE;
    private long nextCheckBytes;

    public ReplayLimit(HeapBudget heap, InstanceStore store, long checkpointWatermark) {
        this.heap = heap;
        this.store = store;
        this.checkpointWatermark = checkpointWatermark;
        nextCheckBytes = heap.maxStoreBytes();
    }

    /** Call it before the first record of an epoch whose first state follows from the earlier records. */
    public void setCheckpointWatermark(long watermark) {
        checkpointWatermark = watermark;
    }

    /** Call it after the store has applied {@code message}. */
    public void onReplayed(Message message) {
        if (message instanceof Message.MembershipState state && state.limits().getMaximum() > 0) {
            storedMicros = state.storedTime().clusterMicros();
            if (store.getRetainedBytes() > heap.maxStoreBytes()) {
                dropInstances();
            }
        } else if (message instanceof Message.Commit commit && isSeal(store.getInstance(commit.id()))) {
            sealMicros = Math.min(sealMicros, commit.id().timestamp());
        } else if (store.getRetainedBytes() > nextCheckBytes) {
            dropInstances();
        }
    }

    /** Returns the timestamps that are neither in the checkpoint nor in the store. Valid until the start. */
    public Interval getDroppedTimestamps() {
        return new Interval(checkpointWatermark, store.getDiscardedThrough() > 0 ? 0 : store.getTruncatedThrough());
    }

    private static boolean isSeal(@Nullable Instance instance) {
        return instance != null && instance.proposal.seal() != null;
    }

    /** Keeps as much for the peers' pulls as a running replica does. */
    public void dropInstances() {
        // In a log without a stored time, only the decisions show which time has passed.
        long executableMicros =
                Math.min(Math.min(storedMicros, sealMicros), findDecidedThrough() - Timeouts.MAX_ABSTENTION_LEAD);
        long limit = executableMicros - Proposal.STALENESS_BOUND_MICROS;
        while (store.getRetainedBytes() > heap.retentionBytes()
                && limit > checkpointWatermark
                && store.findOldestTimestamp() <= limit) {
            store.truncate(store.findOldestTimestamp());
        }
        nextCheckBytes = store.getRetainedBytes() + heap.maxStoreBytes() / CHECK_INTERVAL_DIVISOR;
    }

    /** A peer's checkpoint can reflect instances that are undecided here. */
    private long findDecidedThrough() {
        long through = Long.MAX_VALUE;
        for (int coordinator = 0; coordinator < store.getReplicaCount(); coordinator++) {
            List<Interval> gaps =
                    store.getLog(coordinator).decided.listGaps(new Interval(checkpointWatermark, through));
            through = gaps.isEmpty() ? through : gaps.getFirst().after();
        }
        return through;
    }
}
