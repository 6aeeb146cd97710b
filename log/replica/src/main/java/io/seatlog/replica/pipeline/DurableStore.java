package io.seatlog.replica.pipeline;

import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.runtime.Output;
import org.jspecify.annotations.Nullable;

/** What a pipeline stores. One stage uses the log and the marker, and another the snapshots. */
public interface DurableStore {
    /** @param bytes the encoded envelope of {@code record} */
    void appendRecord(Output.LogRecord record, byte[] bytes, int length);

    void syncLog();

    void truncateLog(long through);

    void writeMarker(LogPosition position);

    /** See {@link io.seatlog.core.checkpoint.CheckpointStore#runTask}. */
    @Nullable
    CheckpointEvent runCheckpointTask(CheckpointTask task, WritePace pace);
}
