package io.seatlog.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import io.seatlog.command.chunk.ChunkStore.WritePace;
import io.seatlog.core.checkpoint.CheckpointEvent;
import io.seatlog.core.checkpoint.CheckpointTask;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.runtime.Output;
import io.seatlog.replica.pipeline.DurableStore;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Adds the injected delay to each sync of the log. */
record DelayedStore(DurableStore store, ReplicaFaults faults) implements DurableStore {
    @Override
    public void syncLog() {
        store.syncLog();
        if (faults.getDiskDelayMillis() > 0) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(faults.getDiskDelayMillis()));
        }
    }

    @Override
    public void appendRecord(Output.LogRecord record, byte[] bytes, int length) {
        store.appendRecord(record, bytes, length);
    }

    @Override
    public void truncateLog(long through) {
        store.truncateLog(through);
    }

    @Override
    public void writeMarker(LogPosition position) {
        store.writeMarker(position);
    }

    @Override
    public @Nullable CheckpointEvent runCheckpointTask(CheckpointTask task, WritePace pace) {
        return store.runCheckpointTask(task, pace);
    }
}
