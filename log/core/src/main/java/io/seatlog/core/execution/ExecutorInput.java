package io.seatlog.core.execution;

import io.seatlog.command.Batch;
import io.seatlog.command.Results;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.model.InstanceId;
import io.seatlog.core.model.Interval;
import io.seatlog.core.model.Proposal;
import io.seatlog.core.model.Seal;
import io.seatlog.core.model.TimestampVector;
import java.util.function.Consumer;

/** What the protocol tells the executor, in order, and only once it is durable. */
public sealed interface ExecutorInput {
    /** Arrives in timestamp order per coordinator, and before the decision. */
    record Proposed(Proposal proposal) implements ExecutorInput {}

    record Committed(InstanceId id, TimestampVector deps) implements ExecutorInput {}

    /** The instance is committed as Nop. */
    record Discarded(InstanceId id) implements ExecutorInput {}

    /** Every instance that {@code through} covers and that can still commit has been {@link Proposed}. */
    record Known(TimestampVector through) implements ExecutorInput {}

    /** Stands for the inputs of all instances with {@code timestamps}, which the {@code records} of the current epoch decide. */
    record ReadLog(Iterable<Envelope> records, Interval timestamps) implements ExecutorInput {}

    /** A peer's result sums start at {@code origin}, and only sums with the same origin can be compared. */
    record RaiseSumOrigin(long origin) implements ExecutorInput {}

    /** By replica, the checkpoint of its last report since this replica's start, or 0. */
    record RetainSums(TimestampVector reportedCheckpoints) implements ExecutorInput {}

    /** Requests {@link ExecutorOutput.Flushed}. */
    record Flush() implements ExecutorInput {}

    /**
     * Retries wait for admission, and may join other attempts meanwhile. Changes no state.
     *
     * @param sequence rises with each input
     * @param timestamp the cluster time at which the expiry of their request IDs is judged
     */
    record RetryQueued(long sequence, Batch commands, long timestamp) implements ExecutorInput {}

    /** No {@link RetryQueued} below {@code firstSequence} waits any longer. */
    record RetriesDequeued(long firstSequence) implements ExecutorInput {}

    /**
     * Asks for the stored results of those commands that have executed. Changes no state, and so needs no order.
     *
     * @param timestamp the cluster time at which the expiry of their request IDs is judged
     * @param listener called once, on the executor's thread
     */
    record FindResults(Batch commands, long timestamp, Consumer<Results> listener) implements ExecutorInput {}

    /** Requests the {@link CapturedPart}s of a checkpoint. Ends an earlier capture, as {@link RestoreSnapshot} does. */
    record StartCapture(CapturePlan plan) implements ExecutorInput {}

    /** The capture in progress, if any, also yields a checkpoint for a peer or a backup, whatever its plan says. */
    record ShareTable() implements ExecutorInput {}

    /** That many bytes of the capture have left the heap. */
    record ContinueCapture(long captureId, long byteCount) implements ExecutorInput {}

    /**
     * Ends the previous epoch, and is answered with {@link ExecutorOutput.EpochStarted}.
     *
     * @param hasState whether the watermark is at the start of the new epoch; otherwise a snapshot must be restored first
     */
    record StartEpoch(Seal seal, boolean hasState) implements ExecutorInput {}

    /** Frees the instances that cannot execute. No other instance follows before a {@link RestoreSnapshot}. */
    record DropInstances() implements ExecutorInput {}

    /** Replaces all state. Every instance above the snapshot's watermark is delivered again afterwards. */
    record RestoreSnapshot(Snapshot snapshot) implements ExecutorInput {}
}
