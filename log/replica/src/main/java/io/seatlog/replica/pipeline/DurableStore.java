package io.seatlog.replica.pipeline;

import io.seatlog.core.execution.Snapshot;
import io.seatlog.core.model.LogPosition;
import io.seatlog.core.protocol.runtime.Output;

/** What a pipeline stores. One stage uses the log and the marker, and another the snapshots. */
public interface DurableStore {
    /** @param bytes the encoded envelope of {@code record} */
    void appendRecord(Output.LogRecord record, byte[] bytes);

    void syncLog();

    void truncateLog(long through);

    void writeMarker(LogPosition position);

    /** @param throttle runs before each write, and may block */
    void saveSnapshot(Snapshot snapshot, Runnable throttle);

    void saveSnapshotUrgently(Snapshot snapshot);
}
