package io.seatlog.core.model;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The settings of one replica's protocol and executor. Thresholds and retry window must be equal on all replicas.
 *
 * @param self the index of this replica
 * @param identity a hash of cluster ID, shared settings and {@code self}; a log with another identity is rejected
 * @param maxBatchCommands 1 gives one instance per command
 * @param admissionHeadroom the commands per second by which the load can rise at once without waiting for admission
 * @param admissionStep the commands that the cluster can have unexecuted after being idle, apart from one coordinator's
 * @param earlyExecutionFilterBits log2 of the slot count of the filter that finds independent commands
 */
public record CoreConfig(
        Thresholds thresholds,
        int self,
        long identity,
        long retryWindowMicros,
        int maxBatchCommands,
        Lookahead lookahead,
        long snapshotIntervalMicros,
        HeapBudget heap,
        int admissionHeadroom,
        int admissionStep,
        int earlyExecutionFilterBits) {
    /** With this, a step from idle to 400,000 commands/s waits for less than a commit latency. */
    public static final int DEFAULT_ADMISSION_STEP = 40_000;

    public CoreConfig {
        checkArgument(self >= 0 && self < thresholds.replicaCount(), "self is not a replica index: %s", self);
        checkArgument(retryWindowMicros > 0, "retryWindowMicros must be positive, but is %s", retryWindowMicros);
        checkArgument(maxBatchCommands > 0, "maxBatchCommands must be positive, but is %s", maxBatchCommands);
    }

    public int getReplicaCount() {
        return thresholds.replicaCount();
    }
}
