package io.seatlog.core.protocol.admission;

import io.seatlog.core.model.CoreConfig;
import io.seatlog.core.protocol.store.InstanceStore;

/**
 * Bounds the cluster's unexecuted instances by what a replica's cores can recover and execute within the promised time. Only
 * tiny batches reach it. See journal/retry-waits-exceed-bound.md.
 */
public final class InstanceWindow {
    /** The limit is what the headroom admits in this fraction of a second. */
    private static final int HEADROOM_DIVISOR = 3;

    /** Above what batches of any size keep unexecuted for the request deadline. */
    private static final int MIN_INSTANCE_COUNT = 3_000;

    private final InstanceStore store;
    private final int maxBatchCommands;
    private final long maxInstanceCount;
    private long executedCount;

    public InstanceWindow(CoreConfig config, InstanceStore store) {
        this.store = store;
        maxBatchCommands = config.maxBatchCommands();
        maxInstanceCount = Math.max(MIN_INSTANCE_COUNT, config.admissionHeadroom() / HEADROOM_DIVISOR);
    }

    /** Returns how many commands fit into the instances that may still be proposed. */
    long countFreeCommands() {
        return Math.max(0, maxInstanceCount - (countStoredInstances() - executedCount)) * maxBatchCommands;
    }

    void updateCount(long executedWatermark) {
        executedCount = countStoredInstances();
        for (int coordinator = 0; coordinator < store.getReplicaCount(); coordinator++) {
            executedCount -= store.getLog(coordinator).instances.countEntries(executedWatermark, Long.MAX_VALUE);
        }
    }

    private long countStoredInstances() {
        long count = 0;
        for (int coordinator = 0; coordinator < store.getReplicaCount(); coordinator++) {
            count += store.getLog(coordinator).storedInstanceCount;
        }
        return count;
    }
}
