package io.seatlog.core.model;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.seatlog.command.Epoch;
import io.seatlog.command.EpochSupport;

/**
 * The settings of one replica's protocol and executor. Thresholds and retry window must be equal on all replicas.
 *
 * @param self the index of this replica; that of a learner is at least the replica count
 * @param identity a hash of cluster ID, first settings and member ID, equal in all epochs; a log with another identity is rejected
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
        int earlyExecutionFilterBits,
        Membership membership) {
    /** With this, a step from idle to 400,000 commands/s waits for less than a commit latency. */
    public static final int DEFAULT_ADMISSION_STEP = 40_000;

    public CoreConfig {
        checkArgument(
                self >= 0 && self < membership.epoch().listReplicas().size(), "self is not a replica index: %s", self);
        checkArgument(retryWindowMicros > 0, "retryWindowMicros must be positive, but is %s", retryWindowMicros);
        checkArgument(maxBatchCommands > 0, "maxBatchCommands must be positive, but is %s", maxBatchCommands);
    }

    /** Creates the settings of a member of the first epoch. */
    public CoreConfig(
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
        this(
                thresholds,
                self,
                identity,
                retryWindowMicros,
                maxBatchCommands,
                lookahead,
                snapshotIntervalMicros,
                heap,
                admissionHeadroom,
                admissionStep,
                earlyExecutionFilterBits,
                Membership.createFirst(self, thresholds, EpochSupport.DEFAULT));
    }

    /** A newcomer has no index. It gets 0, and takes no part in the protocol. */
    public CoreConfig withMembership(Membership newMembership) {
        Epoch epoch = newMembership.epoch();
        return new CoreConfig(
                Thresholds.createForEpoch(epoch),
                Math.max(0, epoch.findReplicaIndex(newMembership.memberId())),
                identity,
                retryWindowMicros,
                maxBatchCommands,
                lookahead,
                snapshotIntervalMicros,
                planHeap(epoch),
                admissionHeadroom,
                admissionStep,
                earlyExecutionFilterBits,
                newMembership);
    }

    /** @throws IllegalArgumentException if the heap is too small for the capacity of {@code epoch} */
    public HeapBudget planHeap(Epoch epoch) {
        return epoch.capacity().equals(getEpoch().capacity())
                ? heap
                : membership.heapPlanner().planHeap(heap, epoch.capacity());
    }

    /**
     * Returns the settings for the successor of {@code seal}.
     *
     * @throws IllegalStateException if this binary is too old for it
     */
    public CoreConfig enterEpoch(Seal seal) {
        Epoch epoch = seal.successor();
        checkArgument(
                epoch.hasReplica(membership.memberId()),
                "epoch %s has no member with the ID %s",
                epoch.number(),
                membership.memberId());
        checkState(
                epoch.clusterVersion() <= membership.support().getMaxClusterVersion(),
                "epoch %s has the cluster version %s, but this binary supports at most %s; start a newer release",
                epoch.number(),
                epoch.clusterVersion(),
                membership.support().getMaxClusterVersion());
        return withMembership(
                new Membership(membership.memberId(), epoch, seal, membership.support(), membership.heapPlanner()));
    }

    /** Returns the settings for the epoch of a stored state. These must be the settings of the first epoch. */
    public CoreConfig enterEpoch(EpochState state) {
        return state.openingSeal() == null ? this : enterEpoch(state.openingSeal());
    }

    public Epoch getEpoch() {
        return membership.epoch();
    }

    public boolean isLearner() {
        return self >= getReplicaCount();
    }

    /** Returns the number of voters. */
    public int getReplicaCount() {
        return thresholds.replicaCount();
    }
}
