package io.seatlog.core.checkpoint;

import io.seatlog.core.execution.Snapshot;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The outcome of a {@link CheckpointTask}. */
public sealed interface CheckpointEvent {
    /** A save can end after the next epoch has started. The other events name their capture or transfer. */
    default boolean isSaveOfOtherEpoch(long epochNumber) {
        return switch (this) {
            case Saved saved -> saved.checkpoint.header().epochState().getNumber() != epochNumber;
            case NotSaved(Checkpoint checkpoint) ->
                checkpoint.header().epochState().getNumber() != epochNumber;
            default -> false;
        };
    }

    record Appended(long captureId, long byteCount) implements CheckpointEvent {}

    /**
     * All chunks of a capture are readable, but not yet durable.
     *
     * @param shared the same state for a peer or a backup, or null; see {@link CheckpointStore#getSharedReader}
     */
    record Sealed(
            long captureId, Checkpoint checkpoint, @Nullable Checkpoint shared) implements CheckpointEvent {}

    /** @param snapshot see {@link Checkpoint#loadSnapshot} */
    record Saved(Checkpoint checkpoint, Snapshot snapshot) implements CheckpointEvent {}

    /** A chunk of the checkpoint is absent or damaged, the log no longer has its request IDs, or the save has timed out. */
    record NotSaved(Checkpoint checkpoint) implements CheckpointEvent {}

    /** @param pack null if a chunk is damaged */
    record PackRead(int peer, long snapshotId, int partIndex, byte @Nullable [] pack) implements CheckpointEvent {}

    /**
     * @param plan has the state of the source's checkpoint
     * @param missingPacks the indexes in {@link ChunkPacks#groupChunks} of the source's checkpoint that the plan needs
     * @param recordPackCount the later packs hold no records
     */
    record DownloadPlanned(
            long snapshotId, Checkpoint plan, BitSet missingPacks, long missingBytes, int recordPackCount)
            implements CheckpointEvent {}

    record PackStored(int byteCount) implements CheckpointEvent {}
}
