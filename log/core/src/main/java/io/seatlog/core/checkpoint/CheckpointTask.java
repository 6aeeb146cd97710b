package io.seatlog.core.checkpoint;

import io.seatlog.command.chunk.Chunk;
import io.seatlog.core.execution.CapturedPart;
import io.seatlog.core.model.ResultSums;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the protocol asks of the {@link CheckpointStore}, in order. Only a {@link Save} may be postponed, with the later ones. */
public sealed interface CheckpointTask {
    /** Returns the amount of data that the task writes or reads at most. */
    default long countBytes() {
        return switch (this) {
            case Append append -> append.part.countBytes();
            case ReadPack read -> Chunk.sumBytes(read.chunks);
            case StorePack store -> store.pack.length;
            case Save _, Pin _, PlanDownload _, WriteExpired _ -> 0;
        };
    }

    /**
     * Yields {@link CheckpointEvent.Sealed} for a cut, and otherwise {@link CheckpointEvent.Appended}.
     *
     * @param base the checkpoint since which the executor has marked its changes
     */
    record Append(CapturedPart part, @Nullable Checkpoint base) implements CheckpointTask {}

    /** Makes a sealed or downloaded checkpoint the one from which the replica restarts. */
    record Save(Checkpoint checkpoint, Condition condition) implements CheckpointTask {
        /** What the save does until {@link io.seatlog.command.ExecutionListener#requestDurability} allows it. */
        public enum Condition {
            /** An own checkpoint waits. */
            WAIT,
            /** A peer's checkpoint pauses execution, so it becomes {@link CheckpointEvent.NotSaved} after a timeout. */
            WAIT_WITH_TIMEOUT,
            /** Neither it nor an earlier save waits. */
            NONE
        }
    }

    /** Replaces the checkpoints whose chunks are kept beside the saved one, the last sealed ones and the download. */
    record Pin(List<Checkpoint> checkpoints) implements CheckpointTask {}

    /** Of the shared chunks with request IDs before {@code requestStartMicros}, leaves at most {@code maxBytes} on the heap. */
    record WriteExpired(long requestStartMicros, long maxBytes) implements CheckpointTask {}

    record ReadPack(int peer, long snapshotId, int partIndex, List<Chunk> chunks) implements CheckpointTask {}

    /**
     * Replaces the download, and keeps those of its chunks that remain useful.
     *
     * @param self this replica's index in the current epoch
     * @param ownSums those of the executor, whose state continues {@code base}
     */
    record PlanDownload(
            int self,
            long snapshotId,
            List<byte[]> manifestPieces,
            @Nullable Checkpoint base,
            ResultSums ownSums) implements CheckpointTask {}

    /** @param commitsDownload whether the packs so far must outlast a restart */
    record StorePack(byte[] pack, boolean commitsDownload) implements CheckpointTask {}
}
