package io.seatlog.core.protocol.runtime;

import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.execution.ExecutorInput;
import io.seatlog.core.message.Envelope;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.ReplicaCore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effects of some steps of the protocol. There is one durability rule: append {@link #records} to the log, and
 * release everything else only once they and the records of all earlier outputs are synced. Release outputs in order.
 *
 * @param marker if not null, the new value of the position marker, to be released first
 * @param earlyTransmissions the exception: they depend on no unsynced record, and are to be sent at once
 * @param checkpointTasks to be run in order, with each outcome passed to {@link ReplicaCore#onCheckpointEvent}
 * @param truncateLogThrough if positive, the log's leading records with at most this {@code retainUntil} may be deleted
 */
public record Output(
        List<LogRecord> records,
        @Nullable LogPosition marker,
        List<Transmission> transmissions,
        List<Transmission> earlyTransmissions,
        List<ExecutorInput> executorInputs,
        List<CheckpointTask> checkpointTasks,
        long truncateLogThrough) {
    public record LogRecord(Envelope envelope, long retainUntil) {}

    /**
     * @param peer the member ID of the receiver
     * @param isBulk whether this is catch-up traffic, which must not delay consensus
     */
    public record Transmission(int peer, boolean isBulk, Envelope envelope) {}

    /** Has the effect of message loss. */
    public Output dropTransmissions() {
        return new Output(records, marker, List.of(), List.of(), executorInputs, checkpointTasks, truncateLogThrough);
    }

    public boolean isEmpty() {
        return records.isEmpty()
                && transmissions.isEmpty()
                && earlyTransmissions.isEmpty()
                && executorInputs.isEmpty()
                && checkpointTasks.isEmpty()
                && truncateLogThrough == 0;
    }
}
